// A site's durable, bounded list of events.
//
// System events, commands, and each kind of destructive command that has succeeded are limited separately, so that
// neither a flapping node nor a flood of requests displaces the record of what was destroyed.
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "config/node_config.h"
#include "control/site.pb.h"
#include "control/store/control_mirror.h"

namespace tidemark {

class EventLog {
 public:
  // The key of an event in etcd. It is empty until the event is stored.
  using EventKey = std::shared_ptr<std::string>;

  EventLog(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror);

  // Logs the event and stores it in etcd in the background. `kind` is a snake_case name; `group` may be empty.
  // The same transaction deletes the earlier event `replaced_key`, if that is set.
  EventKey record_event(std::string group, std::string kind, std::string message, std::string principal = "",
                        bool is_destructive = false, EventKey replaced_key = nullptr);

  // Returns when the event is stored, or after `timeout`.
  Task<> wait_until_stored(EventKey key, Duration timeout);

  // Likewise, but drops the event unless `guard` holds when it is stored.
  void record_guarded_event(Transaction::Condition guard, std::string group, std::string kind, std::string message);

  // Returns the stored events, newest first.
  std::vector<Versioned<pb::Event>> list_events() const;

 private:
  struct PendingEvent {
    pb::Event event;
    std::vector<Transaction::Condition> conditions;
    EventKey key;
    EventKey replaced_key;
  };

  EventKey queue_event(std::string group, std::string kind, std::string message, std::string principal,
                       bool is_destructive, std::vector<Transaction::Condition> conditions, EventKey replaced_key);
  Transaction build_transaction(const std::vector<std::string>& keys) const;
  Task<> store_events();

  Runtime& runtime_;
  const ApplianceConfig& config_;
  ControlMirror& mirror_;
  std::deque<PendingEvent> pending_events_;
  Signal event_added_;
  Signal events_stored_;
  TaskScope tasks_;
};

}  // namespace tidemark
