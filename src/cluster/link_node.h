// The link shaper as a process, and its control from other processes.
//
// The process reads a JSON file with its routes and settings. On SIGHUP it reads the settings again, and once they are
// in force it writes its traffic counters to a report file beside that file, which is how a caller knows.
#pragma once

#include "base/time.h"
#include "cluster/link_shaper.h"
#include "cluster/process.h"
#include "io/files/json_file.h"

namespace tidemark::cluster {

struct LinkConfig {
  std::vector<LinkRoute> routes;
  bool is_up = true;
  int64_t round_trip_us = 0;
  uint64_t bytes_per_second = 0;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkRoute, listen_address, target_address, is_target_at_recovery_site)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkTraffic, to_recovery_bytes, to_source_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkConfig, routes, is_up, round_trip_us, bytes_per_second)

Status validate_link_config(const LinkConfig& config);

// The body of the process. Returns after SIGTERM or SIGINT.
Status run_link_node(const Path& config_path);

// Makes the running `process` apply the file's current settings, and waits until they are in force. Calls for one file
// must not overlap.
Result<LinkTraffic> reload_link_node(const Process& process, const Path& config_path);

}  // namespace tidemark::cluster
