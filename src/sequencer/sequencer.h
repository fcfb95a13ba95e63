// The counter that grants the GSNs of one term.
#pragma once

#include <mutex>

#include "io/runtime.h"
#include "protocol/gsn.h"
#include "protocol/host.pb.h"

namespace tidemark {

// Keeps no durable state. At most one Sequencer is ever created for a term, after that term was committed in etcd.
class Sequencer {
 public:
  Sequencer(Runtime& runtime, uint64_t term, uint64_t term_id) : runtime_(runtime), term_(term), term_id_(term_id) {}
  // Ends the waits in progress, which do not touch the sequencer afterwards.
  ~Sequencer();

  uint64_t get_term() const { return term_; }
  // Thread-safe.
  Result<pb::RequestGrant::Reply> grant(uint32_t count, bool is_activity);
  // See pb::WaitForActivity.
  Task<> wait_for_activity(Gsn after, Duration hold);

 private:
  Runtime& runtime_;
  uint64_t term_;
  uint64_t term_id_;
  std::shared_ptr<Signal> activity_ = std::make_shared<Signal>();  // Posted callbacks can outlive this object.

  std::mutex mutex_;  // Guards the members below.
  uint64_t last_index_ = 0;
  Gsn last_activity_;
  bool has_waiters_ = false;
};

}  // namespace tidemark
