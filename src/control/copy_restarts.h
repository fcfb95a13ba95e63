// The rule that keeps a stream whose disks went back in time from serving the points that they lost.
//
// A view that begins from a disk, and not from a running copy, records the disk's highest GSN in the copy set. Every
// pin above it is lost. Until the coordinator has *adopted* the restart by withdrawing those pins, it ignores the
// stream's summaries, and the primary serves no higher GSN that its coverage ranges omit.
#pragma once

#include <optional>

#include "control/site.pb.h"
#include "protocol/gsn.h"

namespace tidemark {

// Returns the default instance if the stream has none.
const pb::Retention::Adoption& get_adoption(const pb::Retention& retention, StreamId stream_id);

// Returns the default instance if the stream has never restarted.
const pb::CopySet::Restart& get_newest_restart(const pb::CopySet& copy_set);

// Records that the view of `copy_set` begins from a log that ends at `highest`. `adoption` may be stale.
void add_restart(pb::CopySet& copy_set, const pb::Retention::Adoption& adoption, Point highest);

// These return the highest point that every restart after `adoption` has kept, or nullopt if there is no such restart.
std::optional<Point> find_unadopted_point(const pb::CopySet& copy_set, const pb::Retention::Adoption& adoption);
std::optional<Gsn> find_unadopted_gsn(const pb::CopySet& copy_set, const pb::Retention::Adoption& adoption);

}  // namespace tidemark
