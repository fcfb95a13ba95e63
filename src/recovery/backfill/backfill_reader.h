// The receiver's end of one transfer of a backfill.
#pragma once

#include <array>
#include <deque>
#include <string>

#include "recovery/backfill/backfill_source.h"

namespace tidemark {

// Requests messages ahead of its caller, up to the lowest of the transfer's shares of the holder's disk, the link and
// this disk. One message may always be in flight, and it is large enough for the guaranteed rate of both appliances.
class BackfillReader {
 public:
  // `request` needs only its history_id, suffix_start and content.
  BackfillReader(const HostedCopy& copy, std::string holder, pb::OpenBackfill request);

  Task<Status> open_transfer();
  // The time until the next call counts as that of writing the message.
  Task<Result<BackfillMessage>> read_message();

 private:
  struct PendingMessage {
    Promise<Result<BackfillMessage>> result;
    Semaphore::Reservation slot;
  };

  uint64_t get_own_window_bytes() const;  // Of the link and this disk.
  uint64_t choose_message_bytes() const;
  void request_message(Semaphore::Reservation slot);
  Task<> call_holder(pb::ReadBackfill request, Promise<Result<BackfillMessage>> result);

  const HostedCopy& copy_;
  const std::string holder_;
  pb::OpenBackfill request_;
  IoScheduler& link_scheduler_;
  const IoScheduler::Flow link_flow_;
  const IoScheduler::Flow disk_flow_;
  const BackfillScheduler::Share share_;
  uint64_t holder_window_bytes_ = 0;
  uint64_t holder_bytes_per_second_ = 0;           // Guaranteed.
  MonotonicTime request_time_ = copy_.get_time();  // Of the last message.
  uint64_t last_message_bytes_ = 0;
  uint64_t next_index_ = 0;
  std::array<Duration, 3> transit_times_{};  // Of the last replies.
  std::optional<MonotonicTime> delivery_time_;
  std::deque<PendingMessage> pending_messages_;
  TaskScope calls_;
};

}  // namespace tidemark
