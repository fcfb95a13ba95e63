// The flow control of one session, from its alignment until the backup joins.
#pragma once

#include <optional>
#include <string>

#include "recovery/replication/session_sender.h"
#include "recovery/replication/transfer_share.h"
#include "recovery/storage/copy_store.h"

namespace tidemark {

// Asks the TransferQueue of both appliances for admission, and sets the sender's window to the lowest of the transfer's
// shares of this disk, the link and the backup's disk. The arguments must outlive it.
class BackupTransfer {
 public:
  // `changed` is notified when is_waiting changes.
  BackupTransfer(CopyContext& context, CopyStore& store, SessionSender& sender, TransferShare& share, Signal& changed);
  BackupTransfer(const BackupTransfer&) = delete;
  ~BackupTransfer();

  // Enters the queues, or changes the priority in them. nullopt leaves them: a short transfer needs no admission.
  void set_priority(std::optional<pb::AdmitTransfer::Priority> priority);
  bool is_waiting() const { return priority_ && !link_flow_; }
  // Keeps trimming from passing `position`, as long as the TransferShare allows and no queue refuses it.
  void retain_log(std::optional<StreamPosition> position);
  // Applies the current shares. Call it after every change of the TransferShare.
  void update_limits();

  uint64_t get_message_bytes() const;
  // Whether the backup must trim before it receives more, because its log keeps the size bound too.
  bool is_backup_log_full() const;

 private:
  // Combines the replies of both queues.
  Task<pb::AdmitTransfer::Reply> request_admission();
  Task<> renew_admission();
  bool is_backup_slow() const;
  pb::AdmitTransfer build_request() const;
  void leave_queues();

  CopyContext& context_;
  CopyStore& store_;
  SessionSender& sender_;
  TransferShare& share_;
  Signal& changed_;
  PeerState& peer_;
  // When it first entered the queues, so that it displaces no transfer of its priority that is already running.
  std::optional<WallTime> start_time_;
  std::optional<pb::AdmitTransfer::Priority> priority_;
  std::optional<IoScheduler::Flow> link_flow_;         // While both queues admit the transfer.
  std::optional<pb::AdmitTransfer::Reply> admission_;  // The last result of request_admission.
  std::optional<StreamPosition> needed_position_;
  uint64_t window_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace tidemark
