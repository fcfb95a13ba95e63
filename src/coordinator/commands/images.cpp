#include "coordinator/commands/images.h"

#include <algorithm>

#include "control/image_record.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/commands/arguments.h"
#include "coordinator/commands/exports.h"
#include "coordinator/points/history_withdrawal.h"
#include "coordinator/points/pins.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/retention/disk_space.h"

namespace tidemark::coordinator {
namespace {

// The wait of `image list` for a primary that is being replaced.
constexpr Duration kListingTimeout = 3s;

using Image = Versioned<pb::ImageRecord>;

// In the order of their points.
std::vector<Image> list_test_images(const GroupStore& store) {
  std::vector<Image> images = store.list_images();
  std::erase_if(images, [](const Image& image) { return image->has_salvage(); });
  std::ranges::sort(images, {}, [](const Image& image) { return from_proto(image->point().gsn()); });
  return images;
}

Json describe_image(const GroupContext& group, const pb::ImageRecord& image, const std::string& warning = "") {
  Json result = describe_point(ResolvedPoint{from_proto(image.point()), warning});
  result["image"] = image.id();
  if (const std::string id = get_underlying_salvage_id(image.id()); !id.empty()) result["salvage"] = id;
  result["revoked"] = image.is_revoked();
  result["volumes"] = describe_image_volumes(group, image);
  return result;
}

bool takes_space_on(const GroupContext& group, const pb::ImageRecord& image, const std::string& appliance) {
  return std::ranges::any_of(image.stream_ids(), [&](StreamId stream_id) {
    const CopyReport* copy = group.copies.find_copy(stream_id, appliance);
    return copy != nullptr && copy->pin_bytes() > 0;
  });
}

Task<Status> delete_image_record(ApplianceContext& appliance, std::string image_id, bool& was_revoked) {
  CO_RETURN_IF_ERROR(co_await appliance.mirror.synchronize());
  if (!get_image(appliance, image_id).exists()) {
    co_return make_error(ErrorCode::kNotFound, "image={} is not open; see `image list`", image_id);
  }
  if (get_image(appliance, image_id)->has_salvage()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "image={} is a salvage image; use `salvage delete`", image_id);
  }
  for (Image image = get_image(appliance, image_id); image.exists(); image = get_image(appliance, image_id)) {
    was_revoked = image->is_revoked();
    Status status = co_await commit_until_decided(appliance.runtime, appliance.mirror,
                                                  {{image.get_condition()}, {make_delete(image.key)}});
    if (!has_error_code(status, ErrorCode::kConflict)) co_return status;
  }
  co_return Status{};
}

// Commits the image's record and pin.
Task<Result<ResolvedPoint>> create_image(GroupContext& group, AdminRequest request, std::string image_id) {
  const std::string when = request.get_argument("at");
  CO_ASSIGN_OR_RETURN(const HostSet excluded_hosts, parse_excluded_hosts(request, *group.store.get_spec()));
  CO_ASSIGN_OR_RETURN(const ResolvedPoint resolved, co_await resolve_point(group, when, excluded_hosts));
  CO_RETURN_IF_ERROR(co_await group.store.commit_change_with_timeout([&](GroupDraft& draft) -> Status {
    if (get_image(group.appliance, image_id).exists()) return {};  // A concurrent attempt of this operation was faster.
    const OfferedPoints& points = group.copies.get_points();
    const Point point =
        when == kLatestPointName ? points.find_latest_point(excluded_hosts).value_or(resolved.point) : resolved.point;
    RETURN_IF_ERROR(check_point_is_offered(group, point.gsn, excluded_hosts));
    pb::ImageRecord image;
    image.set_id(image_id);
    image.set_group(group.get_name());
    *image.mutable_point() = to_proto(point);
    for (const StreamId stream_id : points.list_streams_at(point.gsn, excluded_hosts)) image.add_stream_ids(stream_id);
    return add_test_image(group, draft, request, image, make_pin("", point, excluded_hosts));
  }));
  co_return resolved;
}

// For a repeated attempt. A relative time may have moved on to another point, about which it says nothing.
Task<ResolvedPoint> resolve_existing_image(GroupContext& group, AdminRequest request, Point point) {
  const Result<HostSet> excluded_hosts = parse_excluded_hosts(request, *group.store.get_spec());
  if (!excluded_hosts) co_return ResolvedPoint{point};
  const Result<ResolvedPoint> resolved = co_await resolve_point(group, request.get_argument("at"), *excluded_hosts);
  co_return resolved && resolved->point.gsn == point.gsn ? *resolved : ResolvedPoint{point};
}

Task<Status> commit_revocation(GroupContext& group, std::string image_id, std::string appliance) {
  bool was_open = false;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    const Image image = get_image(group.appliance, image_id);
    was_open = image.exists() && !image->is_revoked();
    if (was_open) revoke_image(draft, image);
    return {};
  }));
  if (was_open) {
    TIDEMARK_PROBE("coordinator_image_revoked");
    group.record_event("image_revoked", fmt::format("image={} was revoked because appliance={} is out of disk space",
                                                    image_id, appliance));
  }
  co_return Status{};
}

}  // namespace

Image get_image(const ApplianceContext& appliance, const std::string& image_id) {
  return appliance.mirror.get_value<pb::ImageRecord>(kImagePrefix + image_id);
}

