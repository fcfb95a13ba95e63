// Extends and expires a pb::ArchivedGroup. It does no I/O.
#pragma once

#include "archive/archive.pb.h"
#include "coordinator/points/offered_points.h"

namespace tidemark::coordinator {

// Returns zero if `definition` has no layout.
Gsn get_last_defined_gsn(const pb::ArchivedGroup& definition);
std::set<StreamId> list_defined_streams(const pb::ArchivedGroup& definition);

// Records the volumes of the images up to the latest offered point.
void extend_layouts(pb::ArchivedGroup& definition, const pb::GroupSpec& spec, const pb::CoordinatorState& state,
                    const OfferedPoints& points);

// Adds `latest` as a snapshot point when one is due, raises the floor, and drops the snapshot points that have expired.
// The floor does not pass `archived_gsn`, so that the newest restorable point never expires.
void update_snapshot_points(pb::ArchivedGroup& definition, const pb::GroupSettings& settings, Point latest,
                            Gsn archived_gsn, Duration elapsed);

// Drops the layouts and bookmarks of expired points.
void drop_expired_definitions(pb::ArchivedGroup& definition);

inline Duration get_archive_retention(const pb::GroupSettings& settings) {
  constexpr Duration kDefaultArchiveRetention = 30 * 24h;
  const Duration configured(settings.archive().retention_us());
  return std::max(configured == 0us ? kDefaultArchiveRetention : configured, Duration(settings.retention_us()));
}

}  // namespace tidemark::coordinator
