#include "coordinator/workflows/acceptance_salvage.h"

#include "coordinator/commands/images.h"
#include "coordinator/retention/disk_space.h"
#include "coordinator/workflows/salvage_images.h"
#include "protocol/group_spec.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

// Any readable image is a valid base. But a volume that equals its base leaves no salvage image, so the first choice is
// the image that will replace the volume.
Result<Pin> choose_base(const pb::Retention& retention, const pb::BeginAcceptanceSalvage& request,
                        const pb::StreamSummary& summary) {
  const StreamId stream_id = request.stream_id();
  const Gsn image_gsn = request.has_image() ? from_proto(request.image()) : get_consistent_gsn(summary);
  const Gsn highest_gsn = from_proto(summary.highest_gsn());
  for (const Gsn gsn : {std::min(get_read_gsn(summary, image_gsn), highest_gsn), highest_gsn}) {
    Pin pin;  // Its point is zero, so it pins nothing of the other streams.
    (*pin.mutable_cut()->mutable_overrides())[stream_id] = to_proto(gsn);
    if (!gsn.is_zero() && check_cut_is_readable(retention, pin.cut(), {stream_id})) return pin;
  }
  return make_error(ErrorCode::kFailedPrecondition, "stream={:x} has no readable image", stream_id);
}

Status add_image(JournaledGroup& group, GroupDraft& draft, const pb::BeginAcceptanceSalvage& request) {
  const pb::StreamSpec* stream = find_stream(*draft.spec, request.stream_id());
  const pb::StreamSummary* summary = group.copies.get_points().find_summary(request.stream_id());
  if (stream == nullptr || summary == nullptr)
    return make_error(ErrorCode::kUnavailable, "volume={} has no available copy", request.volume());
  RETURN_IF_ERROR(check_salvage_count(group.store));
  RETURN_IF_ERROR(check_space_for_pin(group.copies));
  ASSIGN_OR_RETURN(Pin pin, choose_base(*draft.retention, request, *summary));
  const Gsn base_gsn = get_stream_gsn(pin.cut(), stream->id());
  pb::ImageRecord image;
  image.set_id(format_id(request.salvage_id()));
  image.set_group(group.get_name());
  image.add_stream_ids(stream->id());
  *image.mutable_point() = to_proto(Point{base_gsn, get_highest_point(*summary).time});
  *image.mutable_cut() = pin.cut();
  image.mutable_salvage()->set_creation_time_us(to_microseconds(group.runtime.get_wall_time()));
  for (const pb::VolumeSpec& volume : stream->volumes()) {
    if (volume.name() != request.volume() || !is_active(volume)) {
      image.add_omitted_volume_ids(volume.id());
      continue;
    }
    image.mutable_salvage()->set_accepted_volume_id(volume.id());
    *image.mutable_size_point() = to_proto(
        std::max(from_proto(summary->highest_gsn()), get_next_gsn(from_proto(volume.sizes().rbegin()->after()))));
  }
  const VolumeId volume_id = image.salvage().accepted_volume_id();
  if (volume_id == 0)
    return make_error(ErrorCode::kNotFound, "group={} has no volume={:?}", group.get_name(), request.volume());
  for (const Versioned<pb::ImageRecord>& other : group.store.list_images()) {
    if (other->salvage().accepted_volume_id() == volume_id && !other->salvage().is_complete())
      delete_salvage_record(draft, other);
  }
  put_image(draft, image, std::move(pin));
  return {};
}

}  // namespace

Task<ReplyResult<pb::BeginAcceptanceSalvage>> begin_acceptance_salvage(JournaledGroup& group,
                                                                       pb::BeginAcceptanceSalvage request) {
  const std::vector<StreamId> stream_ids{request.stream_id()};
  if (find_stream(*group.store.get_spec(), request.stream_id()) != nullptr)
    CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(stream_ids));
  pb::BeginAcceptanceSalvage::Reply reply;
  reply.set_salvage_id(format_id(request.salvage_id()));
  CO_RETURN_IF_ERROR(co_await group.store.commit_change_with_timeout([&](GroupDraft& draft) {
    return get_image(group.appliance, reply.salvage_id()).exists() ? Status() : add_image(group, draft, request);
  }));
  *reply.mutable_base() = get_image(group.appliance, reply.salvage_id())->point().gsn();
  co_return reply;
}

Task<ReplyResult<pb::FinishAcceptanceSalvage>> finish_acceptance_salvage(StoredGroup& group,
                                                                         pb::FinishAcceptanceSalvage request) {
  CO_RETURN_IF_ERROR(co_await group.store.commit_change_with_timeout([&](GroupDraft& draft) -> Status {
    const Versioned<pb::ImageRecord> image = get_image(group.appliance, request.salvage_id());
    if (!image.exists() || image->is_revoked()) {
      if (request.saved_bytes() == 0) return {};
      return make_error(ErrorCode::kFailedPrecondition, "salvage={} was lost", request.salvage_id());
    }
    if (image->salvage().is_complete()) return {};
    pb::ImageRecord record = *image;
    record.mutable_salvage()->set_is_complete(true);
    record.mutable_salvage()->set_saved_bytes(request.saved_bytes());
    replace_image(draft, image, record);
    return {};
  }));
  if (request.saved_bytes() != 0) {
    group.record_event("salvage_created", fmt::format("salvage={} holds saved_bytes={} of a refused volume",
                                                      request.salvage_id(), request.saved_bytes()));
  }
  co_return pb::FinishAcceptanceSalvage::Reply();
}

bool is_acceptance_in_progress(JournaledGroup& group, const pb::ImageRecord& image) {
  if (image.salvage().accepted_volume_id() == 0 || image.salvage().is_complete() || image.is_revoked()) return false;
  const auto spec = group.store.get_spec();
  const pb::StreamSpec* stream = find_stream(*spec, image.stream_ids(0));
  return stream != nullptr && is_active(*stream) &&
         group.copies.get_points().get_last_covered_gsn(stream->id()) <= from_proto(image.size_point());
}

}  // namespace tidemark::coordinator
