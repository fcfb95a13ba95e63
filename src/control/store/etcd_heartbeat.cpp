#include "control/store/etcd_heartbeat.h"

namespace tidemark {
namespace {

constexpr Duration kHeartbeatInterval = 3s;
// Leaves time for an election in etcd.
constexpr Duration kHeartbeatLifetime = kHeartbeatInterval + 5s;
constexpr Duration kEtcdHeartbeatRetryDelay = 250ms;
// All appliances write this key, and none reads it.
constexpr const char* kHeartbeatKey = "heartbeat/site";

}  // namespace

EtcdHeartbeat::EtcdHeartbeat(Runtime& runtime, ControlMirror& mirror) : runtime_(runtime), mirror_(mirror) {
  tasks_.spawn(write_periodically());
}

Status EtcdHeartbeat::check_writable() const {
  if (commit_time_ && runtime_.get_monotonic_time() < *commit_time_ + kHeartbeatLifetime) return {};
  return make_error(ErrorCode::kUnavailable, "{}", last_error_.empty() ? "it has not answered" : last_error_);
}

// etcd needs a quorum and room in its quota for a transaction with a write, even if its condition then fails.
Task<Status> EtcdHeartbeat::test_write() {
  const Status status = co_await mirror_.commit({{{kHeartbeatKey, 0}}, {{kHeartbeatKey, ""}}});
  co_return has_error_code(status, ErrorCode::kConflict) ? Status() : status;
}

Task<> EtcdHeartbeat::write_periodically() {
  while (!mirror_.is_loaded()) co_await mirror_.get_change_signal().wait();
  while (true) {
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    const Status status = co_await mirror_.commit({.writes = {{kHeartbeatKey, ""}}});
    if (status) {
      commit_time_ = runtime_.get_monotonic_time();
      std::shift_left(commit_durations_.begin(), commit_durations_.end(), 1);
      commit_durations_.back() = *commit_time_ - start_time;
    }
    last_error_ = status ? "" : status.error().message;
    co_await sleep_for(runtime_, status ? kHeartbeatInterval : kEtcdHeartbeatRetryDelay);
  }
}

}  // namespace tidemark
