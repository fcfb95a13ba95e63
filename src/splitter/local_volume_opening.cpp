// How LocalVolume loads its state, and recovers from the end of the previous process.
#include <filesystem>

#include "base/log.h"
#include "splitter/local_volume.h"
#include "splitter/resync/dirty_blocks.h"
#include "splitter/standby/standby_state.h"
#include "splitter/write_path/deferred_write_log.h"

namespace tidemark::splitter {
namespace {

// Blocks. The probe of the page cache has the header of a volatile file and one byte, or is empty after a power loss.
bool is_foreign_file(FileSystem& file_system, const std::string& probe_path) {
  constexpr uint64_t kProbeBytes = 65;
  const auto file = file_system.open_file(probe_path, OpenMode::kExisting);
  const uint64_t size_bytes = file ? (*file)->get_size().value_or(0) : 0;
  return size_bytes != 0 && size_bytes != kProbeBytes;
}

}  // namespace

Task<Status> LocalVolume::open(std::function<void()> on_file_locked) {
  const Status opened = co_await file_.open(OpenMode::kExisting);
  // Another program that holds the file can end, like any fault of the storage.
  if (!opened && !has_error_code(opened, ErrorCode::kNotFound)) {
    co_return make_error(ErrorCode::kUnavailable, "{}", opened.error().message);
  }
  if (file_.get_attributes().is_block_device && config_.state_path == config_.path + ".tidemark") {
    co_return make_error(ErrorCode::kFailedPrecondition, "path={} is a block device, so volume={} needs a state_path",
                         config_.path, get_name());
  }
  on_file_locked();
  CO_RETURN_IF_ERROR(co_await load_state());
  // Both files may be on a file system that is not mounted yet. Only a restore creates them.
  store_.set_memory_only(!file_.is_open() && !store_.get_handle());
  CO_RETURN_IF_ERROR(co_await check_deferred_log());
  CO_RETURN_IF_ERROR(co_await handle_lost_writes());
  co_return co_await examine_file();
}

Task<Status> LocalVolume::load_state() {
  CO_RETURN_IF_ERROR(co_await store_.load());
  const std::string backup_path = fmt::format("{}/{}.clients", runtime_directory_, get_name());
  clients_.load_backup(co_await open_log_file(runtime_, backup_path, VolatileFile::kSizeBytes),
                       runtime_.generate_random());
  clients_.load_remote_run_id(co_await remote_client_record_.load_run_id());
  if (const std::string& host = get_state().group().host(); !host.empty() && host != host_) {
    co_return std::unexpected(describe_foreign_state());
  }
  surviving_memory_ = co_await evidence_.open_write_log(config_.state_path + ".writes",
                                                        fmt::format("{}/{}", runtime_directory_, get_name()));
  awaits_run_publication = !surviving_memory_.has_runtime_directory;
  file_.get_cache_record().open(co_await open_log_file(
      runtime_, fmt::format("{}/{}.cache", runtime_directory_, get_name()), CacheRecord::kFileBytes));
  // The file system was mounted again after a shutdown, and only runtime_directory has outlasted that.
  const bool has_page_cache = co_await probe_page_cache();
  const bool has_lost_cache = surviving_memory_.has_runtime_directory && !has_page_cache;
  CacheRecord& record = file_.get_cache_record();
  if (get_state().has_lost_writes()) record.note_cached_acknowledgement();
  if (get_state().has_lost_writes() || (has_lost_cache && record.get_state() == CacheState::kDirty)) record.note_loss();
  if (is_protected() && get_state().volume_name() != get_name()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "state_path={} belongs to volume={}, not to volume={}; correct the configuration",
                         config_.state_path, get_state().volume_name(), get_name());
  }
  co_return Status();
}

// The write log shows the page cache of the state file's file system, so a volume elsewhere needs a file of its own.
Task<bool> LocalVolume::probe_page_cache() {
  const auto get_directory = [](const std::string& path) { return std::filesystem::path(path).parent_path(); };
  if (get_directory(config_.path) == get_directory(config_.state_path)) co_return surviving_memory_.has_page_cache;
  if (!file_.is_open() || file_.get_attributes().is_block_device) co_return true;
  const std::string probe_path = config_.path + ".cached";
  if (co_await run_job(file_.get_jobs(), [file_system = &runtime_.get_file_system(), probe_path] {
        return is_foreign_file(*file_system, probe_path);
      })) {
    spdlog::warn("cache_probe_unavailable volume={}: path={} is another program's file", get_name(), probe_path);
    co_return true;
  }
  cache_probe_ = co_await open_log_file(runtime_, probe_path, sizeof(bool));
  if (!cache_probe_) co_return true;
  co_return co_await run_job(file_.get_jobs(), [probe = cache_probe_] {
    std::array<uint8_t, 1> content{};
    probe->read(0, content);
    probe->write(0, std::array<uint8_t, 1>{1});
    return content[0] != 0;
  });
}

