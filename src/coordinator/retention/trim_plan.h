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
  uint64_t retained_bytes = 0;       // The history that remains when the copies have applied the published trim cut.
  uint64_t initial_copy_bytes = 0;   // What also remains, but precedes get_history_start.
  std::vector<LogSegment> segments;  // Those of the retained bytes that trimming can release.
};

// How a journal's growth shapes its trims.
struct TrimPace {
  uint64_t headroom_bytes = 0;  // The growth expected before a trim takes effect.
  uint64_t step_bytes = 0;      // The growth during the preferred interval between two trims.
};

// No point needs an added stream's log up to this GSN: that is its initial copy, which is trimmed regardless of the
// trim point. It is kMaximumGsn while the stream is joining, since required_after will be at least its highest GSN.
Gsn get_history_start(const pb::StreamSpec& stream);
// Whether the initial copies have grown by one step of trimming.
bool must_trim_initial_copies(const JournalFootprint& footprint, uint64_t size_limit_bytes);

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
// allows. It replaces the derived pins, so `points` must be complete.
void advance_trim_point(pb::Retention& retention, const pb::GroupSpec& spec, const pb::CoordinatorState& state,
                        const OfferedPoints& points, Point trim_point);

}  // namespace tidemark::coordinator
