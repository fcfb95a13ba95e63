// Invariant checks, enabled in every build, and probes that count rare branches.
#pragma once

#include <fmt/format.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace tidemark {

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition, const std::string& message);

// Counts the executions of one rare branch. Instances are static and register themselves before main.
class Probe {
 public:
  explicit Probe(const char* name) noexcept;
  void increment() { count_.fetch_add(1, std::memory_order_relaxed); }

  // Returns the count of every probe that is linked into the program, reached or not.
  static std::map<std::string, uint64_t> get_counts();

 private:
  const char* name_;
  Probe* next_;
  std::atomic<uint64_t> count_ = 0;
};

template <typename Name>
inline Probe probe_instance{Name::get_text()};

}  // namespace tidemark

// Aborts on a broken internal invariant. Never use it on external input.
#define TIDEMARK_CHECK(condition, ...)                                                             \
  do {                                                                                             \
    if (!(condition)) [[unlikely]] {                                                               \
      ::tidemark::abort_on_failed_check(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                              \
  } while (false)

// Marks a rare branch. The simulation reports which probes its seeds reached.
#define TIDEMARK_PROBE(name)                           \
  do {                                                 \
    struct ProbeName {                                 \
      static const char* get_text() { return (name); } \
    };                                                 \
    ::tidemark::probe_instance<ProbeName>.increment(); \
  } while (false)