Task<Status> LocalVolume::check_deferred_log() {
  if (get_state().deferred_log_id() == 0 || surviving_memory_.has_runtime_directory) co_return Status();
  if (surviving_memory_.is_known) {
    // On a disk that has lost its cache, the log can be any earlier version.
    if (auto log_file = co_await open_deferred_log()) discard_deferred_writes(*log_file);
    co_return Status();
  }
  const std::string path = fmt::format("{}/{}.deferred", runtime_directory_, get_name());
  const bool is_missing = co_await run_job(runtime_, [file_system = &runtime_.get_file_system(), path] {
    return has_error_code(file_system->open_file(path, OpenMode::kExisting), ErrorCode::kNotFound);
  });
  if (is_missing) co_return Status();
  co_return make_error(ErrorCode::kIoError,
                       "{} may hold acknowledged writes, which are applied once {}.writes and runtime_directory={} are "
                       "writable",
                       path, config_.state_path, runtime_directory_);
}

Task<Status> LocalVolume::handle_lost_writes() {
  // A writeback can have failed unnoticed before a crash.
  if (file_.is_open())
    CO_RETURN_IF_ERROR(
        co_await run_job(file_.get_jobs(), [file = file_.get_handle()] { return file->check_writeback(); }));
  if (file_.get_cache_record().get_state() != CacheState::kLost || (!file_.is_open() && !store_.get_handle())) {
    co_return Status();
  }
  TIDEMARK_PROBE("splitter_lost_writes_found");
  if (file_.is_open()) {
    CO_RETURN_IF_ERROR(co_await file_.sync());
    CO_RETURN_IF_ERROR(
        co_await run_job(file_.get_jobs(), [file = file_.get_handle()] { return file->evict_cached_pages(); }));
  }
  WriteLog& log = file_.get_write_log();
  log.append_start({0, get_size()});
  log.set_first_uncommitted({});
  if (file_.get_cache_record().has_cached_acknowledgement()) {
    spdlog::error(
        "acknowledged_writes_lost volume={}: its storage has failed, or may have lost its cache, while it had "
        "unflushed writes, so its clients must restart",
        get_name());
    clients_.note_lost_writes(runtime_.generate_random());
  }
  get_state().clear_has_lost_writes();
  if (has_state()) CO_RETURN_IF_ERROR(co_await store_.persist_state());
  file_.get_cache_record().clear_loss();
  co_return Status();
}

Task<Status> LocalVolume::examine_file() {
  if (file_.is_open()) get_state().set_is_block_device(file_.get_attributes().is_block_device);
  update_required_size();
  was_stopped_cleanly_ = get_state().has_clean_stop();
  backlog_binding = get_state().clean_stop().backlog();
  trust_.resume();
  if (store_.has_loaded_invalid_slot()) trust_.note_damaged_slot();
  has_passed_examination_ = !is_refused();
  // A standby ends a stored refusal by itself, if the disk is still the one that the state describes.
  if (is_protected() && (trust_.get_state() != TrustState::kRefused || is_overwritable(get_state()))) {
    CO_ASSIGN_OR_RETURN(std::string cause, co_await evidence_.detect_stale_volume());
    has_passed_examination_ = cause.empty();
    // The evidence stays, so that the refusal ends if the right file comes back.
    if (!cause.empty()) trust_.refuse(std::move(cause));
  }
  log_refusal();
  CO_RETURN_IF_ERROR(co_await resume_clients());
  const bool has_passed = !is_refused();
  if (!is_protected() && has_passed) {
    CO_RETURN_IF_ERROR(co_await replay_deferred_writes());
    // The next start takes an empty write log for a power loss.
    file_.get_write_log().set_first_uncommitted({});
  }
  if (!is_protected() || !has_passed)
    co_return get_state().has_missing_write() ? co_await store_.persist_state() : Status();
  trust_.advance_committed_position(file_.get_write_log().get_committed_position().value_or(StreamPosition()));
  const bool has_unconfirmed_marks = store_.get_intents().has_marks() && !evidence_.has_confirmed_marked_content() &&
                                     (was_stopped_cleanly_ || !file_.get_write_log().list_uncommitted_extents());
  if (has_unconfirmed_marks) record_unconfirmed_marks();
  recover_backlog();
  // The marks of a stored backlog precede every sync session, so they need no repair.
  trust_.start(evidence_.note_start(), store_.get_intents().has_marks() && backlog_binding.manifest_id() == 0);
  CO_RETURN_IF_ERROR(co_await replay_deferred_writes());
  co_return co_await store_.persist_state();
}

