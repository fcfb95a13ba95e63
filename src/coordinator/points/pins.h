// The pins in a group's retention record.
#pragma once

#include <string>
#include <vector>

#include "control/kept_pin.h"
#include "control/site.pb.h"
#include "coordinator/hosts.h"

namespace tidemark::coordinator {

using Pin = pb::Retention::Pin;

struct PinId {
  auto operator<=>(const PinId&) const = default;

  pb::PinOwner owner = pb::PIN_OWNER_UNSPECIFIED;
  std::string name;  // Empty if the owner has only one pin.
};

inline const PinId kLatestPin{pb::PIN_OWNER_LATEST_POINT};  // The newest offered point, while trimming has passed it.
inline const PinId kFloorPin{pb::PIN_OWNER_FLOOR};          // See final_cut.h.
inline const PinId kFailoverPin{pb::PIN_OWNER_FAILOVER};
// The cut that a failover has last taken from production, with an override for each of its streams.
inline const PinId kServedPin{pb::PIN_OWNER_SERVED_CUT};
// The cut at which the recovery site took over from production, until the failback ends.
inline const PinId kFailbackBasePin{pb::PIN_OWNER_FAILBACK_BASE};
inline const PinId kRestorePin{pb::PIN_OWNER_RESTORE};
inline const PinId kPreviousRestorePin{pb::PIN_OWNER_PREVIOUS_RESTORE};

inline PinId get_image_pin_id(std::string image_id) { return {pb::PIN_OWNER_IMAGE, std::move(image_id)}; }
inline PinId get_bookmark_pin_id(std::string name) { return {pb::PIN_OWNER_BOOKMARK, std::move(name)}; }
inline PinId get_pin_id(const Pin& pin) { return {pin.owner(), pin.name()}; }

// Returns the cut that has `point` for every stream.
pb::Cut make_cut(Gsn point);
Pin make_pin(PinId id, Point point, const HostSet& excluded_hosts = {});
// Returns `pin` under `id`.
Pin copy_pin(Pin pin, PinId id);
Point get_pin_point(const Pin& pin);
// Returns nullptr if there is none.
const Pin* find_pin(const pb::Retention& retention, const PinId& id);
// Replaces the pin with the same id. The caller has checked that its cut is readable.
void set_pin(pb::Retention& retention, Pin pin);
void remove_pin(pb::Retention& retention, const PinId& id);
void remove_pins(pb::Retention& retention, pb::PinOwner owner);
bool is_gsn_pinned(const pb::Retention& retention, StreamId stream_id, Gsn gsn);

// Whether `gsn` is at or above the stream's trim cut, or pinned.
bool is_gsn_readable(const pb::Retention& retention, StreamId stream_id, Gsn gsn);
// Whether the pin exists, and a stream has restarted below it.
bool is_pin_lost(const pb::Retention& retention, const PinId& id);

// Returns kTrimmed unless each stream's part of `cut` is at or above the trim cut, or pinned.
Status check_cut_is_readable(const pb::Retention& retention, const pb::Cut& cut,
                             const std::vector<StreamId>& stream_ids);

}  // namespace tidemark::coordinator
