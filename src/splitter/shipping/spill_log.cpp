#include "splitter/shipping/spill_log.h"

#include "base/checksum.h"
#include "base/object_bytes.h"
#include "base/units.h"

namespace tidemark::splitter {
namespace {

// A stream's partly read segment counts whole, so it must be a small part of the capacity.
constexpr uint64_t kMinimumSegmentCount = 64;
constexpr uint64_t kMaximumSegmentBytes = 64 * kMebibyte;
// A log has at most twice this much in dirty pages. With more, the kernel would throttle the writes to the volumes too.
constexpr uint64_t kSyncIntervalBytes = 64 * kMebibyte;

struct FrameHeader {
  uint32_t checksum = 0;
  uint32_t batch_bytes = 0;
  StreamPosition position;
  BatchProgress progress;
};
static_assert(sizeof(FrameHeader) == 64);

uint32_t compute_frame_checksum(const FrameHeader& header, const BufferChain& bytes) {
  uint32_t checksum = compute_crc32c(get_object_bytes(header).subspan(sizeof(header.checksum)));
  for (const Buffer& buffer : bytes) checksum = compute_crc32c(buffer.get_span(), checksum);
  return checksum;
}

// Blocks. Other programs can fill the disk between two of the store's measurements.
Status check_free_space(FileSystem& file_system, const std::string& directory, uint64_t size_bytes,
                        SpillLog::WriteKind kind) {
  ASSIGN_OR_RETURN(const DiskSpace space, file_system.get_disk_space(directory));
  const uint64_t reserve_bytes = get_spill_reserve_bytes(space) / (kind == SpillLog::WriteKind::kFinal ? 2 : 1);
  if (space.available_bytes >= reserve_bytes + size_bytes) return {};
  return make_error(ErrorCode::kNoSpace, "directory={} has no free space beyond the reserve of {}", directory,
                    format_size(reserve_bytes));
}

// Blocks.
Result<std::shared_ptr<File>> open_segment(FileSystem& file_system, const std::string& directory,
                                           const std::string& path) {
  Result<std::shared_ptr<File>> file = file_system.open_file(path, OpenMode::kCreateIfMissing);
  if (!has_error_code(file, ErrorCode::kNotFound)) return file;
  RETURN_IF_ERROR(file_system.create_directories(directory));
  return file_system.open_file(path, OpenMode::kCreateIfMissing);
}

// Blocks.
Status write_frames(File& file, Extent extent, const std::vector<EncodedBatch>& batches) {
  std::deque<FrameHeader> headers;
  std::vector<ByteSpan> sources;
  for (const EncodedBatch& batch : batches) {
    FrameHeader& header =
        headers.emplace_back(0, static_cast<uint32_t>(get_total_size(batch.bytes)), batch.position, batch.progress);
    header.checksum = compute_frame_checksum(header, batch.bytes);
    sources.push_back(get_object_bytes(header));
    for (const Buffer& buffer : batch.bytes) {
      if (!buffer.empty()) sources.emplace_back(buffer.get_span());
    }
  }
  RETURN_IF_ERROR(file.write_vector(extent.offset, sources));
  file.start_writeback(extent);
  return {};
}

// Blocks.
Result<EncodedBatch> read_frame(File& file, const std::string& path, Extent extent, StreamPosition position) {
  FrameHeader header;
  RETURN_IF_ERROR(file.read(extent.offset, get_mutable_object_bytes(header)));
  if (header.position == position && SpillLog::get_stored_bytes(header.batch_bytes) <= extent.length) {
    EncodedBatch batch{position, header.progress, {Buffer::allocate(header.batch_bytes)}};
    RETURN_IF_ERROR(file.read(extent.offset + sizeof(header), batch.bytes.front().get_span()));
    if (compute_frame_checksum(header, batch.bytes) == header.checksum) return batch;
  }
  return make_error(ErrorCode::kCorruption, "the batch at offset={} of path={} is damaged", extent.offset, path);
}

// Blocks. The batches before an unreadable one are returned first.
Result<std::vector<EncodedBatch>> read_frames(FileSystem& file_system, const std::string& path, Extent extent,
                                              StreamPosition position, uint64_t target_bytes) {
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file, file_system.open_file(path, OpenMode::kReadOnly));
  std::vector<EncodedBatch> batches;
  uint64_t read_bytes = 0;
  do {
    Result<EncodedBatch> batch =
        read_frame(*file, path, {extent.offset + read_bytes, extent.length - read_bytes}, position);
    if (batches.empty()) RETURN_IF_ERROR(batch);
    if (!batch) break;
    read_bytes += SpillLog::get_stored_bytes(get_total_size(batch->bytes));
    batches.push_back(std::move(*batch));
    ++position.sequence;
  } while (read_bytes < std::min(target_bytes, extent.length));
  file->prefetch({extent.offset + read_bytes, std::min(target_bytes, extent.length - read_bytes)});
  return batches;
}

// Blocks.
Status sync_files(FileSystem& file_system, const std::set<std::string>& paths) {
  for (const std::string& path : paths) {
    const auto file = file_system.open_file(path, OpenMode::kExisting);
    if (has_error_code(file, ErrorCode::kNotFound)) continue;
    RETURN_IF_ERROR(file);
    RETURN_IF_ERROR((*file)->sync());
  }
  return {};
}

}  // namespace

