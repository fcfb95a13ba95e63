#include "control/monitoring/event_log.h"

#include "base/log.h"
#include "control/store/keys.h"

namespace tidemark {
namespace {

constexpr size_t kMaximumStoredEvents = 1000;
constexpr size_t kMaximumPendingEvents = 1000;
// The rest of a transaction is for deletions.
constexpr size_t kMaximumEventsPerTransaction = 32;
constexpr size_t kMaximumMessageLength = 1000;
constexpr Duration kEventLogRetryDelay = 500ms;

// Protobuf strings must be valid UTF-8, and a message may quote user input.
std::string make_printable(std::string text) {
  text.resize(std::min(text.size(), kMaximumMessageLength));
  std::ranges::replace_if(text, [](char character) { return character < ' ' || character > '~'; }, '?');
  return text;
}

// Events with equal results share one limit.
std::string get_limit_name(const pb::Event& event) {
  if (event.is_destructive()) return event.kind();
  return event.principal().empty() ? "/system" : "/command";
}

}  // namespace

EventLog::EventLog(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror)
    : runtime_(runtime), config_(config), mirror_(mirror) {
  tasks_.spawn(store_events());
}

void EventLog::record_event(std::string group, std::string kind, std::string message, std::string principal,
                            bool is_destructive) {
  queue_event(std::move(group), std::move(kind), std::move(message), std::move(principal), is_destructive, {});
}

void EventLog::record_guarded_event(Transaction::Condition guard, std::string group, std::string kind,
                                    std::string message) {
  queue_event(std::move(group), std::move(kind), std::move(message), "", /*is_destructive=*/false, {std::move(guard)});
}

void EventLog::queue_event(std::string group, std::string kind, std::string message, std::string principal,
                           bool is_destructive, std::vector<Transaction::Condition> conditions) {
  spdlog::info("{} group={} principal={:?} message={:?}", kind, group, principal, message);
  if (pending_events_.size() >= kMaximumPendingEvents * (is_destructive ? 2 : 1)) return;
  pb::Event& event = pending_events_.emplace_back(pb::Event(), std::move(conditions)).event;
  event.set_time_us(to_microseconds(runtime_.get_wall_time()));
  event.set_appliance(config_.name);
  event.set_group(std::move(group));
  event.set_kind(std::move(kind));
  event.set_message(make_printable(std::move(message)));
  event.set_principal(make_printable(std::move(principal)));
  event.set_is_destructive(is_destructive);
  event_added_.notify_all();
}

std::vector<Versioned<pb::Event>> EventLog::list_events() const {
  auto events = mirror_.list_values<pb::Event>(kEventPrefix);
  std::ranges::sort(events, std::greater(), [](const auto& event) { return std::tie(event.revision, event.key); });
  return events;
}

// The keys of one transaction are consecutive, which orders its events, and makes repeating it harmless.
Task<> EventLog::store_events() {
  while (true) {
    while (pending_events_.empty()) co_await event_added_.wait();
    const uint64_t first_id = runtime_.generate_random() / 2;
    const size_t event_count = std::min(pending_events_.size(), kMaximumEventsPerTransaction);
    const auto get_key = [first_id](size_t index) { return kEventPrefix + format_id(first_id + index); };
    const std::string first_key = get_key(0);
    const std::string end_key = get_key(event_count);
    while (true) {
      Transaction transaction;
      std::map<std::string, size_t> counts_by_limit;
      for (size_t index = 0; index < event_count; ++index) {
        const auto& [event, conditions] = pending_events_[index];
        const auto is_met = [this](const auto& guard) { return mirror_.get_key_revision(guard.key) == guard.revision; };
        if (!std::ranges::all_of(conditions, is_met)) continue;
        transaction.conditions.insert(transaction.conditions.end(), conditions.begin(), conditions.end());
        transaction.writes.push_back(make_put(get_key(index), event));
        ++counts_by_limit[get_limit_name(event)];
      }
      for (const auto& stored : list_events()) {
        if (transaction.writes.size() == kMaximumTransactionOperations) break;
        const bool is_written = stored.key >= first_key && stored.key < end_key;
        if (!is_written && ++counts_by_limit[get_limit_name(*stored)] > kMaximumStoredEvents)
          transaction.writes.push_back(make_delete(stored.key));
      }
      if (transaction.writes.empty() || co_await mirror_.commit(std::move(transaction))) break;
      co_await sleep_for(runtime_, kEventLogRetryDelay);
    }
    pending_events_.erase(pending_events_.begin(), pending_events_.begin() + static_cast<ptrdiff_t>(event_count));
  }
}

}  // namespace tidemark
