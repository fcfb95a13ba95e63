// A primary's end of one replication session: a bounded pipeline of ordered messages to one backup.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "recovery/copy/hosted_copy.h"
#include "rpc/connection_balancer.h"

namespace tidemark {

// The first error ends the session. Destruction abandons the messages in flight.
class SessionSender {
 public:
  static constexpr uint64_t kPipelineBytes = 32 * kMebibyte;

  using ReplyCallback = std::function<void()>;

  // `changed` is notified when the session fails, and when room in the pipeline becomes available.
  SessionSender(const HostedCopy& copy, const std::string& backup, uint64_t session_id, Signal& changed);

  // Never waits. The caller waits for `has_room`.
  void send(pb::Replicate message, BufferChain payload = {}, ReplyCallback on_reply = nullptr);
  // `change` travels with the next message.
  void queue_connection_change(pb::ConnectionChange change) { connection_changes_.Add(std::move(change)); }

  // The pipeline has room while less than this, and less than kPipelineBytes, is in flight.
  void set_window_bytes(uint64_t window_bytes);
  bool has_room() const;
  Task<Status> wait_until_acknowledged();
  const std::string& get_backup() const { return backup_; }
  const pb::Replicate::Reply& get_last_reply() const { return last_reply_; }
  const Status& get_status() const { return status_; }
  void fail(Error error);

 private:
  Task<ReplyResult<pb::Replicate>> call_on_selected_route(pb::Replicate message, BufferChain payload);
  Task<> call_backup(pb::Replicate message, BufferChain payload, ReplyCallback on_reply);

  const HostedCopy& copy_;
  const std::string backup_;
  const uint64_t session_id_;
  Signal& changed_;
  IoScheduler& link_scheduler_;
  ConnectionBalancer bulk_connections_{kBulkConnectionCount};
  uint64_t window_bytes_ = kPipelineBytes;
  pb::Replicate::Reply last_reply_;
  std::array<Duration, 3> transit_times_{};  // Of the last replies.
  uint64_t reply_count_ = 0;
  uint64_t next_index_ = 0;
  uint64_t pending_bytes_ = 0;
  uint32_t pending_message_count_ = 0;
  google::protobuf::RepeatedPtrField<pb::ConnectionChange> connection_changes_;
  Status status_;
  TaskScope calls_;
};

}  // namespace tidemark
