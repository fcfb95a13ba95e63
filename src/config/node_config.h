// The settings of the daemons and the admin client. docs/configuration.md describes their TOML form.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "base/units.h"
#include "io/tls_files.h"

namespace tidemark {

enum class Site : uint8_t { kSource, kRecovery };

constexpr std::string_view get_site_name(Site site) { return site == Site::kSource ? "source" : "recovery"; }

// The node that compresses records for the link and the journal. kRelay takes that work off the hosts but costs more
// CPU in total, so it is not the default; choose it when host CPU is scarce (journal/speed.md).
enum class CompressionStage : uint8_t { kRelay, kSplitter };

struct VolumeConfig {
  std::string name;
  std::string path;
  std::string state_path;  // Defaults to `path` + ".tidemark"; required for a block device.
  bool is_write_through = false;
};

struct SplitterConfig {
  std::string name;
  std::string data_directory;
  std::string nbd_address;              // "unix:PATH" or "HOST:PORT". A non-loopback address requires TLS.
  std::vector<std::string> appliances;  // Addresses of some source-site appliances; the others are discovered.
  TlsFiles tls;
  std::vector<VolumeConfig> volumes;
  uint64_t buffer_bytes = 256 * kMebibyte;
  // Of each volume's dirty bitmap, beyond which its blocks grow. It has no key in the configuration file.
  uint64_t dirty_bitmap_bytes = 8 * kMebibyte;
  // Disk space in `data_directory` for batches beyond the buffer. It keeps every point through a longer burst or link
  // cut. It is off because it writes the host's load to disk twice, and lag recovers later than after a resync, which
  // sends an overwritten block once. Turn it on where every point matters more than lag; see journal/spilling.md.
  uint64_t spill_bytes = 0;
  Duration grant_timeout = 70ms;
  CompressionStage compression_stage = CompressionStage::kSplitter;
  std::string runtime_directory = "/run/tidemark-splitter";  // For what must outlast the process, but not the boot.
  // Of the chunks that all volumes together keep marked for their next writes. It has no key in the configuration file.
  uint64_t marked_chunk_bytes = 2048 * kMebibyte;
  // Whether a scattered write is acknowledged from `runtime_directory` while its mark is synced.
  // It saves scattered writes a sync of the state file, but the volume's file then lacks acknowledged writes after a
  // kill. Turn it on where their latency matters more; see journal/bugs/deferred_writes.md.
  bool defers_writes = false;
  // A volume begins that after this many scattered writes. It has no key in the configuration file.
  uint64_t deferral_threshold = 16;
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
  uint64_t cache_bytes = 256 * kMebibyte;
  uint64_t buffer_bytes = kGibibyte;  // For batches that are not committed yet.
};

struct ClientConfig {
  std::vector<std::string> source_endpoints;  // The api_address of appliances.
  std::vector<std::string> recovery_endpoints;
  TlsFiles tls;
};

}  // namespace tidemark
