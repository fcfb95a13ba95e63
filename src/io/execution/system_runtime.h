// The Runtime of a real process.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <random>

#include "io/execution/runtime.h"
#include "io/files/posix_file_system.h"
#include "io/tls/tls_credentials.h"

namespace tidemark {

class EventLoop;
class InlineJobRunner;
class LatencyProbe;
class SignalListener;
class WorkerPool;

// Raises RLIMIT_NOFILE to its hard limit.
void raise_open_file_limit();

// The thread that creates it is the runtime's thread; it has one SystemRuntime at a time. Worker and I/O threads start
// on demand. Destroy everything that uses the runtime first. Destruction waits for running jobs and drops queued ones.
class SystemRuntime final : public Runtime {
 public:
  // Without `tls_files`, only plaintext NBD is available. Raises RLIMIT_NOFILE to its hard limit.
  static Result<std::unique_ptr<SystemRuntime>> create(const std::optional<TlsFiles>& tls_files);
  ~SystemRuntime() override;

  MonotonicTime get_monotonic_time() override;
  WallTime get_wall_time() override;
  // Not suitable for secrets.
  uint64_t generate_random() override { return random_generator_(); }
  std::unique_ptr<Timer> start_timer(Duration delay, Callback callback) override;
  void post_callback(Callback callback) override;
  void submit_job(Callback job, Callback on_complete) override;
  void submit_foreground_job(Callback job, Callback on_complete) override;
  void submit_inline_job(Callback job, InlineJobCompletion on_complete) override;
  void submit_offloadable_job(Callback job, InlineJobCompletion on_complete) override;
  bool is_saturated() override;
  void record_client_replies(size_t reply_count) override;
  bool is_latency_bound() override;
  void expect_event(ExpectedEvent event) override;
  FileSystem& get_file_system() override { return file_system_; }
  Network& get_network() override { return *network_; }

  // Runs the event loop until `task` finishes. Must not be called from a coroutine or callback.
  void run_until_complete(Task<> task);
  template <typename T>
  T run_until_complete(Task<T> task) {
    std::optional<T> result;
    run_until_complete(detail::store_result(std::move(task), result));
    return std::move(*result);
  }

  // For daemons. From this call on, SIGHUP reloads the TLS files and then calls `on_reload`, and the first SIGTERM or
  // SIGINT ends wait_for_termination_signal; a second one terminates the process.
  void handle_signals(std::function<void()> on_reload = {});
  // Requires handle_signals. Returns at once if the signal has already arrived.
  Task<> wait_for_termination_signal();

  TlsCredentials& get_credentials() { return credentials_; }
  EventLoop& get_event_loop() { return *event_loop_; }

 private:
  explicit SystemRuntime(TlsCredentials credentials);

  TlsCredentials credentials_;
  PosixFileSystem file_system_;
  std::mt19937_64 random_generator_;
  std::unique_ptr<LatencyProbe> latency_probe_;
  std::unique_ptr<EventLoop> event_loop_;
  std::unique_ptr<SignalListener> signal_listener_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<WorkerPool> worker_pool_;
  std::unique_ptr<WorkerPool> foreground_pool_;
  std::unique_ptr<InlineJobRunner> inline_jobs_;
};

}  // namespace tidemark
