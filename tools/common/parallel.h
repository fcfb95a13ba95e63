#pragma once

#include <atomic>
#include <cstddef>
#include <future>
#include <vector>

namespace tools {

// Calls `function(index)` for every index below `item_count` on `thread_count` threads. Returns once all threads have
// ended, and rethrows an exception of any of them.
template <typename Function>
void run_in_parallel(size_t item_count, size_t thread_count, const Function& function) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> threads;
  threads.reserve(thread_count);
  for (size_t thread = 0; thread < thread_count; ++thread) {
    threads.push_back(std::async(std::launch::async, [&] {
      for (size_t index = next_index++; index < item_count; index = next_index++) function(index);
    }));
  }
  for (auto& thread : threads) thread.get();
}

}  // namespace tools
