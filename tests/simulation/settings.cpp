#include "simulation/settings.h"

#include <fmt/ranges.h>

namespace tidemark::simulation {
namespace {

constexpr uint64_t kBlockBytes = 4 * kKibibyte;
constexpr size_t kInitialRegionCount = 3;

VolumeLayout draw_volume(SeededRandom& random, size_t host_index, size_t volume_index, uint64_t maximum_size_bytes) {
  VolumeLayout layout{.name = fmt::format("host{}-vol{}", host_index, volume_index),
                      .host = fmt::format("host{}", host_index),
                      .region_bytes = random.draw_choice<uint64_t>({16, 32, 64, 132}) * kKibibyte,
                      .is_write_through = random.draw_boolean(0.15)};
  const uint64_t maximum_spacing_blocks = maximum_size_bytes / kInitialRegionCount / kBlockBytes;
  uint64_t offset = 0;
  for (size_t index = 0; index <= kInitialRegionCount; ++index) {
    if (index == kInitialRegionCount) layout.initial_size_bytes = offset;
    if (index > 0) offset += random.draw_between(maximum_spacing_blocks / 2, maximum_spacing_blocks) * kBlockBytes;
    layout.region_offsets.push_back(offset);
    offset += layout.region_bytes;
  }
  layout.grown_size_bytes = offset;
  return layout;
}

}  // namespace

std::vector<VolumeLayout> draw_volumes(SeededRandom& random, size_t host_count, uint64_t maximum_size_bytes) {
  std::vector<VolumeLayout> volumes;
  for (size_t host_index = 0; host_index < host_count; ++host_index) {
    const size_t volume_count = random.draw_between(1, host_count == 1 ? 3 : 2);
    for (size_t index = 0; index < volume_count; ++index) {
      volumes.push_back(draw_volume(random, host_index, index, maximum_size_bytes));
    }
  }
  if (volumes.size() > 1 && random.draw_boolean(0.3)) volumes.back().is_initially_protected = false;
  return volumes;
}

Settings draw_settings(SeededRandom& random) {
  Settings settings;
  settings.host_count = random.draw_choice<size_t>({1, 2, 2, 3});
  settings.source_appliance_count = random.draw_choice<size_t>({1, 2, 2, 3});
  settings.recovery_appliance_count = random.draw_choice<size_t>({1, 2, 2, 3, 3, 4});
  settings.volumes =
      draw_volumes(random, settings.host_count, random.draw_choice<uint64_t>({0, 0, 2 * kMebibyte, 300 * kMebibyte}));
  settings.has_initial_data = random.draw_boolean();
  settings.is_synchronous = random.draw_boolean(0.35);
  settings.journal_copies = std::min(settings.recovery_appliance_count, random.draw_choice<size_t>({1, 2, 2, 2, 2, 3}));
  settings.journal_size_bytes = random.draw_choice({kMebibyte, 4 * kMebibyte, 100 * kGibibyte, 100 * kGibibyte});
  settings.retention = random.draw_choice<Duration>({2s, 6s, 24h, 24h, 24h});
  settings.lag_limit = random.draw_choice<Duration>({2s, 5s});
  settings.uses_zstd = random.draw_boolean(0.15);
  settings.buffer_bytes = random.draw_choice({128 * kKibibyte, 512 * kKibibyte, 4 * kMebibyte});
  settings.cache_bytes = random.draw_choice({kMebibyte, 64 * kMebibyte});
  settings.compression_stage = random.draw_boolean(0.6) ? CompressionStage::kSplitter : CompressionStage::kRelay;
  settings.wan_latency = random.draw_choice<Duration>({1ms, 20ms, 20ms, 20ms, 100ms});
  settings.local_jitter = random.draw_choice<Duration>({50us, 50us, 500us, 3ms});
  settings.maximum_job_delay = random.draw_choice<Duration>({200us, 200us, 2ms, 10ms});
  settings.aligns_faults = random.draw_boolean();
  settings.active_duration = random.draw_duration(5s, 15s);
  settings.worker_count = random.draw_between(1, 5);
  settings.mean_burst_interval = random.draw_choice<Duration>({80ms, 200ms, 800ms});
  settings.maximum_burst_length = random.draw_choice<size_t>({3, 8, 16});
  settings.mean_fault_interval = random.draw_choice<Duration>({400ms, 1s, 2s, 4s});
  return settings;
}

std::optional<uint64_t> draw_spill_bytes(SeededRandom& random) {
  return random.draw_choice<std::optional<uint64_t>>({0, 0, 256 * kKibibyte, std::nullopt, std::nullopt});
}

void set_host_count(Settings& settings, SeededRandom& random, size_t host_count, uint64_t maximum_size_bytes) {
  settings.host_count = host_count;
  settings.volumes = draw_volumes(random, host_count, maximum_size_bytes);
  settings.volumes.back().is_initially_protected = true;
}

void add_second_group(Settings& settings, SeededRandom& random) {
  settings.second_group_volumes = draw_volumes(random, random.draw_between(1, settings.host_count), 0);
  for (VolumeLayout& layout : settings.second_group_volumes) layout.name += "-second";
  // Half of the smallest buffer per round trip is less than two workloads and their resyncs can send.
  if (settings.wan_latency >= 100ms) settings.buffer_bytes = std::max(settings.buffer_bytes, 512 * kKibibyte);
}

Settings draw_second_group_settings(const Settings& first, SeededRandom& random) {
  const Settings drawn = draw_settings(random);
  Settings second = first;
  second.group_name = "group1";
  second.volumes = std::exchange(second.second_group_volumes, {});
  second.injects_faults = false;
  // Two drains at once could leave no appliance.
  second.workflows.erase("drain");
  second.is_synchronous = drawn.is_synchronous;
  second.journal_size_bytes = drawn.journal_size_bytes;
  second.retention = drawn.retention;
  second.lag_limit = drawn.lag_limit;
  second.mean_burst_interval = drawn.mean_burst_interval;
  return second;
}

Settings make_reverse_settings(Settings settings) {
  settings.direction = Direction::kReverse;
  settings.host_name_suffix = get_standby_name(settings.host_name_suffix);
  for (VolumeLayout& layout : settings.volumes) layout.host = get_standby_name(layout.host);
  return settings;
}

NameSet draw_subset(SeededRandom& random, const NameSet& names) {
  const double probability = random.draw_choice({0.15, 0.3, 0.6});
  NameSet subset;
  for (const std::string& name : names) {
    if (random.draw_boolean(probability)) subset.insert(name);
  }
  return subset;
}

std::string format_settings(const Settings& settings) {
  return fmt::format(
      "hosts={} volumes={}+{} appliances={}+{} copies={} mode={} journal_bytes={} retention_s={} lag_limit_s={} "
      "buffer_bytes={} spill_bytes={} wan_latency_ms={} grant_timeout_ms={} active_s={} faults={} workflows={}",
      settings.host_count, settings.volumes.size(), settings.second_group_volumes.size(),
      settings.source_appliance_count, settings.recovery_appliance_count, settings.journal_copies,
      settings.is_synchronous ? "sync" : "async", settings.journal_size_bytes, settings.retention / 1s,
      settings.lag_limit / 1s, settings.buffer_bytes,
      settings.spill_bytes ? std::to_string(*settings.spill_bytes) : "auto", settings.wan_latency / 1ms,
      settings.grant_timeout / 1ms, to_seconds(settings.active_duration), fmt::join(settings.faults, ","),
      fmt::join(settings.workflows, ","));
}

}  // namespace tidemark::simulation
