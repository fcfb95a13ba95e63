// The counter that grants the GSNs of one term.
#pragma once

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
  Result<pb::RequestGrant::Reply> grant(uint32_t count, bool is_activity);
  // See pb::WaitForActivity.
  Task<> wait_for_activity(Gsn after, Duration hold);

 private:
  Runtime& runtime_;
  uint64_t term_;
  uint64_t term_id_;
  uint64_t last_index_ = 0;
  Gsn last_activity_;
  Signal activity_;
};

}  // namespace tidemark
