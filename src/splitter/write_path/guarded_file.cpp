#include "splitter/write_path/guarded_file.h"

#include <filesystem>

#include "base/check.h"
#include "base/log.h"

namespace tidemark::splitter {

Result<std::shared_ptr<GuardedFile>> GuardedFile::open(FileSystem& file_system, const std::string& path, OpenMode mode,
                                                       std::shared_ptr<CacheRecord> record) {
  const std::string directory = std::filesystem::path(path).parent_path();
  if (mode != OpenMode::kExisting) RETURN_IF_ERROR(file_system.create_directories(directory));
  Handles handles;
  ASSIGN_OR_RETURN(handles.main, file_system.open_file(path, mode));
  RETURN_IF_ERROR(handles.main->lock_exclusively());
  ASSIGN_OR_RETURN(handles.extent_sync, file_system.open_file(path, OpenMode::kExisting));
  ASSIGN_OR_RETURN(handles.check, file_system.open_file(path, OpenMode::kExisting));
  RETURN_IF_ERROR(handles.main->check_path());
  if (mode != OpenMode::kExisting) RETURN_IF_ERROR(file_system.sync_directory(directory));
  ASSIGN_OR_RETURN(const FileAttributes attributes, handles.main->get_attributes());
  handles.main->detect_other_writer();
  auto file = std::make_shared<GuardedFile>();
  file->path_ = path;
  file->record_ = std::move(record);
  file->required_bytes_ = attributes.size_bytes;
  file->handles_ = std::make_shared<const Handles>(std::move(handles));
  return file;
}

std::optional<Error> GuardedFile::get_failure() const {
  if (!has_failure_) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  return failure_;
}

Status GuardedFile::get_status() const {
  if (const std::optional<Error> failure = get_failure()) return std::unexpected(*failure);
  return {};
}

std::shared_ptr<const void> GuardedFile::close() {
  const std::scoped_lock lock(mutex_);
  if (!has_failure_.exchange(true))
    failure_ = Error{ErrorCode::kIoError, fmt::format("path={} was opened again; reconnect", path_)};
  return std::exchange(handles_, nullptr);
}

Result<std::shared_ptr<const GuardedFile::Handles>> GuardedFile::get_handles() const {
  const std::scoped_lock lock(mutex_);
  if (!handles_) return std::unexpected(failure_.value());
  return handles_;
}

Status GuardedFile::check_size(File& file) {
  const uint64_t required_bytes = required_bytes_;
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file.get_size());
  if (size_bytes >= required_bytes) return get_status();
  if (record_->get_state() == CacheState::kDirty) record_->note_loss();
  const std::scoped_lock lock(mutex_);
  has_failure_ = true;
  if (!has_shrunk_.exchange(true)) {
    failure_ = Error{ErrorCode::kIoError,
                     fmt::format("path={} has shrunk from size_bytes={} to {}, as a removed disk does; it is checked "
                                 "and served again when it returns",
                                 path_, required_bytes, size_bytes)};
    spdlog::error("volume_shrunk {}", failure_->message);
  }
  return std::unexpected(failure_.value());
}

Status GuardedFile::note_sync_result(const Status& status) {
  if (status) return get_status();
  const std::scoped_lock lock(mutex_);
  if (!has_failure_.exchange(true)) {
    TIDEMARK_PROBE("splitter_local_sync_failed");
    // The pages may be those of an earlier process that kept no record.
    record_->note_cached_acknowledgement();
    record_->note_loss();
    spdlog::error("volume_sync_failed path={} error={}", path_, status.error().message);
    failure_ = Error{ErrorCode::kIoError,
                     fmt::format("path={} is not served after a failed fdatasync ({}); repair the disk and restart "
                                 "the splitter",
                                 path_, status.error().message)};
  }
  return std::unexpected(*failure_);
}

Status GuardedFile::check_writeback() {
  ASSIGN_OR_RETURN(const auto handles, get_handles());
  RETURN_IF_ERROR(check_size(*handles->check));
  const std::scoped_lock lock(check_mutex_);
  return note_sync_result(handles->check->check_writeback());
}

Status GuardedFile::run_read(const Operation& operation) {
  RETURN_IF_ERROR(get_status());
  ASSIGN_OR_RETURN(const auto handles, get_handles());
  const Status status = operation(*handles->main);
  RETURN_IF_ERROR(check_writeback());
  return status;
}

// A write beyond the end would extend a truncated file with a hole.
Status GuardedFile::run_write(const Operation& operation) {
  ASSIGN_OR_RETURN(const auto handles, get_handles());
  RETURN_IF_ERROR(check_size(*handles->check));
  record_->begin_write();
  Status status = operation(*handles->main);
  record_->end_write();
  return status;
}

