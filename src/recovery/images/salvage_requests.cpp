#include "recovery/images/salvage_requests.h"

#include "base/checksum.h"
#include "control/image_record.h"
#include "protocol/extent_batch.h"
#include "protocol/group_spec.h"
#include "recovery/images/child_creation.h"

namespace tidemark {
namespace {

constexpr Duration kSalvageRequestsRetryDelay = 20ms;

// Returns 0 if the image lacks the volume.
uint64_t get_image_volume_size(const RecordedStream& stream, const pb::ImageRecord& image, VolumeId volume_id) {
  const auto spec = stream.get_group_spec();
  const pb::StreamSpec* stream_spec = find_stream(*spec, stream.get_specified_stream_id());
  if (stream_spec == nullptr || std::ranges::count(image.stream_ids(), stream_spec->id()) == 0) return 0;
  const auto volume = std::ranges::find(stream_spec->volumes(), volume_id, &pb::VolumeSpec::id);
  return volume == stream_spec->volumes().end() ? 0 : get_volume_size(*volume, image).value_or(0);
}

Task<Result<ExtentSet>> validate_write(const RecordedStream& stream, const pb::WriteSalvage& request) {
  CO_RETURN_IF_ERROR(co_await stream.appliance.mirror.synchronize());
  const auto image = stream.appliance.mirror.get_value<pb::ImageRecord>(kImagePrefix + request.salvage_id());
  if (!is_image_open(image) || !image->has_salvage() || image->salvage().is_complete()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "salvage={} accepts no writes", request.salvage_id());
  }
  const uint64_t size_bytes = get_image_volume_size(stream, *image, request.volume_id());
  ExtentSet extents;
  for (const pb::Extent& extent : request.extents()) {
    if (extent.offset() > size_bytes || extent.length() > size_bytes - extent.offset() ||
        extent.length() > kMaximumExtentBatchBytes - extents.get_total_bytes()) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "offset={} length={} exceeds size_bytes={} of volume_id={} or request_limit_bytes={}",
                           extent.offset(), extent.length(), size_bytes, request.volume_id(), kMaximumExtentBatchBytes);
    }
    extents.add(from_proto(extent));
  }
  co_return extents;
}

// It repeats the request while the child has no primary, because the host would send it across the link again.
template <typename Request>
Task<ReplyResult<Request>> call_child(const RecordedStream& stream, Request request, BufferChain payload = {}) {
  const StreamId child_id = ChildStream{stream.identity.stream_id, request.salvage_id()}.compute_id();
  request.set_stream_id(child_id);
  const MonotonicTime deadline = stream.get_time() + kHandlerTimeout;
  while (true) {
    RpcCaller& route =
        get_bulk_route(stream.appliance, get_copy_set(stream.appliance.mirror, child_id)->primary(), child_id);
    ReplyResult<Request> reply = co_await route.call(request, kCopyCallTimeout, payload);
    // Its trimming has passed the head that it was reading.
    if (has_error_code(reply, ErrorCode::kTrimmed)) reply.error().code = ErrorCode::kUnavailable;
    if (reply || !is_retryable(reply.error())) co_return reply;
    if (stream.get_time() > deadline)
      co_return make_error(ErrorCode::kUnavailable, "salvage={} is unavailable: {}", request.salvage_id(),
                           reply.error().message);
    co_await sleep_for(stream.runtime, kSalvageRequestsRetryDelay);
  }
}

// Returns at least the salvaged parts of the extents of `request`.
Task<Result<ExtentSet>> list_hashed_salvage(const RecordedStream& stream, const pb::HashExtents& request) {
  pb::ListChangedExtents listing;
  listing.set_volume_id(request.volume_id());
  listing.set_salvage_id(request.salvage_id());
  ExtentSet unlisted;
  for (const pb::Extent& extent : request.extents()) unlisted.add(from_proto(extent));
  ExtentSet salvaged;
  while (!unlisted.is_empty()) {
    *listing.mutable_extent() = to_proto(unlisted.get_bounds());
    CO_ASSIGN_OR_RETURN(const auto page, co_await list_salvaged_extents(stream, listing));
    for (const pb::Extent& extent : page.extents()) salvaged.add(from_proto(extent));
    unlisted.remove({0, page.next_offset()});
  }
  co_return salvaged;
}

}  // namespace

Task<ReplyResult<pb::WriteSalvage>> forward_salvage_write(const HostedCopy& copy, uint64_t view,
                                                          pb::WriteSalvage request, Buffer payload) {
  CO_RETURN_IF_ERROR(co_await validate_write(copy, request));
  CO_RETURN_IF_ERROR(co_await create_child_stream(copy, view, request.salvage_id()));
  BufferChain chain{std::move(payload)};
  co_return co_await call_child(copy, std::move(request), std::move(chain));
}

Task<ReplyResult<pb::ListChangedExtents>> list_salvaged_extents(const RecordedStream& stream,
                                                                pb::ListChangedExtents request) {
  if (!has_child_stream(stream.appliance.mirror, {stream.identity.stream_id, request.salvage_id()})) {
    pb::ListChangedExtents::Reply reply;
    reply.set_next_offset(from_proto(request.extent()).get_end());
    co_return reply;
  }
  request.clear_since();
  *request.mutable_at() = to_proto(kMaximumGsn);
  co_return co_await call_child(stream, std::move(request));
}

Task<Result<std::string>> hash_salvaged_blocks(const RecordedStream& stream, pb::HashExtents request,
                                               std::string base_hashes) {
  CO_ASSIGN_OR_RETURN(const ExtentSet salvaged, co_await list_hashed_salvage(stream, request));
  if (salvaged.is_empty()) co_return base_hashes;
  *request.mutable_at() = to_proto(kMaximumGsn);
  request.clear_from_every_copy();
  CO_ASSIGN_OR_RETURN(const auto reply, co_await call_child(stream, request));
  const std::string& child_hashes = reply.copies(0).hashes();
  const std::string unknown_hash(sizeof(ContentHash), '\0');
  ExtentSet unsalvaged({0, UINT64_MAX});
  unsalvaged.remove(salvaged);
  std::string hashes;
  for (const pb::Extent& extent : request.extents()) {
    for (uint64_t start = 0; start < extent.length(); start += request.block_bytes()) {
      const Extent block{extent.offset() + start, std::min<uint64_t>(request.block_bytes(), extent.length() - start)};
      if (salvaged.overlaps(block) && unsalvaged.overlaps(block)) {
        hashes += unknown_hash;
      } else {
        hashes.append(salvaged.overlaps(block) ? child_hashes : base_hashes, hashes.size(), sizeof(ContentHash));
      }
    }
  }
  co_return hashes;
}

Task<Result<std::vector<VolumeWrite>>> decode_salvage_writes(const RecordedStream& stream, pb::WriteSalvage request,
                                                             Buffer payload) {
  CO_ASSIGN_OR_RETURN(ExtentSet extents, co_await validate_write(stream, request));
  auto decode = [payload = std::move(payload), extents = std::move(extents)] {
    return decode_extent_batch(payload, extents);
  };
  CO_ASSIGN_OR_RETURN(std::vector<ExtentContent> contents, co_await run_job(stream.runtime, std::move(decode)));
  std::vector<VolumeWrite> writes;
  writes.reserve(contents.size());
  for (ExtentContent& content : contents)
    writes.push_back({request.volume_id(), content.extent, std::move(content.data)});
  co_return writes;
}

}  // namespace tidemark
