// Shows that the site's etcd commits writes. Reads do not show it: an etcd over its quota still answers them.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>

#include "control/store/control_mirror.h"

namespace tidemark {

class EtcdHeartbeat {
 public:
  EtcdHeartbeat(Runtime& runtime, ControlMirror& mirror);

  // Succeeds if a write of this appliance has committed within the last few seconds.
  Status check_writable() const;
  // Succeeds if etcd accepts a write now. It stores nothing, and so adds no revision.
  Task<Status> test_write();
  std::optional<MonotonicTime> get_commit_time() const { return commit_time_; }
  // Returns the shortest duration of the last few writes, so that one election or pause does not count.
  Duration get_commit_latency() const { return std::ranges::min(commit_durations_); }

 private:
  Task<> write_periodically();

  Runtime& runtime_;
  ControlMirror& mirror_;
  std::optional<MonotonicTime> commit_time_;
  std::array<Duration, 3> commit_durations_{};
  std::string last_error_;  // Of an attempt after `commit_time_`.
  TaskScope tasks_;
};

}  // namespace tidemark
