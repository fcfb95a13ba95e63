// A primary's end of one replication session: a bounded pipeline of ordered messages to one backup.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "recovery/copy_context.h"
#include "recovery/storage/copy_files.h"
#include "rpc/connection_balancer.h"

namespace tidemark {

// The first error ends the session. Destruction abandons the messages in flight.
class SessionSender {
 public:
  static constexpr uint64_t kPipelineBytes = 32 * kMebibyte;
  static constexpr uint64_t kMessageBytes = 4 * kMebibyte;

  using ReplyCallback = std::function<void()>;

  // `changed` is notified when the session fails, and when room in the pipeline becomes available.
  SessionSender(CopyContext& context, const std::string& backup, uint64_t session_id, Signal& changed);

  // Never waits. The caller waits for `has_room`, or for `has_room_for_client_update`.
  void send(pb::Replicate message, BufferChain payload = {}, ReplyCallback on_reply = nullptr);
  // Sends `message` after every earlier one was acknowledged. The caller must be the only one that sends.
  Task<Result<pb::Replicate::Reply>> send_alone(pb::Replicate message);
  void send_overlay_update(const std::vector<OverlayWrite>& writes, uint64_t version, bool must_flush);
  // Like send_overlay_update, but in a small pipeline of its own, so that a busy test image does not delay the log.
  void send_client_update(const std::vector<OverlayWrite>& writes, uint64_t version, bool must_flush);
  void send_overlay_states(const std::vector<pb::OverlayState>& states, uint64_t version);
  // `change` travels with the next message.
  void queue_connection_change(pb::ConnectionChange change) { connection_changes_.Add(std::move(change)); }

  // The pipeline has room while less than this, and less than kPipelineBytes, is in flight.
  void set_window_bytes(uint64_t window_bytes);
  bool has_room() const;
  bool has_room_for_client_update() const;
  Task<Status> wait_for_room();
  Task<Status> wait_until_acknowledged();
  const std::string& get_backup() const { return backup_; }
  const pb::Replicate::Reply& get_last_reply() const { return last_reply_; }
  const Status& get_status() const { return status_; }
  void fail(Error error);

 private:
  struct Pipeline {
    uint64_t payload_bytes = 0;
    uint32_t message_count = 0;
  };

  void send_in_pipeline(Pipeline& pipeline, pb::Replicate message, BufferChain payload, ReplyCallback on_reply);
  void send_update(Pipeline& pipeline, const std::vector<OverlayWrite>& writes, uint64_t version, bool must_flush);
  Task<ReplyResult<pb::Replicate>> call_on_selected_route(pb::Replicate message, BufferChain payload);
  Task<> call_backup(Pipeline& pipeline, pb::Replicate message, BufferChain payload, ReplyCallback on_reply);

  CopyContext& context_;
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
  Pipeline log_pipeline_;
  Pipeline client_pipeline_;
  google::protobuf::RepeatedPtrField<pb::ConnectionChange> connection_changes_;
  Status status_;
  TaskScope calls_;
};

}  // namespace tidemark