// It applies in every mode, because only a finished repair makes the resync unnecessary.
void LocalVolume::record_unconfirmed_marks() {
  trust_.note_unconfirmed_marks();
  // A stored backlog with every write replaces the resync, and the comparison then checks the marked blocks too.
  if (!backlog_binding.has_every_write()) get_state().set_may_lack_committed_writes(true);
  // The marks of a stop are a backlog, which differs from the recovery site as an old disk does. Every large backlog of
  // a block device is unconfirmed, so it counts only if the stream can have clients' writes to lose.
  const bool has_protected_writes = trust_.get_baseline() != TrustState::kNew && !get_state().group().is_standby();
  if (was_stopped_cleanly_ ? !get_state().is_block_device() || has_protected_writes : !surviving_memory_.has_page_cache)
    get_state().set_has_lost_cache(true);
}

// Also for an unprotected or refused volume, because only the first start after a power loss can detect it.
Task<Status> LocalVolume::resume_clients() {
  if (!has_state()) co_return Status();
  // Nothing else makes writes synced. A release before 0.7.0 keeps the field without updating it.
  if (!config_.is_write_through && get_state().group().mode() == pb::MODE_ASYNC) get_state().clear_syncs_every_write();
  syncs_every_write_ = get_state().syncs_every_write();
  const bool has_new_generation = clients_.resume(
      {.may_have_lost_writes = !was_stopped_cleanly_ && !surviving_memory_.has_page_cache && !syncs_every_write_,
       .was_stopped_cleanly = was_stopped_cleanly_,
       .random_id = runtime_.generate_random()});
  if (config_.is_write_through && !is_refused()) set_sync_policy(true);
  const bool has_outdated_claim = store_.may_claim_synced_writes() && !get_state().syncs_every_write();
  co_return has_new_generation || has_outdated_claim ? co_await store_.persist_state() : Status();
}

Task<std::unique_ptr<VolatileFile>> LocalVolume::open_deferred_log() {
  return open_log_file(runtime_, fmt::format("{}/{}.deferred", runtime_directory_, get_name()), kDeferredWriteLogBytes);
}

// No later write overlaps one in the log, so applying them again is harmless.
Task<Status> LocalVolume::replay_deferred_writes() {
  if (get_state().deferred_log_id() == 0) co_return Status();
  std::optional<std::vector<LocalWrite>> writes;
  if (const std::unique_ptr<VolatileFile> log_file = co_await open_deferred_log()) {
    writes = list_deferred_writes(*log_file, get_state().deferred_log_id());
  }
  // Otherwise the host has lost power.
  const bool is_loss_unexpected =
      surviving_memory_.has_page_cache || surviving_memory_.has_runtime_directory || !surviving_memory_.is_known;
  if (writes && !writes->empty() && !is_protected()) {
    CO_ASSIGN_OR_RETURN(const bool is_same_disk, co_await evidence_.matches_write_log());
    if (!is_same_disk) writes.reset();
  }
  if (!writes && is_loss_unexpected) {
    spdlog::error(
        "deferred_writes_lost volume={}: runtime_directory={} did not outlast the process, or the disk may be another "
        "one, so the last unflushed writes may be lost, and the volume's clients must restart",
        get_name(), runtime_directory_);
    clients_.note_lost_writes(runtime_.generate_random());
  }
  for (const LocalWrite& write : writes.value_or(std::vector<LocalWrite>())) {
    TIDEMARK_PROBE("splitter_deferred_write_replayed");
    CO_RETURN_IF_ERROR(co_await (is_protected() ? mark_and_write(write) : file_.write(write)));
    if (recovered_backlog_) recovered_backlog_->add(expand_to_blocks(write.extent));
    evidence_.note_write(write);
  }
  if (recovered_backlog_) recovered_backlog_->clip({0, get_size()});
  get_state().clear_deferred_log_id();
  co_return co_await store_.persist_state();
}

}  // namespace tidemark::splitter
