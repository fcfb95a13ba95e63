#include "recovery/exports/image_writer.h"

#include "recovery/copy_query.h"

namespace tidemark {

ImageWriter::ImageWriter(CopyContext& context, CopyStore& store, Replicator& replicator)
    : context_(context), store_(store), replicator_(replicator) {}

Task<Status> ImageWriter::write_all(std::vector<OverlayWrite> writes, std::optional<pb::ConnectionChange> record) {
  if (context_.resources.is_disk_full) {
    co_return make_error(ErrorCode::kNoSpace, "the disk of appliance={} is full", context_.get_appliance_name());
  }
  if (writes.empty()) co_return Status();
  const std::string image_id = writes.front().overlay_id.image_id();
  ++uncommitted_write_count_;
  const ScopeExit finish([this] { --uncommitted_write_count_; });
  CO_ASSIGN_OR_RETURN(const uint64_t version, co_await apply_writes(std::move(writes), std::move(record)));
  CO_RETURN_IF_ERROR(co_await flush_version(version));
  const uint64_t barrier = replicator_.request_barrier();
  while (!co_await replicator_.wait_for_barrier(barrier)) continue;
  store_.record_image_commit(image_id, version);
  co_return Status();
}

Task<Result<uint64_t>> ImageWriter::apply_writes(std::vector<OverlayWrite> writes,
                                                 std::optional<pb::ConnectionChange> record) {
  const MonotonicTime arrival_time = context_.get_time();
  const auto lock = co_await replicator_.get_overlay_mutex().acquire();
  co_await replicator_.wait_for_overlay_room(arrival_time);
  std::vector<OverlayWrite> aligned_writes;
  for (OverlayWrite& write : writes) {
    CO_ASSIGN_OR_RETURN(std::vector<OverlayWrite> parts, co_await align_write(std::move(write)));
    std::ranges::move(parts, std::back_inserter(aligned_writes));
  }
  // A write into a corrupt table sector would make the whole overlay incomplete, so it waits for the repair.
  Status table_status = co_await store_.run_with_files([aligned_writes](CopyFiles& files) -> Status {
    for (const OverlayWrite& write : aligned_writes)
      RETURN_IF_ERROR(files.get_overlays().check_table(write.overlay_id, write.extent));
    return {};
  });
  if (has_error_code(table_status, ErrorCode::kIoError)) store_.close(table_status.error());
  if (!table_status && is_media_error(table_status.error())) table_status.error().code = ErrorCode::kUnavailable;
  CO_RETURN_IF_ERROR(table_status);
  // A refusal must precede the record, or the repeated request would count as applied.
  CO_RETURN_IF_ERROR(store_.check_ready());
  for (const OverlayWrite& write : aligned_writes) {
    CO_RETURN_IF_ERROR(store_.get_files().get_overlays().check_writable(write.overlay_id));
  }
  if (record) replicator_.change_connections(*record);
  CO_RETURN_IF_ERROR(co_await replicator_.update_overlays(std::move(aligned_writes), false));
  co_return store_.get_overlay_version();
}

Task<Status> ImageWriter::flush_version(uint64_t version) {
  // The mutex is first-in, first-out, so the writes that are waiting are applied first and share this flush.
  const auto lock = co_await replicator_.get_overlay_mutex().acquire();
  if (store_.get_progress().overlay_version() >= version) co_return Status();
  co_return co_await replicator_.update_overlays({}, true);
}

Task<Result<std::vector<OverlayWrite>>> ImageWriter::align_write(OverlayWrite write) {
  const uint64_t write_end = write.extent.get_end();
  const uint64_t aligned_end = round_down(write_end, kOverlayBlockBytes);
  std::vector<OverlayWrite> aligned_writes;
  for (uint64_t offset = write.extent.offset, end = 0; offset < write_end; offset = end) {
    const Extent block{round_down(offset, kOverlayBlockBytes), kOverlayBlockBytes};
    const bool is_aligned = block.offset == offset && offset < aligned_end;
    end = is_aligned ? aligned_end : std::min(block.get_end(), write_end);
    const Buffer data =
        write.data.empty() ? Buffer() : write.data.get_slice(offset - write.extent.offset, end - offset);
    if (is_aligned) {
      aligned_writes.push_back({write.overlay_id, {offset, end - offset}, data});
      continue;
    }
    pb::QueryCopy query;
    *query.mutable_read_range() = make_volume_range(write.overlay_id, block);
    Result<Buffer> content = co_await store_.run_query(std::move(query));
    if (!content) co_return std::unexpected(replicator_.classify_read_error(content.error()));
    const MutableByteSpan destination = content->get_span().subspan(offset - block.offset, end - offset);
    std::ranges::fill(destination, 0);
    std::ranges::copy(data.get_span(), destination.begin());
    aligned_writes.push_back({write.overlay_id, block, std::move(*content)});
  }
  co_return aligned_writes;
}

}  // namespace tidemark
