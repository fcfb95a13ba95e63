#include "journal/segment_pool.h"

#include "base/units.h"

namespace tidemark::journal {
namespace {

// Spares take at most this much, and half the size of the log. That holds what a trim releases under a heavy load.
constexpr uint64_t kMaximumSpareBytes = 512 * kMebibyte;
// They also take at most this fraction of the disk's available space.
constexpr uint64_t kAvailableSpaceDivisor = 32;
// A file system that discards each extent as it frees it takes long to delete much more.
constexpr uint64_t kReleaseStepBytes = 512 * kMebibyte;

uint64_t get_spare_limit_bytes(const View& view) {
  uint64_t log_bytes = 0;
  for (size_t index = 0; index < view.get_segment_count() && log_bytes < 2 * kMaximumSpareBytes; ++index) {
    log_bytes += view.get_segment(index).descriptor.total.end_offset;
  }
  return std::min(log_bytes / 2, kMaximumSpareBytes);
}

}  // namespace

Result<bool> SegmentPool::release_obsolete_files(const View& view, uint64_t available_bytes) {
  FileSystem& file_system = directory_.file_system;
  for (uint64_t released_bytes = 0; !obsolete_paths_.empty() && released_bytes < kReleaseStepBytes;) {
    const std::string path = std::move(obsolete_paths_.front());
    obsolete_paths_.pop_front();
    const auto file = file_system.open_file(path, OpenMode::kExisting);
    if (has_error_code(file, ErrorCode::kNotFound)) continue;
    RETURN_IF_ERROR(file);
    // A segment that was sealed early can have a much larger, recycled file.
    ASSIGN_OR_RETURN(const FileAttributes attributes, (*file)->get_attributes());
    released_bytes += attributes.size_bytes;
    // The journal that this one was rebuilt from may still have a link to the file.
    if (!path.starts_with(directory_.get_path(kSegmentPrefix)) || attributes.link_count > 1) {
      RETURN_IF_ERROR(file_system.remove_path(path));
      continue;
    }
    std::string spare_path = directory_.get_path(format_numbered_name(kSparePrefix, ++last_spare_id_));
    RETURN_IF_ERROR(file_system.rename_path(path, spare_path));
    const std::scoped_lock lock(mutex_);
    spares_.push_back({std::move(spare_path), attributes.size_bytes});
    spare_bytes_ += attributes.size_bytes;
  }
  const uint64_t limit_bytes = std::min(get_spare_limit_bytes(view), available_bytes / kAvailableSpaceDivisor);
  while (const std::optional<std::string> path = take_spare_above(limit_bytes)) {
    RETURN_IF_ERROR(file_system.remove_path(*path));
  }
  return !obsolete_paths_.empty();
}

std::optional<std::string> SegmentPool::take_spare_path() {
  std::optional<std::string> path = take_spare_above(0);
  if (path) TIDEMARK_PROBE("journal_segment_recycled");
  return path;
}

std::optional<std::string> SegmentPool::take_spare_above(uint64_t kept_bytes) {
  const std::scoped_lock lock(mutex_);
  if (spare_bytes_ <= kept_bytes) return std::nullopt;
  Spare spare = std::move(spares_.back());
  spares_.pop_back();
  spare_bytes_ -= spare.size_bytes;
  return std::move(spare.path);
}

}  // namespace tidemark::journal
