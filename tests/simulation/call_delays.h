// Delays the requests or replies of one RPC method while all other traffic flows, as a stalled handler would.
#pragma once

#include <deque>
#include <list>

#include "rpc/message.h"
#include "support/simulated_network.h"

namespace tidemark::simulation {

enum class CallPhase : uint8_t { kRequest, kReply };

struct CallPattern {
  MethodId method_id = 0;
  // Each is a node name, a site name or "*".
  std::string caller = "*";
  std::string callee = "*";
  CallPhase phase = CallPhase::kRequest;
};

class CallDelay;

// Follows every call of a network. `network` must outlive it.
class CallTracker {
 public:
  explicit CallTracker(SimulatedNetwork& network);
  CallTracker(const CallTracker&) = delete;
  ~CallTracker() { network_.set_interceptor({}); }

  // The caller and callee of the latest request of each method.
  const std::map<MethodId, CallPattern>& get_latest_calls() const { return latest_calls_; }
  uint64_t get_request_count() const { return request_count_; }

 private:
  friend class CallDelay;
  // The connection, the caller and its call identifier.
  using CallKey = std::tuple<uint64_t, std::string, uint64_t>;

  void intercept_message(SimulatedNetwork::InterceptedMessage message);

  SimulatedNetwork& network_;
  std::map<CallKey, MethodId> unanswered_calls_;
  std::map<MethodId, CallPattern> latest_calls_;
  std::list<CallDelay*> delays_;
  uint64_t request_count_ = 0;
};

// Holds the messages that match `pattern`, and sends them on its destruction. `tracker` must outlive it.
class CallDelay {
 public:
  CallDelay(CallTracker& tracker, CallPattern pattern);
  CallDelay(const CallDelay&) = delete;
  ~CallDelay();

  size_t get_held_count() const { return transmissions_.size(); }
  // Requires a held message.
  void release_oldest();
  // Lets later messages pass. The held ones stay held.
  void stop_matching() { tracker_.delays_.remove(this); }

 private:
  friend class CallTracker;

  CallTracker& tracker_;
  CallPattern pattern_;
  std::deque<Callback> transmissions_;
};

}  // namespace tidemark::simulation
