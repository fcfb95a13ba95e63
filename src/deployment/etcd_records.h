// The settings that were generated for each etcd member. etcd-members/NAME has a second copy of them, so that a member
// whose directory in machines/ was deleted is not taken for a new one.
#pragma once

#include "deployment/inventory.h"
#include "io/files/local_files.h"

namespace tidemark::deployment {

inline constexpr const char* kEtcdSettingsName = "etcd/settings";  // In a machine's directory.

// Returns an empty string for a new member.
std::string read_etcd_record(const Path& output_directory, const std::string& member_name);
Status write_etcd_record(const Path& output_directory, const std::string& member_name, const std::string& settings);

// Deletes the second copy for each name that is no member in `inventory`. With `is_cluster_new` it deletes the first
// one too, because a former member that returns must join the new cluster.
Status delete_former_etcd_records(const Path& output_directory, const Inventory& inventory, bool is_cluster_new);

}  // namespace tidemark::deployment
