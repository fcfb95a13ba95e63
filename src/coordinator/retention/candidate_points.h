// The points at or above the trim point that thinning may keep.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "coordinator/group_context.h"
#include "coordinator/retention/overwrite_sampler.h"

namespace tidemark::coordinator {

// It has the newest point of each second, and the last one before each bulk overwrite. The former are lost
// with the coordinator, whose successor has coarser ones until they are trimmed.
class CandidatePoints {
 public:
  explicit CandidatePoints(GroupContext& group);

  // Call it after each report, while no required stream is unknown.
  void sample_point();
  // Ascending by GSN. Each has its elapsed_time.
  const std::vector<KeptPoint>& get_periodic_points() const { return points_; }
  std::vector<KeptPoint> list_points_before_overwrites() const { return overwrites_.list_points(); }
  bool is_searching_below(Gsn target) const { return overwrites_.is_replaying_below(target); }

 private:
  // Two consecutive candidates that are further apart than the spacing, because the points arrived together.
  struct Backlog {
    Point after;
    KeptPoint before;
  };

  std::optional<KeptPoint> find_newest_candidate() const;
  Point find_earliest_recent_point() const;
  Task<> fill_backlogs();
  Task<Status> fill_backlog(Backlog backlog);

  GroupContext& group_;
  std::vector<KeptPoint> points_;
  Duration spacing_ = 1s;
  OverwriteSampler overwrites_{group_};
  std::deque<Backlog> backlogs_;
  Signal backlog_added_;
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
