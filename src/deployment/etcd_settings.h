// The settings of an etcd member, as Debian's /etc/default/etcd holds them.
#pragma once

#include "deployment/inventory.h"

namespace tidemark::deployment {

inline constexpr uint16_t kEtcdClientPort = 2379;

// `members` includes `member`. With `is_joining`, the others already form a cluster.
// A cluster that replaces another needs a `cluster_token`, which also names its data directory.
std::string format_etcd_settings(const Appliance& member, const std::vector<Appliance>& members, bool is_joining,
                                 const std::string& cluster_token);

// Returns `settings` unchanged if their initial cluster is `members`. Otherwise the result starts no new cluster.
std::string prevent_outdated_bootstrap(std::string settings, const std::vector<Appliance>& members);
// Applies the present `listen_address` of `member` to its recorded `settings`.
std::string update_listen_urls(std::string settings, const Appliance& member);
// The command that announces `member` to its cluster, to be run on `existing_member`.
std::string format_member_add_command(const Appliance& member, const Appliance& existing_member);

}  // namespace tidemark::deployment
