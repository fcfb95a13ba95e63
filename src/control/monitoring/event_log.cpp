#include "control/monitoring/event_log.h"

#include <ranges>
#include <set>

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

EventLog::EventKey EventLog::record_event(std::string group, std::string kind, std::string message,
                                          std::string principal, bool is_destructive, EventKey replaced_key) {
  return queue_event(std::move(group), std::move(kind), std::move(message), std::move(principal), is_destructive, {},
                     std::move(replaced_key));
}

void EventLog::record_guarded_event(Transaction::Condition guard, std::string group, std::string kind,
                                    std::string message) {
  queue_event(std::move(group), std::move(kind), std::move(message), "", /*is_destructive=*/false, {std::move(guard)},
              nullptr);
}

Task<> EventLog::wait_until_stored(EventKey key, Duration timeout) {
  co_await wait_until(runtime_, events_stored_, timeout, [&key] { return !key->empty(); });
}

EventLog::EventKey EventLog::queue_event(std::string group, std::string kind, std::string message,
                                         std::string principal, bool is_destructive,
                                         std::vector<Transaction::Condition> conditions, EventKey replaced_key) {
  spdlog::info("{} group={} principal={:?} message={:?}", kind, group, principal, message);
  EventKey key = std::make_shared<std::string>();
  if (pending_events_.size() >= kMaximumPendingEvents * (is_destructive || replaced_key ? 2 : 1)) return key;
  pb::Event& event =
      pending_events_.emplace_back(pb::Event(), std::move(conditions), key, std::move(replaced_key)).event;
  event.set_time_us(to_microseconds(runtime_.get_wall_time()));
  event.set_appliance(config_.name);
  event.set_group(std::move(group));
  event.set_kind(std::move(kind));
  event.set_message(make_printable(std::move(message)));
  event.set_principal(make_printable(std::move(principal)));
  event.set_is_destructive(is_destructive);
  event_added_.notify_all();
  return key;
}

std::vector<Versioned<pb::Event>> EventLog::list_events() const {
  auto events = mirror_.list_values<pb::Event>(kEventPrefix);
  std::ranges::sort(events, std::greater(), [](const auto& event) { return std::tie(event.revision, event.key); });
  return events;
}

// Stores the first pending events under `keys`, except one that another of them replaces.
Transaction EventLog::build_transaction(const std::vector<std::string>& keys) const {
  Transaction transaction;
  std::map<std::string, size_t> counts_by_limit;
  std::set<std::string> written_keys(keys.begin(), keys.end());
  const auto batch = pending_events_ | std::views::take(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    const auto& [event, conditions, key, replaced_key] = pending_events_[index];
    const auto is_met = [this](const auto& guard) { return mirror_.get_key_revision(guard.key) == guard.revision; };
    if (!std::ranges::all_of(conditions, is_met) || std::ranges::count(batch, key, &PendingEvent::replaced_key) != 0)
      continue;
    transaction.conditions.insert(transaction.conditions.end(), conditions.begin(), conditions.end());
    transaction.writes.push_back(make_put(keys[index], event));
    ++counts_by_limit[get_limit_name(event)];
    if (replaced_key && !replaced_key->empty() && written_keys.insert(*replaced_key).second)
      transaction.writes.push_back(make_delete(*replaced_key));
  }
  for (const auto& stored : list_events()) {
    if (transaction.writes.size() == kMaximumTransactionOperations) break;
    if (!written_keys.contains(stored.key) && ++counts_by_limit[get_limit_name(*stored)] > kMaximumStoredEvents)
      transaction.writes.push_back(make_delete(stored.key));
  }
  return transaction;
}

// The keys of one transaction are consecutive, which orders its events, and makes repeating it harmless.
Task<> EventLog::store_events() {
  while (true) {
    while (pending_events_.empty()) co_await event_added_.wait();
    const uint64_t first_id = runtime_.generate_random() / 2;
    std::vector<std::string> keys(std::min(pending_events_.size(), kMaximumEventsPerTransaction));
    for (size_t index = 0; index < keys.size(); ++index) keys[index] = kEventPrefix + format_id(first_id + index);
    while (true) {
      Transaction transaction = build_transaction(keys);
      if (transaction.writes.empty() || co_await mirror_.commit(std::move(transaction))) break;
      co_await sleep_for(runtime_, kEventLogRetryDelay);
    }
    for (std::string& key : keys) {
      *pending_events_.front().key = std::move(key);
      pending_events_.pop_front();
    }
    events_stored_.notify_all();
  }
}

}  // namespace tidemark
