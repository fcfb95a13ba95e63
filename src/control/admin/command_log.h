// The one record that orders and deduplicates the changes of a group at a site; see docs/api.md.
//
// A command carries an id, which all its attempts share, and the etcd revision that its caller read first. It takes
// effect in a transaction that replaces the log by compare-and-swap. So:
//  - It takes effect at most once, because the log has its id.
//  - It never follows a barrier command that was committed after its base revision. Only a caller that still waits
//    sends it again (command_order.h).
//  - An abandoned transaction cannot commit after a later one, and the log shows whether one with a lost reply has.
#pragma once

#include "control/admin/admin_request.h"
#include "control/command_log.pb.h"
#include "control/store/control_mirror.h"

namespace tidemark {

enum class CommandKind : uint8_t {
  kBarrier,
  kCreation,  // Of a bookmark or an image. It is no barrier, so that concurrent ones do not conflict.
};

// The log as a mirror showed it, with the commands that one transaction adds.
class CommandLog {
 public:
  CommandLog(const ControlMirror& mirror, const std::string& group);

  // Whether an attempt of `request` had taken effect.
  bool contains_command(const AdminRequest& request) const;
  // Returns kUnavailable in that case, because the result is the other attempt's, and kConflict after a later barrier.
  Status check_command(const AdminRequest& request) const;
  // Returns the result that set_result has stored for `request`, unless several later ones have replaced it.
  std::optional<Json> find_result(const AdminRequest& request) const;
  uint64_t get_transaction_id() const { return stored_->transaction_id(); }
  Transaction::Condition get_condition() const { return stored_.get_condition(); }

  // Fails like check_command.
  Status add_command(const AdminRequest& request, CommandKind kind);
  void set_result(const AdminRequest& request, const Json& result);
  void add_barrier() { edited_.clear_barrier_revision(); }
  bool has_added_barrier() const { return edited_.barrier_revision() == 0; }
  void add_to_transaction(Transaction& transaction, uint64_t transaction_id);

 private:
  int64_t get_barrier_revision() const;

  Versioned<pb::CommandLog> stored_;
  pb::CommandLog edited_;
};

}  // namespace tidemark
