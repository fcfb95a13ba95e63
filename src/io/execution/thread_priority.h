// The scheduling of threads that clients wait for, and of those that they do not.
#pragma once

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>

#include <thread>

namespace tidemark {

inline constexpr int kForegroundNiceValue = -10;
// With fewer, a busy foreground thread would starve the workers that drain its buffer.
inline constexpr unsigned kMinimumForegroundCpuCount = 8;

// Gives the calling thread kForegroundNiceValue, so that it keeps most of a CPU that it shares; see journal/speed.md.
// The threads that it starts do not inherit the value. Nothing changes without CAP_SYS_NICE or a sufficient
// RLIMIT_NICE, or if the operator has chosen another priority or policy.
inline void configure_foreground_thread() {
  if (std::thread::hardware_concurrency() < kMinimumForegroundCpuCount) return;
  if (sched_getscheduler(0) != SCHED_OTHER || getpriority(PRIO_PROCESS, 0) != 0) return;
  const sched_param parameters{};
  if (sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &parameters) != 0) return;
  setpriority(PRIO_PROCESS, 0, kForegroundNiceValue);
}

// Names the calling thread and gives it SCHED_BATCH. It keeps its share of the CPU, but on waking it does not preempt
// the runtime's thread, for which clients wait.
inline void configure_background_thread(const char* name) {
  pthread_setname_np(pthread_self(), name);
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
}

}  // namespace tidemark
