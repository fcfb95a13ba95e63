#include "coordinator/commands/images.h"

#include <algorithm>

#include "control/image_record.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/commands/arguments.h"
#include "coordinator/commands/exports.h"
#include "coordinator/commands/operator_limits.h"
#include "coordinator/points/history_withdrawal.h"
#include "coordinator/points/pins.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/points/provisional_points.h"
#include "coordinator/retention/disk_space.h"
#include "coordinator/retention/trimmer.h"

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

Json describe_image(JournaledGroup& group, const pb::ImageRecord& image, const std::string& warning = "") {
  Json result = describe_point(ResolvedPoint{from_proto(image.point()), warning});
  result["image"] = image.id();
  if (const std::string id = get_underlying_salvage_id(image.id()); !id.empty()) result["salvage"] = id;
  const Gsn point = from_proto(image.point().gsn());
  mark_provisional_point(result, group.copies.get_points(), is_final_cut_address(point) ? image.cut() : make_cut(point),
                         {image.stream_ids().begin(), image.stream_ids().end()});
  if (image.has_expiry_us())
    result["expires_in_seconds"] =
        to_seconds(std::max(Duration(image.expiry_us()) - group.store.get_elapsed_time(), 0us));
  if (!image.operator_name().empty()) result["operator"] = image.operator_name();
  result["revoked"] = image.is_revoked();
  result["volumes"] = describe_image_volumes(group, image);
  return result;
}

bool takes_space_on(const CopyMonitor& copies, const pb::ImageRecord& image, const std::string& appliance) {
  return std::ranges::any_of(image.stream_ids(), [&](StreamId stream_id) {
    const CopyReport* copy = copies.find_copy(stream_id, appliance);
    return copy != nullptr && copy->pin_bytes() > 0;
  });
}

Task<Status> delete_image_record(ApplianceContext& appliance, AdminRequest request, bool& was_revoked) {
  CO_RETURN_IF_ERROR(co_await read_closable_image(appliance, request));
  const std::string image_id = request.get_argument("image");
  for (Image image = get_image(appliance, image_id); image.exists(); image = get_image(appliance, image_id)) {
    was_revoked = image->is_revoked();
    Status status = co_await commit_until_decided(appliance.runtime, appliance.mirror,
                                                  {{image.get_condition()}, {make_delete(image.key)}});
    if (!has_error_code(status, ErrorCode::kConflict)) co_return status;
  }
  co_return Status{};
}

// Adds what a failover would lack to the `result` of opening the latest point.
void add_failover_loss(RestorableGroup& group, const pb::ImageRecord& image, const HostSet& excluded_hosts,
                       Json& result) {
  result["point_age_seconds"] = to_seconds(
      compute_point_age(from_proto(image.point()), group.copies.get_latest_arrival(), group.runtime.get_wall_time()));
  const std::set<std::string> names = list_omitted_volumes(
      *group.store.get_spec(), {image.stream_ids().begin(), image.stream_ids().end()}, excluded_hosts);
  if (names.empty()) return;
  result["omitted_volumes"] = names;
  result["warnings"].push_back(
      fmt::format("volumes={} are not protected, so the image lacks them", format_names(names)));
}

// Commits the image's record and pin.
Task<Result<ResolvedPoint>> create_image(RestorableGroup& group, AdminRequest request, std::string image_id) {
  const std::string when = request.get_argument("at");
  CO_ASSIGN_OR_RETURN(const HostSet excluded_hosts, parse_excluded_hosts(request, *group.store.get_spec()));
  CO_ASSIGN_OR_RETURN(const ResolvedPoint resolved, co_await resolve_point(group, when, excluded_hosts));
  const GroupStore::Change add_image = [&](GroupDraft& draft) -> Status {
    if (get_image(group.appliance, image_id).exists()) return {};  // A concurrent attempt of this operation was faster.
    // `failback --host` may have renamed an excluded host during the resolution.
    RETURN_IF_ERROR(parse_excluded_hosts(request, *draft.spec));
    const OfferedPoints& points = group.copies.get_points();
    const Point point =
        when == kLatestPointName ? points.find_latest_point(excluded_hosts).value_or(resolved.point) : resolved.point;
    ASSIGN_OR_RETURN(const ImageCut cut, select_cut(group, draft, point, excluded_hosts));
    pb::ImageRecord image;
    image.set_id(image_id);
    image.set_group(group.get_name());
    *image.mutable_point() = to_proto(point);
    image.mutable_stream_ids()->Assign(cut.get_stream_ids().begin(), cut.get_stream_ids().end());
    if (cut.is_final() || cut.is_archived()) *image.mutable_cut() = cut.get_gsns();
    return add_test_image(group, draft, request, image, cut.build_pin({}));
  };
  const auto commit_image = [&] { return group.store.commit_change_with_timeout(add_image); };
  const Status status = co_await commit_image();
  CO_RETURN_IF_ERROR(co_await retry_if_archived(group, status, resolved.point.gsn, excluded_hosts, commit_image));
  co_return resolved;
}

