#include "recovery/copy_query.h"

#include "base/checksum.h"
#include "base/units.h"
#include "journal/extents.h"
#include "nbd/block_device.h"
#include "nbd/data_extents.h"
#include "protocol/extent_batch.h"
#include "recovery/extent_list.h"
#include "rpc/message.h"

namespace tidemark {
namespace {

constexpr uint64_t kMaximumHashedBytes = 64 * kMebibyte;
constexpr uint64_t kMaximumHashCount = 1 << 20;
constexpr uint64_t kHashReadBytes = kMebibyte;
constexpr size_t kMaximumListedExtents = 65536;
// The journal lists thousands of extents per call, so a search for the first ones doubles its range from this length.
constexpr uint64_t kFirstListingBytes = 256 * kKibibyte;

using ExtentField = google::protobuf::RepeatedPtrField<pb::Extent>;

Status validate_extent(Extent extent, uint64_t maximum_bytes) {
  if (extent.length <= maximum_bytes && extent.offset <= INT64_MAX - extent.length) return {};
  return make_error(ErrorCode::kInvalidArgument, "extent with offset={} length={} exceeds remaining_bytes={}",
                    extent.offset, extent.length, maximum_bytes);
}

Status validate_extents(const ExtentField& extents, uint64_t maximum_bytes) {
  for (const pb::Extent& extent : extents) {
    RETURN_IF_ERROR(validate_extent(from_proto(extent), maximum_bytes));
    maximum_bytes -= extent.length();
  }
  return {};
}

template <typename Reply>
Result<Buffer> serialize_result(const Result<Reply>& reply) {
  if (!reply) return std::unexpected(reply.error());
  return serialize_message(*reply);
}

// Its image_id is empty, which names no overlay, unless `request` is for a salvage image.
template <typename Request>
pb::OverlayId get_salvage_overlay_id(const Request& request) {
  pb::OverlayId overlay_id;
  overlay_id.set_image_id(request.salvage_id());
  overlay_id.set_volume_id(request.volume_id());
  *overlay_id.mutable_at() = request.at();
  return overlay_id;
}

// Uses `buffer` for the bytes at `offset`. The hash of a lost block matches no content, so that a comparison resends
// it.
Status append_hashes(CopyFiles& files, const pb::HashExtents& request, uint64_t offset, MutableByteSpan buffer,
                     std::vector<uint8_t>& hashes) {
  const auto read = [&](uint64_t start, MutableByteSpan bytes) {
    return files.read_image(get_salvage_overlay_id(request), offset + start, bytes);
  };
  const Status buffer_status = read(0, buffer);
  for (uint64_t start = 0; start < buffer.size(); start += request.block_bytes()) {
    const MutableByteSpan block =
        buffer.subspan(start, std::min<uint64_t>(request.block_bytes(), buffer.size() - start));
    const Status status = has_error_code(buffer_status, ErrorCode::kLostData) ? read(start, block) : buffer_status;
    if (!has_error_code(status, ErrorCode::kLostData)) RETURN_IF_ERROR(status);
    const ContentHash hash = status ? compute_content_hash(block) : ContentHash{};
    hashes.insert(hashes.end(), hash.begin(), hash.end());
  }
  return {};
}

Result<Buffer> hash_extents(CopyFiles& files, const pb::HashExtents& request) {
  const uint64_t block_bytes = request.block_bytes();
  if (block_bytes == 0 || block_bytes > kMaximumHashedBytes) {
    return make_error(ErrorCode::kInvalidArgument, "block_bytes={} is not in [1, {}]", block_bytes,
                      kMaximumHashedBytes);
  }
  RETURN_IF_ERROR(validate_extents(request.extents(), std::min(kMaximumHashedBytes, block_bytes * kMaximumHashCount)));
  const Buffer buffer = Buffer::allocate(round_up(kHashReadBytes, block_bytes));
  std::vector<uint8_t> hashes;
  for (const pb::Extent& extent : request.extents()) {
    for (uint64_t read_offset = 0; read_offset < extent.length(); read_offset += buffer.size()) {
      const MutableByteSpan bytes = buffer.get_span().first(std::min(buffer.size(), extent.length() - read_offset));
      RETURN_IF_ERROR(append_hashes(files, request, extent.offset() + read_offset, bytes, hashes));
    }
  }
  return Buffer::copy_from(hashes);
}

Result<Buffer> read_extents(StreamJournal& journal, const pb::ReadExtents& request) {
  RETURN_IF_ERROR(validate_extents(request.extents(), kMaximumExtentBatchBytes));
  std::vector<Extent> extents;
  uint64_t total_bytes = 0;
  for (const pb::Extent& extent : request.extents()) total_bytes += extents.emplace_back(from_proto(extent)).length;
  const Buffer data = Buffer::allocate(total_bytes);
  uint64_t position = 0;
  for (const Extent extent : extents) {
    const MutableByteSpan destination = data.get_span().subspan(position, extent.length);
    RETURN_IF_ERROR(journal.read(request.volume_id(), from_proto(request.at()), extent.offset, destination));
    position += extent.length;
  }
  return encode_extent_batch(request.stream_id(), request.volume_id(), extents, data);
}

Result<pb::ListChangedExtents::Reply> list_changed_extents(CopyFiles& files, const pb::ListChangedExtents& request) {
  if (request.salvage_id().empty()) return files.get_journal().list_changed_extents(request);
  const Extent bounds = from_proto(request.extent());
  RETURN_IF_ERROR(validate_extent(bounds, INT64_MAX));
  ASSIGN_OR_RETURN(const auto page, files.list_overlay_extents(get_salvage_overlay_id(request), bounds.offset));
  pb::ListChangedExtents::Reply reply;
  for (const Extent extent : merge_extents(page, bounds)) *reply.add_extents() = to_proto(extent);
  reply.set_next_offset(page.empty() ? bounds.get_end() : std::min(page.back().get_end(), bounds.get_end()));
  return reply;
}

pb::OverlayId get_overlay_id(const pb::VolumeRange& range) {
  pb::OverlayId overlay_id;
  overlay_id.set_image_id(range.image_id());
  overlay_id.set_volume_id(range.volume_id());
  *overlay_id.mutable_at() = range.at();
  return overlay_id;
}

Result<Buffer> read_range(CopyFiles& files, const pb::VolumeRange& range) {
  RETURN_IF_ERROR(validate_extent(from_proto(range.extent()), kMaximumPayloadBytes));
  Buffer buffer = Buffer::allocate(range.extent().length());
  RETURN_IF_ERROR(files.read_image(get_overlay_id(range), range.extent().offset(), buffer.get_span()));
  return buffer;
}

// `append_page` appends the extents from an offset on and returns the offset below which the listing is complete. After
// `extent_limit` extents, the rest of `bounds` is listed as one extent.
template <typename AppendPage>
Status append_pages(std::vector<Extent>& extents, Extent bounds, size_t extent_limit, AppendPage append_page) {
  const size_t maximum_count = extents.size() + extent_limit;
  uint64_t offset = bounds.offset;
  while (offset < bounds.get_end() && extents.size() < maximum_count) {
    ASSIGN_OR_RETURN(offset, append_page(offset));
  }
  if (offset < bounds.get_end()) extents.push_back({offset, bounds.get_end() - offset});
  return {};
}

Result<Buffer> list_data_extents(CopyFiles& files, const pb::VolumeRange& range) {
  const Extent bounds = from_proto(range.extent());
  RETURN_IF_ERROR(validate_extent(bounds, INT64_MAX));
  std::vector<Extent> extents;
  const size_t extent_limit = range.lists_first_page() ? 2 : kMaximumListedExtents;
  RETURN_IF_ERROR(append_pages(extents, bounds, extent_limit, [&](uint64_t offset) -> Result<uint64_t> {
    pb::ListChangedExtents request;
    request.set_volume_id(range.volume_id());
    *request.mutable_at() = range.at();
    const uint64_t maximum_length =
        range.lists_first_page() ? kFirstListingBytes + (offset - bounds.offset) : UINT64_MAX;
    *request.mutable_extent() = to_proto(Extent{offset, std::min(maximum_length, bounds.get_end() - offset)});
    ASSIGN_OR_RETURN(const auto page, files.get_journal().list_changed_extents(request));
    for (const pb::Extent& extent : page.extents()) {
      append_data_extent(extents, from_proto(extent), range.lists_first_page() ? kShortHoleBytes : 0);
    }
    return page.next_offset();
  }));
  for (std::optional overlay_id = get_overlay_id(range); overlay_id;
       overlay_id = find_underlying_overlay(*overlay_id)) {
    RETURN_IF_ERROR(append_pages(extents, bounds, extent_limit, [&](uint64_t offset) -> Result<uint64_t> {
      ASSIGN_OR_RETURN(const auto page, files.list_overlay_extents(*overlay_id, offset));
      extents.insert(extents.end(), page.begin(), page.end());
      return page.empty() ? bounds.get_end() : page.back().get_end();
    }));
  }
  return encode_extent_list(merge_extents(extents, bounds));
}

Result<Buffer> list_overlay_extents(CopyFiles& files, const pb::VolumeRange& range) {
  ASSIGN_OR_RETURN(const auto extents, files.list_overlay_extents(get_overlay_id(range), range.extent().offset()));
  return encode_extent_list(extents);
}

Result<pb::ReadOverlay::Reply> read_overlay(CopyFiles& files, const pb::ReadOverlay& request) {
  ASSIGN_OR_RETURN(const auto writes, files.get_overlays().read_blocks(request));
  pb::ReadOverlay::Reply reply;
  for (const Buffer& data : encode_overlay_writes(writes, *reply.mutable_writes())) {
    reply.mutable_payload()->append(to_text(data.get_span()));
  }
  return reply;
}

// Returns the GSN of the newest record that `query` may see, or nullptr if it has none to limit.
pb::Gsn* find_query_gsn(pb::QueryCopy& query) {
  if (!get_queried_image_id(query).empty()) return nullptr;
  if (query.has_list_changed_extents()) return query.mutable_list_changed_extents()->mutable_at();
  if (query.has_list_writes()) return query.mutable_list_writes()->mutable_last();
  if (query.has_hash_extents()) return query.mutable_hash_extents()->mutable_at();
  if (query.has_read_extents()) return query.mutable_read_extents()->mutable_at();
  if (query.has_read_range()) return query.mutable_read_range()->mutable_at();
  if (query.has_list_data_extents()) return query.mutable_list_data_extents()->mutable_at();
  return nullptr;
}

}  // namespace

Result<Buffer> execute_query(CopyFiles& files, const pb::QueryCopy& query) {
  StreamJournal& journal = files.get_journal();
  switch (query.query_case()) {
    case pb::QueryCopy::kListChangedExtents:
      return serialize_result(list_changed_extents(files, query.list_changed_extents()));
    case pb::QueryCopy::kListWrites:
      return serialize_result(journal.list_writes(query.list_writes()));
    case pb::QueryCopy::kFindLabel:
      return serialize_result(journal.find_label(query.find_label()));
    case pb::QueryCopy::kHashExtents:
      return hash_extents(files, query.hash_extents());
    case pb::QueryCopy::kReadExtents:
      return read_extents(journal, query.read_extents());
    case pb::QueryCopy::kReadRange:
      return read_range(files, query.read_range());
    case pb::QueryCopy::kListDataExtents:
      return list_data_extents(files, query.list_data_extents());
    case pb::QueryCopy::kListOverlayExtents:
      return list_overlay_extents(files, query.list_overlay_extents());
    case pb::QueryCopy::kRepairRequest:
      return journal.read_repair_data(query.repair_request(), !query.is_copy_outdated());
    case pb::QueryCopy::kReadOverlay:
      return serialize_result(read_overlay(files, query.read_overlay()));
    case pb::QueryCopy::QUERY_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kIncompatibleVersion, "QueryCopy has no query that this version knows");
}

void limit_query_gsn(pb::QueryCopy& query, Gsn committed_gsn) {
  if (pb::Gsn* gsn = find_query_gsn(query)) *gsn = to_proto(std::min(from_proto(*gsn), committed_gsn));
}

std::vector<Gsn> list_queried_images(const pb::QueryCopy& query) {
  if (query.has_list_changed_extents()) {
    return {from_proto(query.list_changed_extents().since()), from_proto(query.list_changed_extents().at())};
  }
  if (query.has_hash_extents()) return {from_proto(query.hash_extents().at())};
  if (query.has_read_extents()) return {from_proto(query.read_extents().at())};
  return {};
}

const std::string& get_queried_image_id(const pb::QueryCopy& query) {
  return query.has_read_range() ? query.read_range().image_id() : query.list_data_extents().image_id();
}

pb::VolumeRange make_volume_range(const pb::OverlayId& overlay_id, Extent extent) {
  pb::VolumeRange range;
  range.set_image_id(overlay_id.image_id());
  range.set_volume_id(overlay_id.volume_id());
  *range.mutable_at() = overlay_id.at();
  *range.mutable_extent() = to_proto(extent);
  return range;
}

}  // namespace tidemark
