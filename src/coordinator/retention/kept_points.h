// The decisions of thinning: which points below the trim point stay offered. They do no I/O. See docs/retention.md.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "coordinator/points/pins.h"

namespace tidemark::coordinator {

struct KeptPoint {
  bool operator==(const KeptPoint&) const = default;

  Point point;
  HostSet excluded_hosts;  // They did not cover it.
  // The group's elapsed time when the point was first offered, or a later one. Unknown before version 0.5.0.
  std::optional<Duration> elapsed_time;
  uint64_t overwrite_bytes = 0;      // Of the bulk overwrite that follows it, if one does; see overwrite_detector.h.
  bool precedes_gap = false;         // Replication had a gap between it and the next kept point or the trim point.
  bool continues_overwrite = false;  // Its overwrite is a later phase of a previous one.
  // Not stored: they follow from the current bookmarks.
  bool is_bookmarked = false;
  bool has_admin_bookmark = false;  // One of its bookmarks was created without the operator role.
};

// Every list of kept points is ascending by GSN.
std::vector<KeptPoint> list_kept_points(const pb::Retention& retention);
// Adds and removes pins, and leaves those of unchanged points as they are. A new point must be offered, and at or above
// the trim point that the copies know.
void store_kept_points(pb::Retention& retention, const std::vector<KeptPoint>& points);

// The points before bulk overwrites that trimming has not passed yet. They are pins too, so that a later coordinator
// knows them.
std::vector<KeptPoint> list_overwrite_candidates(const pb::Retention& retention);
void store_overwrite_candidates(pb::Retention& retention, const std::vector<KeptPoint>& points);
// Returns the largest of both at or above `trim_gsn`. A stored size changes only when it has doubled.
std::vector<KeptPoint> merge_overwrite_candidates(std::vector<KeptPoint> stored, const std::vector<KeptPoint>& detected,
                                                  Gsn trim_gsn);

// `age` counts back from the trim point.
Duration get_scheduled_spacing(Duration age, Duration retention);
// Keeps the oldest point, the newest one of each scheduled interval, those before the largest bulk overwrites, and up
// to 200 bookmarked ones.
void apply_schedule(std::vector<KeptPoint>& points, Duration retention);
// Keeps the oldest point and the newest one of each interval of `spacing`.
void apply_uniform_spacing(std::vector<KeptPoint>& points, Duration spacing);

// Removes up to a quarter of the points, and fewer once their `exclusive_bytes` add up to `excess_bytes`. Those that
// are nearest each other for their age go first, points that hold almost nothing go late, and bookmarked ones later,
// an admin's last.
// Last go the points before bulk overwrites and the oldest point: the oldest one, the one before the first phase of the
// newest overwrite, and the one before the first.
void drop_nearest_points(std::vector<KeptPoint>& points, const std::map<Gsn, uint64_t>& exclusive_bytes,
                         uint64_t excess_bytes, Duration retention);

uint64_t sum_volume_bytes(const pb::GroupSpec& spec);
// Returns thinned_size, or its default. 0 means that thinning is off.
uint64_t get_thinned_size_bytes(const pb::GroupSpec& spec);

// Consecutive points with one scheduled spacing.
struct SpacingTier {
  WallTime oldest_time;
  WallTime newest_time;
  size_t point_count = 0;
  Duration maximum_spacing{};  // From one of them to the next offered point.
};

// Newest first.
std::vector<SpacingTier> list_spacing_tiers(const std::vector<KeptPoint>& points, WallTime trim_time,
                                            Duration retention);

}  // namespace tidemark::coordinator
