#include "recovery/replication/session_sender.h"

#include "rpc/channel_selection.h"

namespace tidemark {
namespace {

constexpr uint32_t kPipelineMessages = 64;

}  // namespace

SessionSender::SessionSender(const HostedCopy& copy, const std::string& backup, uint64_t session_id, Signal& changed)
    : copy_(copy),
      backup_(backup),
      session_id_(session_id),
      changed_(changed),
      link_scheduler_(copy.resources.peers[backup].link_scheduler) {}

void SessionSender::fail(Error error) {
  if (status_) status_ = std::unexpected(std::move(error));
  changed_.notify_all();
}

void SessionSender::set_window_bytes(uint64_t window_bytes) {
  const bool had_room = has_room();
  window_bytes_ = std::min(window_bytes, kPipelineBytes);
  if (!had_room && has_room()) changed_.notify_all();
}

bool SessionSender::has_room() const {
  return pending_bytes_ < window_bytes_ && pending_message_count_ < kPipelineMessages;
}

void SessionSender::send(pb::Replicate message, BufferChain payload, ReplyCallback on_reply) {
  if (!status_) return;
  message.set_stream_id(copy_.identity.stream_id);
  message.set_session_id(session_id_);
  message.set_index(next_index_++);
  message.mutable_connection_changes()->Swap(&connection_changes_);
  calls_.spawn(call_backup(std::move(message), std::move(payload), std::move(on_reply)));
}

Task<ReplyResult<pb::Replicate>> SessionSender::call_on_selected_route(pb::Replicate message, BufferChain payload) {
  const auto call_route = [&](RpcCaller& route) { return route.call(message, kCopyCallTimeout, std::move(payload)); };
  if (select_channel_class(payload) == ChannelClass::kControl) {
    co_return co_await call_route(copy_.get_small_batch_route(backup_));
  }
  const bool is_transfer = !message.append().is_current();
  const uint64_t payload_bytes = get_total_size(payload);
  const uint32_t index = bulk_connections_.begin_request(payload_bytes);
  const ScopeExit end_request([&] { bulk_connections_.end_request(index, payload_bytes); });
  const MonotonicTime send_time = copy_.get_time();
  auto reply = co_await call_route(is_transfer ? copy_.get_transfer_route(backup_, index)
                                               : copy_.get_route(backup_, ChannelClass::kBulk, index));
  if (reply) {
    bulk_connections_.record_transit_time(index, copy_.get_time() - send_time - Duration(reply->backup_duration_us()));
  }
  co_return reply;
}

Task<> SessionSender::call_backup(pb::Replicate message, BufferChain payload, ReplyCallback on_reply) {
  const uint64_t payload_bytes = get_total_size(payload);
  pending_bytes_ += payload_bytes;
  ++pending_message_count_;
  const MonotonicTime send_time = copy_.get_time();
  const bool is_background = payload_bytes != 0 && !message.append().is_current();
  auto reply = co_await call_on_selected_route(std::move(message), std::move(payload));
  const bool had_room = has_room();
  pending_bytes_ -= payload_bytes;
  --pending_message_count_;
  if (!reply) {
    fail(reply.error());
    co_return;
  }
  // A queue delays every message, and a retransmission only those of one connection.
  transit_times_.at(reply_count_++ % transit_times_.size()) =
      copy_.get_time() - send_time - Duration(reply->backup_duration_us());
  const Duration latency = std::ranges::min(transit_times_) + Duration(reply->write_duration_us());
  // The fast replies of other sessions would raise the window before a transfer's own replies show its queue.
  if (is_background || latency > IoScheduler::kTargetLatency) link_scheduler_.record_latency(copy_.get_time(), latency);
  last_reply_ = *std::move(reply);
  if (status_ && on_reply) on_reply();
  if (!had_room) changed_.notify_all();
}

Task<Status> SessionSender::wait_until_acknowledged() {
  co_await calls_.wait_until_empty();
  co_return status_;
}

}  // namespace tidemark
