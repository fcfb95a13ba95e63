// Repair from another copy, whose segment boundaries and trim progress can differ.
//
// Damaged batches are replaced by the peer's, encoded as they were here. If the peer has trimmed them, or a block store
// is damaged, the peer returns the affected blocks at the higher of the two floors and at every pin below it. This copy
// then raises its floor to that GSN, which the group's trim point has already passed.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "journal/journal_state.h"

namespace tidemark::journal {

// The arguments of the last call of run_maintenance.
struct TrimSettings {
  Gsn trim_point;
  std::set<Gsn> pins;
};

std::optional<std::string> make_repair_request(const View& view, const TrimSettings& settings);
Result<Buffer> read_repair_data(const View& view, const std::string& encoded_request);
// The caller excludes all other maintenance.
Status apply_repair(JournalState& state, const TrimSettings& settings, const std::string& encoded_request,
                    const Buffer& encoded_reply);

}  // namespace tidemark::journal
