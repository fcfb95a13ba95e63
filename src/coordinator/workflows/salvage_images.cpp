#include "coordinator/workflows/salvage_images.h"

#include <algorithm>

#include "control/image_record.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/commands/exports.h"
#include "coordinator/commands/images.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/workflows/acceptance_salvage.h"
#include "coordinator/workflows/restore_steps.h"

namespace tidemark::coordinator {
namespace {

using Image = Versioned<pb::ImageRecord>;

std::vector<Image> list_salvage_records(const GroupStore& store) {
  std::vector<Image> images = store.list_images();
  std::erase_if(images, [](const Image& image) { return !image->has_salvage(); });
  std::ranges::sort(images, {}, [](const Image& image) { return image->salvage().creation_time_us(); });
  return images;
}

Result<Image> find_salvage_record(const StoredGroup& group, const std::string& salvage_id) {
  Image image = get_image(group.appliance, salvage_id);
  if (image->group() == group.get_name() && has_saved_data(*image)) return image;
  return make_error(ErrorCode::kNotFound, "group={} has no salvage={}; see `salvage list`", group.get_name(),
                    salvage_id);
}

// Any readable cut gives the same image, and the failover point gives the smallest difference. It is not pinned if
// version 0.3.0 has failed over, and lacks the streams that only a later failover has included.
Pin choose_base(CopyMonitor& copies, const pb::Retention& retention, const std::vector<StreamId>& stream_ids) {
  if (const Pin* pin = find_pin(retention, kFailbackBasePin);
      pin != nullptr && !pin->is_lost() && !pin->cut().is_archived()) {
    const std::vector<StreamId> pinned_ids =
        copies.get_points().list_streams_at(from_proto(pin->cut().point()), to_host_set(pin->excluded_hosts()));
    const auto is_pinned = [&](StreamId stream_id) {
      return pin->cut().overrides().contains(stream_id) || std::ranges::count(pinned_ids, stream_id) > 0;
    };
    if (std::ranges::all_of(stream_ids, is_pinned)) return *pin;
  }
  return *find_pin(retention, kRestorePin);
}

Json describe_salvage(const StoredGroup& group, const pb::ImageRecord& image) {
  Json volume_names = Json::array();
  for (const Json& volume : describe_image_volumes(group, image)) volume_names.push_back(volume.at("name"));
  const std::string overwriting_command = image.salvage().accepted_volume_id() != 0 ? "accept" : "failback";
  return {{"salvage", image.id()},
          {"time", format_time(to_wall_time(image.salvage().creation_time_us()))},
          {"cause", image.salvage().cause().empty() ? overwriting_command : image.salvage().cause()},
          {"base_point", format_gsn(from_proto(image.point().gsn()))},
          {"saved_bytes", image.salvage().saved_bytes()},
          {"revoked", image.is_revoked()},
          {"volume_names", std::move(volume_names)}};
}

Status check_salvage_is_unused(const GroupStore& store, const pb::GroupSpec& spec, const std::string& salvage_id) {
  if (spec.restore().salvage_id() == salvage_id) {
    return make_error(ErrorCode::kFailedPrecondition, "the failback of group={} uses salvage={}; finish it first",
                      store.get_group_name(), salvage_id);
  }
  for (const Image& image : store.list_images()) {
    if (!image->is_revoked() && get_underlying_salvage_id(image->id()) == salvage_id) {
      return make_error(ErrorCode::kFailedPrecondition, "image={} is open on salvage={}; close it first", image->id(),
                        salvage_id);
    }
  }
  return {};
}

}  // namespace

bool has_saved_data(const pb::ImageRecord& image) {
  return image.salvage().saved_bytes() > 0 || !image.salvage().cause().empty();
}

void delete_salvage_record(GroupDraft& draft, const Image& image) {
  draft.other_keys.conditions.push_back(image.get_condition());
  draft.other_keys.writes.push_back(make_delete(image.key));
  remove_pin(draft.retention.edit_value(), get_image_pin_id(image->id()));
}

Status check_salvage_count(const GroupStore& store) {
  const auto is_kept = [](const Image& image) { return image->salvage().saved_bytes() > 0; };
  if (static_cast<size_t>(std::ranges::count_if(list_salvage_records(store), is_kept)) >= kMaximumSalvageCount) {
    return make_error(ErrorCode::kLimitExceeded, "it has reached the limit of {} salvage images; delete one",
                      kMaximumSalvageCount);
  }
  return {};
}

Status add_salvage_image(JournaledGroup& group, GroupDraft& draft) {
  RETURN_IF_ERROR(check_salvage_count(group.store));
  const std::vector<StreamId> stream_ids = list_restored_streams(*draft.spec);
  Pin pin = choose_base(group.copies, *draft.retention, stream_ids);
  pb::Restore& restore = *draft.spec.edit_value().mutable_restore();
  restore.set_salvage_id(format_id(group.runtime.generate_random()));
  *restore.mutable_salvage_base() = pin.cut();

  pb::ImageRecord image;
  image.set_id(restore.salvage_id());
  image.set_group(group.get_name());
  *image.mutable_point() = to_proto(Point{from_proto(pin.cut().point()), to_wall_time(pin.time_us())});
  *image.mutable_cut() = pin.cut();
  // The disks can have a growth that follows the restored point.
  Gsn size_point = from_proto(restore.cut().point());
  for (const pb::StreamSpec& stream : draft.spec->streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (is_active(volume) && volume.sizes_size() > 1)
        size_point = std::max(size_point, get_next_gsn(from_proto(volume.sizes().rbegin()->after())));
    }
  }
  *image.mutable_size_point() = to_proto(size_point);
  image.mutable_stream_ids()->Assign(stream_ids.begin(), stream_ids.end());
  image.mutable_salvage()->set_creation_time_us(to_microseconds(group.runtime.get_wall_time()));
  put_image(draft, image, std::move(pin));
  return {};
}

