#include "io/network/cluster_version.h"

#include "base/check.h"
#include "base/log.h"

namespace tidemark {

NodeVersion ClusterVersion::describe_node() const {
  return {std::string(release_.name), release_.minimum_cluster_version, release_.maximum_cluster_version,
          message_version_};
}

void ClusterVersion::raise_message_version(uint16_t version) {
  if (version <= message_version_) return;
  TIDEMARK_CHECK(version <= release_.maximum_cluster_version, "cluster_version={} is not supported", version);
  spdlog::info("cluster_version_raised cluster_version={}", version);
  message_version_ = version;
  changed_.notify_all();
}

void ClusterVersion::raise_storage_version(uint16_t version) {
  if (version <= storage_version_) return;
  raise_message_version(version);
  storage_version_ = version;
  changed_.notify_all();
}

Status check_version_support(const Release& release, uint64_t cluster_version, std::string_view source) {
  if (cluster_version > release.maximum_cluster_version) {
    return make_error(ErrorCode::kIncompatibleVersion,
                      "{} has cluster_version={}, and release={} supports at most {}; an upgrade cannot be undone "
                      "after `tidemark upgrade finalize`, so install the newer release",
                      source, cluster_version, release.name, release.maximum_cluster_version);
  }
  if (cluster_version >= release.minimum_cluster_version) return {};
  return make_error(ErrorCode::kIncompatibleVersion,
                    "{} has cluster_version={}, and release={} needs at least {}; install the release before this one, "
                    "and run `tidemark upgrade finalize` first",
                    source, cluster_version, release.name, release.minimum_cluster_version);
}

Status check_peer_version(Role own_role, const NodeVersion& own, Role peer_role, const NodeVersion& peer) {
  if (own.cluster_version == peer.cluster_version) return {};
  const bool is_peer_higher = peer.cluster_version > own.cluster_version;
  const NodeVersion& higher = is_peer_higher ? peer : own;
  const NodeVersion& lower = is_peer_higher ? own : peer;
  const bool is_supported = higher.cluster_version <= lower.maximum_cluster_version;
  // A new appliance has its release's minimum without any finalization, which must not finalize the others.
  const bool is_finalized = higher.cluster_version > higher.minimum_cluster_version;
  if (is_supported && (is_peer_higher ? peer_role : own_role) == Role::kAppliance &&
      (is_finalized || (is_peer_higher ? own_role : peer_role) != Role::kAppliance))
    return {};
  return make_error(ErrorCode::kIncompatibleVersion,
                    "the peer has release={} with cluster_version={}, and this node has release={} with {}; {}",
                    peer.release, peer.cluster_version, own.release, own.cluster_version,
                    is_supported ? "see `tidemark upgrade status`, and finalize the upgrade" : "upgrade the older one");
}

}  // namespace tidemark
