// The role that the leader of a group has at either site.
#pragma once

#include <string>

#include "base/scope_exit.h"
#include "base/task.h"
#include "control/store/control_store.h"

namespace tidemark {

// A deposed coordinator may keep running for any length of time, so each of its transactions includes `guard`.
struct Leadership {
  std::string group;
  uint64_t group_id = 0;
  Transaction::Condition guard;
  std::string previous_appliance;  // The last other leader record that this process has seen, if any.
};

class GroupCoordinator {
 public:
  virtual ~GroupCoordinator() = default;

  // Whether a change of leader would interrupt no command or workflow.
  bool is_movable() { return running_command_count_ == 0 && is_steady(); }
  // Keep the result while an admin command runs.
  auto track_command() {
    ++running_command_count_;
    return ScopeExit([this] { --running_command_count_; });
  }

  // Returns kFailedPrecondition if the appliance at `address` could not serve the group. The task may outlive this
  // object.
  virtual Task<Status> check_successor(std::string /*address*/) { co_return Status(); }
  // A counter that starts again with each sequencer.
  virtual uint64_t count_granted_gsns() { return 0; }

 private:
  virtual bool is_steady() { return true; }

  int running_command_count_ = 0;
};

}  // namespace tidemark
