// Converts periodic observations of abnormal conditions to events for their start and their end. It does no I/O.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace tidemark {

struct ConditionEvent {
  bool operator==(const ConditionEvent&) const = default;

  std::string kind;
  std::string message;
};

struct Condition {
  ConditionEvent start;
  ConditionEvent end;        // Its message identifies the condition.
  bool is_expected = false;  // It does not start, but one that has started does not end either.
};

class ConditionTracker {
 public:
  // A change counts once this many consecutive observations show it, so that a flapping condition cannot fill the log.
  static constexpr int kConfirmationCount = 3;

  // `conditions` are all that hold now. Returns the events to record.
  std::vector<ConditionEvent> add_observation(const std::vector<Condition>& conditions);
  // Whether a change awaits further observations.
  bool has_unconfirmed_change() const;

 private:
  struct Entry {
    Condition condition;
    bool is_observed = false;
    bool has_started = false;
    int change_count = 0;  // Consecutive observations that disagree with `has_started`.
  };

  std::map<std::string, Entry> entries_;
};

}  // namespace tidemark
