// Divides a group's journal_size into a log limit per stream, which bounds the log above the trim point.
#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>

#include "base/time.h"
#include "control/site.pb.h"
#include "protocol/group.pb.h"
#include "protocol/gsn.h"

namespace tidemark::coordinator {

// A stream reserves the higher of the limit that its primary has confirmed and the one on its way there, and the
// reservations never exceed 1.2 times journal_size. Trimming aims below journal_size itself, which leaves room for
// appends while a trim is on its way. It does no I/O. See journal/append-backpressure.md.
class LogBudget {
 public:
  void configure(const pb::GroupSpec& spec);
  // `demand` is from the stream's primary, and follows every limit that was issued to it.
  void record_demand(StreamId stream_id, const pb::LogDemand& demand, MonotonicTime now);
  // The stream has lost its primary. Its log still counts.
  void forget_demand(StreamId stream_id);
  // Returns 0, for no limit, while trimming is unable to make room.
  uint64_t issue_limit(StreamId stream_id);

 private:
  struct Stream {
    pb::LogDemand demand;
    uint64_t reserved_bytes = 0;
    bool has_reported = false;
  };

  bool has_waiting_batch() const;
  uint64_t get_total_bytes() const;
  uint64_t sum_occupied_bytes() const;
  void update_excess(bool may_grow);
  void update_stall(MonotonicTime now);
  double get_weight(const Stream& stream, uint64_t total_occupied_bytes) const;

  uint64_t journal_size_bytes_ = 0;
  // By how much the log exceeded journal_size when the limits took effect, less what trimming has gained since. Appends
  // do not wait for that backlog.
  uint64_t excess_bytes_ = 0;
  boost::container::flat_map<StreamId, Stream> streams_;  // Each report of a stream iterates over all of them.
  std::optional<MonotonicTime> stall_start_time_;         // Since then a batch has been waiting, and no trim has come.
  // Until every stream has reported, or for kStallTimeout. The others may hold all that the last coordinator has left.
  bool awaits_first_reports_ = true;
  std::optional<MonotonicTime> first_report_time_;
  bool is_suspended_ = false;
};

}  // namespace tidemark::coordinator
