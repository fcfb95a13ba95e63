// Everything that a seed decides before the simulation starts.
#pragma once

#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "config/node_config.h"
#include "simulation/volume_layout.h"
#include "support/seeded_random.h"

namespace tidemark::simulation {

using NameSet = std::set<std::string>;

template <typename Map>
NameSet list_keys(const Map& map) {
  const auto keys = std::views::keys(map);
  return {keys.begin(), keys.end()};
}

struct Settings {
  std::string group_name = "group0";
  size_t host_count = 2;
  std::string host_name_suffix;  // Follows "hostN".
  size_t source_appliance_count = 2;
  size_t recovery_appliance_count = 2;
  std::vector<VolumeLayout> volumes;
  // The volumes of a second group on the same hosts and appliances, if there is one.
  std::vector<VolumeLayout> second_group_volumes;
  bool has_initial_data = false;
  bool has_standby_hosts = false;  // The nodes are configured for both directions.
  Direction direction = Direction::kForward;

  bool is_synchronous = false;
  size_t journal_copies = 2;
  uint64_t journal_size_bytes = 100 * kGibibyte;
  Duration retention = 24h;
  bool prefers_old_targets = false;  // Most failovers have a target and are repeated, and most targets are trimmed.
  Duration lag_limit = 5s;
  bool uses_zstd = false;
  uint64_t buffer_bytes = 4 * kMebibyte;
  std::optional<uint64_t> spill_bytes = 0;
  uint64_t dirty_bitmap_bytes = SplitterConfig().dirty_bitmap_bytes;
  uint32_t pacing_factor = 1;
  uint64_t appliance_buffer_bytes = ApplianceConfig().buffer_bytes;
  uint32_t watermark_rate = ApplianceConfig().watermark_rate;
  uint64_t cache_bytes = 64 * kMebibyte;
  CompressionStage compression_stage = CompressionStage::kRelay;
  Duration grant_timeout = SplitterConfig().grant_timeout;
  bool requires_default_grant_timeout = false;  // Otherwise even seeds use 70 ms.
  Duration wan_latency = 20ms;
  Duration local_jitter = 50us;
  Duration maximum_job_delay = 200us;

  // Clients write, workflows start and faults start during `active_duration`.
  Duration active_duration = 12s;
  size_t worker_count = 3;
  Duration mean_burst_interval = 150ms;  // Of one worker.
  size_t maximum_burst_length = 8;
  uint64_t read_percentage = 12;
  // That a client opens another connection while requests are in flight, and closes the previous one or lets it drain.
  // Such clients connect to any recovery appliance, not only to the one in a URI.
  double reconnect_probability = 0;
  double zeros_probability = 0.12;
  double overlap_probability = 0.25;  // That a request overlaps the previous one of its volume.
  Duration mean_fault_interval = 1s;
  // Whether faults also start right after changes of the control state, when protocols are between two steps.
  bool aligns_faults = false;
  Duration mean_check_interval = 500ms;
  // The second group is subject to the faults, but only the first injects them.
  bool injects_faults = true;
  NameSet faults;
  NameSet workflows;
  NameSet site_steps;  // See switchover_scenario.h.
};

// Draws everything except `faults` and `workflows`.
Settings draw_settings(SeededRandom& random);
// Returns no spill, one that fills, or the automatic size.
std::optional<uint64_t> draw_spill_bytes(SeededRandom& random);
// A `maximum_size_bytes` above a few MiB gives sparse volumes.
std::vector<VolumeLayout> draw_volumes(SeededRandom& random, size_t host_count, uint64_t maximum_size_bytes);
// Draws the volumes again, and protects all of them from the start.
void set_host_count(Settings& settings, SeededRandom& random, size_t host_count, uint64_t maximum_size_bytes = 0);
void add_second_group(Settings& settings, SeededRandom& random);
// Draws the second group's own mode, limits and load. Its workflows are those of the first.
Settings draw_second_group_settings(const Settings& first, SeededRandom& random);
// Returns the settings of the same group on the standby hosts.
Settings make_reverse_settings(Settings settings);
inline std::string get_standby_name(const std::string& host) { return host + "-standby"; }
// Returns a subset of `names`. Its density varies, so that some seeds concentrate on a few.
NameSet draw_subset(SeededRandom& random, const NameSet& names);

std::string format_settings(const Settings& settings);

}  // namespace tidemark::simulation
