#include "recovery/exports/salvage_writes.h"

#include "control/image_record.h"
#include "protocol/extent_batch.h"
#include "protocol/group_spec.h"

namespace tidemark {
namespace {

// Returns 0 if the image lacks the volume.
uint64_t get_image_volume_size(const CopyContext& context, const pb::ImageRecord& image, VolumeId volume_id) {
  const auto spec = context.get_group_spec();
  const pb::StreamSpec* stream = find_stream(*spec, context.identity.stream_id);
  if (stream == nullptr || std::ranges::count(image.stream_ids(), stream->id()) == 0) return 0;
  const auto volume = std::ranges::find(stream->volumes(), volume_id, &pb::VolumeSpec::id);
  return volume == stream->volumes().end() ? 0 : get_volume_size(*volume, image).value_or(0);
}

Result<ExtentSet> validate_request(const CopyContext& context, const pb::WriteSalvage& request) {
  const auto image = context.appliance.mirror.get_value<pb::ImageRecord>(kImagePrefix + request.salvage_id());
  if (!is_image_open(image) || !image->has_salvage() || image->salvage().is_complete()) {
    return make_error(ErrorCode::kFailedPrecondition, "salvage={} accepts no writes", request.salvage_id());
  }
  const uint64_t size_bytes = get_image_volume_size(context, *image, request.volume_id());
  ExtentSet extents;
  for (const pb::Extent& extent : request.extents()) {
    if (extent.offset() > size_bytes || extent.length() > size_bytes - extent.offset() ||
        extent.length() > kMaximumExtentBatchBytes - extents.get_total_bytes()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "offset={} length={} exceeds size_bytes={} of volume_id={} or request_limit_bytes={}",
                        extent.offset(), extent.length(), size_bytes, request.volume_id(), kMaximumExtentBatchBytes);
    }
    extents.add(from_proto(extent));
  }
  return extents;
}

}  // namespace

Task<Result<std::vector<OverlayWrite>>> prepare_salvage_writes(CopyContext& context, pb::WriteSalvage request,
                                                               Buffer payload) {
  CO_RETURN_IF_ERROR(co_await context.appliance.mirror.synchronize());
  CO_ASSIGN_OR_RETURN(ExtentSet extents, validate_request(context, request));
  CO_ASSIGN_OR_RETURN(const pb::OverlayId overlay_id,
                      context.find_overlay_id(request.salvage_id(), request.volume_id()));
  auto decode = [payload = std::move(payload), extents = std::move(extents)] {
    return decode_extent_batch(payload, extents);
  };
  CO_ASSIGN_OR_RETURN(std::vector<ExtentContent> contents, co_await run_job(context.runtime, std::move(decode)));
  std::vector<OverlayWrite> writes;
  writes.reserve(contents.size());
  for (ExtentContent& content : contents) writes.push_back({overlay_id, content.extent, std::move(content.data)});
  co_return writes;
}

}  // namespace tidemark
