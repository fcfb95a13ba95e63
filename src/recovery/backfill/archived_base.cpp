#include "recovery/backfill/archived_base.h"

#include "archive/lost_history.h"
#include "journal/frames/format.h"
#include "journal/snapshots/image_encoder.h"
#include "protocol/archive_fetch.h"
#include "protocol/group_spec.h"
#include "protocol/stream_summary.h"
#include "recovery/history/archived_images.h"

namespace tidemark {
namespace {

constexpr uint64_t kArchivedChunkBytes = 16 * kMebibyte;

std::vector<std::vector<Extent>> divide_into_chunks(const std::vector<Extent>& extents) {
  std::vector<std::vector<Extent>> chunks;
  uint64_t total_bytes = 0;
  for (const Extent extent : extents) {
    for (const Extent part : journal::split_extent(extent, kMaximumRecordDataBytes)) {
      chunks.resize(total_bytes / kArchivedChunkBytes + 1);
      chunks.back().push_back(part);
      total_bytes += part.length;
    }
  }
  return chunks;
}

Result<std::set<VolumeId>> list_specified_volume_ids(const RecordedStream& stream) {
  const auto spec = stream.get_group_spec();
  const pb::StreamSpec* stream_spec = find_stream(*spec, stream.identity.stream_id);
  if (stream_spec == nullptr) return make_error(ErrorCode::kUnavailable, "the specification lacks the stream");
  std::set<VolumeId> volume_ids;
  for (const pb::VolumeSpec& volume : stream_spec->volumes()) volume_ids.insert(volume.id());
  return volume_ids;
}

}  // namespace

Task<Status> fetch_archived_base(const RecordedStream& stream, CopyStore& base, uint64_t history_id,
                                 pb::StreamSummary start, uint64_t& received_bytes) {
  const Gsn gsn = from_proto(start.highest_gsn());
  ArchivedImages images(stream);
  CO_ASSIGN_OR_RETURN(const auto view, co_await images.read_own_view());
  // An image within a fetch depends on the GSNs of its records, which this snapshot does not keep.
  if (view->stream.history_id() != history_id || !contains_log(view->stream.summary(), start) ||
      detect_lost_history(*view, start, /*is_log_prefix=*/true) || !view->graph.is_readable(gsn) ||
      view->graph.may_differ_from_journal(gsn) || needs_archive(start, gsn)) {
    co_return make_error(ErrorCode::kLostData, "the archive lacks the image at gsn={}", gsn);
  }
  const archive::ArchivedImage image = images.get_own_image(gsn);
  CO_RETURN_IF_ERROR(co_await stream.appliance.mirror.synchronize());
  CO_ASSIGN_OR_RETURN(const std::set<VolumeId> volume_ids, list_specified_volume_ids(stream));
  CO_RETURN_IF_ERROR(co_await base.begin_snapshot(SnapshotBase::kNone));
  const auto encoder = std::make_shared<journal::ImageEncoder>(std::move(start));
  for (const VolumeId volume_id : volume_ids) {
    for (Extent range = journal::kWholeVolume; range.length != 0;) {
      CO_ASSIGN_OR_RETURN(const auto listing, co_await images.list_changed_extents(image, {}, volume_id, range));
      for (const std::vector<Extent>& extents : divide_into_chunks(listing.extents)) {
        CO_ASSIGN_OR_RETURN(const Buffer data, co_await images.read_extents(image, volume_id, extents));
        received_bytes += data.size();
        const auto encode = [=] { return encoder->encode_extents(volume_id, extents, data.get_span()); };
        Buffer chunk = co_await run_job(stream.runtime, encode);
        CO_RETURN_IF_ERROR(co_await base.write_snapshot_chunk({}, std::move(chunk)));
      }
      range = journal::make_extent(listing.next_offset, range.get_end());
    }
  }
  TIDEMARK_PROBE("copy_backfilled_from_archive");
  co_return co_await base.write_snapshot_chunk({}, encoder->encode_last_chunk());
}

}  // namespace tidemark
