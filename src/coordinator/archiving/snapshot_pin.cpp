#include "coordinator/archiving/snapshot_pin.h"

#include "control/disk_reserve.h"
#include "coordinator/points/pins.h"
#include "coordinator/retention/disk_space.h"

namespace tidemark::coordinator {
namespace {

const PinId kArchiveSnapshotPin{pb::PIN_OWNER_ARCHIVE_SNAPSHOT};

bool has_space_for_snapshot_pin(const CopyMonitor& copies) {
  return std::ranges::all_of(copies.get_appliances(), [&](const std::string& appliance) {
    const CopyMonitor::ApplianceReport* report = copies.find_report(appliance);
    return report == nullptr ||
           (!report->reply.is_disk_full() &&
            compute_missing_bytes(report->reply, get_pin_reserve_bytes(report->reply.disk_total_bytes())) == 0);
  });
}

bool is_snapshot_pending(RestorableGroup& group, Gsn gsn) {
  return std::ranges::any_of(group.copies.get_points().list_streams_at(gsn), [&](StreamId stream_id) {
    const auto report = group.archive.streams.find(stream_id);
    return report == group.archive.streams.end() || from_proto(report->second.newest_snapshot_gsn()) < gsn;
  });
}

}  // namespace

void update_snapshot_pin(RestorableGroup& group, GroupDraft& draft) {
  const Point point = group.archive.newest_snapshot_point;
  const bool may_pin = !draft.spec->settings().archive().url().empty() && has_space_for_snapshot_pin(group.copies);
  // A new coordinator has yet to read the definition.
  if (may_pin && point.gsn.is_zero() && group.archive.problem.empty()) return;
  const bool is_needed = may_pin && !point.gsn.is_zero() && is_snapshot_pending(group, point.gsn);
  if (const Pin* pin = find_pin(*draft.retention, kArchiveSnapshotPin)) {
    if (is_needed && get_pin_point(*pin).gsn == point.gsn) return;
    remove_pin(draft.retention.edit_value(), kArchiveSnapshotPin);
  }
  if (is_needed && point.gsn >= from_proto(draft.retention->trim_point()) &&
      group.copies.get_points().is_offered(point.gsn))
    set_pin(draft.retention.edit_value(), make_pin(kArchiveSnapshotPin, point));
}

}  // namespace tidemark::coordinator
