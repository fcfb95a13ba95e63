#include "coordinator/placement/capacity_meter.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kPeakLifetime = 10min;
// A measurement can exceed the sustainable rate by the batches that were in flight at its start.
constexpr double kSustainablePeakShare = 0.9;

}  // namespace

void CapacityMeter::add_sample(const std::map<std::string, Throughput>& throughputs, MonotonicTime time) {
  std::erase_if(histories_, [&](const auto& entry) { return !throughputs.contains(entry.first); });
  for (const auto& [appliance, throughput] : throughputs) {
    History& history = histories_[appliance];
    history.previous = std::exchange(history.last, throughput);
    if (throughput.committed < history.peak_bytes_per_second && time - history.peak_time < kPeakLifetime) continue;
    history.peak_bytes_per_second = throughput.committed;
    history.peak_time = time;
  }
}

std::optional<ObservedCapacity> CapacityMeter::find_capacity(const std::string& appliance) const {
  const auto entry = histories_.find(appliance);
  if (entry == histories_.end()) return std::nullopt;
  const History& history = entry->second;
  return ObservedCapacity{
      .keeps_up =
          history.last.committed > history.last.written || history.previous.committed > history.previous.written,
      .spare_bytes_per_second = history.peak_bytes_per_second * kSustainablePeakShare - history.last.written};
}

}  // namespace tidemark::coordinator
