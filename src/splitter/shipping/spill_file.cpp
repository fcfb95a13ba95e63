#include "splitter/shipping/spill_file.h"

#include "base/checksum.h"
#include "base/log.h"
#include "splitter/write_path/volume_file.h"

namespace tidemark::splitter {
namespace {

// Allocations are whole pages, so that they can be deallocated independently.
constexpr uint64_t kPageBytes = 4096;
constexpr Duration kRetryDelay = 10s;

Result<std::shared_ptr<File>> create_unlinked_file(FileSystem& file_system, const std::string& directory) {
  const std::string path = directory + "/spill";
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(std::shared_ptr<File> file, file_system.open_file(path, OpenMode::kTruncate));
  RETURN_IF_ERROR(file_system.remove_path(path));
  return file;
}

// Returns the checksum of `bytes`.
Result<uint32_t> write_extents(File& file, const std::vector<Extent>& extents, const BufferChain& bytes) {
  const Buffer data = bytes.size() == 1 ? bytes.front() : concatenate_buffers(bytes);
  ByteSpan rest = data.get_span();
  for (const Extent extent : extents) {
    const ByteSpan part = rest.first(std::min<uint64_t>(extent.length, rest.size()));
    RETURN_IF_ERROR(file.write(extent.offset, part));
    rest = rest.subspan(part.size());
  }
  return compute_crc32c(data.get_span());
}

Result<Buffer> take_extents(File& file, const std::vector<Extent>& extents, uint64_t size_bytes, uint32_t checksum) {
  ASSIGN_OR_RETURN(const Buffer pages, read_file_extents(file, extents));
  Buffer data = pages.get_slice(0, size_bytes);
  if (compute_crc32c(data.get_span()) != checksum) {
    return make_error(ErrorCode::kCorruption, "the spill file is damaged at offset={}", extents.front().offset);
  }
  // This also discards the pages that the kernel has not written yet. A failure only wastes space.
  for (const Extent extent : extents) std::ignore = file.write_zeros(extent, /*may_deallocate=*/true);
  return data;
}

}  // namespace

SpillFile::SpillFile(Runtime& runtime, std::string directory, uint64_t capacity_bytes)
    : runtime_(runtime), directory_(std::move(directory)), free_extents_({0, round_down(capacity_bytes, kPageBytes)}) {}

bool SpillFile::has_room(uint64_t size_bytes) const {
  return size_bytes <= free_extents_.get_total_bytes() && runtime_.get_monotonic_time() >= next_attempt_time_;
}

Task<Result<SpillFile::AllocationPointer>> SpillFile::store(BufferChain bytes) {
  const uint64_t size_bytes = get_total_size(bytes);
  auto allocation = std::make_shared<Allocation>(*this, free_extents_.take_prefix(round_up(size_bytes, kPageBytes)));
  allocation->size_bytes_ = size_bytes;
  return run_in_scope(tasks_, write_allocation(std::move(allocation), std::move(bytes)));
}

Task<Result<Buffer>> SpillFile::take(AllocationPointer allocation) {
  return run_in_scope(tasks_, read_allocation(std::move(allocation)));
}

Task<Status> SpillFile::open_file() {
  const Semaphore::Reservation lock = co_await open_mutex_.acquire();
  if (file_) co_return Status();
  CO_ASSIGN_OR_RETURN(file_,
                      co_await run_job(runtime_, [file_system = &runtime_.get_file_system(), directory = directory_] {
                        return create_unlinked_file(*file_system, directory);
                      }));
  co_return Status();
}

Task<Result<SpillFile::AllocationPointer>> SpillFile::write_allocation(AllocationPointer allocation,
                                                                       BufferChain bytes) {
  if (Status opened = co_await open_file(); !opened) co_return note_failure(std::move(opened).error());
  Result<uint32_t> checksum =
      co_await run_job(runtime_, [file = file_, extents = allocation->extents_.list_extents(),
                                  bytes = std::move(bytes)] { return write_extents(*file, extents, bytes); });
  if (!checksum) co_return note_failure(std::move(checksum).error());
  allocation->checksum_ = *checksum;
  co_return allocation;
}

Task<Result<Buffer>> SpillFile::read_allocation(AllocationPointer allocation) {
  Result<Buffer> data = co_await run_job(
      runtime_, [file = file_, extents = allocation->extents_.list_extents(), size_bytes = allocation->size_bytes_,
                 checksum = allocation->checksum_] { return take_extents(*file, extents, size_bytes, checksum); });
  if (!data) co_return note_failure(std::move(data).error());
  co_return data;
}

std::unexpected<Error> SpillFile::note_failure(Error error) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (now >= next_attempt_time_) spdlog::warn("spill_failed directory={} error={}", directory_, error.message);
  next_attempt_time_ = now + kRetryDelay;
  return std::unexpected(std::move(error));
}

}  // namespace tidemark::splitter