std::string derive_image_id(const GroupContext& group, const AdminRequest& request) {
  return format_id(request.operation_id ^ group.store.get_group_id());
}

void put_image(GroupDraft& draft, const pb::ImageRecord& image, Pin pin) {
  pin.set_name(kImagePinPrefix + image.id());
  set_pin(draft.retention.edit_value(), std::move(pin));
  draft.other_keys.writes.push_back(make_put(kImagePrefix + image.id(), image));
}

void replace_image(GroupDraft& draft, const Image& image, const pb::ImageRecord& record) {
  draft.other_keys.conditions.push_back(image.get_condition());
  draft.other_keys.writes.push_back(make_put(image.key, record));
}

Status add_test_image(const GroupContext& group, GroupDraft& draft, const AdminRequest& request,
                      const pb::ImageRecord& image, Pin pin) {
  RETURN_IF_ERROR(check_space_for_pin(group));
  if (list_test_images(group.store).size() >= kMaximumImageCount) {
    return make_error(ErrorCode::kLimitExceeded, "group={} has reached the limit of {} open images; close one",
                      group.get_name(), kMaximumImageCount);
  }
  if (draft.commands.contains_command(request)) {
    return make_error(ErrorCode::kNotFound, "the image that operation_id={} opened has been closed since",
                      request.operation_id);
  }
  RETURN_IF_ERROR(draft.commands.add_command(request, CommandKind::kCreation));
  put_image(draft, image, std::move(pin));
  return {};
}

Task<Result<Json>> open_image(GroupContext& group, AdminRequest request) {
  const std::string image_id = derive_image_id(group, request);
  ResolvedPoint resolved;
  if (const Image image = get_image(group.appliance, image_id); image.exists()) {
    resolved = co_await resolve_existing_image(group, std::move(request), from_proto(image->point()));
  } else {
    CO_ASSIGN_OR_RETURN(resolved, co_await create_image(group, std::move(request), image_id));
  }
  CO_ASSIGN_OR_RETURN(Json result, co_await wait_for_image(group, image_id, ""));
  add_resolution_fields(result, resolved);
  co_return result;
}

Task<Result<Json>> wait_for_image(GroupContext& group, std::string image_id, std::string warning) {
  const Image image = get_image(group.appliance, image_id);
  if (!image.exists())
    co_return make_error(ErrorCode::kNotFound, "image={} was closed while it was being opened", image_id);
  if (!co_await wait_for_primaries(group, {image->stream_ids().begin(), image->stream_ids().end()}, kCopyTimeout)) {
    warning = "some volumes have no available copy; `image list` has their URIs once an appliance returns";
  }
  co_return describe_image(group, *image, warning);
}

Task<Result<Json>> list_images(GroupContext& group, AdminRequest /*request*/) {
  std::vector<StreamId> stream_ids;
  for (const Image& image : list_test_images(group.store)) {
    stream_ids.insert(stream_ids.end(), image->stream_ids().begin(), image->stream_ids().end());
  }
  co_await wait_for_primaries(group, std::move(stream_ids), kListingTimeout);
  Json entries = Json::array();
  for (const Image& image : list_test_images(group.store)) entries.push_back(describe_image(group, *image));
  co_return Json{{"images", std::move(entries)}};
}

Task<Result<Json>> close_image(ApplianceContext& appliance, AdminRequest request) {
  const std::string image_id = request.get_argument("image");
  bool was_revoked = false;
  CO_RETURN_IF_ERROR(
      co_await limit_control_wait(appliance.runtime, delete_image_record(appliance, image_id, was_revoked)));
  co_return Json{{"image", image_id}, {"revoked", was_revoked}};
}

void release_closed_images(const GroupContext& group, GroupDraft& draft) {
  const auto retention = group.store.get_retention();
  for (const Pin& pin : retention->pins()) {
    if (!pin.name().starts_with(kImagePinPrefix)) continue;
    if (!get_image(group.appliance, pin.name().substr(kImagePinPrefix.size())).exists()) {
      remove_pin(draft.retention.edit_value(), pin.name());
    }
  }
}

Task<Status> revoke_image_if_space_is_low(GroupContext& group) {
  const std::set<std::string> appliances = list_exhausted_appliances(group);
  if (appliances.empty()) {
    group.disk_exhaustion_time.reset();
    co_return Status{};
  }
  // After an outage of etcd, trimming frees the space within this time.
  constexpr Duration kRevocationDelay = 5s;
  const MonotonicTime now = group.runtime.get_monotonic_time();
  if (!group.disk_exhaustion_time) group.disk_exhaustion_time = now;
  if (now - *group.disk_exhaustion_time < kRevocationDelay) co_return Status{};
  // The image is selected before the confirmation, so it has existed while the disk was exhausted.
  for (const Image& image : list_test_images(group.store)) {
    for (const std::string& appliance : appliances) {
      if (image->is_revoked() || !takes_space_on(group, *image, appliance)) continue;
      if (!co_await confirm_exhaustion(group, appliance)) co_return Status{};
      co_return co_await commit_revocation(group, image->id(), appliance);
    }
  }
  co_return Status{};
}

}  // namespace tidemark::coordinator
