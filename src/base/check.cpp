#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace tidemark {
namespace {

constinit Probe* first_probe = nullptr;

}  // namespace

void abort_on_failed_check(const char* file, int line, const char* condition, const std::string& message) {
  fmt::print(stderr, "{}:{}: check failed: {}: {}\n", file, line, condition, message);
  std::abort();
}

Probe::Probe(const char* name) noexcept : name_(name), next_(first_probe) { first_probe = this; }

std::map<std::string, uint64_t> Probe::get_counts() {
  std::map<std::string, uint64_t> counts;
  for (const Probe* probe = first_probe; probe != nullptr; probe = probe->next_) {
    counts[probe->name_] += probe->count_.load(std::memory_order_relaxed);
  }
  return counts;
}

}  // namespace tidemark
