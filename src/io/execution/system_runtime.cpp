#include "io/execution/system_runtime.h"

#include <sys/resource.h>

#include <boost/asio/signal_set.hpp>
#include <boost/asio/thread_pool.hpp>
#include <csignal>

#include "base/log.h"
#include "base/units.h"
#include "io/execution/event_loop.h"
#include "io/execution/inline_job_runner.h"
#include "io/execution/latency_probe.h"
#include "io/execution/worker_pool.h"
#include "io/network/system_network.h"
#include "io/tls/tls_stream.h"

namespace tidemark {
namespace {

constexpr unsigned kMinimumJobConcurrency = 2;
constexpr unsigned kMaximumJobConcurrency = 64;
// Callers limit their blocking jobs per device. This leaves threads for the others when dozens of devices hang.
constexpr size_t kWorkerThreadLimit = 2048;

std::mt19937_64 create_random_generator() {
  std::random_device device;
  std::seed_seq seeds{device(), device(), device(), device()};
  return std::mt19937_64(seeds);
}

std::unique_ptr<WorkerPool> create_worker_pool(WorkerPool::Priority priority) {
  const unsigned concurrency =
      std::clamp(std::thread::hardware_concurrency(), kMinimumJobConcurrency, kMaximumJobConcurrency);
  return std::make_unique<WorkerPool>(concurrency, kWorkerThreadLimit, priority);
}

void submit_to_pool(WorkerPool& pool, EventLoop& loop, Callback job, Callback on_complete) {
  pool.submit_job([&loop, job = std::move(job), on_complete = std::move(on_complete)]() mutable {
    // The job's captures are released before its completion is visible.
    std::exchange(job, nullptr)();
    loop.post(std::move(on_complete));
  });
}

Task<> run_and_set_flag(Task<> task, bool& is_done) {
  co_await std::move(task);
  is_done = true;
}

void reload_credentials(TlsCredentials& credentials) {
  if (const Status status = credentials.reload(); !status) {
    spdlog::error("certificate_reload_failed error=\"{}\"", status.error().message);
    return;
  }
  TlsStream::shut_down_untrusted_streams(credentials);
  spdlog::info("certificate_reloaded expiry_time={}", format_time(credentials.get_expiry_time()));
}

}  // namespace

void raise_open_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

class SignalListener {
 public:
  SignalListener(EventLoop& loop, std::function<void()> on_hangup)
      : loop_(loop), signals_(thread_, SIGTERM, SIGINT, SIGHUP), on_hangup_(std::move(on_hangup)) {
    wait_for_next_signal();
  }

  Task<> wait_for_termination() {
    while (!is_terminating_) co_await termination_.wait();
  }

 private:
  void wait_for_next_signal() {
    signals_.async_wait([this, &loop = loop_](const boost::system::error_code& error, int signal_number) {
      if (error) return;
      loop.post([this, signal_number] {
        handle_signal(signal_number);
        wait_for_next_signal();
      });
    });
  }

  void handle_signal(int signal_number) {
    if (signal_number == SIGHUP) {
      on_hangup_();
      return;
    }
    spdlog::info("termination_requested signal={}", signal_number);
    // Restores the default action.
    signals_.remove(SIGTERM);
    signals_.remove(SIGINT);
    is_terminating_ = true;
    termination_.notify_all();
  }

  EventLoop& loop_;
  boost::asio::thread_pool thread_{1};
  boost::asio::signal_set signals_;
  std::function<void()> on_hangup_;
  bool is_terminating_ = false;
  Signal termination_;
};

Result<std::unique_ptr<SystemRuntime>> SystemRuntime::create(const std::optional<TlsFiles>& tls_files) {
  TlsCredentials credentials;
  if (tls_files) {
    ASSIGN_OR_RETURN(credentials, TlsCredentials::load(*tls_files));
  }
  raise_open_file_limit();
  return std::unique_ptr<SystemRuntime>(new SystemRuntime(std::move(credentials)));
}

SystemRuntime::SystemRuntime(TlsCredentials credentials)
    : credentials_(std::move(credentials)),
      random_generator_(create_random_generator()),
      latency_probe_(std::make_unique<LatencyProbe>()),
      event_loop_(std::make_unique<EventLoop>()),
      network_(create_system_network(*this)),
      worker_pool_(create_worker_pool(WorkerPool::Priority::kBackground)),
      foreground_pool_(create_worker_pool(WorkerPool::Priority::kForeground)),
      inline_jobs_(std::make_unique<InlineJobRunner>(*event_loop_, *foreground_pool_)) {}

// Running jobs may use inline_jobs_.
SystemRuntime::~SystemRuntime() {
  worker_pool_.reset();
  foreground_pool_.reset();
}

MonotonicTime SystemRuntime::get_monotonic_time() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

WallTime SystemRuntime::get_wall_time() {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

std::unique_ptr<Timer> SystemRuntime::start_timer(Duration delay, Callback callback) {
  return event_loop_->start_timer(delay, std::move(callback));
}

void SystemRuntime::post_callback(Callback callback) { event_loop_->post(std::move(callback)); }

void SystemRuntime::submit_job(Callback job, Callback on_complete) {
  submit_to_pool(*worker_pool_, *event_loop_, std::move(job), std::move(on_complete));
}

void SystemRuntime::submit_foreground_job(Callback job, Callback on_complete) {
  submit_to_pool(*foreground_pool_, *event_loop_, std::move(job), std::move(on_complete));
}

void SystemRuntime::submit_inline_job(Callback job, InlineJobCompletion on_complete) {
  inline_jobs_->submit_job(std::move(job), std::move(on_complete));
}

void SystemRuntime::submit_offloadable_job(Callback job, InlineJobCompletion on_complete) {
  inline_jobs_->submit_offloadable_job(std::move(job), std::move(on_complete));
}

bool SystemRuntime::is_saturated() { return inline_jobs_->is_saturated(); }

void SystemRuntime::record_client_replies(size_t reply_count) {
  latency_probe_->record_replies(LatencyProbe::Clock::now(), reply_count);
}

bool SystemRuntime::is_latency_bound() { return latency_probe_->is_latency_bound(); }

void SystemRuntime::expect_event(ExpectedEvent event) {
  is_latency_bound() ? event_loop_->expect_event(event) : event_loop_->stop_polling();
}

void SystemRuntime::run_until_complete(Task<> task) {
  bool is_done = false;
  TaskScope scope;
  scope.spawn(run_and_set_flag(std::move(task), is_done));
  event_loop_->run_until(is_done);
}

void SystemRuntime::handle_signals(std::function<void()> on_reload) {
  signal_listener_ = std::make_unique<SignalListener>(*event_loop_, [this, on_reload = std::move(on_reload)] {
    reload_credentials(credentials_);
    if (on_reload) on_reload();
  });
}

Task<> SystemRuntime::wait_for_termination_signal() {
  TIDEMARK_CHECK(signal_listener_ != nullptr, "handle_signals was not called");
  return signal_listener_->wait_for_termination();
}

}  // namespace tidemark