// For a repeated attempt. A relative time may have moved on to another point, about which it says nothing.
Task<ResolvedPoint> resolve_existing_image(RestorableGroup& group, AdminRequest request, Point point) {
  const Result<HostSet> excluded_hosts = parse_excluded_hosts(request, *group.store.get_spec());
  if (!excluded_hosts) co_return ResolvedPoint{point};
  const Result<ResolvedPoint> resolved = co_await resolve_point(group, request.get_argument("at"), *excluded_hosts);
  co_return resolved && resolved->point.gsn == point.gsn ? *resolved : ResolvedPoint{point};
}

Task<Status> commit_revocation(StoredGroup& group, std::string image_id, std::string appliance) {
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

Task<Result<Image>> read_closable_image(ApplianceContext& appliance, AdminRequest request) {
  const std::string image_id = request.get_argument("image");
  CO_RETURN_IF_ERROR(co_await appliance.mirror.synchronize());
  Image image = get_image(appliance, image_id);
  if (!image.exists()) co_return make_error(ErrorCode::kNotFound, "image={} is not open; see `image list`", image_id);
  if (image->has_salvage()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "image={} is a salvage image; use `salvage delete`", image_id);
  }
  CO_RETURN_IF_ERROR(check_image_owner(request, *image));
  co_return image;
}

std::string derive_image_id(const GroupStore& store, const AdminRequest& request) {
  return format_id(request.operation_id ^ store.get_group_id());
}

void put_image(GroupDraft& draft, const pb::ImageRecord& image, Pin pin) {
  set_pin(draft.retention.edit_value(), copy_pin(std::move(pin), get_image_pin_id(image.id())));
  draft.other_keys.writes.push_back(make_put(kImagePrefix + image.id(), image));
}

void replace_image(GroupDraft& draft, const Image& image, const pb::ImageRecord& record) {
  draft.other_keys.conditions.push_back(image.get_condition());
  draft.other_keys.writes.push_back(make_put(image.key, record));
}

