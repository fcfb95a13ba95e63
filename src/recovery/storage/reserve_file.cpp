#include "recovery/storage/reserve_file.h"

#include "base/log.h"
#include "base/units.h"

namespace tidemark {
namespace {

// The file grows in multiples of this, so that a few more copies do not change it.
constexpr uint64_t kReserveFileUnitBytes = 2 * kMebibyte;
// The batches of a failover can begin a segment, and cross a page of it.
constexpr uint64_t kFailoverBytesPerCopy = 16 * kKibibyte;
// With the half for trimming, and as much again for what other programs take of each step.
constexpr uint64_t kReserveFileBytesPerCopy = 4 * kFailoverBytesPerCopy;
// The file is freed in steps, because whatever has filled the disk may take what the first one frees.
constexpr uint64_t kReserveFileStepBytes = 256 * kKibibyte;

std::string get_reserve_file_path(const std::string& directory) { return directory + "/reserve"; }

Result<uint64_t> read_reserve_file_size(FileSystem& file_system, const std::string& directory) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(get_reserve_file_path(directory), OpenMode::kExisting));
  ASSIGN_OR_RETURN(const FileAttributes attributes, file->get_attributes());
  return attributes.size_bytes;
}

Status resize_reserve_file(FileSystem& file_system, const std::string& directory, uint64_t size_bytes) {
  ASSIGN_OR_RETURN(const auto file,
                   file_system.open_file(get_reserve_file_path(directory), OpenMode::kCreateIfMissing));
  ASSIGN_OR_RETURN(const FileAttributes attributes, file->get_attributes());
  if (attributes.size_bytes >= size_bytes) {
    RETURN_IF_ERROR(file->resize(size_bytes));
    return file->sync();
  }
  const std::vector<uint8_t> content(kReserveFileUnitBytes, UINT8_MAX);
  for (uint64_t offset = attributes.size_bytes; offset < size_bytes; offset += content.size())
    RETURN_IF_ERROR(file->write(offset, ByteSpan(content).first(std::min(content.size(), size_bytes - offset))));
  RETURN_IF_ERROR(file->sync());
  return file_system.sync_directory(directory);
}

}  // namespace

Task<> ReserveFile::load_size() {
  const Result<uint64_t> size_bytes = co_await run_job(
      runtime_, std::bind_front(read_reserve_file_size, std::ref(runtime_.get_file_system()), directory_));
  if (size_bytes) size_bytes_ = *size_bytes;
  if (has_error_code(size_bytes, ErrorCode::kNotFound)) size_bytes_.reset();
}

uint64_t ReserveFile::get_full_bytes() const {
  return round_up(copy_count_ * kReserveFileBytesPerCopy, kReserveFileUnitBytes);
}

uint64_t ReserveFile::get_missing_bytes() const {
  return get_full_bytes() - std::min(get_full_bytes(), size_bytes_.value_or(UINT64_MAX));
}

uint64_t ReserveFile::get_missing_fence_bytes() const {
  return get_missing_bytes() - std::min(get_missing_bytes(), get_full_bytes() / 2);
}

bool ReserveFile::has_failover_space(uint64_t available_bytes) const {
  return available_bytes + size_bytes_.value_or(0) >= copy_count_ * kFailoverBytesPerCopy;
}

bool ReserveFile::has_spare_step() const {
  return size_bytes_ >= copy_count_ * kFailoverBytesPerCopy + 2 * kReserveFileStepBytes;
}

Task<> ReserveFile::fill_file(uint64_t available_bytes) {
  if (size_bytes_ ? get_missing_bytes() != 0 : available_bytes >= 2 * get_full_bytes())
    co_await resize_file(get_full_bytes());
}

Task<> ReserveFile::free_trimming_space() {
  if (size_bytes_ > get_full_bytes() / 2) co_await resize_file(get_full_bytes() / 2);
}

Task<> ReserveFile::free_fence_space() {
  const Result<DiskSpace> space = co_await run_job(
      runtime_,
      [&file_system = runtime_.get_file_system(), path = directory_] { return file_system.get_disk_space(path); });
  if (!space || space->available_bytes >= kReserveFileStepBytes || !size_bytes_) co_return;
  TIDEMARK_PROBE("copy_reserve_file_used");
  co_await resize_file(*size_bytes_ - std::min(*size_bytes_, kReserveFileStepBytes));
}

Task<> ReserveFile::resize_file(uint64_t size_bytes) {
  const Status status = co_await run_job(
      runtime_, std::bind_front(resize_reserve_file, std::ref(runtime_.get_file_system()), directory_, size_bytes));
  if (!status) spdlog::debug("reserve_file_unusable error={}", status.error().message);
  co_await load_size();
}

}  // namespace tidemark
