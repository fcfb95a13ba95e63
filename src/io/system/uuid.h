// The text form of a UUID, as in /sys and udev's properties.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/buffer.h"

namespace tidemark {

// Uses the first 16 of `bytes`.
inline std::string format_uuid(ByteSpan bytes) {
  const auto get_digits = [bytes](size_t offset, size_t count) {
    return fmt::format("{:02x}", fmt::join(bytes.subspan(offset, count), ""));
  };
  return fmt::format("{}-{}-{}-{}-{}", get_digits(0, 4), get_digits(4, 2), get_digits(6, 2), get_digits(8, 2),
                     get_digits(10, 6));
}

}  // namespace tidemark
