#include "coordinator/retention/lost_trims.h"

#include "coordinator/commands/images.h"
#include "coordinator/points/history_withdrawal.h"
#include "coordinator/retention/trim_plan.h"
#include "coordinator/stream_calls.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kLostTrimsQueryTimeout = 1s;

const CopyReport* find_primary_report(const JournaledGroup& group, StreamId stream_id) {
  const CopyReport* copy = group.copies.find_copy(stream_id, group.store.get_copy_set(stream_id)->primary());
  return copy != nullptr && copy->has_summary() ? copy : nullptr;
}

// Returns the first label after the highest floor that exceeds the trim point, or nullopt if there is none yet.
Task<Result<std::optional<Point>>> find_lost_trim_point(JournaledGroup& group) {
  const auto spec = group.store.get_spec();
  Gsn floor_gsn = from_proto(group.store.get_retention()->trim_point());
  pb::FindLabel request;
  for (const pb::StreamSpec& stream : spec->streams()) {
    const CopyReport* copy = find_primary_report(group, stream.id());
    if (copy == nullptr || from_proto(copy->floor_gsn()) <= std::max(floor_gsn, get_history_start(stream))) continue;
    floor_gsn = from_proto(copy->floor_gsn());
    request.set_stream_id(stream.id());
  }
  if (request.stream_id() == 0) co_return std::nullopt;
  *request.mutable_gsn() = to_proto(floor_gsn);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await call_primary(group.appliance, request, kLostTrimsQueryTimeout));
  // A log without labels is of a stream that has stopped, so the group's newest label is the closest one known.
  if (reply.has_following()) co_return from_proto(reply.following());
  co_return Point{floor_gsn, group.copies.get_points().find_newest_label().value_or(Point{}).time};
}

void withdraw_trimmed_pins(JournaledGroup& group, GroupDraft& draft, const pb::StreamSpec& stream) {
  const CopyReport* copy = find_primary_report(group, stream.id());
  if (copy == nullptr || copy->trimmed_pins().empty()) return;
  const auto is_trimmed = [&](const Pin& pin) {
    const auto is_pin_gsn = [&](const pb::Gsn& gsn) {
      return from_proto(gsn) == get_stream_gsn(pin.cut(), stream.id());
    };
    return std::ranges::any_of(copy->trimmed_pins(), is_pin_gsn) &&
           std::ranges::count(pin.excluded_hosts(), stream.host()) == 0 &&
           is_stream_pinned(pin, stream, group.copies.get_points());
  };
  if (std::ranges::none_of(draft.retention->pins(), is_trimmed)) return;
  TIDEMARK_PROBE("coordinator_trimmed_pin_withdrawn");
  for (const Versioned<pb::ImageRecord>& image : group.store.list_images()) {
    const Pin* pin = find_pin(*draft.retention, get_image_pin_id(image->id()));
    if (pin != nullptr && is_trimmed(*pin)) revoke_image(draft, image);
  }
  auto& pins = *draft.retention.edit_value().mutable_pins();
  erase_elements(pins, [&](const Pin& pin) { return is_kept_pin(pin) && is_trimmed(pin); });
  for (Pin& pin : pins) {
    if (!is_trimmed(pin)) continue;
    pin.set_is_lost(true);
    pin.add_excluded_hosts(stream.host());
  }
}

}  // namespace

Task<Status> recover_lost_trims(JournaledGroup& group) {
  if (!group.copies.get_points().list_unknown_streams().empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(const std::optional<Point> trim_point, co_await find_lost_trim_point(group));
  // A caller without etcd must not wait for the commits of others.
  GroupDraft discarded_draft = group.store.create_draft();
  for (const pb::StreamSpec& stream : discarded_draft.spec->streams())
    withdraw_trimmed_pins(group, discarded_draft, stream);
  if (!trim_point && !discarded_draft.retention.is_edited()) co_return Status();
  // The commit pins the latest point if it passes it.
  Semaphore::Reservation freeze;
  if (trim_point) freeze = co_await group.copies.freeze_points();
  co_return co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    const OfferedPoints& points = group.copies.get_points();
    if (!points.list_unknown_streams().empty()) return {};
    if (trim_point) {
      TIDEMARK_PROBE("coordinator_lost_trim_recovered");
      advance_trim_point(draft.retention.edit_value(), *draft.spec, *draft.state, points, *trim_point);
    }
    for (const pb::StreamSpec& stream : draft.spec->streams()) withdraw_trimmed_pins(group, draft, stream);
    return {};
  });
}

}  // namespace tidemark::coordinator
