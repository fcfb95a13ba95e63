// The settings of the daemons and the admin client. docs/configuration.md describes their TOML form.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/direction.h"
#include "base/time.h"
#include "base/units.h"
#include "io/tls/tls_files.h"

namespace tidemark {

// A role within one direction: kSource has the hosts, and kRecovery the journal. A variable named `location` instead
// holds what operators call a site, which is its role in the forward direction.
enum class Site : uint8_t { kSource, kRecovery };

constexpr std::string_view get_site_name(Site site) { return site == Site::kSource ? "source" : "recovery"; }
constexpr Site get_opposite(Site site) { return site == Site::kSource ? Site::kRecovery : Site::kSource; }
constexpr Site get_location(Direction direction, Site role) {
  return direction == Direction::kForward ? role : get_opposite(role);
}
constexpr Site get_site_role(Direction direction, Site location) { return get_location(direction, location); }

// Distinguishes the names, files and units of the two appliance processes of one machine.
constexpr const char* get_name_suffix(Direction direction) {
  return direction == Direction::kForward ? "" : "-reverse";
}

// The node that compresses records for the link and the journal. kRelay takes that work off the hosts but costs more
// CPU in total, so it is not the default; choose it when host CPU is scarce (journal/speed.md).
enum class CompressionStage : uint8_t { kRelay, kSplitter };

struct VolumeConfig {
  std::string name;
  std::string path;
  std::string state_path;  // Defaults to `path` + ".tidemark"; required for a block device.
  bool is_write_through = false;
  uint32_t sector_bytes = 0;  // 0 if the key is absent; see LocalVolume::get_sector_bytes.
};

inline constexpr uint64_t kMaximumSpillBytes = 16 * 1024 * kGibibyte;

struct SplitterConfig {
  std::string name;
  std::string data_directory;
  std::string nbd_address;              // "unix:PATH" or "HOST:PORT". A non-loopback address requires TLS.
  std::vector<std::string> appliances;  // Addresses of some source-site appliances; the others are discovered.
  TlsFiles tls;
  std::vector<VolumeConfig> volumes;
  uint64_t buffer_bytes = 256 * kMebibyte;
  // Of each volume's dirty bitmap, beyond which its blocks grow. A large volume gets more. It has no key in the
  // configuration file.
  uint64_t dirty_bitmap_bytes = 32 * kMebibyte;
  // Disk space in `data_directory` for batches beyond the buffer. Without a value, it is half of the free space.
  std::optional<uint64_t> spill_bytes;
  // The most that the background verification reads from all volumes together; 0 turns it off.
  uint64_t background_verify_bytes_per_second = 4 * kMebibyte;
  // Far above the grant latency of a loaded site; see journal/late-grants.md.
  Duration grant_timeout = 1s;
  CompressionStage compression_stage = CompressionStage::kSplitter;
  std::string runtime_directory = "/run/tidemark-splitter";  // For what must outlast the process, but not the boot.
  // Of the chunks that all volumes together keep marked for their next writes. It has no key in the configuration file.
  uint64_t marked_chunk_bytes = 2048 * kMebibyte;
  std::string machine_id;  // If the file has none, the daemon uses that of io/system/machine_id.h.
  Direction direction = Direction::kForward;
  // Addresses of the other direction's appliances at this location, whose journal a standby host follows.
  std::vector<std::string> paired_appliances;
};

struct ApplianceConfig {
  std::string name;
  Site site = Site::kSource;
  std::string data_directory;
  std::string runtime_directory = "/run/tidemark-appliance";  // Never restored together with `data_directory`.
  std::string listen_address;
  std::string address;      // How this site reaches the appliance. Defaults to `listen_address`.
  std::string wan_address;  // How the other site reaches it. Defaults to `address`.
  std::string api_address;
  std::string nbd_address;  // Recovery site: serves images and failed-over volumes. As in SplitterConfig.
  std::vector<std::string> etcd_endpoints;
  std::vector<std::string> remote_appliances;  // WAN addresses of some appliances of the other site.
  TlsFiles tls;
  uint32_t wan_connection_count = 4;  // Per recovery appliance.
  uint32_t watermark_rate = 3000;     // Per second; see sequencer/watermark_pacing.h.
  uint64_t cache_bytes = 0;           // 0 follows the size of the disk.
  uint64_t buffer_bytes = kGibibyte;  // For batches that are not committed yet.
  std::string archive_key_path;
  std::string s3_settings_path;  // See s3_settings_file.h.
  Direction direction = Direction::kForward;
  // Addresses of the other direction's appliances at this location. Empty in a deployment with one direction.
  std::vector<std::string> paired_appliances;
  // The cluster version at which the deployment was created, or 0. Without it, a node starts at its release's minimum.
  uint32_t initial_cluster_version = 0;
  uint32_t minimum_pacing_factor = 1;  // Not a setting. Lets a simulated site with few groups use control/pacing.h.
  std::string machine_id;              // Not a setting. The daemon uses that of io/system/machine_id.h.
  uint64_t data_directory_id = 0;      // Likewise.
};

struct ClientConfig {
  std::vector<std::string> source_endpoints;  // The api_address of appliances.
  std::vector<std::string> recovery_endpoints;
  TlsFiles tls;
  // Those of the reverse direction's processes, by location.
  std::vector<std::string> reverse_source_endpoints;
  std::vector<std::string> reverse_recovery_endpoints;
};

}  // namespace tidemark
