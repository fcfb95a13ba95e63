// Structured logging. A line is a snake_case event name followed by key=value pairs:
//   spdlog::warn("copy_removed stream={:x} appliance={}", stream_id, name);
#pragma once

#include <spdlog/spdlog.h>  // IWYU pragma: export
