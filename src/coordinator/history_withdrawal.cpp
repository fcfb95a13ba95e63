#include "coordinator/history_withdrawal.h"

#include <algorithm>

#include "coordinator/pins.h"

namespace tidemark::coordinator {
namespace {

template <typename Field, typename Value>
void add_unique_element(Field& field, Value value) {
  if (std::ranges::find(field, value) == field.end()) field.Add(std::move(value));
}

void withdraw_stream(GroupDraft& draft, pb::StreamSpec& stream) {
  TIDEMARK_PROBE("coordinator_history_withdrawn");
  for (Pin& pin : *draft.retention.edit_value().mutable_pins()) {
    add_unique_element(*pin.mutable_excluded_hosts(), stream.host());
  }
  if (draft.spec->serving_site() != pb::SERVING_SITE_SOURCE) {
    exclude_stream(stream, draft.spec->generation(), draft.state.edit_value());
  }
  if (draft.spec->has_restore()) {
    pb::Restore& restore = *draft.spec.edit_value().mutable_restore();
    add_unique_element(*restore.mutable_skipped_stream_ids(), stream.id());
    restore.set_round(restore.round() + 1);
  }
}

// Returns the streams whose history was replaced.
std::vector<StreamId> update_history_ids(GroupDraft& draft, const GroupStore& store) {
  std::vector<StreamId> lost_stream_ids;
  for (const pb::StreamSpec& stream : draft.spec->streams()) {
    const auto copy_set = store.get_copy_set(stream.id());
    const auto recorded = draft.state->history_ids().find(stream.id());
    const bool is_recorded = recorded != draft.state->history_ids().end();
    if (!copy_set.exists() || (is_recorded && recorded->second == copy_set->history_id())) continue;
    if (is_recorded) lost_stream_ids.push_back(stream.id());
    (*draft.state.edit_value().mutable_history_ids())[stream.id()] = copy_set->history_id();
  }
  return lost_stream_ids;
}

}  // namespace

Task<Status> record_history_ids(ApplianceContext& appliance, GroupStore& store) {
  std::vector<StreamId> lost_stream_ids;
  CO_RETURN_IF_ERROR(co_await store.commit_change([&](GroupDraft& draft) -> Status {
    lost_stream_ids = update_history_ids(draft, store);
    if (lost_stream_ids.empty()) return {};
    const auto is_lost = [&](StreamId stream_id) { return std::ranges::count(lost_stream_ids, stream_id) > 0; };
    draft.state.edit_value().set_withdrawal_time_us(to_microseconds(appliance.runtime.get_wall_time()));
    for (pb::StreamSpec& stream : *draft.spec.edit_value().mutable_streams()) {
      if (is_lost(stream.id())) withdraw_stream(draft, stream);
    }
    for (const Versioned<pb::ImageRecord>& image : store.list_images()) {
      if (std::ranges::any_of(image->stream_ids(), is_lost)) revoke_image(draft, image);
    }
    return {};
  }));
  if (!lost_stream_ids.empty()) {
    appliance.events.record_event(
        store.get_group_name(), "history_withdrawn",
        fmt::format("every copy of volumes of hosts={} was lost; the points and test images that include them are "
                    "withdrawn",
                    format_names(list_stream_hosts(*store.get_spec(), lost_stream_ids))));
  }
  co_return Status{};
}

std::vector<std::string> withdraw_lost_pins(GroupDraft& draft, const OfferedPoints& points,
                                            const std::vector<Versioned<pb::ImageRecord>>& images) {
  for (int index = 0; index < draft.retention->pins_size(); ++index) {
    const Pin& pin = draft.retention->pins(index);
    if (!pin.cut().overrides().empty()) continue;  // Such a cut is never offered as a point.
    const std::vector<StreamId> stream_ids =
        points.list_streams_lacking(from_proto(pin.cut().point()), to_host_set(pin.excluded_hosts()));
    for (const std::string& host : list_stream_hosts(*draft.spec, stream_ids)) {
      draft.retention.edit_value().mutable_pins(index)->add_excluded_hosts(host);
    }
  }
  std::vector<std::string> revoked_image_ids;
  for (const Versioned<pb::ImageRecord>& image : images) {
    const std::vector<StreamId> stream_ids = points.list_streams_lacking(from_proto(image->point().gsn()));
    if (image->is_revoked() || std::ranges::find_first_of(stream_ids, image->stream_ids()) == stream_ids.end())
      continue;
    revoke_image(draft, image);
    revoked_image_ids.push_back(image->id());
  }
  return revoked_image_ids;
}

void exclude_stream(pb::StreamSpec& stream, uint32_t generation, pb::CoordinatorState& state) {
  stream.set_is_excluded(true);
  if (state.exclusions().empty() || state.exclusions().rbegin()->generation() != generation) {
    state.add_exclusions()->set_generation(generation);
  }
  add_unique_element(*state.mutable_exclusions()->rbegin()->mutable_stream_ids(), stream.id());
}

void revoke_image(GroupDraft& draft, const Versioned<pb::ImageRecord>& image) {
  pb::ImageRecord record = *image;
  record.set_is_revoked(true);
  draft.other_keys.conditions.push_back(image.get_condition());
  draft.other_keys.writes.push_back(make_put(image.key, record));
  remove_pin(draft.retention.edit_value(), kImagePinPrefix + record.id());
}

}  // namespace tidemark::coordinator
