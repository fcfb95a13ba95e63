// The decisions of trimming. They do no I/O.
#pragma once

#include <optional>
#include <vector>

#include "coordinator/points/offered_points.h"

namespace tidemark::coordinator {

// A part of one stream's log that is released once the stream's trim cut reaches `last_gsn`.
struct LogSegment {
  StreamId stream_id = 0;
  Gsn last_gsn;
  uint64_t bytes = 0;
  WallTime last_time;  // The label of `last_gsn`.
};

// The journal of a group, counting one copy of each stream.
struct JournalFootprint {
  uint64_t total_bytes = 0;
  uint64_t retained_bytes = 0;       // What remains when the copies have applied the published trim cut.
  std::vector<LogSegment> segments;  // Those of the retained bytes that trimming can release.
};

// How a journal's growth shapes its trims.
struct TrimPace {
  uint64_t headroom_bytes = 0;  // The growth expected before a trim takes effect.
  uint64_t step_bytes = 0;      // The growth during the preferred interval between two trims.
};

// Returns the segment whose last GSN should become the trim point, or nullopt if the journal fits.
// The result passes `latest`, which then needs a pin, only if the
// journal would otherwise exceed `size_limit_bytes` itself.
std::optional<LogSegment> choose_segment_to_trim(JournalFootprint footprint, uint64_t size_limit_bytes, TrimPace pace,
                                                 std::optional<Gsn> latest);

// Whether a journal of `retained_bytes` is small enough never to be trimmed at `size_limit_bytes`.
bool fits_size_limit(uint64_t retained_bytes, uint64_t size_limit_bytes);

// The achieved window exceeds the retention by at most this.
Duration get_age_sample_interval(Duration retention);
// Returns the newest sampled point that is at least `retention` old.
std::optional<Point> find_expired_point(const pb::CoordinatorState& state, Duration elapsed, Duration retention);

// Raises the trim point to `trim_point` if that is higher, and each stream's trim cut as far as its committed log
// allows.
void advance_trim_point(pb::Retention& retention, const pb::GroupSpec& spec, const OfferedPoints& points,
                        Point trim_point);

// Pins what a failover would need below the trim point, and releases what it no longer would. Call it in every
// transaction that advances the trim point, with `points` complete.
void update_failover_pins(pb::Retention& retention, const OfferedPoints& points);

}  // namespace tidemark::coordinator
