// Gives the OverwriteDetector the rate at which the hosts wrote, also if their writes arrive later and together.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "coordinator/group/journaled_group.h"
#include "coordinator/retention/overwrite_detector.h"

namespace tidemark::coordinator {

class OverwriteSampler {
 public:
  explicit OverwriteSampler(JournaledGroup& group);
  // Continues from the samples of `origin`, independently of it.
  OverwriteSampler(const OverwriteSampler& origin);
  OverwriteSampler& operator=(const OverwriteSampler&) = delete;

  // `latest` is the newest offered point. If the points since the previous one have arrived together, their writes are
  // first replayed at the times of their labels.
  // A point with the same image stands in for `latest`, but none before `earliest`.
  void add_sample(const KeptPoint& latest, Point earliest);
  // Whether a trim to `target` would remove writes that are about to be replayed. That lasts at most 2 s.
  bool is_replaying_below(Gsn target) const;
  std::vector<KeptPoint> list_points() const { return detector_.list_points(); }
  void confirm_overwrites_below(Gsn target) { detector_.confirm_overwrites_below(target); }
  void forget_points_below(Gsn gsn) { detector_.forget_points_below(gsn); }

 private:
  struct Sample {
    Duration elapsed_time{};
    KeptPoint latest;
    uint64_t total_bytes = 0;
    uint64_t arrived_bytes = 0;  // With the pending reports.
    uint64_t minimum_bytes = 0;
    std::optional<Point> backlog_start;
    WallTime label_time;  // Of the newest offered point, which has the same image as `latest`.
  };

  struct StreamReport {
    uint64_t bytes = 0;
    Gsn covered_gsn;
    WallTime last_write_time;
  };
  // A stream's bytes count once the other streams have caught up with it.
  struct StreamBytes {
    uint64_t counted_bytes = 0;
    std::deque<StreamReport> pending_reports;
  };

  uint64_t count_bytes(const pb::StreamSpec& stream, const pb::StreamSummary& summary, const KeptPoint& latest);
  void advance_clock(WallTime label_time);
  void submit_sample(Sample sample);
  Task<> process_samples();
  Task<Status> replay_backlog(Sample sample);

  JournaledGroup& group_;
  OverwriteDetector detector_;
  std::map<StreamId, StreamBytes> stream_bytes_;
  std::optional<KeptPoint> latest_;
  std::deque<Sample> pending_samples_;  // They wait for the replay of the first one's backlog.
  Sample previous_sample_;              // The last one that the detector has.
  // The detector's clock follows the labels. While bytes arrive without a new point, as in a resync, it follows the
  // elapsed time.
  Duration clock_{};
  Duration unlabelled_duration_{};
  WallTime label_time_;
  Signal backlog_added_;
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
