// Extends and expires a pb::ArchivedGroup. It does no I/O.
#pragma once

#include "archive/archive.pb.h"
#include "coordinator/points/offered_points.h"

namespace tidemark::coordinator {

// Returns the after_gsn of an archive that is attached to a journal with this trim point.
inline Gsn get_archive_start_gsn(Gsn trim_gsn) { return trim_gsn.is_zero() ? Gsn() : get_previous_gsn(trim_gsn); }

// Returns the GSN after which `volume` is removed or larger than `size_bytes`, or kMaximumGsn.
Gsn find_change_gsn(const pb::VolumeSpec& volume, uint64_t size_bytes);

// Returns zero if `definition` has no layout.
Gsn get_last_defined_gsn(const pb::ArchivedGroup& definition);
// Returns the newest point that all hosts had when the layouts were extended, or zero.
Gsn get_last_complete_gsn(const pb::ArchivedGroup& definition);
std::set<StreamId> list_defined_streams(const pb::ArchivedGroup& definition);

// Whether the layouts and the floor may pass the newest point of all hosts. Release 0.6.0 would keep a removed volume
// in those layouts, and would expire that point.
inline bool has_incomplete_points(const pb::ArchivedGroup& definition) {
  constexpr uint16_t kIncompletePointClusterVersion = 5;
  return definition.cluster_version() >= kIncompletePointClusterVersion;
}

// Returns the newest point of any host, or the newest one of all hosts if `definition` has a cluster version below 5.
Point find_last_definable_point(const pb::ArchivedGroup& definition, const OfferedPoints& points);
// Records the volumes of the images up to find_last_definable_point.
void extend_layouts(pb::ArchivedGroup& definition, const pb::GroupSpec& spec, const pb::CoordinatorState& state,
                    const OfferedPoints& points);

// Drops the snapshot points that a stream has withdrawn. Returns the GSN before the first one that a stream can still
// withdraw, or kMaximumGsn. A floor above that would expire the last confirmed point.
Gsn drop_withdrawn_snapshot_points(pb::ArchivedGroup& definition, const OfferedPoints& points);

// Makes `archived` a snapshot point with the age of the next one, or else a new one. The floor can then reach the end
// of a log that has stopped.
void insert_snapshot_point(pb::ArchivedGroup& definition, Point archived, Duration elapsed);

// Returns the newest snapshot point up to `highest_floor_gsn` that is `retention` old, and at least the floor.
Gsn find_due_floor_gsn(const pb::ArchivedGroup& definition, const pb::GroupSettings& settings, Gsn highest_floor_gsn,
                       Duration elapsed);
// Makes `points` the snapshot points that do not expire. It precedes the floor's move past them.
// The earlier such points stay if one of `points` has already expired.
void keep_points_before_gap(pb::ArchivedGroup& definition, const std::vector<Point>& points, Duration elapsed);

// Adds `latest` as a snapshot point when one is due, raises the floor to find_due_floor_gsn, and drops the snapshot
// points that have expired.
void update_snapshot_points(pb::ArchivedGroup& definition, const pb::GroupSettings& settings, Point latest,
                            Gsn highest_floor_gsn, Duration elapsed);

// Returns the floor, the last point before it if it is in a gap, or else the first snapshot point, which must exist.
Point get_window_start(const pb::ArchivedGroup& definition);

// Returns the newest offered point that the image of `bookmark` contains.
Gsn get_base_gsn(const pb::ArchivedGroup::Bookmark& bookmark);
// Returns the cuts of the held bookmarks.
std::vector<pb::Cut> list_held_cuts(const pb::ArchivedGroup& definition);
// Returns the points below the floor that have not expired.
std::set<Gsn> list_retained_gsns(const pb::ArchivedGroup& definition);

// Drops the layouts of expired points, and their bookmarks once the site has deleted those.
void drop_expired_definitions(pb::ArchivedGroup& definition);

inline Duration get_archive_retention(const pb::GroupSettings& settings) {
  constexpr Duration kDefaultArchiveRetention = 30 * 24h;
  const Duration configured(settings.archive().retention_us());
  return std::max(configured == 0us ? kDefaultArchiveRetention : configured, Duration(settings.retention_us()));
}

}  // namespace tidemark::coordinator
