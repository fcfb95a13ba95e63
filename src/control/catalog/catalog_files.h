// The directory `catalogs` in an appliance's data directory. Every function with a FileSystem blocks.
#pragma once

#include <google/protobuf/message.h>

#include "config/node_config.h"
#include "io/files/file_system.h"

namespace tidemark {

inline std::string get_catalog_directory(const ApplianceConfig& config) { return config.data_directory + "/catalogs"; }

// Returns false if the file is missing or corrupt.
Result<bool> read_catalog_file(FileSystem& file_system, const std::string& path, google::protobuf::Message& message);
// Replaces the file atomically and durably, and creates its directory if that is missing.
Status write_catalog_file(FileSystem& file_system, const std::string& path, const google::protobuf::Message& message);

}  // namespace tidemark
