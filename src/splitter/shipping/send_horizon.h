// A host's copy of pb::RecoveryReport::send_horizon. It does no I/O.
#pragma once

#include "base/time.h"
#include "protocol/gsn.h"
#include "protocol/send_horizon_lifetime.h"

namespace tidemark::splitter {

// It expires unless it is set again, so no stream waits long for a coordinator that has failed.
class SendHorizon {
 public:
  void set_gsn(Gsn gsn, MonotonicTime now) {
    gsn_ = gsn;
    expiry_time_ = now + kSendHorizonLifetime;
  }
  void clear_gsn() { gsn_ = kMaximumGsn; }
  bool is_exceeded_by(Gsn sent_gsn, MonotonicTime now) const { return sent_gsn > gsn_ && now < expiry_time_; }

 private:
  Gsn gsn_ = kMaximumGsn;
  MonotonicTime expiry_time_;
};

}  // namespace tidemark::splitter
