#include "journal/segment_pool.h"

#include "base/units.h"

namespace tidemark::journal {
namespace {

// Spares take at most this much, and half the size of the log. That holds what a trim releases under a heavy load.
constexpr uint64_t kMaximumSpareBytes = 512 * kMebibyte;

uint64_t get_spare_limit_bytes(const View& view) {
  uint64_t log_bytes = 0;
  for (size_t index = 0; index < view.get_segment_count() && log_bytes < 2 * kMaximumSpareBytes; ++index) {
    log_bytes += view.get_segment(index).descriptor.total.end_offset;
  }
  return std::min(log_bytes / 2, kMaximumSpareBytes);
}

}  // namespace

Status SegmentPool::release_segments(const View& view, const SegmentList& segments) {
  for (const auto& segment : segments) {
    const auto file = segment->file->open();
    if (has_error_code(file, ErrorCode::kCorruption)) continue;  // The file is missing.
    RETURN_IF_ERROR(file);
    // A segment that was sealed early can have a much larger, recycled file.
    ASSIGN_OR_RETURN(const FileAttributes attributes, (*file)->get_attributes());
    std::string path = directory_.get_path(format_numbered_name(kSparePrefix, segment->descriptor.id));
    RETURN_IF_ERROR(directory_.file_system.rename_path(segment->file->get_path(), path));
    const std::scoped_lock lock(mutex_);
    spares_.push_back({std::move(path), attributes.size_bytes});
    spare_bytes_ += attributes.size_bytes;
  }
  const uint64_t limit_bytes = get_spare_limit_bytes(view);
  while (const std::optional<std::string> path = take_spare_above(limit_bytes)) {
    RETURN_IF_ERROR(directory_.file_system.remove_path(*path));
  }
  return {};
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
