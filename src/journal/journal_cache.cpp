#include "journal/journal_cache.h"

#include "base/units.h"
#include "journal/log/segment.h"
#include "journal/stream_journal.h"

namespace tidemark {

std::shared_ptr<JournalCache> make_journal_cache(uint64_t capacity_bytes) {
  return std::make_shared<JournalCache>(capacity_bytes);
}

void JournalCache::set_masks_unreadable_sectors(const std::string& directory, bool masks_sectors) {
  set_masked_prefix(directory + "/", masks_sectors);
}

void JournalCache::set_masks_unreadable_log_sectors(const std::string& journal_directory, bool masks_sectors) {
  set_masked_prefix(fmt::format("{}/{}", journal_directory, journal::kSegmentPrefix), masks_sectors);
}

void JournalCache::set_masked_prefix(const std::string& path_prefix, bool masks_sectors) {
  const std::scoped_lock lock(masking_mutex_);
  masked_prefixes_.erase(path_prefix);
  if (masks_sectors) masked_prefixes_.insert(path_prefix);
}

bool JournalCache::masks_unreadable_sectors(const std::string& path) {
  const std::scoped_lock lock(masking_mutex_);
  return std::ranges::any_of(masked_prefixes_, [&](const std::string& prefix) { return path.starts_with(prefix); });
}

namespace journal {
namespace {

constexpr uint64_t kSectorBytes = kDirectIoAlignmentBytes;
constexpr int kSectorReadAttempts = 8;
// Zeros would be valid in a sparse file.
constexpr uint8_t kMaskByte = 0xa5;

// An error is returned if it may be one of the whole disk, whose data can return.
Status read_or_mask_sector(File& file, uint64_t offset, MutableByteSpan destination) {
  for (int attempt = 0; attempt < kSectorReadAttempts; ++attempt) {
    if (Status status = file.read(offset, destination); !has_error_code(status, ErrorCode::kIoError)) return status;
  }
  const Buffer other_sector = allocate_aligned_buffer(kSectorBytes);
  RETURN_IF_ERROR(file.read_uncached(offset < kSectorBytes ? kSectorBytes : 0, other_sector.get_span()));
  if (file.read(offset, destination)) return {};
  std::ranges::fill(destination, kMaskByte);
  return {};
}

}  // namespace

Directory make_masked_directory(FileSystem& file_system, const std::string& path) {
  const auto cache = std::make_shared<JournalCache>(kMebibyte);
  cache->set_masks_unreadable_sectors(path, true);
  return {file_system, cache, path};
}

CachedFile::CachedFile(const Directory& directory, std::string_view name)
    : file_system_(directory.file_system),
      cache_(directory.cache),
      path_(directory.get_path(name)),
      id_(cache_->next_file_id_++) {}

CachedFile::~CachedFile() {
  cache_->pages_.erase_file(id_);
  cache_->files_.erase_file(id_);
}

Result<std::shared_ptr<File>> CachedFile::open(OpenMode mode) const {
  {
    const std::scoped_lock lock(mutex_);
    if (std::shared_ptr<File> file = file_.lock()) return file;
  }
  auto file = file_system_.open_file(path_, mode);
  if (has_error_code(file, ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kCorruption, "its files were deleted: path={} is missing", path_);
  }
  RETURN_IF_ERROR(file);
  {
    const std::scoped_lock lock(mutex_);
    if (std::shared_ptr<File> concurrently_opened = file_.lock()) return concurrently_opened;
    file_ = *file;
  }
  cache_->files_.insert(id_, 0, *file, 1);
  return file;
}

Status CachedFile::read(uint64_t offset, MutableByteSpan destination) const {
  ASSIGN_OR_RETURN(const auto file, open());
  Status status = file->read(offset, destination);
  if (!has_error_code(status, ErrorCode::kIoError) || !cache_->masks_unreadable_sectors(path_)) return status;
  while (!destination.empty()) {
    const uint64_t length = std::min(destination.size(), kSectorBytes - offset % kSectorBytes);
    RETURN_IF_ERROR(read_or_mask_sector(*file, offset, destination.first(length)));
    offset += length;
    destination = destination.subspan(length);
  }
  return {};
}

Status CachedFile::keep_open() const {
  ASSIGN_OR_RETURN(std::shared_ptr<File> file, open());
  const std::scoped_lock lock(mutex_);
  kept_file_ = std::move(file);
  return {};
}

void CachedFile::insert_page(uint64_t page_index, const Buffer& page) const {
  constexpr uint64_t kBookkeepingBytes = 192;
  cache_->pages_.insert(id_, page_index, page, page.size() + kBookkeepingBytes);
}

}  // namespace journal
}  // namespace tidemark
