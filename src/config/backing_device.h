// Recognizes a splitter's backing devices for udev.
#pragma once

#include "config/node_config.h"

namespace tidemark {

// Whether udev derives the link at `path` from a device's content, which the attached device has too.
bool is_file_system_link(std::string_view path);

// `kernel_name` and `links` are relative to /dev, and the links need not exist yet.
bool is_backing_device(const SplitterConfig& config, const std::string& kernel_name,
                       const std::vector<std::string>& links);

}  // namespace tidemark