Status GuardedFile::read(uint64_t offset, MutableByteSpan destination) {
  return run_read([&](File& file) { return file.read(offset, destination); });
}

bool GuardedFile::try_read_cached(uint64_t offset, MutableByteSpan destination) {
  const auto handles = get_handles();
  return handles && (*handles)->main->try_read_cached(offset, destination) && check_writeback();
}

Status GuardedFile::read_uncached(uint64_t offset, MutableByteSpan destination) {
  return run_read([&](File& file) { return file.read_uncached(offset, destination); });
}

Result<std::optional<Extent>> GuardedFile::find_next_data(uint64_t offset) {
  std::optional<Extent> data;
  RETURN_IF_ERROR(run_read([&](File& file) -> Status {
    ASSIGN_OR_RETURN(data, file.find_next_data(offset));
    return {};
  }));
  return data;
}

Status GuardedFile::write(uint64_t offset, ByteSpan source) {
  return run_write([&](File& file) { return file.write(offset, source); });
}

Status GuardedFile::write_vector(uint64_t offset, std::span<const ByteSpan> sources) {
  return run_write([&](File& file) { return file.write_vector(offset, sources); });
}

// It does nothing beyond the end of the file.
Status GuardedFile::write_zeros(Extent extent, bool may_deallocate) {
  RETURN_IF_ERROR(run_write([&](File& file) { return file.write_zeros(extent, may_deallocate); }));
  return check_writeback();
}

Status GuardedFile::resize(uint64_t size_bytes) {
  return run_write([&](File& file) { return file.resize(size_bytes); });
}

Status GuardedFile::update_modification_time() {
  ASSIGN_OR_RETURN(const auto handles, get_handles());
  has_updated_modification_time_ = true;
  return handles->main->update_modification_time();
}

void GuardedFile::start_writeback(Extent extent) {
  if (const auto handles = get_handles()) (*handles)->main->start_writeback(extent);
}

Status GuardedFile::sync() {
  ASSIGN_OR_RETURN(const auto handles, get_handles());
  RETURN_IF_ERROR(get_status());
  const std::optional<uint64_t> write_count = record_->get_idle_write_count();
  RETURN_IF_ERROR(note_sync_result(handles->main->sync()));
  RETURN_IF_ERROR(check_size(*handles->check));
  record_->note_sync(write_count);
  return {};
}

Status GuardedFile::sync_extents(std::span<const Extent> extents) {
  ASSIGN_OR_RETURN(const auto handles, get_handles());
  RETURN_IF_ERROR(get_status());
  File& file = *handles->extent_sync;
  RETURN_IF_ERROR(note_sync_result(extents.empty() ? file.sync() : file.sync_extents(extents)));
  return check_size(*handles->check);
}

Status GuardedFile::evict_cached_pages() {
  ASSIGN_OR_RETURN(const auto handles, get_handles());
  return handles->main->evict_cached_pages();
}

Result<FileAttributes> GuardedFile::get_attributes() {
  ASSIGN_OR_RETURN(const auto handles, get_handles());
  return handles->main->get_attributes();
}

Result<uint64_t> GuardedFile::get_size() {
  ASSIGN_OR_RETURN(const auto handles, get_handles());
  return handles->check->get_size();
}

Status GuardedFile::check_path() {
  ASSIGN_OR_RETURN(const auto handles, get_handles());
  return handles->main->check_path();
}

bool GuardedFile::is_open_elsewhere() {
  const auto handles = get_handles();
  return handles && (*handles)->main->is_open_elsewhere();
}

void GuardedFile::check_for_other_writer() {
  const std::scoped_lock lock(writer_check_mutex_);
  if (detect_other_writer()) has_other_writer_event_ = true;
}

bool GuardedFile::detect_other_writer() {
  const auto handles = get_handles();
  if (!handles) return false;
  const bool has_event = (*handles)->main->detect_other_writer();
  const std::optional<uint64_t> write_count = record_->get_idle_write_count();
  const std::optional<int64_t> previous_time_ns = std::exchange(idle_modification_time_ns_, std::nullopt);
  if (std::exchange(idle_write_count_, write_count) != write_count || !write_count) return has_event;
  const Result<FileAttributes> attributes = get_attributes();
  if (!attributes || attributes->is_block_device || record_->get_idle_write_count() != write_count) return has_event;
  if (has_updated_modification_time_) return has_event;
  idle_modification_time_ns_ = attributes->modification_time_ns;
  return has_event || (previous_time_ns && previous_time_ns != idle_modification_time_ns_);
}

}  // namespace tidemark::splitter
