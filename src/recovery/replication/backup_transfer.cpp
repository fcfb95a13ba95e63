#include "recovery/replication/backup_transfer.h"

namespace tidemark {
namespace {

// Reading, sending and writing then overlap.
constexpr uint64_t kMessagesPerWindow = 4;
constexpr uint64_t kMinimumMessageBytes = 64 * kKibibyte;
// A yielding transfer gains only on a path with a lower latency.
constexpr Duration kYieldingLatency = 40ms;
constexpr Duration kRenewalInterval = 200ms;
constexpr Duration kAdmissionTimeout = 1s;

Task<> send_without_reply(RpcCaller& route, pb::AdmitTransfer request) {
  std::ignore = co_await route.call(request, kAdmissionTimeout);
}

}  // namespace

BackupTransfer::BackupTransfer(CopyContext& context, CopyStore& store, SessionSender& sender, TransferShare& share,
                               Signal& changed)
    : context_(context),
      store_(store),
      sender_(sender),
      share_(share),
      changed_(changed),
      peer_(context.resources.peers[sender.get_backup()]) {
  update_limits();
}

BackupTransfer::~BackupTransfer() {
  leave_queues();
  store_.set_held_position(sender_.get_backup(), std::nullopt);
  sender_.set_window_bytes(SessionSender::kPipelineBytes);
}

void BackupTransfer::set_priority(std::optional<pb::AdmitTransfer::Priority> priority) {
  if (!priority) leave_queues();
  if (priority && !start_time_) start_time_ = context_.runtime.get_wall_time();
  if (!std::exchange(priority_, priority) && priority) tasks_.spawn(renew_admission());
}

bool BackupTransfer::is_backup_slow() const {
  return share_.is_too_slow() || peer_.admission_delay.get_delay(context_.get_time()) > 0us;
}

pb::AdmitTransfer BackupTransfer::build_request() const {
  pb::AdmitTransfer request;
  request.set_stream_id(context_.identity.stream_id);
  request.set_primary(context_.get_appliance_name());
  request.set_backup(sender_.get_backup());
  request.set_priority(*priority_);
  request.set_is_backup_slow(is_backup_slow());
  const std::vector<std::string> placement = context_.list_placement();
  request.set_is_backup_preferred(!placement.empty() && placement.front() == sender_.get_backup());
  request.set_start_time_us(to_microseconds(start_time_.value_or(WallTime())));
  request.set_is_enforced(share_.get_state() == TransferShare::State::kEnforced);
  request.set_exclusion(share_.get_exclusion());
  return request;
}

Task<pb::AdmitTransfer::Reply> BackupTransfer::request_admission() {
  const pb::AdmitTransfer request = build_request();
  pb::AdmitTransfer::Reply admission =
      context_.resources.transfer_queue.request_admission(context_.get_time(), request);
  if (admission.window_bytes() == 0) co_return admission;
  // Without a reply, the transfer's own messages show whether the session has failed.
  if (const auto reply =
          co_await context_.get_route(sender_.get_backup(), ChannelClass::kControl).call(request, kAdmissionTimeout)) {
    admission.set_window_bytes(std::min(admission.window_bytes(), reply->window_bytes()));
    admission.set_must_yield(admission.must_yield() || reply->must_yield());
  }
  co_return admission;
}

Task<> BackupTransfer::renew_admission() {
  for (;; co_await sleep_for(context_.runtime, kRenewalInterval)) {
    admission_ = co_await request_admission();
    if (admission_->window_bytes() == 0) {
      link_flow_.reset();
    } else if (!link_flow_) {
      peer_.link_scheduler.restart_if_idle();
      link_flow_.emplace(peer_.link_scheduler, get_io_class(*priority_));
      share_.restart_interval(context_.get_time());
      changed_.notify_all();
    }
    update_limits();
  }
}

void BackupTransfer::leave_queues() {
  if (!priority_) return;
  tasks_.cancel_all();
  link_flow_.reset();
  admission_.reset();
  pb::AdmitTransfer request = build_request();
  request.set_has_ended(true);
  context_.resources.transfer_queue.request_admission(context_.get_time(), request);
  peer_.notifications.spawn(
      send_without_reply(context_.get_route(sender_.get_backup(), ChannelClass::kControl), request));
}

void BackupTransfer::retain_log(std::optional<StreamPosition> position) {
  needed_position_ = position;
  update_limits();
}

void BackupTransfer::update_limits() {
  const bool is_refused = admission_ && admission_->window_bytes() == 0;
  const bool is_yielding =
      admission_ && admission_->must_yield() && share_.get_state() != TransferShare::State::kEnforced;
  store_.set_held_position(sender_.get_backup(),
                           share_.retains_log() && !is_refused && !is_yielding ? needed_position_ : std::nullopt);
  uint64_t share_bytes = is_backup_slow() ? 0 : IoScheduler::kMinimumWindowBytes;
  if (link_flow_) share_bytes = is_yielding ? 0 : std::min(admission_->window_bytes(), link_flow_->get_window_bytes());
  window_bytes_ =
      std::max({share_bytes, kMinimumMessageBytes,
                share_.get_minimum_window_bytes(is_yielding ? kYieldingLatency : IoScheduler::kTargetLatency)});
  sender_.set_window_bytes(window_bytes_);
}

uint64_t BackupTransfer::get_message_bytes() const {
  return std::clamp(window_bytes_ / kMessagesPerWindow, kMinimumMessageBytes, SessionSender::kMessageBytes);
}

bool BackupTransfer::is_backup_log_full() const {
  const pb::Replicate::Reply& reply = sender_.get_last_reply();
  return reply.trim_backlog_bytes() != 0 && store_.is_ready() &&
         reply.log_bytes() > store_.get_files().get_journal().get_usage().log_bytes;
}

}  // namespace tidemark
