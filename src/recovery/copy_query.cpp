#include "recovery/copy_query.h"

#include "base/checksum.h"
#include "base/units.h"
#include "journal/index/extents.h"
#include "nbd/block_device.h"
#include "nbd/data_extents.h"
#include "protocol/extent_batch.h"
#include "recovery/extent_list.h"
#include "recovery/images/child_range.h"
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

// Uses `buffer` for the bytes at `offset`. The hash of a lost block matches no content, so that a comparison resends
// it.
Status append_hashes(const VolumeReader& read_volume, const pb::HashExtents& request, uint64_t offset,
                     MutableByteSpan buffer, std::vector<uint8_t>& hashes) {
  const auto read = [&](uint64_t start, MutableByteSpan bytes) { return read_volume(offset + start, bytes); };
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

Result<Buffer> hash_extents(const VolumeReader& read, const pb::HashExtents& request) {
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
      RETURN_IF_ERROR(append_hashes(read, request, extent.offset() + read_offset, bytes, hashes));
    }
  }
  return Buffer::copy_from(hashes);
}

Result<Buffer> read_extents(const VolumeReader& read, const pb::ReadExtents& request) {
  RETURN_IF_ERROR(validate_extents(request.extents(), kMaximumExtentBatchBytes));
  std::vector<Extent> extents;
  uint64_t total_bytes = 0;
  for (const pb::Extent& extent : request.extents()) total_bytes += extents.emplace_back(from_proto(extent)).length;
  const Buffer data = Buffer::allocate(total_bytes);
  uint64_t position = 0;
  for (const Extent extent : extents) {
    const MutableByteSpan destination = data.get_span().subspan(position, extent.length);
    if (extent.length != 0) RETURN_IF_ERROR(read(extent.offset, destination));
    position += extent.length;
  }
  return encode_extent_batch(request.stream_id(), request.volume_id(), extents, data);
}

Result<pb::ListChangedExtents::Reply> list_written_extents(StreamJournal& journal,
                                                           const pb::ListChangedExtents& request) {
  const Gsn since = request.salvage_id().empty() ? from_proto(request.since()) : Gsn();
  return journal.list_written_extents(request.volume_id(), since, from_proto(request.at()),
                                      from_proto(request.extent()));
}

Result<Buffer> read_range(CopyFiles& files, const pb::VolumeRange& range) {
  RETURN_IF_ERROR(validate_extent(from_proto(range.extent()), kMaximumPayloadBytes));
  Buffer buffer = Buffer::allocate(range.extent().length());
  RETURN_IF_ERROR(
      files.get_journal().read(range.volume_id(), from_proto(range.at()), range.extent().offset(), buffer.get_span()));
  return buffer;
}

Result<Buffer> list_data_extents(CopyFiles& files, const pb::VolumeRange& range) {
  const Extent bounds = from_proto(range.extent());
  RETURN_IF_ERROR(validate_extent(bounds, INT64_MAX));
  std::vector<Extent> extents;
  const size_t extent_limit = range.lists_first_page() ? 2 : kMaximumListedExtents;
  uint64_t offset = bounds.offset;
  while (offset < bounds.get_end() && extents.size() < extent_limit) {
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
    offset = page.next_offset();
  }
  if (offset < bounds.get_end()) extents.push_back({offset, bounds.get_end() - offset});
  return encode_extent_list(merge_extents(extents, bounds));
}

// Returns the GSN of the newest record that `query` may see, or nullptr if it has none to limit.
pb::Gsn* find_query_gsn(pb::QueryCopy& query) {
  if (!query.read_range().image_id().empty() || !query.list_data_extents().image_id().empty()) return nullptr;
  if (query.has_list_changed_extents()) return query.mutable_list_changed_extents()->mutable_at();
  if (query.has_list_writes()) return query.mutable_list_writes()->mutable_last();
  if (query.has_hash_extents()) return query.mutable_hash_extents()->mutable_at();
  if (query.has_read_extents()) return query.mutable_read_extents()->mutable_at();
  if (query.has_read_range()) return query.mutable_read_range()->mutable_at();
  if (query.has_read_child_range()) return query.mutable_read_child_range()->mutable_at();
  if (query.has_list_data_extents()) return query.mutable_list_data_extents()->mutable_at();
  return nullptr;
}

}  // namespace

