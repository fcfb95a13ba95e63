#include "recovery/replication/session_sender.h"

#include "rpc/channel_selection.h"

namespace tidemark {
namespace {

constexpr uint32_t kPipelineMessages = 64;
constexpr uint64_t kClientPipelineBytes = 8 * kMebibyte;

}  // namespace

SessionSender::SessionSender(CopyContext& context, const std::string& backup, uint64_t session_id, Signal& changed)
    : context_(context),
      backup_(backup),
      session_id_(session_id),
      changed_(changed),
      link_scheduler_(context.resources.peers[backup].link_scheduler) {}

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
  return log_pipeline_.payload_bytes < window_bytes_ && log_pipeline_.message_count < kPipelineMessages;
}

bool SessionSender::has_room_for_client_update() const {
  return client_pipeline_.payload_bytes < kClientPipelineBytes && client_pipeline_.message_count < kPipelineMessages;
}

void SessionSender::send(pb::Replicate message, BufferChain payload, ReplyCallback on_reply) {
  send_in_pipeline(log_pipeline_, std::move(message), std::move(payload), std::move(on_reply));
}

void SessionSender::send_in_pipeline(Pipeline& pipeline, pb::Replicate message, BufferChain payload,
                                     ReplyCallback on_reply) {
  if (!status_) return;
  message.set_stream_id(context_.identity.stream_id);
  message.set_session_id(session_id_);
  message.set_index(next_index_++);
  message.mutable_connection_changes()->Swap(&connection_changes_);
  calls_.spawn(call_backup(pipeline, std::move(message), std::move(payload), std::move(on_reply)));
}

Task<Result<pb::Replicate::Reply>> SessionSender::send_alone(pb::Replicate message) {
  CO_RETURN_IF_ERROR(co_await wait_until_acknowledged());
  send(std::move(message));
  CO_RETURN_IF_ERROR(co_await wait_until_acknowledged());
  co_return last_reply_;
}

void SessionSender::send_overlay_update(const std::vector<OverlayWrite>& writes, uint64_t version, bool must_flush) {
  send_update(log_pipeline_, writes, version, must_flush);
}

void SessionSender::send_client_update(const std::vector<OverlayWrite>& writes, uint64_t version, bool must_flush) {
  send_update(client_pipeline_, writes, version, must_flush);
}

void SessionSender::send_update(Pipeline& pipeline, const std::vector<OverlayWrite>& writes, uint64_t version,
                                bool must_flush) {
  pb::Replicate message;
  pb::OverlayUpdate& update = *message.mutable_overlay_update();
  update.set_version(version);
  update.set_must_flush(must_flush);
  BufferChain payload = encode_overlay_writes(writes, *update.mutable_writes());
  send_in_pipeline(pipeline, std::move(message), std::move(payload), nullptr);
}

void SessionSender::send_overlay_states(const std::vector<pb::OverlayState>& states, uint64_t version) {
  pb::Replicate message;
  message.mutable_overlay_update()->set_version(version);
  message.mutable_overlay_update()->mutable_states()->Add(states.begin(), states.end());
  send(std::move(message));
}

Task<ReplyResult<pb::Replicate>> SessionSender::call_on_selected_route(pb::Replicate message, BufferChain payload) {
  const auto call_route = [&](RpcCaller& route) { return route.call(message, kCopyCallTimeout, std::move(payload)); };
  if (select_channel_class(payload) == ChannelClass::kControl) {
    co_return co_await call_route(context_.get_route(backup_, ChannelClass::kControl));
  }
  const bool is_transfer = !message.append().is_current() && !message.has_overlay_update();
  const uint64_t payload_bytes = get_total_size(payload);
  const uint32_t index = bulk_connections_.begin_request(payload_bytes);
  const ScopeExit end_request([&] { bulk_connections_.end_request(index, payload_bytes); });
  const MonotonicTime send_time = context_.get_time();
  auto reply = co_await call_route(is_transfer ? context_.get_transfer_route(backup_, index)
                                               : context_.get_route(backup_, ChannelClass::kBulk, index));
  if (reply) {
    bulk_connections_.record_transit_time(index,
                                          context_.get_time() - send_time - Duration(reply->backup_duration_us()));
  }
  co_return reply;
}

Task<> SessionSender::call_backup(Pipeline& pipeline, pb::Replicate message, BufferChain payload,
                                  ReplyCallback on_reply) {
  const uint64_t payload_bytes = get_total_size(payload);
  pipeline.payload_bytes += payload_bytes;
  ++pipeline.message_count;
  const MonotonicTime send_time = context_.get_time();
  const bool is_background = payload_bytes != 0 && !message.append().is_current();
  auto reply = co_await call_on_selected_route(std::move(message), std::move(payload));
  const bool had_room = has_room() && has_room_for_client_update();
  pipeline.payload_bytes -= payload_bytes;
  --pipeline.message_count;
  if (!reply) {
    fail(reply.error());
    co_return;
  }
  // A queue delays every message, and a retransmission only those of one connection.
  transit_times_.at(reply_count_++ % transit_times_.size()) =
      context_.get_time() - send_time - Duration(reply->backup_duration_us());
  const Duration latency = std::ranges::min(transit_times_) + Duration(reply->write_duration_us());
  // The fast replies of other sessions would raise the window before a transfer's own replies show its queue.
  if (is_background || latency > IoScheduler::kTargetLatency)
    link_scheduler_.record_latency(context_.get_time(), latency);
  last_reply_ = *std::move(reply);
  if (status_ && on_reply) on_reply();
  if (!had_room) changed_.notify_all();
}

Task<Status> SessionSender::wait_for_room() {
  while (status_ && !has_room()) co_await changed_.wait();
  co_return status_;
}

Task<Status> SessionSender::wait_until_acknowledged() {
  co_await calls_.wait_until_empty();
  co_return status_;
}

}  // namespace tidemark
