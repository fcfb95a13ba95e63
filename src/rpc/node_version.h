// The version that a node records in etcd, for the lists and for `upgrade status`.
#pragma once

#include "io/network/cluster_version.h"
#include "protocol/types.pb.h"

namespace tidemark {

inline pb::NodeVersion make_version_record(const ClusterVersion& version) {
  pb::NodeVersion record;
  record.set_release(std::string(version.get_release().name));
  record.set_maximum_cluster_version(version.get_release().maximum_cluster_version);
  record.set_cluster_version(version.get_storage_version());
  return record;
}

}  // namespace tidemark
