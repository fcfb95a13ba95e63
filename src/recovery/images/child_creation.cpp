#include "recovery/images/child_creation.h"

#include "control/catalog/record_reader.h"
#include "protocol/repeated_field.h"
#include "recovery/legacy/conversions.h"

namespace tidemark {
namespace {

pb::CopySet inherit_copy_set(const ControlMirror& mirror, const ChildStream& child, uint64_t history_id) {
  const auto parent_set = get_copy_set(mirror, child.parent_id);
  pb::CopySet copy_set;
  copy_set.set_view(parent_set->view());
  copy_set.set_primary(parent_set->primary());
  *copy_set.mutable_in_sync() = parent_set->in_sync();
  copy_set.set_history_id(history_id);
  return copy_set;
}

Transaction build_child_records(const ControlMirror& mirror, const ChildStream& child, const pb::CopySet& copy_set,
                                uint64_t stored_view) {
  const std::string id = format_id(child.compute_id());
  pb::CopyProgress checkpoint;
  checkpoint.set_history_id(copy_set.history_id());
  checkpoint.set_view(stored_view);
  *checkpoint.mutable_position() = to_proto(find_converted_checkpoint(mirror, child).value_or(StreamPosition()));
  return {{{child.get_key(), mirror.get_key_revision(child.get_key())}, {kCopySetPrefix + id, 0}},
          {{child.get_key(), kCreatedChildValue},
           make_put(kCopySetPrefix + id, copy_set),
           make_put(kCheckpointPrefix + id, checkpoint)}};
}

// The result has no writes unless the child has been written and is missing from etcd.
Transaction build_registration(const ControlMirror& mirror, const ChildStream& child, const ChildStates& child_states) {
  if (has_child_stream(mirror, child) || !is_child_needed(mirror, child)) return {};
  const StreamId stream_id = child.compute_id();
  const auto stored = child_states.find(stream_id);
  if (!find_converted_checkpoint(mirror, child) && stored == child_states.end()) return {};
  const pb::StoredCopyState state = stored == child_states.end() ? make_converted_state(stream_id) : stored->second;

  pb::CopySet copy_set = inherit_copy_set(mirror, child, state.history_id());
  copy_set.set_view(std::max(copy_set.view(), state.view()));
  return build_child_records(mirror, child, copy_set, state.view());
}

}  // namespace

Task<Status> create_child_stream(const HostedCopy& copy, uint64_t view, std::string image_id) {
  ControlMirror& mirror = copy.appliance.mirror;
  const ChildStream child{copy.identity.stream_id, std::move(image_id)};
  while (true) {
    CO_RETURN_IF_ERROR(copy.find_image_gsn(child.image_id));
    // A later view then begins after the key in etcd's order, so its primary has both.
    const auto copy_set = copy.get_copy_set();
    if (copy_set->view() != view) co_return make_error(ErrorCode::kWrongNode, "view={} has ended", view);
    if (has_child_stream(mirror, child)) co_return Status();
    if (copy.resources.is_disk_full)
      co_return make_error(ErrorCode::kNoSpace, "the disk of appliance={} is full", copy.get_appliance_name());
    TIDEMARK_PROBE("copy_child_created");
    // The new revision of the copy set makes the appliances refuse an etcd from before the child.
    const Status status = co_await mirror.commit(
        {{copy_set.get_condition()}, {{child.get_key(), ""}, make_put(copy_set.key, *copy_set)}});
    if (!has_error_code(status, ErrorCode::kConflict)) CO_RETURN_IF_ERROR(status);
  }
}

Task<Status> register_stored_children(ControlMirror& mirror, Versioned<pb::GroupSpec> spec,
                                      const ChildStates& child_states) {
  for (const auto& image : mirror.list_values<pb::ImageRecord>(kImagePrefix)) {
    if (image->group() != spec->name()) continue;
    for (const StreamId parent_id : image->stream_ids()) {
      Transaction registration = build_registration(mirror, {parent_id, image->id()}, child_states);
      if (registration.writes.empty()) continue;
      const Status status = co_await mirror.commit(std::move(registration));
      if (!has_child_stream(mirror, {parent_id, image->id()})) CO_RETURN_IF_ERROR(status);
    }
  }
  co_return Status();
}

bool is_copy_set_swept(const ControlMirror& mirror, const ChildStream& child) {
  return !get_copy_set(mirror, child.compute_id()).exists() && is_child_needed(mirror, child) &&
         RecordReader(mirror).find_entry(child.get_key()).value_or(StoreEntry()).value == kCreatedChildValue;
}

Task<Status> restore_copy_set(ControlMirror& mirror, ChildStream child, std::string appliance,
                              pb::CopyProgress progress) {
  pb::CopySet copy_set = inherit_copy_set(mirror, child, progress.history_id());
  // Each view of the child has taken a revision of etcd, so this exceeds the views that only other copies know.
  copy_set.set_view(std::max(copy_set.view() + mirror.get_revision(), progress.view()));
  for (const std::string& holder : list_holders(mirror, child.parent_id))
    add_unique_element(*copy_set.mutable_in_sync(), holder);
  add_unique_element(*copy_set.mutable_in_sync(), appliance);
  co_return co_await mirror.commit(build_child_records(mirror, child, copy_set, progress.view()));
}

}  // namespace tidemark
