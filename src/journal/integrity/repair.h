// Repair from another copy, whose segment boundaries and trim progress can differ.
//
// Damaged batches are replaced by the peer's, encoded as they were here. If the peer has trimmed the damaged record, or
// it is in a layer, this copy raises its floor to the peer's, which the group's trim point has already passed. The
// record's data is then replaced by its extent in the oldest readable image from the record on: any byte that a later
// image has from the record, that image has too.
//
// A peer that cannot send those, because it is outdated or has damage of its own, sends the record's extent in its own
// oldest such image. The record's checksum verifies that, unless later records have replaced a part. It is then
// accepted if both logs are equal up to that image. For a damaged header, the peer sends its intact batches; see
// frame_repair.h. In both cases it also sends the frames that are damaged in its own log; see damaged_runs.h.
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
// `summary` is that of `view`, or of an earlier or later state of the same log.
Result<Buffer> read_repair_data(const View& view, const pb::StreamSummary& summary, const std::string& encoded_request,
                                bool is_current);
// Answers the request for a record whose read has failed with `error`. Returns that unless the log has damage there.
Result<Buffer> read_damaged_record_data(const View& view, const pb::RepairRequest& request, const Error& error);
// Whether the damage is in the data of one record.
bool is_record_request(const std::string& encoded_request);
// Whether it is from list_unopened_repair_requests.
bool is_unopened_request(const std::string& encoded_request);
// See StreamJournal.
Status accept_record_loss(DamageLog& damage_log, const std::string& encoded_request);
void defer_repair(DamageLog& damage_log, const std::string& encoded_request);
// The caller excludes all other maintenance.
Status apply_repair(JournalState& state, const TrimSettings& settings, const std::string& encoded_request,
                    const Buffer& encoded_reply);

}  // namespace tidemark::journal
