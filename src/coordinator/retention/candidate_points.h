// The points at or above the trim point that thinning may keep.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "coordinator/group/journaled_group.h"
#include "coordinator/retention/overwrite_sampler.h"

namespace tidemark::coordinator {

// It has the newest point of each second, and the last one before each bulk overwrite. The former are lost
// with the coordinator, whose successor has coarser ones until they are trimmed.
class CandidatePoints {
 public:
  explicit CandidatePoints(JournaledGroup& group);

  // Call it after each report, while no required stream is unknown.
  void sample_point();
  // Ascending by GSN. Each has its elapsed_time.
  const std::vector<KeptPoint>& get_periodic_points() const { return points_; }
  std::vector<KeptPoint> list_points_before_overwrites() const;
  bool is_searching_below(Gsn target) const;
  // Call it before a trim for journal_size.
  void confirm_overwrites_below(Gsn target);

 private:
  // Two consecutive candidates that are further apart than the spacing, because the points arrived together.
  struct Backlog {
    Point after;
    KeptPoint before;
  };

  std::optional<KeptPoint> find_newest_candidate() const;
  void sample_overwrites(Gsn trim_gsn);
  Point find_earliest_recent_point() const;
  Task<> fill_backlogs();
  Task<Status> fill_backlog(Backlog backlog);

  JournaledGroup& group_;
  std::vector<KeptPoint> points_;
  Duration spacing_ = 1s;
  std::optional<KeptPoint> complete_point_;  // The newest one that has all hosts.
  OverwriteSampler overwrites_{group_};  // Follows complete_point_, so it sees a silent host's writes at its return.
  std::optional<OverwriteSampler> partial_overwrites_;  // Follows the other hosts meanwhile.
  std::deque<Backlog> backlogs_;
  Signal backlog_added_;
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
