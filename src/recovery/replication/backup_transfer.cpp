#include "recovery/replication/backup_transfer.h"

namespace tidemark {
namespace {

// Reading, sending and writing then overlap.
constexpr uint64_t kMessagesPerWindow = 4;
constexpr uint64_t kMinimumMessageBytes = 64 * kKibibyte;

IoScheduler& prepare_link(CopyContext& context, const std::string& backup) {
  IoScheduler& link = context.resources.peers[backup].link_scheduler;
  link.restart_if_idle();
  return link;
}

}  // namespace

BackupTransfer::BackupTransfer(CopyContext& context, CopyStore& store, SessionSender& sender, TransferShare& share,
                               IoClass io_class)
    : store_(store),
      sender_(sender),
      share_(share),
      disk_flow_(context.resources.disk_scheduler, io_class),
      link_flow_(prepare_link(context, sender.get_backup()), io_class) {
  update_limits();
}

BackupTransfer::~BackupTransfer() {
  store_.set_held_position(sender_.get_backup(), std::nullopt);
  sender_.set_window_bytes(SessionSender::kPipelineBytes);
}

void BackupTransfer::retain_log(std::optional<StreamPosition> position) {
  needed_position_ = position;
  update_limits();
}

void BackupTransfer::update_limits() {
  store_.set_held_position(sender_.get_backup(), share_.retains_log() ? needed_position_ : std::nullopt);
  const pb::Replicate::Reply& reply = sender_.get_last_reply();
  window_bytes_ = std::min({disk_flow_.get_window_bytes(), link_flow_.get_window_bytes(),
                            reply.has_window_bytes() ? reply.window_bytes() : UINT64_MAX});
  window_bytes_ =
      std::max({window_bytes_, share_.get_minimum_window_bytes(IoScheduler::kTargetLatency), kMinimumMessageBytes});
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