uint64_t SpillLog::get_stored_bytes(uint64_t batch_bytes) { return sizeof(FrameHeader) + batch_bytes; }

Task<Result<SpillLog::Part>> SpillLog::write_batches(std::vector<EncodedBatch> batches, WriteKind kind) {
  if (unsynced_bytes_ >= kSyncIntervalBytes) {
    co_await background_sync_.wait_until_empty();
    background_sync_.spawn(sync_in_background());
  }
  const uint64_t segment_bytes = std::min(store_.get_capacity_bytes() / kMinimumSegmentCount, kMaximumSegmentBytes);
  const bool continues_segment = kind == WriteKind::kAppend && !is_empty() &&
                                 parts_.back().extent.get_end() == parts_.back().segment->get_size() &&
                                 parts_.back().extent.get_end() < segment_bytes;
  Part part{continues_segment ? parts_.back().segment : store_.create_segment(stream_id_)};
  uint64_t stored_bytes = 0;
  for (const EncodedBatch& batch : batches) stored_bytes += get_stored_bytes(get_total_size(batch.bytes));
  part.extent = part.segment->allocate_extent(stored_bytes);
  auto job = [directory = store_.get_directory(), path = part.segment->get_path(), extent = part.extent,
              batches = std::move(batches), kind](FileSystem& file_system) -> Status {
    ASSIGN_OR_RETURN(const std::shared_ptr<File> file, open_segment(file_system, directory, path));
    RETURN_IF_ERROR(check_free_space(file_system, directory, extent.length, kind));
    return write_frames(*file, extent, batches);
  };
  const Status status = co_await store_.run_file_job(part.segment, std::move(job));
  if (!status) store_.note_failure(status.error());
  CO_RETURN_IF_ERROR(status);
  unsynced_paths_.insert(part.segment->get_path());
  unsynced_bytes_ += stored_bytes;
  co_return part;
}

void SpillLog::append_part(Part part) {
  if (part.extent.length == 0) return;
  size_bytes_ += part.extent.length;
  if (!is_empty() && parts_.back().segment == part.segment && parts_.back().extent.get_end() == part.extent.offset) {
    parts_.back().extent.length += part.extent.length;
  } else {
    parts_.push_back(std::move(part));
  }
}

void SpillLog::prepend_part(Part part) {
  size_bytes_ += part.extent.length;
  parts_.push_front(std::move(part));
}

Task<Result<std::vector<EncodedBatch>>> SpillLog::take_batches(StreamPosition first_position, uint64_t target_bytes,
                                                               Duration timeout) {
  Part& part = parts_.front();
  auto job = [path = part.segment->get_path(), extent = part.extent, first_position,
              target_bytes](FileSystem& file_system) {
    return read_frames(file_system, path, extent, first_position, target_bytes);
  };
  CO_ASSIGN_OR_RETURN(
      std::vector<EncodedBatch> batches,
      co_await run_with_timeout(store_.get_runtime(), timeout, store_.run_file_job(part.segment, std::move(job))));
  for (const EncodedBatch& batch : batches) {
    const uint64_t stored_bytes = get_stored_bytes(get_total_size(batch.bytes));
    part.extent = {part.extent.offset + stored_bytes, part.extent.length - stored_bytes};
    size_bytes_ -= stored_bytes;
  }
  if (part.extent.length == 0) parts_.pop_front();
  co_return batches;
}

void SpillLog::remove_parts() {
  parts_.clear();
  size_bytes_ = 0;
}

Task<Status> SpillLog::sync_segments() {
  co_await background_sync_.wait_until_empty();
  co_return co_await sync_written_segments();
}

// The checksums reveal what a failed sync has lost.
Task<> SpillLog::sync_in_background() {
  if (const Status status = co_await sync_written_segments(); !status) store_.note_failure(status.error());
}

Task<Status> SpillLog::sync_written_segments() {
  unsynced_bytes_ = 0;
  return store_.run_file_job(nullptr, [paths = std::exchange(unsynced_paths_, {})](FileSystem& file_system) {
    return sync_files(file_system, paths);
  });
}

}  // namespace tidemark::splitter
