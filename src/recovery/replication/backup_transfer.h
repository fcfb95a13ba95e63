// The flow control of one session, from its alignment until the backup joins.
#pragma once

#include <optional>
#include <string>

#include "recovery/replication/session_sender.h"
#include "recovery/replication/transfer_share.h"
#include "recovery/storage/copy_store.h"

namespace tidemark {

// Sets the sender's window to the lowest of the transfer's shares of this disk, the link and the backup's disk. The
// arguments must outlive it.
class BackupTransfer {
 public:
  BackupTransfer(CopyContext& context, CopyStore& store, SessionSender& sender, TransferShare& share, IoClass io_class);
  BackupTransfer(const BackupTransfer&) = delete;
  ~BackupTransfer();

  // Keeps trimming from passing `position`, as long as the TransferShare allows. nullopt retains nothing.
  void retain_log(std::optional<StreamPosition> position);
  // Applies the current shares. Call it after every change of the TransferShare.
  void update_limits();

  uint64_t get_message_bytes() const;
  // Whether the backup must trim before it receives more, because its log keeps the size bound too.
  bool is_backup_log_full() const;

 private:
  CopyStore& store_;
  SessionSender& sender_;
  TransferShare& share_;
  IoScheduler::Flow disk_flow_;
  IoScheduler::Flow link_flow_;
  std::optional<StreamPosition> needed_position_;
  uint64_t window_bytes_ = 0;
};

}  // namespace tidemark
