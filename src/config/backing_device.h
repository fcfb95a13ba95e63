// The links that udev may create for a splitter's backing device.
#pragma once

#include <optional>

#include "config/node_config.h"

namespace tidemark {

// Whether udev derives the link at `path` from a device's content, which the attached device has too.
bool is_file_system_link(std::string_view path);

// `kernel_name` and `links` are relative to /dev, and the links need not exist yet. Returns those of `links` that are
// not file system links, or nullopt if the device backs no volume of `config`.
std::optional<std::vector<std::string>> select_backing_links(const SplitterConfig& config,
                                                             const std::string& kernel_name,
                                                             std::vector<std::string> links);

}  // namespace tidemark
