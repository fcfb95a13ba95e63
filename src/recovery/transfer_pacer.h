// Divides the disks and the network between replication and the transfer that rebuilds a backup or catches it up.
#pragma once

#include "recovery/copy_context.h"

namespace tidemark {

// A transfer runs at full speed until commits become slow on either appliance. Then it is limited to 1.5 times the
// stream's own appends, plus one message at a time during a quarter of each second. It does no I/O. See
// journal/rebuild-under-load.md.
class TransferPacer {
 public:
  explicit TransferPacer(const CopyContext& context) : context_(context) {}

  void record_append(uint64_t appended_bytes);
  void record_transfer(uint64_t sent_bytes);
  void record_reply(const pb::Replicate::Reply& reply) { has_backup_slow_commits_ = reply.has_slow_commits(); }

  bool should_pause_transfer(bool has_payload_in_flight) const;
  // Whether appends have recently exceeded three quarters of the transfer, so that the backup gains too little.
  bool is_transfer_losing() const { return append_credit_bytes_ < 0; }

 private:
  static constexpr int64_t kMaximumCreditBytes = 64 * kMebibyte;

  const CopyContext& context_;
  bool has_backup_slow_commits_ = false;
  int64_t transfer_credit_bytes_ = 0;
  int64_t append_credit_bytes_ = kMaximumCreditBytes;
};

}  // namespace tidemark
