// Injection of thread creation failures.
#pragma once

#include <pthread.h>

#include "base/check.h"

namespace tidemark {

// While it exists, this process cannot start a thread, because the default stack size exceeds the address space.
class ThreadStartFailure {
 public:
  ThreadStartFailure() {
    TIDEMARK_CHECK(pthread_getattr_default_np(&original_) == 0, "pthread_getattr_default_np failed");
    pthread_attr_t oversized_stack;
    pthread_attr_init(&oversized_stack);
    pthread_attr_setstacksize(&oversized_stack, size_t{1} << 60);
    TIDEMARK_CHECK(pthread_setattr_default_np(&oversized_stack) == 0, "pthread_setattr_default_np failed");
    pthread_attr_destroy(&oversized_stack);
  }
  ThreadStartFailure(const ThreadStartFailure&) = delete;
  ~ThreadStartFailure() {
    pthread_setattr_default_np(&original_);
    pthread_attr_destroy(&original_);
  }

 private:
  pthread_attr_t original_{};
};

}  // namespace tidemark
