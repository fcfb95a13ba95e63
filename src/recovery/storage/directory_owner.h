// The file `owner` of a data directory, which names the appliance whose copies it holds. Both functions block.
#pragma once

#include "config/node_config.h"
#include "io/files/file_system.h"

namespace tidemark {

// Releases before 0.6.0 check no cluster version, but refuse a directory whose owner differs from their name. Release
// 0.6.0 does that too, so the version is added only once a downgrade is ruled out.
inline constexpr uint16_t kVersionedOwnerClusterVersion = 5;

// kInvalidArgument if the data directory records another name than `config.name`. A missing or corrupt file records
// none.
Status check_directory_owner(FileSystem& file_system, const ApplianceConfig& config);
// Records `config.name` in the form of `storage_version`, unless the directory records another name.
Status record_directory_owner(FileSystem& file_system, const ApplianceConfig& config, uint16_t storage_version);

}  // namespace tidemark
