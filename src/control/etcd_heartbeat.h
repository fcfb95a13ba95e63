// Shows that the site's etcd commits writes. Reads do not show it: an etcd over its quota still answers them.
#pragma once

#include <optional>
#include <string>

#include "control/control_mirror.h"

namespace tidemark {

class EtcdHeartbeat {
 public:
  EtcdHeartbeat(Runtime& runtime, ControlMirror& mirror);

  // Succeeds if a write of this appliance has committed within the last few seconds.
  Status check_writable() const;

 private:
  Task<> write_periodically();

  Runtime& runtime_;
  ControlMirror& mirror_;
  std::optional<MonotonicTime> commit_time_;
  std::string last_error_;  // Of an attempt after `commit_time_`.
  TaskScope tasks_;
};

}  // namespace tidemark
