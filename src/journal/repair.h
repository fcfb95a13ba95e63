// Repair from another copy, whose segment boundaries and trim progress can differ.
//
// Damaged batches are replaced by the peer's, encoded as they were here. If the peer has trimmed the damaged record, or
// it is in a layer, this copy raises its floor to the peer's, which the group's trim point has already passed. The
// record's data is then replaced by its extent in the oldest readable image from the record on: any byte that a later
// image has from the record, that image has too.
//
// A peer that cannot send those, because it is outdated or has damage of its own, sends only the record's data, which
// the record's checksum verifies. For a damaged header it sends a prefix of the span, which a later local frame
// verifies.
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
Result<Buffer> read_repair_data(const View& view, const std::string& encoded_request, bool is_current);
// Whether the damage is in the data of one record.
bool is_record_request(const std::string& encoded_request);
// See StreamJournal.
Status accept_record_loss(DamageLog& damage_log, const std::string& encoded_request);
void defer_repair(DamageLog& damage_log, const std::string& encoded_request);
// The caller excludes all other maintenance.
Status apply_repair(JournalState& state, const TrimSettings& settings, const std::string& encoded_request,
                    const Buffer& encoded_reply);

}  // namespace tidemark::journal
