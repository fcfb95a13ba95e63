// A site's durable, bounded list of events.
//
// System events, commands, and each kind of destructive command that has succeeded are limited separately, so that
// neither a flapping node nor a flood of requests displaces the record of what was destroyed.
#pragma once

#include <deque>
#include <string>

#include "config/node_config.h"
#include "control/site.pb.h"
#include "control/store/control_mirror.h"

namespace tidemark {

class EventLog {
 public:
  EventLog(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror);

  // Logs the event and stores it in etcd in the background. `kind` is a snake_case name; `group` may be empty.
  void record_event(std::string group, std::string kind, std::string message, std::string principal = "",
                    bool is_destructive = false);

  // Likewise, but drops the event unless `guard` holds when it is stored.
  void record_guarded_event(Transaction::Condition guard, std::string group, std::string kind, std::string message);

  // Returns the stored events, newest first.
  std::vector<Versioned<pb::Event>> list_events() const;

 private:
  struct PendingEvent {
    pb::Event event;
    std::vector<Transaction::Condition> conditions;
  };

  void queue_event(std::string group, std::string kind, std::string message, std::string principal, bool is_destructive,
                   std::vector<Transaction::Condition> conditions);
  Task<> store_events();

  Runtime& runtime_;
  const ApplianceConfig& config_;
  ControlMirror& mirror_;
  std::deque<PendingEvent> pending_events_;
  Signal event_added_;
  TaskScope tasks_;
};

}  // namespace tidemark
