#include "journal/journal_cache.h"

#include "journal/stream_journal.h"

namespace tidemark {

std::shared_ptr<JournalCache> make_journal_cache(uint64_t capacity_bytes) {
  return std::make_shared<JournalCache>(capacity_bytes);
}

namespace journal {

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
    return make_error(ErrorCode::kCorruption, "path={} is missing", path_);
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
  return file->read(offset, destination);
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
