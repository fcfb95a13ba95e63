// Global sequence numbers, stream positions and their conversions.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/extent.h"
#include "base/result.h"
#include "base/time.h"
#include "protocol/types.pb.h"

namespace tidemark {

using StreamId = uint64_t;
using VolumeId = uint32_t;

// Terms and stream epochs carry the failover generation in their high 32 bits. The first value of a generation is
// reserved for the recovery coordinator; sequencers and writers use higher ones.
constexpr uint64_t get_generation_base(uint32_t generation) { return uint64_t{generation} << 32; }
constexpr uint32_t get_generation(uint64_t term_or_epoch) { return static_cast<uint32_t>(term_or_epoch >> 32); }

// Granted indexes start at 1. The zero value precedes every point.
struct Gsn {
  bool is_zero() const { return term == 0 && index == 0; }
  auto operator<=>(const Gsn&) const = default;

  uint64_t term = 0;
  uint64_t index = 0;
};

// Reads at this GSN see every record.
inline constexpr Gsn kMaximumGsn{UINT64_MAX, UINT64_MAX};

inline Gsn get_next_gsn(Gsn gsn) { return {gsn.term, gsn.index + 1}; }
// `gsn` must not be zero.
inline Gsn get_previous_gsn(Gsn gsn) {
  return gsn.index > 0 ? Gsn{gsn.term, gsn.index - 1} : Gsn{gsn.term - 1, UINT64_MAX};
}

// A GSN and its time label.
struct Point {
  bool operator==(const Point&) const = default;

  Gsn gsn;
  WallTime time;
};

// Identifies a batch. Sequences are dense within an epoch; sequence 0 is the empty batch that opens it.
struct StreamPosition {
  auto operator<=>(const StreamPosition&) const = default;

  uint64_t epoch = 0;
  uint64_t sequence = 0;
};

// The text form is "TERM.INDEX".
std::string format_gsn(Gsn gsn);
Result<Gsn> parse_gsn(std::string_view text);

inline Gsn from_proto(const pb::Gsn& gsn) { return {gsn.term(), gsn.index()}; }
inline Point from_proto(const pb::Point& point) { return {from_proto(point.gsn()), to_wall_time(point.time_us())}; }
inline StreamPosition from_proto(const pb::StreamPosition& position) { return {position.epoch(), position.sequence()}; }
inline Extent from_proto(const pb::Extent& extent) { return {extent.offset(), extent.length()}; }
pb::Gsn to_proto(Gsn gsn);
pb::Point to_proto(Point point);
pb::StreamPosition to_proto(StreamPosition position);
pb::Extent to_proto(Extent extent);

Gsn get_stream_gsn(const pb::Cut& cut, StreamId stream_id);

}  // namespace tidemark

template <>
struct fmt::formatter<tidemark::Gsn> : fmt::formatter<std::string> {
  auto format(tidemark::Gsn gsn, fmt::format_context& context) const {
    return fmt::formatter<std::string>::format(tidemark::format_gsn(gsn), context);
  }
};

template <>
struct fmt::formatter<tidemark::StreamPosition> : fmt::formatter<std::string> {
  auto format(tidemark::StreamPosition position, fmt::format_context& context) const {
    return fmt::formatter<std::string>::format(fmt::format("{}:{}", position.epoch, position.sequence), context);
  }
};
