#include "journal/log/segment_pool.h"

#include "base/units.h"

namespace tidemark::journal {
namespace {

// Spares take at most this much, half of the journal's spare bytes, and half the log plus an eighth of the layers. That
// holds what a trim or a merge releases under a heavy load.
constexpr uint64_t kMaximumSpareBytes = kGibibyte;
// A file system that discards each extent as it frees it takes long to delete much more.
constexpr uint64_t kReleaseStepBytes = 8 * kMebibyte;
// A step deletes this multiple of what it has trimmed in addition, so that deletion keeps up at any write rate.
constexpr uint64_t kReleasedPerTrimmedByte = 4;

}  // namespace

void SegmentPool::add_obsolete_file(std::string path, uint64_t size_bytes) {
  obsolete_files_.push_back({std::move(path), size_bytes});
  obsolete_bytes_ += size_bytes;
}

void SegmentPool::pop_obsolete_file() {
  obsolete_bytes_ -= obsolete_files_.front().size_bytes;
  obsolete_files_.pop_front();
}

Result<bool> SegmentPool::release_obsolete_files(const View& view, uint64_t spare_bytes) {
  FileSystem& file_system = directory_.file_system;
  const uint64_t log_bytes = view.get_log_bytes();
  const uint64_t limit_bytes = std::min(
      {kMaximumSpareBytes, spare_bytes / 2, log_bytes / 2 + std::min(log_bytes, view.layer_usage->total_bytes / 8)});
  while (std::optional<UnusedFile> spare = take_spare_above(limit_bytes)) {
    add_obsolete_file(std::move(spare->path), spare->size_bytes);
  }
  uint64_t budget_bytes = kReleaseStepBytes + kReleasedPerTrimmedByte * std::exchange(trimmed_bytes_, 0);
  for (; has_obsolete_files(); pop_obsolete_file()) {
    const std::string& path = obsolete_files_.front().path;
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
  return has_obsolete_files();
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
  std::optional<UnusedFile> spare = take_spare_above(0);
  if (!spare) return std::nullopt;
  TIDEMARK_PROBE("journal_segment_recycled");
  return std::move(spare->path);
}

std::optional<SegmentPool::UnusedFile> SegmentPool::take_spare_above(uint64_t kept_bytes) {
  const std::scoped_lock lock(mutex_);
  if (spare_bytes_ <= kept_bytes) return std::nullopt;
  UnusedFile spare = std::move(spares_.back());
  spares_.pop_back();
  spare_bytes_ -= spare.size_bytes;
  return spare;
}

}  // namespace tidemark::journal
