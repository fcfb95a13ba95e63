#pragma once

#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string>

namespace tools {

// Counts violations by kind and keeps the first messages of each kind. Thread-safe.
class ViolationLog {
 public:
  // `describe` returns the message, and is called only if the message is kept.
  template <typename Describe>
  void add_violation(const std::string& kind, const Describe& describe) {
    const std::lock_guard lock(mutex_);
    if (++counts_[kind] <= kMessagesPerKind) messages_.push_back({{"kind", kind}, {"message", describe()}});
  }

  nlohmann::json summarize_violations() {
    const std::lock_guard lock(mutex_);
    return {{"ok", counts_.empty()}, {"violation_counts", counts_}, {"violations", messages_}};
  }

 private:
  static constexpr uint64_t kMessagesPerKind = 5;

  std::mutex mutex_;
  std::map<std::string, uint64_t> counts_;
  nlohmann::json messages_ = nlohmann::json::array();
};

}  // namespace tools