Result<Buffer> execute_query(CopyFiles& files, const pb::QueryCopy& query) {
  StreamJournal& journal = files.get_journal();
  switch (query.query_case()) {
    case pb::QueryCopy::kListChangedExtents:
      return serialize_result(query.list_changed_extents().salvage_id().empty()
                                  ? journal.list_changed_extents(query.list_changed_extents())
                                  : list_written_extents(journal, query.list_changed_extents()));
    case pb::QueryCopy::kListWrittenExtents:
      return serialize_result(list_written_extents(journal, query.list_written_extents()));
    case pb::QueryCopy::kListWrites:
      return serialize_result(journal.list_writes(query.list_writes()));
    case pb::QueryCopy::kFindLabel:
      return serialize_result(journal.find_label(query.find_label()));
    case pb::QueryCopy::kHashExtents:
    case pb::QueryCopy::kReadExtents: {
      const QueriedImages images = get_queried_images(query);
      return execute_read(query, std::bind_front(&StreamJournal::read, &journal, images.volume_id, images.at));
    }
    case pb::QueryCopy::kReadRange:
      return read_range(files, query.read_range());
    case pb::QueryCopy::kListDataExtents:
      return list_data_extents(files, query.list_data_extents());
    case pb::QueryCopy::kReadChildRange: {
      const pb::VolumeRange& range = query.read_child_range();
      RETURN_IF_ERROR(validate_extent(from_proto(range.extent()), kMaximumPayloadBytes));
      return read_child_range(journal, range.volume_id(), from_proto(range.at()), from_proto(range.extent()));
    }
    case pb::QueryCopy::kRepairRequest:
      return journal.read_repair_data(query.repair_request(), !query.is_copy_outdated());
    case pb::QueryCopy::QUERY_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kIncompatibleVersion, "QueryCopy has no query that this version knows");
}

Result<Buffer> execute_read(const pb::QueryCopy& query, const VolumeReader& read) {
  return query.has_hash_extents() ? hash_extents(read, query.hash_extents()) : read_extents(read, query.read_extents());
}

QueriedImages get_queried_images(const pb::QueryCopy& query) {
  const auto describe = [](const auto& request, Gsn since = {}) {
    return QueriedImages{request.volume_id(), from_proto(request.at()), from_proto(request.archived_gsn()),
                         request.archived_point(), since};
  };
  if (query.has_read_range()) return describe(query.read_range());
  if (query.has_list_data_extents()) return describe(query.list_data_extents());
  if (query.has_hash_extents()) return describe(query.hash_extents());
  if (query.has_read_extents()) return describe(query.read_extents());
  return describe(query.list_changed_extents(), from_proto(query.list_changed_extents().since()));
}

Result<ExtentSet> list_queried_extents(const pb::QueryCopy& query) {
  ExtentField extents = query.has_hash_extents() ? query.hash_extents().extents() : query.read_extents().extents();
  if (query.has_read_range()) *extents.Add() = query.read_range().extent();
  RETURN_IF_ERROR(validate_extents(extents, kMaximumHashedBytes));
  if (query.has_list_data_extents()) *extents.Add() = query.list_data_extents().extent();
  if (query.has_list_changed_extents()) *extents.Add() = query.list_changed_extents().extent();
  ExtentSet set;
  for (const pb::Extent& extent : extents)
    set.add(Extent{extent.offset(), std::min(extent.length(), UINT64_MAX - extent.offset())});
  if (set.is_empty()) return make_error(ErrorCode::kInvalidArgument, "the query has no extent");
  return set;
}

void limit_query_gsn(pb::QueryCopy& query, Gsn committed_gsn) {
  if (pb::Gsn* gsn = find_query_gsn(query)) *gsn = to_proto(std::min(from_proto(*gsn), committed_gsn));
}

std::vector<Gsn> list_queried_images(const pb::QueryCopy& query) {
  const QueriedImages images = get_queried_images(query);
  if (query.has_list_changed_extents()) return {images.since, images.at};
  if (query.has_hash_extents() || query.has_read_extents()) return {images.at};
  return {};
}

}  // namespace tidemark
