// LocalVolume's checks for changes that bypass the splitter while the volume is open.
#include "base/log.h"
#include "splitter/local_volume.h"

namespace tidemark::splitter {
namespace {

// Blocks. Returns why `path` no longer names `file`, which is null if it was missing, or an empty string.
std::string find_path_change(FileSystem& file_system, const std::string& path, File* file) {
  if (file == nullptr) {
    const auto opened = file_system.open_file(path, OpenMode::kExisting);
    if (opened) return fmt::format("path={} has appeared", path);
    return has_error_code(opened, ErrorCode::kNotFound) ? "" : opened.error().message;
  }
  const Status status = file->check_path();
  if (has_error_code(status, ErrorCode::kNotFound)) return fmt::format("path={} was removed", path);
  return has_error_code(status, ErrorCode::kConflict) ? fmt::format("path={} was replaced", path) : "";
}

bool may_acknowledge_writes(const pb::GroupRecord& record) {
  return record.takeover_id() != 0 || (!record.is_fenced() && !record.is_standby());
}

struct Inspection {
  std::string path_change;
  bool is_replaced = false;
  bool is_open_elsewhere = false;
  std::optional<uint64_t> size_bytes;
};

// Blocks.
Inspection inspect_file(FileSystem& file_system, const std::string& path, GuardedFile* file) {
  Inspection inspection{.path_change = find_path_change(file_system, path, file)};
  if (file == nullptr) return inspection;
  inspection.is_replaced = !inspection.path_change.empty() && has_error_code(file->check_path(), ErrorCode::kConflict);
  std::ignore = file->check_writeback();
  file->check_for_other_writer();
  inspection.is_open_elsewhere = file->is_open_elsewhere();
  if (const Result<uint64_t> size_bytes = file->get_size()) inspection.size_bytes = *size_bytes;
  return inspection;
}

}  // namespace

Task<Status> LocalVolume::check_paths() {
  const std::string change = co_await run_job(
      file_.get_jobs(), [file_system = &runtime_.get_file_system(), config = config_, file = file_.get_handle(),
                         state_file = store_.get_handle(), is_state_changing = store_.is_storing()] {
        std::string volume_change = find_path_change(*file_system, config.path, file.get());
        if (!volume_change.empty() || (!state_file && is_state_changing)) return volume_change;
        return find_path_change(*file_system, config.state_path, state_file.get());
      });
  if (change.empty()) co_return Status();
  co_return make_error(ErrorCode::kUnavailable, "{} while volume={} was open", change, get_name());
}

Task<bool> LocalVolume::inspect_storage() {
  const std::shared_ptr<GuardedFile> file = file_.get_handle();
  const std::shared_ptr<File> state_file = store_.get_handle();
  const uint64_t known_bytes = file_.get_attributes().size_bytes;
  auto [inspection, state_change] = co_await run_job(
      file_.get_jobs(), [file_system = &runtime_.get_file_system(), config = config_, file, state_file] {
        return std::pair(inspect_file(*file_system, config.path, file.get()),
                         find_path_change(*file_system, config.state_path, state_file.get()));
      });
  // The splitter itself may have created or extended a file meanwhile.
  if (file != file_.get_handle() || state_file != store_.get_handle() || (!state_file && store_.is_storing()) ||
      known_bytes != file_.get_attributes().size_bytes) {
    state_change.clear();
    inspection = {};
  }
  path_problem_ = inspection.path_change.empty() ? state_change : inspection.path_change;
  is_open_elsewhere_ = inspection.is_open_elsewhere;
  if (file && file->take_other_writer_event()) note_foreign_writer();
  // runtime_directory may be full, or be deleted before the next start.
  if (file_.get_cache_record().get_state() == CacheState::kLost &&
      file_.get_cache_record().has_cached_acknowledgement() && has_state() && !get_state().has_lost_writes()) {
    get_state().set_has_lost_writes(true);
    tasks_.spawn(store_state_in_background());
  }
  if (is_being_accepted || !replacement_mutex_.try_acquire()) co_return false;
  if (file_.get_sync_failure()) {
    // A refusal would stop the stream's other volumes, so a removed device stays open until it returns.
    const bool has_returned = !file_.get_attributes().is_block_device || inspection.size_bytes.value_or(0) != 0;
    co_return inspection.is_replaced || (file_.get_handle()->has_shrunk() && has_returned);
  }
  const bool is_resized = inspection.size_bytes.value_or(known_bytes) != known_bytes;
  const bool needs_examination = (is_resized && is_refused()) || (file_.is_open() && store_.is_memory_only());
  if (needs_examination && get_state().group().restore_id() == 0) co_return true;
  if (is_resized && !is_protected() && co_await file_.open(OpenMode::kExisting)) update_required_size();
  const bool is_written = is_protected() ? may_acknowledge_writes(get_state().group()) : clients_.export_count != 0;
  co_return !path_problem_.empty() && (is_refused() || !is_written);
}

void LocalVolume::note_foreign_writer(bool has_mismatch) {
  if (!is_protected()) return;
  ++foreign_write_count_;  // Also while refused, because a failback's copy depends on it.
  if (is_refused()) return;
  if (has_mismatch ? get_state().has_mismatch() : get_state().has_foreign_writer()) return;
  spdlog::warn("foreign_writer_detected volume={} path={}", get_name(), config_.path);
  get_state().set_has_foreign_writer(true);
  get_state().set_has_mismatch(has_mismatch);
  tasks_.spawn(store_state_in_background());
}

std::string LocalVolume::describe_storage_problem() const {
  if (const std::optional<Error> failure = file_.get_sync_failure()) return failure->message;
  if (path_problem_.empty()) return "";
  return fmt::format(
      "{} while volume={} was open, so the splitter still uses the previous file; stop its clients and restart the "
      "splitter, which checks the present one",
      path_problem_, get_name());
}

void LocalVolume::accept_foreign_write(Extent extent) {
  store_.prepare_write(extent, /*is_zeros=*/true);
  file_.get_write_log().append_start(extent);
  evidence_.note_write({.extent = extent});
  evidence_.note_flush();
}

}  // namespace tidemark::splitter
