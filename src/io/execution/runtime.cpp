#include "io/execution/runtime.h"

#include "io/network/cluster_version.h"

namespace tidemark {

Runtime::Runtime(const Release& release) : cluster_version_(std::make_shared<ClusterVersion>(release)) {}

Task<> sleep_for(Runtime& runtime, Duration delay) {
  Signal expired;
  const auto timer = runtime.start_timer(delay, [&expired] { expired.notify_all(); });
  co_await expired.wait();
}

Task<> wait_for_signal(Runtime& runtime, Signal& signal, Duration timeout) {
  // The waiter is linked into `signal`, so the timer moves it to the ready queue directly.
  Signal::Awaiter awaiter = signal.wait();
  const auto timer = runtime.start_timer(timeout, [&awaiter] {
    WaiterList expired;
    awaiter.waiter.unlink();
    expired.push_back(awaiter.waiter);
    ReadyQueue::get_current().append(expired);
  });
  co_await awaiter;
}

Task<bool> wait_until(Runtime& runtime, Signal& signal, Duration timeout, std::function<bool()> predicate) {
  const MonotonicTime deadline = runtime.get_monotonic_time() + timeout;
  while (!predicate()) {
    const Duration remaining = deadline - runtime.get_monotonic_time();
    if (remaining <= 0us) co_return false;
    co_await wait_for_signal(runtime, signal, remaining);
  }
  co_return true;
}

}  // namespace tidemark
