#include "coordinator/pairing/paired_rollback.h"

#include "control/pairing/paired_request.h"
#include "coordinator/pairing/standby_definition.h"
#include "protocol/group_spec.h"
#include "protocol/pair_epoch.h"

namespace tidemark::coordinator {
namespace {

const PinId kPairedRollbackPin{pb::PIN_OWNER_PAIRING, "rollback"};
// It covers an election in the other direction.
constexpr Duration kPairedPointRetryTimeout = 8s;
constexpr Duration kPairedPointRetryDelay = 100ms;

using VolumeIdentity = std::pair<StreamId, std::string>;

VolumeIdentity get_volume_identity(const pb::StreamSpec& stream, const pb::VolumeSpec& volume) {
  return {get_origin_stream_id(stream, volume), volume.name()};
}

std::map<VolumeIdentity, pb::PairedVolume> list_images_by_identity(const pb::GroupSpec& spec,
                                                                   const ResolvedPoint& target) {
  const Gsn gsn = target.point.gsn;
  std::map<VolumeIdentity, pb::PairedVolume> images;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      const std::optional<uint64_t> size_bytes = get_volume_size(volume, gsn);
      if (!size_bytes || std::ranges::count(target.paired_stream_ids, stream.id()) == 0) continue;
      pb::PairedVolume& image = images[get_volume_identity(stream, volume)];
      image.set_name(volume.name());
      image.set_stream_id(stream.id());
      image.set_volume_id(volume.id());
      image.set_size_bytes(*size_bytes);
      *image.mutable_gsn() = to_proto(gsn);
    }
  }
  return images;
}

Task<ReplyResult<pb::ResolvePairedPoint>> request_paired_point(StoredGroup& group, pb::ResolvePairedPoint request) {
  const MonotonicTime deadline = group.runtime.get_monotonic_time() + kPairedPointRetryTimeout;
  while (true) {
    ReplyResult<pb::ResolvePairedPoint> reply = co_await group.appliance.paired.call(request, kPairCommandTimeout);
    if (reply || !is_retryable(reply.error()) || group.runtime.get_monotonic_time() >= deadline) co_return reply;
    co_await sleep_for(group.runtime, kPairedPointRetryDelay);
  }
}

bool is_in_former_archive(const pb::GroupSpec& spec, Gsn gsn) {
  return std::ranges::any_of(spec.former_archives(), [&](const pb::ArchiveLocation& location) {
    const Gsn last_gsn = from_proto(location.last_gsn());
    return location.offers_points() && gsn <= last_gsn &&
           is_reverse_generation(get_generation(last_gsn.term)) == is_reverse_generation(get_generation(gsn.term));
  });
}

// `archive import` gives the points of a reverse direction to a forward one, so the archives precede the pair epoch.
bool is_paired_point(const pb::GroupSpec& spec, const pb::GroupSpec& paired_spec, Gsn gsn) {
  if (!spec.has_pairing() || is_in_former_archive(spec, gsn)) return false;
  return is_in_former_archive(paired_spec, gsn) ||
         is_reverse_generation(get_generation(gsn.term)) != is_reverse_generation(spec.generation());
}

}  // namespace

Task<ReplyResult<pb::ResolvePairedPoint>> resolve_point_for_paired_direction(RestorableGroup& group, Gsn gsn) {
  CO_ASSIGN_OR_RETURN(const ResolvedPoint resolved, co_await resolve_point(group, format_gsn(gsn), {}));
  CO_ASSIGN_OR_RETURN(const ImageCut cut, select_cut(group, group.store.create_draft(), resolved.point));
  if (cut.is_final() || is_final_cut_address(gsn)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "point={} is the final point of a failover in the other direction; open it with `image open`, "
                         "or run `switchover` before the rollback",
                         gsn);
  }
  pb::ResolvePairedPoint::Reply reply;
  *reply.mutable_point() = to_proto(resolved.point);
  reply.mutable_stream_ids()->Assign(cut.get_stream_ids().begin(), cut.get_stream_ids().end());
  co_return reply;
}

Task<Result<ResolvedPoint>> resolve_rollback_point(RestorableGroup& group, const PairedDirection& paired,
                                                   std::string when) {
  const Result<Gsn> gsn = parse_gsn(when);
  if (!gsn || !is_paired_point(*group.store.get_spec(), paired.spec, *gsn))
    co_return co_await resolve_point(group, std::move(when), {});
  pb::ResolvePairedPoint request;
  request.set_group(group.get_name());
  *request.mutable_gsn() = to_proto(*gsn);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await request_paired_point(group, std::move(request)));
  ResolvedPoint target{.point = from_proto(reply.point())};
  target.paired_stream_ids.assign(reply.stream_ids().begin(), reply.stream_ids().end());
  co_return target;
}

Result<PairedImages> select_paired_images(const PairedDirection& paired, const pb::GroupSpec& spec,
                                          const ResolvedPoint& target, const std::vector<VolumeId>& volume_ids) {
  const Gsn gsn = target.point.gsn;
  if (!paired.state) {
    return make_error(ErrorCode::kUnavailable, "the other direction of group={} is unavailable: {}", spec.name(),
                      paired.exchange_error);
  }
  const std::map<VolumeIdentity, pb::PairedVolume> images_by_identity = list_images_by_identity(paired.spec, target);
  PairedImages images;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (!is_active(volume) || !is_volume_restored(volume_ids, volume.id())) continue;
      if (const auto image = images_by_identity.find(get_volume_identity(stream, volume));
          image != images_by_identity.end()) {
        images[volume.id()] = image->second;
      } else if (!volume_ids.empty()) {
        return make_error(ErrorCode::kFailedPrecondition, "point={} lacks volume={}; choose another point", gsn,
                          volume.name());
      }
    }
  }
  if (!images.empty()) return images;
  return make_error(ErrorCode::kFailedPrecondition, "point={} has no volume that is still in group={}", gsn,
                    spec.name());
}

Result<ImageCut> select_rollback_cut(RestorableGroup& group, const GroupDraft& draft, const ResolvedPoint& target) {
  return is_paired_target(target) ? ImageCut::select_latest(group.get_snapshot(draft))
                                  : select_cut(group, draft, target.point);
}

void set_paired_images(GroupDraft& draft, Point point, const PairedImages& images) {
  pb::Restore& restore = *draft.spec.edit_value().mutable_restore();
  restore.clear_paired_volumes();
  for (const auto& [volume_id, image] : images) *restore.add_paired_volumes() = image;
  if (!images.empty()) *draft.state.edit_value().mutable_restore()->mutable_point() = to_proto(point);
}

void update_paired_rollback_pin(RestorableGroup& group, const PairedDirection& paired, GroupDraft& draft) {
  const auto& images = paired.spec.restore().paired_volumes();
  const Pin* pin = find_pin(*draft.retention, kPairedRollbackPin);
  if (images.empty()) {
    if (pin != nullptr) remove_pin(draft.retention.edit_value(), kPairedRollbackPin);
    return;
  }
  const Gsn gsn = from_proto(images[0].gsn());
  if (pin != nullptr && get_pin_point(*pin).gsn == gsn) return;
  // The hosts report a point that has been trimmed since its resolution.
  if (const Result<ImageCut> cut = select_cut(group, draft, {gsn, {}}))
    set_pin(draft.retention.edit_value(), cut->build_pin(kPairedRollbackPin));
}

}  // namespace tidemark::coordinator
