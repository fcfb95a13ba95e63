#include "control/event_log.h"

#include "base/log.h"
#include "control/keys.h"

namespace tidemark {
namespace {

// Operators' commands and system events are limited separately, so that a flapping node cannot displace the audit
// trail.
constexpr size_t kMaximumStoredEvents = 1000;
constexpr size_t kMaximumPendingEvents = 1000;
constexpr size_t kMaximumMessageLength = 1000;
constexpr Duration kRetryDelay = 500ms;

// Protobuf strings must be valid UTF-8, and a message may quote user input.
std::string make_printable(std::string text) {
  text.resize(std::min(text.size(), kMaximumMessageLength));
  std::ranges::replace_if(text, [](char character) { return character < ' ' || character > '~'; }, '?');
  return text;
}

}  // namespace

EventLog::EventLog(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror)
    : runtime_(runtime), config_(config), mirror_(mirror) {
  tasks_.spawn(store_events());
}

void EventLog::record_event(std::string group, std::string kind, std::string message, std::string principal) {
  queue_event(std::move(group), std::move(kind), std::move(message), std::move(principal), {});
}

void EventLog::record_guarded_event(Transaction::Condition guard, std::string group, std::string kind,
                                    std::string message) {
  queue_event(std::move(group), std::move(kind), std::move(message), "", {std::move(guard)});
}

void EventLog::queue_event(std::string group, std::string kind, std::string message, std::string principal,
                           std::vector<Transaction::Condition> conditions) {
  spdlog::info("{} group={} principal={:?} message={:?}", kind, group, principal, message);
  if (pending_events_.size() == kMaximumPendingEvents) return;
  pb::Event& event = pending_events_.emplace_back(pb::Event(), std::move(conditions)).event;
  event.set_time_us(to_microseconds(runtime_.get_wall_time()));
  event.set_appliance(config_.name);
  event.set_group(std::move(group));
  event.set_kind(std::move(kind));
  event.set_message(make_printable(std::move(message)));
  event.set_principal(make_printable(std::move(principal)));
  event_added_.notify_all();
}

std::vector<Versioned<pb::Event>> EventLog::list_events() const {
  auto events = mirror_.list_values<pb::Event>(kEventPrefix);
  std::ranges::sort(events, std::greater(), &Versioned<pb::Event>::revision);
  return events;
}

Task<> EventLog::store_events() {
  while (true) {
    while (pending_events_.empty()) co_await event_added_.wait();
    const auto& [event, conditions] = pending_events_.front();
    Transaction transaction{conditions, {make_put(kEventPrefix + format_id(runtime_.generate_random()), event)}};
    size_t event_count = 1;
    for (const auto& stored : list_events()) {
      if (stored->principal().empty() == event.principal().empty() && ++event_count > kMaximumStoredEvents &&
          transaction.writes.size() < kMaximumTransactionOperations) {
        transaction.writes.push_back(make_delete(stored.key));
      }
    }
    while (true) {
      const Status status = co_await mirror_.commit(transaction);
      if (status || (!conditions.empty() && status.error().code == ErrorCode::kConflict)) break;
      co_await sleep_for(runtime_, kRetryDelay);
    }
    pending_events_.pop_front();
  }
}

}  // namespace tidemark
