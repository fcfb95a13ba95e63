#include "simulation/call_delays.h"

#include "base/log.h"
#include "rpc/frame.h"

namespace tidemark::simulation {

CallTracker::CallTracker(SimulatedNetwork& network) : network_(network) {
  network_.set_interceptor(std::bind_front(&CallTracker::intercept_message, this));
}

void CallTracker::intercept_message(SimulatedNetwork::InterceptedMessage message) {
  const FrameHeader header = parse_frame(message.bytes).value().header;
  const CallPhase phase = header.kind == FrameKind::kRequest ? CallPhase::kRequest : CallPhase::kReply;
  const NodeIdentity& caller = phase == CallPhase::kRequest ? message.sender : message.receiver;
  const NodeIdentity& callee = phase == CallPhase::kRequest ? message.receiver : message.sender;
  CallKey key{message.connection_id, caller.name, header.call_id};
  MethodId method_id = header.method_id;
  if (phase == CallPhase::kRequest) {
    ++request_count_;
    unanswered_calls_[std::move(key)] = method_id;
    latest_calls_[method_id] = {method_id, caller.name, callee.name};
  } else if (const auto call = unanswered_calls_.extract(key)) {
    method_id = call.mapped();
  }
  const auto delay = std::ranges::find_if(delays_, [&](const CallDelay* candidate) {
    const CallPattern& pattern = candidate->pattern_;
    return pattern.method_id == method_id && pattern.phase == phase && caller.matches_pattern(pattern.caller) &&
           callee.matches_pattern(pattern.callee);
  });
  if (delay == delays_.end()) return message.transmit();
  (*delay)->transmissions_.push_back(std::move(message.transmit));
}

CallDelay::CallDelay(CallTracker& tracker, CallPattern pattern) : tracker_(tracker), pattern_(std::move(pattern)) {
  spdlog::info("simulation_calls_delayed method={:x} caller={} callee={} replies={}", pattern_.method_id,
               pattern_.caller, pattern_.callee, pattern_.phase == CallPhase::kReply);
  tracker_.delays_.push_back(this);
}

CallDelay::~CallDelay() {
  spdlog::info("simulation_calls_released method={:x} count={}", pattern_.method_id, get_held_count());
  stop_matching();
  while (!transmissions_.empty()) release_oldest();
}

void CallDelay::release_oldest() {
  TIDEMARK_CHECK(!transmissions_.empty(), "no message of method={:x} is held", pattern_.method_id);
  transmissions_.front()();
  transmissions_.pop_front();
}

}  // namespace tidemark::simulation