Status add_test_image(const JournaledGroup& group, GroupDraft& draft, const AdminRequest& request,
                      pb::ImageRecord image, Pin pin) {
  ASSIGN_OR_RETURN(Duration lifetime, parse_duration_argument(request, "expires", Duration::zero()));
  if (request.is_operator) {
    RETURN_IF_ERROR(check_operator_image_count(group.store));
    image.set_operator_name(request.principal);
    if (lifetime == Duration::zero() || lifetime > kMaximumOperatorImageLifetime)
      lifetime = kMaximumOperatorImageLifetime;
  }
  if (lifetime > Duration::zero()) {
    image.set_expiry_us((group.store.get_elapsed_time() + lifetime).count());
    // Storing the state saves the elapsed time to which expiry_us is relative.
    draft.state.edit_value();
  }
  RETURN_IF_ERROR(check_space_for_pin(group.copies));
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

Task<Result<Json>> open_image(RestorableGroup& group, AdminRequest request) {
  const std::string image_id = derive_image_id(group.store, request);
  ResolvedPoint resolved;
  if (const Image image = get_image(group.appliance, image_id); image.exists()) {
    resolved = co_await resolve_existing_image(group, request, from_proto(image->point()));
  } else {
    CO_ASSIGN_OR_RETURN(resolved, co_await create_image(group, request, image_id));
  }
  CO_ASSIGN_OR_RETURN(Json result, co_await wait_for_image(group, image_id, ""));
  add_resolution_fields(result, resolved);
  if (const Image image = get_image(group.appliance, image_id);
      image.exists() && request.get_argument("at") == kLatestPointName) {
    add_failover_loss(group, *image, parse_excluded_hosts(request, *group.store.get_spec()).value_or(HostSet()),
                      result);
  }
  co_return result;
}

Task<Result<Json>> wait_for_image(JournaledGroup& group, std::string image_id, std::string warning) {
  const Image image = get_image(group.appliance, image_id);
  if (!image.exists())
    co_return make_error(ErrorCode::kNotFound, "image={} was closed while it was being opened", image_id);
  if (co_await wait_for_primaries(group, {image->stream_ids().begin(), image->stream_ids().end()}, kCopyTimeout))
    co_return describe_image(group, *image, warning);
  Json result = describe_image(
      group, *image, "some volumes have no available copy; `image list` has their URIs once an appliance returns");
  result["has_unavailable_volumes"] = true;
  co_return result;
}

Task<Result<Json>> list_images(JournaledGroup& group, AdminRequest /*request*/) {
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
      co_await limit_control_wait(appliance.runtime, delete_image_record(appliance, request, was_revoked)));
  co_return Json{{"image", image_id}, {"revoked", was_revoked}};
}

void release_closed_images(const StoredGroup& group, GroupDraft& draft) {
  const auto retention = group.store.get_retention();
  for (const auto* pins : {&retention->pins(), &retention->archived_pins()}) {
    for (const Pin& pin : *pins) {
      if (pin.owner() == pb::PIN_OWNER_IMAGE && !get_image(group.appliance, pin.name()).exists())
        remove_pin(draft.retention.edit_value(), get_pin_id(pin));
    }
  }
}

Task<Status> close_expired_images(RestorableGroup& group) {
  for (const Image& image : list_test_images(group.store)) {
    if (!image->has_expiry_us()) continue;
    const Duration expiry_time(image->expiry_us());
    bool has_expired = false;
    CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
      const Duration elapsed_time = group.store.get_elapsed_time();
      const Duration saved_time(draft.state->elapsed_us());
      has_expired = elapsed_time >= expiry_time && get_image(group.appliance, image->id()).exists();
      if (has_expired) draft.other_keys.writes.push_back(make_delete(image.key));
      // A change of coordinator then loses only a small fraction of the remaining lifetime.
      if (elapsed_time >= saved_time + get_age_sample_interval(expiry_time - saved_time)) draft.state.edit_value();
      return {};
    }));
    if (!has_expired) continue;
    TIDEMARK_PROBE("coordinator_image_expired");
    group.record_event("image_expired", fmt::format("image={} has expired and was closed", image->id()));
  }
  co_return Status();
}

Task<Status> revoke_image_if_space_is_low(JournaledGroup& group, std::optional<MonotonicTime>& disk_exhaustion_time) {
  const std::set<std::string> appliances = list_exhausted_appliances(group.copies);
  if (appliances.empty()) {
    disk_exhaustion_time.reset();
    co_return Status{};
  }
  // After an outage of etcd, trimming frees the space within this time.
  constexpr Duration kRevocationDelay = 5s;
  const MonotonicTime now = group.runtime.get_monotonic_time();
  if (!disk_exhaustion_time) disk_exhaustion_time = now;
  if (now - *disk_exhaustion_time < kRevocationDelay) co_return Status{};
  // The image is selected before the confirmation, so it has existed while the disk was exhausted.
  std::vector<Image> images = list_test_images(group.store);
  std::ranges::sort(images, {}, [](const Image& image) {
    return std::pair(image->operator_name().empty(), from_proto(image->point().gsn()));
  });
  for (const Image& image : images) {
    for (const std::string& appliance : appliances) {
      if (image->is_revoked() || !takes_space_on(group.copies, *image, appliance)) continue;
      if (!co_await confirm_exhaustion(group.copies, appliance)) co_return Status{};
      co_return co_await commit_revocation(group, image->id(), appliance);
    }
  }
  co_return Status{};
}

}  // namespace tidemark::coordinator
