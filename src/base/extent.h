// Byte ranges of a file or volume.
#pragma once

#include <compare>
#include <cstdint>

namespace tidemark {

struct Extent {
  uint64_t get_end() const { return offset + length; }
  bool overlaps(Extent other) const { return offset < other.get_end() && other.offset < get_end(); }
  auto operator<=>(const Extent&) const = default;

  uint64_t offset = 0;
  uint64_t length = 0;
};

constexpr uint64_t round_down(uint64_t value, uint64_t unit) { return value / unit * unit; }
constexpr uint64_t round_up(uint64_t value, uint64_t unit) { return round_down(value + unit - 1, unit); }

}  // namespace tidemark
