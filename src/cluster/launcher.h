// The operations of `tidemark cluster`. Those that change something exclude each other through a lock in the directory.
#pragma once

#include <optional>

#include "cluster/link_node.h"
#include "cluster/provisioning.h"
#include "control/admin/admin_service.h"

namespace tidemark::cluster {

struct StartOptions {
  ProvisioningOptions provisioning;      // Already validated. Ignored for an existing cluster.
  Json group_settings = Json::object();  // Arguments of the group.create operation. Ignored once the groups exist.
  Duration timeout{};
};

// Settings that are not given stay.
struct LinkChange {
  std::optional<bool> is_up;
  std::optional<Duration> round_trip;
  std::optional<uint64_t> bytes_per_second;
};

// Creates the cluster if `directory` holds none, starts its stopped nodes, and waits until every group offers a point
// and is in its mode. Returns the status, and a dashboard link.
Result<Json> start_cluster(const Path& directory, const StartOptions& options);

// Does nothing if the node is running.
Result<Json> start_node(const Path& directory, const std::string& name, Duration timeout);

// Contacts no node.
Result<Json> get_cluster_status(const Path& directory);

// Returns the settings and, if the shaper is running, the bytes that it has carried since its start.
Result<Json> change_link(const Path& directory, const LinkChange& change);

Result<Json> stop_cluster(const Path& directory);

}  // namespace tidemark::cluster
