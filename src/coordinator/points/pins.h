// The pins in a group's retention record.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "control/kept_pin.h"
#include "control/site.pb.h"
#include "coordinator/hosts.h"

namespace tidemark::coordinator {

using Pin = pb::Retention::Pin;

inline const std::string kImagePinPrefix = "image/";        // + image id
inline const std::string kBookmarkPinPrefix = "bookmark/";  // + bookmark name
inline const std::string kFinalPinPrefix = "final/";        // + "revision-N": see final_cut.h
inline const std::string kNewerPinPrefix = "newer/";        // See newer_points.h.
inline const std::string kLatestPin = "latest";             // The newest offered point, while trimming has passed it.
inline const std::string kFloorPin = "floor";               // See final_cut.h.
inline const std::string kFailoverPin = "failover";
inline const std::string kUndoPin = "undo";  // See failover.h.
// The cut at which the recovery site took over from production, until the failback ends.
inline const std::string kFailbackBasePin = "failback_base";
inline const std::string kRestorePin = "restore";
inline const std::string kPreviousRestorePin = "previous_restore";

Pin make_pin(std::string name, Point point, const HostSet& excluded_hosts = {});
Point get_pin_point(const Pin& pin);
// Returns nullptr if there is none.
const Pin* find_pin(const pb::Retention& retention, std::string_view name);
// Replaces the pin of the same name. The caller has checked that its cut is readable.
void set_pin(pb::Retention& retention, Pin pin);
void remove_pin(pb::Retention& retention, std::string_view name);

bool is_gsn_pinned(const pb::Retention& retention, StreamId stream_id, Gsn gsn);

// Whether the pin exists, and a stream has restarted below it.
bool is_pin_lost(const pb::Retention& retention, std::string_view name);

// Returns kTrimmed unless each stream's part of `cut` is at or above the trim cut, or pinned.
Status check_cut_is_readable(const pb::Retention& retention, const pb::Cut& cut,
                             const std::vector<StreamId>& stream_ids);

}  // namespace tidemark::coordinator
