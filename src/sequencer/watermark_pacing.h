// How often a group's streams send watermarks. A point needs one from every stream, so the cost of points is the number
// of streams times their rate. It does no I/O.
#pragma once

#include "protocol/host.pb.h"
#include "protocol/point_age.h"

namespace tidemark {

inline constexpr Duration kMinimumRoundInterval = 50ms;
// The minimum beside many other groups. On such a site, the number of batches is the limit, not their bytes.
inline constexpr Duration kSharedRoundInterval = 125ms;
inline constexpr Duration kMaximumIdleInterval = 5s;

struct WatermarkPacing {
  bool operator==(const WatermarkPacing&) const = default;
  bool has_slow_rounds() const { return round_interval > kMinimumRoundInterval; }
  bool is_group_large() const { return round_interval > kSharedRoundInterval; }

  Duration round_interval = kMinimumRoundInterval;  // While some host writes. It divides kMinimumIdleInterval.
  Duration idle_interval = kMinimumIdleInterval;    // While none does. A multiple of kMinimumIdleInterval.
};

pb::WatermarkPacing to_proto(const WatermarkPacing& pacing);
// Clamps both intervals to their ranges.
WatermarkPacing from_proto(const pb::WatermarkPacing& pacing);

// Paces the groups that one appliance coordinates. Each active group sends about `watermarks_per_second` at most, and
// all idle groups together a sixtieth of that, as far as the maximum intervals permit.
class WatermarkBudget {
 public:
  explicit WatermarkBudget(int64_t watermarks_per_second) : watermarks_per_second_(watermarks_per_second) {}

  // A negative `stream_count` removes streams.
  void add_streams(int64_t stream_count) { total_stream_count_ += stream_count; }
  WatermarkPacing compute_pacing(int64_t group_stream_count, Duration lag_limit) const;

 private:
  int64_t watermarks_per_second_;
  int64_t total_stream_count_ = 0;
};

}  // namespace tidemark
