// Creates the files of a new deployment.
#pragma once

#include "cluster/layout.h"

namespace tidemark::cluster {

struct ProvisioningOptions {
  Manifest manifest;  // Its addresses and directory are set by provision_cluster.
  Duration round_trip{};
  uint64_t link_bytes_per_second = 0;
  uint64_t splitter_buffer_bytes = 0;
  Duration grant_timeout{};
  std::optional<uint64_t> splitter_spill_bytes;  // See SplitterConfig::spill_bytes.
};

Status validate_provisioning_options(const ProvisioningOptions& options);

// Writes credentials, configuration files and sparse volume files below `directory`, and last the manifest, so an
// interrupted call can be repeated. A volume file that already exists keeps its content.
//
// The deployment gets its own random address in 127.0.0.0/8, so its ports stay free while its nodes are stopped and
// while other deployments start.
Result<Layout> provision_cluster(const Path& directory, const ProvisioningOptions& options);

}  // namespace tidemark::cluster
