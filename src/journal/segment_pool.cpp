#include "journal/segment_pool.h"

#include "base/units.h"

namespace tidemark::journal {
namespace {

// Spares take at most this much, and half the size of the log. That holds what a trim releases under a heavy load.
constexpr uint64_t kMaximumSpareBytes = 512 * kMebibyte;
// They also take at most this fraction of the disk's available space.
constexpr uint64_t kAvailableSpaceDivisor = 32;
// A file system that discards each extent as it frees it takes long to delete much more.
constexpr uint64_t kReleaseStepBytes = 8 * kMebibyte;
// A step deletes this multiple of what it has trimmed in addition, so that deletion keeps up at any write rate.
constexpr uint64_t kReleasedPerTrimmedByte = 4;

uint64_t get_spare_limit_bytes(const View& view) {
  const SegmentList& indexed = view.layout->segments;
  uint64_t log_bytes = indexed.empty() ? 0
                                       : indexed.back()->preceding_bytes + indexed.back()->get_log_bytes() -
                                             indexed.front()->preceding_bytes;
  for (const auto& segment : view.tail) log_bytes += segment->get_log_bytes();
  return std::min(log_bytes / 2, kMaximumSpareBytes);
}

}  // namespace

Result<bool> SegmentPool::release_obsolete_files(const View& view, uint64_t available_bytes) {
  FileSystem& file_system = directory_.file_system;
  const uint64_t limit_bytes = std::min(get_spare_limit_bytes(view), available_bytes / kAvailableSpaceDivisor);
  while (std::optional<std::string> path = take_spare_above(limit_bytes)) add_obsolete_file(*std::move(path));
  uint64_t budget_bytes = kReleaseStepBytes + kReleasedPerTrimmedByte * std::exchange(trimmed_bytes_, 0);
  for (; !obsolete_paths_.empty(); obsolete_paths_.pop_front()) {
    const std::string& path = obsolete_paths_.front();
    const auto file = file_system.open_file(path, OpenMode::kExisting);
    if (has_error_code(file, ErrorCode::kNotFound)) continue;
    RETURN_IF_ERROR(file);
    // A segment that was sealed early can have a much larger, recycled file.
    ASSIGN_OR_RETURN(const FileAttributes attributes, (*file)->get_attributes());
    // The journal that this one was rebuilt from may still have a link to the file.
    if (attributes.link_count == 1) {
      ASSIGN_OR_RETURN(const bool is_spare, try_keep_as_spare(path, attributes.size_bytes, limit_bytes));
      if (is_spare) continue;
      if (attributes.size_bytes > budget_bytes) {
        RETURN_IF_ERROR((*file)->resize(attributes.size_bytes - budget_bytes));
        break;
      }
      budget_bytes -= attributes.size_bytes;
    }
    RETURN_IF_ERROR(file_system.remove_path(path));
  }
  return !obsolete_paths_.empty();
}

Result<bool> SegmentPool::try_keep_as_spare(const std::string& path, uint64_t size_bytes, uint64_t limit_bytes) {
  if (!path.starts_with(directory_.get_path(kSegmentPrefix))) return false;
  if (const std::scoped_lock lock(mutex_); spare_bytes_ + size_bytes > limit_bytes) return false;
  std::string spare_path = directory_.get_path(format_numbered_name(kSparePrefix, ++last_spare_id_));
  RETURN_IF_ERROR(directory_.file_system.rename_path(path, spare_path));
  const std::scoped_lock lock(mutex_);
  spares_.push_back({std::move(spare_path), size_bytes});
  spare_bytes_ += size_bytes;
  return true;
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
