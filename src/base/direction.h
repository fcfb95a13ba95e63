// A deployment replicates in one direction or in both. Each has its own processes, certificates and keys in etcd.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tidemark {

// The hosts of kForward are at the source site, and those of kReverse at the recovery site.
enum class Direction : uint8_t { kForward, kReverse };

inline constexpr std::array kDirections = {Direction::kForward, Direction::kReverse};

constexpr Direction get_opposite(Direction direction) {
  return direction == Direction::kForward ? Direction::kReverse : Direction::kForward;
}

constexpr std::string_view get_direction_name(Direction direction) {
  return direction == Direction::kForward ? "forward" : "reverse";
}

}  // namespace tidemark