Status complete_salvage_image(const ApplianceContext& appliance, GroupDraft& draft, uint64_t saved_bytes) {
  const Image image = get_image(appliance, draft.spec->restore().salvage_id());
  if (!image.exists() || image->is_revoked()) {
    return make_error(ErrorCode::kUnavailable, "salvage={} was lost", draft.spec->restore().salvage_id());
  }
  pb::ImageRecord record = *image;
  record.mutable_salvage()->set_is_complete(true);
  record.mutable_salvage()->set_saved_bytes(saved_bytes);
  // A demoted direction may have replicated writes that no point has. The base is then their only image.
  if (draft.spec->pairing().is_standby() && is_final_cut_address(from_proto(record.point().gsn())))
    record.mutable_salvage()->set_cause("failback");
  replace_image(draft, image, record);
  if (has_saved_data(record)) draft.state.edit_value().add_new_salvage_ids(record.id());
  return {};
}

void delete_unneeded_salvage_images(JournaledGroup& group, GroupDraft& draft) {
  for (const Image& image : list_salvage_records(group.store)) {
    if (!has_saved_data(*image) && image->id() != draft.spec->restore().salvage_id() &&
        !is_acceptance_in_progress(group, *image))
      delete_salvage_record(draft, image);
  }
}

Task<Result<Json>> list_salvage_images(StoredGroup& group, AdminRequest /*request*/) {
  Json entries = Json::array();
  for (const Image& image : list_salvage_records(group.store)) {
    if (has_saved_data(*image)) entries.push_back(describe_salvage(group, *image));
  }
  co_return Json{{"salvages", std::move(entries)}};
}

Task<Result<Json>> open_salvage_image(JournaledGroup& group, AdminRequest request) {
  const std::string salvage_id = request.get_argument("salvage");
  const std::string image_id = salvage_id + kSalvageIdSeparator + derive_image_id(group.store, request);
  CO_RETURN_IF_ERROR(co_await group.store.commit_change_with_timeout([&](GroupDraft& draft) -> Status {
    if (get_image(group.appliance, image_id).exists()) return {};  // An earlier attempt has opened it.
    ASSIGN_OR_RETURN(const Image salvage, find_salvage_record(group, salvage_id));
    const Pin* pin = find_pin(*draft.retention, get_image_pin_id(salvage_id));
    if (pin == nullptr) {
      return make_error(ErrorCode::kFailedPrecondition, "salvage={} was revoked because no copy has all of it",
                        salvage_id);
    }
    pb::ImageRecord image = *salvage;
    image.set_id(image_id);
    image.clear_salvage();
    return add_test_image(group, draft, request, image, *pin);
  }));
  co_return co_await wait_for_image(group, image_id,
                                    "a salvage image holds what each host's disks held, so it is not a point: it may "
                                    "be inconsistent across hosts");
}

Status check_salvage_deletion(const StoredGroup& group, const std::string& salvage_id) {
  RETURN_IF_ERROR(find_salvage_record(group, salvage_id));
  return check_salvage_is_unused(group.store, *group.store.get_spec(), salvage_id);
}

Task<Result<Json>> delete_salvage_image(StoredGroup& group, AdminRequest request) {
  const std::string salvage_id = request.get_argument("salvage");
  CO_RETURN_IF_ERROR(co_await group.store.commit_change_with_timeout([&](GroupDraft& draft) -> Status {
    ASSIGN_OR_RETURN(const Image salvage, find_salvage_record(group, salvage_id));
    RETURN_IF_ERROR(group.check_unlocked("deleting a salvage image"));
    RETURN_IF_ERROR(check_salvage_is_unused(group.store, *draft.spec, salvage_id));
    delete_salvage_record(draft, salvage);
    return {};
  }));
  co_return Json{{"salvage", salvage_id}};
}

}  // namespace tidemark::coordinator
