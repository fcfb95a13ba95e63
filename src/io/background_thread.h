// The scheduling of worker and I/O threads.
#pragma once

#include <pthread.h>
#include <sched.h>

namespace tidemark {

// Names the calling thread and gives it SCHED_BATCH. It keeps its share of the CPU, but on waking it does not preempt
// the runtime's thread, for which clients wait.
inline void configure_background_thread(const char* name) {
  pthread_setname_np(pthread_self(), name);
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
}

}  // namespace tidemark
