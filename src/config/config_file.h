// Reads and writes the TOML form of the configurations. docs/configuration.md lists the keys.
//
// A loaded configuration is validated, has its defaults filled in, and has only absolute paths: relative ones resolve
// against the file's directory. An error in the content is kInvalidArgument and names the file, line and key.
#pragma once

#include <string>

#include "base/result.h"
#include "config/node_config.h"

namespace tidemark {

// The range of buffer_size and cache_size.
inline constexpr uint64_t kMinimumMemoryBytes = kMebibyte;
inline constexpr uint64_t kMaximumMemoryBytes = 1024 * kGibibyte;
inline constexpr Duration kMinimumGrantTimeout = 1ms;
inline constexpr Duration kMaximumGrantTimeout = 10s;

Result<SplitterConfig> load_splitter_config(const std::string& path);
// Touches no volume, whose storage may hang. The splitter makes those checks when it opens each volume.
Result<SplitterConfig> load_splitter_daemon_config(const std::string& path);
Result<ApplianceConfig> load_appliance_config(const std::string& path);
Result<ClientConfig> load_client_config(const std::string& path);

// Return TOML text that loads as `config`. Empty optional strings are omitted.
std::string format_splitter_config(const SplitterConfig& config);
std::string format_appliance_config(const ApplianceConfig& config);
std::string format_client_config(const ClientConfig& config);

}  // namespace tidemark
