#include "recovery/archiving/snapshot_sources.h"

#include "protocol/extent_batch.h"
#include "recovery/extent_list.h"

namespace tidemark {
namespace {

Result<Buffer> decode_extents(const Buffer& payload, const std::vector<Extent>& extents) {
  ASSIGN_OR_RETURN(const auto contents, decode_extent_batch(payload, journal::make_extent_set(extents)));
  BufferChain parts;
  for (const auto& [extent, data] : contents)
    parts.push_back(data.empty() ? Buffer::allocate_zeros(extent.length) : data);
  return concatenate_buffers(parts);
}

Task<Result<Buffer>> read_journal(Runtime& runtime, CommittedReader read_committed, VolumeId volume_id,
                                  std::vector<Extent> extents, Gsn at) {
  pb::QueryCopy query;
  pb::ReadExtents& request = *query.mutable_read_extents();
  request.set_volume_id(volume_id);
  *request.mutable_at() = to_proto(at);
  for (const Extent extent : extents) *request.add_extents() = to_proto(extent);
  CO_ASSIGN_OR_RETURN(Buffer payload, co_await read_committed(std::move(query)));
  co_return co_await run_job(runtime, std::bind_front(decode_extents, std::move(payload), std::move(extents)));
}

}  // namespace

Task<Result<Buffer>> JournalSource::query_untrimmed_image(std::function<Task<Result<Buffer>>(Gsn at)> run_query) {
  while (true) {
    const Gsn at = at_;
    Result<Buffer> result = co_await run_query(at);
    if (!has_error_code(result, ErrorCode::kTrimmed) || get_later_gsn_() <= at) co_return result;
    TIDEMARK_PROBE("archive_snapshot_image_trimmed");
    at_ = std::max(at_, get_later_gsn_());
  }
}

Task<Result<journal::ExtentListing>> JournalSource::list_changed_extents(VolumeId volume_id, Gsn since, Extent range) {
  pb::QueryCopy query;
  pb::ListChangedExtents& request = *query.mutable_list_changed_extents();
  request.set_volume_id(volume_id);
  *request.mutable_since() = to_proto(since);
  *request.mutable_extent() = to_proto(range);
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await query_untrimmed_image([&](Gsn at) {
                        *request.mutable_at() = to_proto(at);
                        return read_committed_(query);
                      }));
  co_return decode_extent_listing(bytes);
}

Task<Result<Buffer>> JournalSource::read_extents(VolumeId volume_id, std::vector<Extent> extents) {
  return query_untrimmed_image(
      std::bind_front(read_journal, std::ref(runtime_), read_committed_, volume_id, std::move(extents)));
}

Task<Result<journal::ExtentListing>> ArchivedImageSource::list_changed_extents(VolumeId volume_id, Gsn since,
                                                                               Extent range) {
  return since.is_zero() ? image_.list_data_extents(volume_id, range)
                         : image_.list_changed_extents(since, volume_id, range);
}

Task<Result<Buffer>> ArchivedImageSource::read_extents(VolumeId volume_id, std::vector<Extent> extents) {
  if (read_committed_) {
    Result<Buffer> data = co_await read_journal(runtime_, read_committed_, volume_id, extents, at_);
    if (data) co_return data;
    if (has_error_code(data, ErrorCode::kTrimmed)) read_committed_ = {};
  }
  TIDEMARK_PROBE("archive_snapshot_read_from_archive");
  co_return co_await image_.read_extents(volume_id, std::move(extents));
}

}  // namespace tidemark
