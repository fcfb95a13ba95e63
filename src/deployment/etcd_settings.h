// The settings of an etcd member, as Debian's /etc/default/etcd holds them.
#pragma once

#include "deployment/inventory.h"

namespace tidemark::deployment {

inline constexpr uint16_t kEtcdClientPort = 2379;

// `members` includes `member`. With `is_joining`, the others already form a cluster.
std::string format_etcd_settings(const Appliance& member, const std::vector<Appliance>& members, bool is_joining);
// The command that announces `member` to its cluster, to be run on `existing_member`.
std::string format_member_add_command(const Appliance& member, const Appliance& existing_member);

}  // namespace tidemark::deployment
