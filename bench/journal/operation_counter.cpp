#include "operation_counter.h"

#include <algorithm>

namespace tidemark::bench {

void OperationCounter::record_operation(FileOperation operation, const std::string& path, uint64_t bytes) {
  const std::string name = path.substr(path.rfind('/') + 1);
  const std::string prefix = name.substr(0, name.find_first_of("-."));
  const std::scoped_lock lock(mutex_);
  // An open segment keeps the name of the spare file that it was made from.
  for (const std::string& kind : {prefix == "spare" ? std::string("segment") : prefix, std::string("total")}) {
    Totals& totals = totals_[kind];
    ++totals.counts[operation];
    (operation == FileOperation::kRead ? totals.read_bytes : totals.written_bytes) += bytes;
  }
}

void OperationCounter::print_and_reset(uint64_t host_bytes) {
  const std::scoped_lock lock(mutex_);
  const auto get_share = [&](uint64_t value) { return static_cast<double>(value) / static_cast<double>(host_bytes); };
  for (auto& [kind, totals] : std::exchange(totals_, {})) {
    const auto count_per_gigabyte = [&](FileOperation operation) { return 1e9 * get_share(totals.counts[operation]); };
    fmt::print(
        "  {:9} per host byte: written {:.3f}, read {:.3f}; per GB: {:.0f} writes, {:.0f} reads, {:.0f} syncs, "
        "{:.0f} removals\n",
        kind, get_share(totals.written_bytes), get_share(totals.read_bytes), count_per_gigabyte(FileOperation::kWrite),
        count_per_gigabyte(FileOperation::kRead), count_per_gigabyte(FileOperation::kSync),
        count_per_gigabyte(FileOperation::kRemove));
  }
}

}  // namespace tidemark::bench
