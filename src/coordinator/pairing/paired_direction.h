// What a recovery coordinator knows of the other direction, from that direction's source coordinator at this site.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/synchronization.h"
#include "base/time.h"
#include "protocol/pairing.pb.h"

namespace tidemark::coordinator {

struct PairedDirection {
  pb::GroupSpec spec;                                 // The last one received.
  std::optional<pb::ExchangePairState::Reply> state;  // Absent if the last exchange has failed.
  std::string exchange_error = "it has not answered yet";
  std::string definition_error;                      // See pb::RecoveryReport::standby_problem.
  MonotonicTime target_time = MonotonicTime::min();  // When its hosts last got newer targets.
  // See pb::FollowOrder. They are not stored: under the next coordinator, the status asks again.
  std::set<uint64_t> discarded_disk_ids;
  Signal exchange_requested;
};

}  // namespace tidemark::coordinator
