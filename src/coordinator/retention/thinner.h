// Keeps points of the history that journal_size trims, within thinned_size and the disks' free space.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/admin/admin_request.h"
#include "coordinator/group/journaled_group.h"
#include "coordinator/retention/candidate_points.h"

namespace tidemark::coordinator {

// It edits the Trimmer's transactions, so a point is pinned by the commit that lets the copies trim past it. The caller
// ensures that no required stream is unknown.
class Thinner {
 public:
  explicit Thinner(JournaledGroup& group) : group_(group) {}

  // Call it after each report.
  void sample_point() { candidates_.sample_point(); }
  void confirm_overwrites_below(Gsn target) { candidates_.confirm_overwrites_below(target); }
  // Returns the newest known point, among the candidates and `kept_points` too, that is at least `retention` old.
  std::optional<Point> find_expired_point(const std::vector<KeptPoint>& kept_points = {}) const;
  // Whether a trim to `target` must wait briefly, because the candidates that it would pass are not known yet.
  bool is_searching_below(Gsn target) const { return candidates_.is_searching_below(target); }
  // Pins the candidates that a trim to `target` passes. Call it before the draft's trim point is advanced.
  void keep_points_below(GroupDraft& draft, Gsn target) const;
  // Call it after the draft's trim point is advanced.
  void record_overwrites(GroupDraft& draft) const;
  // Drops the kept points that have expired, and some more if space is short.
  void drop_points(GroupDraft& draft);
  // Call it after each successful transaction with drop_points. It records an event for points that were dropped early.
  void finish_transaction();

 private:
  void reduce_to_available_space(GroupDraft& draft, std::vector<KeptPoint>& points);

  JournaledGroup& group_;
  CandidatePoints candidates_{group_};
  MonotonicTime next_drop_time_;
  bool is_disk_short_ = false;       // No new point is kept.
  bool has_checked_points_ = false;  // In the current transaction.
  int64_t reported_reduction_us_ = group_.store.get_state()->last_thinning_reduction().elapsed_us();
  std::map<bool, MonotonicTime> next_event_times_;  // By whether a disk is the cause.
};

// Returns the `thinned_history` field of `group status`. `required_journal_bytes` is what every write of the retention
// would need.
Json describe_thinned_history(const JournaledGroup& group, std::optional<uint64_t> required_journal_bytes);
// As the primary copies last measured it.
uint64_t measure_kept_point_bytes(const JournaledGroup& group);
// Whether the operator has chosen thinning by setting thinned_size, and no disk has recently limited it.
bool is_thinning_accepted(const GroupStore& store);
// Returns a sentence for `reasons` about the kept points, or an empty string if there are none and none were dropped.
std::string summarize_thinned_history(const GroupStore& store);

}  // namespace tidemark::coordinator
