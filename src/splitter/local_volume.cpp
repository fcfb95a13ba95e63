#include "splitter/local_volume.h"

#include <filesystem>

#include "base/log.h"
#include "splitter/resync/dirty_blocks.h"
#include "splitter/standby/standby_state.h"
#include "splitter/volume_state/replaced_blocks.h"
#include "splitter/write_path/deferred_write_log.h"

namespace tidemark::splitter {
namespace {

VolumeConfig apply_default_state_path(VolumeConfig config) {
  if (config.state_path.empty()) config.state_path = config.path + ".tidemark";
  return config;
}

std::string describe_recovery_copy(const pb::VolumeState& state) {
  const pb::VolumeState::Trust& trust = state.trust();
  const bool is_withdrawn = trust.points() == pb::VolumeState::Trust::POINTS_INVALID ||
                            trust.points() == pb::VolumeState::Trust::POINTS_WITHDRAWN;
  if (!is_withdrawn) return "The recovery copy is untouched";
  return fmt::format("The points up to point={} are untouched, and later ones are withdrawn",
                     from_proto(trust.comparison().last_trusted_gsn()));
}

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

// Blocks. The probe of the page cache has the header of a volatile file and one byte, or is empty after a power loss.
bool is_foreign_file(FileSystem& file_system, const std::string& probe_path) {
  constexpr uint64_t kProbeBytes = 65;
  const auto file = file_system.open_file(probe_path, OpenMode::kExisting);
  const uint64_t size_bytes = file ? (*file)->get_size().value_or(0) : 0;
  return size_bytes != 0 && size_bytes != kProbeBytes;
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

Task<> store_state_in_background(LocalVolume& volume) {
  const Status status = co_await volume.get_store().persist_state();
  if (!status) spdlog::error("state_store_failed volume={} error={}", volume.get_name(), status.error().message);
}

}  // namespace

LocalVolume::LocalVolume(Runtime& runtime, VolumeConfig config, std::string host, std::string runtime_directory,
                         const std::string& data_directory, std::shared_ptr<IntentPolicy> policy)
    : runtime_(runtime),
      config_(apply_default_state_path(std::move(config))),
      host_(std::move(host)),
      runtime_directory_(std::move(runtime_directory)),
      file_(runtime, config_.path),
      store_(runtime, config_.state_path, std::move(policy)),
      remote_client_record_(runtime, fmt::format("{}/remote-clients/{}", data_directory, config_.name)),
      evidence_(runtime, file_, store_),
      trust_(store_.get_state()) {}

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

Task<> LocalVolume::close() {
  is_closed_ = true;
  // Clients that reconnect reach the volume that replaces this one.
  clients_.get_connections().close_connections();
  co_await file_.close();
  cache_probe_.reset();
  co_await store_.close();
}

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
    tasks_.spawn(store_state_in_background(*this));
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
  tasks_.spawn(store_state_in_background(*this));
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

void LocalVolume::update_required_size() {
  if (file_.is_open()) file_.get_handle()->require_size(std::min(get_size(), file_.get_attributes().size_bytes));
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

void LocalVolume::change_sync_policy(bool syncs_every_write) {
  syncs_every_write_ = syncs_every_write;
  ++sync_policy_change_count_;
  if (syncs_every_write) {
    tasks_.spawn(record_synced_writes(sync_policy_change_count_));
  } else if (get_state().syncs_every_write()) {
    get_state().clear_syncs_every_write();
    tasks_.spawn(store_state_in_background(*this));
  }
}

Task<> LocalVolume::record_synced_writes(uint64_t policy_change_count) {
  if (!file_.is_open()) co_return;
  const Status synced = co_await file_.sync();
  if (!synced || policy_change_count != sync_policy_change_count_) co_return;
  get_state().set_syncs_every_write(true);
  if (has_state()) co_await store_state_in_background(*this);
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

void LocalVolume::recover_backlog() {
  WriteLog& log = file_.get_write_log();
  ExtentSet backlog = store_.get_intents().get_marked_extents();
  if (const std::optional<ExtentSet> uncommitted = log.list_uncommitted_extents()) {
    TIDEMARK_PROBE("splitter_uncommitted_extents_recovered");
    ExtentSet committed = backlog;
    for (const Extent extent : uncommitted->list_extents()) committed.remove(expand_to_blocks(extent));
    backlog.remove(committed);
  }
  UncommittedExtents& ring = log.get_uncommitted_extents();
  ring.restart(runtime_.generate_random());
  const UncommittedExtents::Position first = ring.get_position();
  for (const Extent extent : backlog.list_extents()) ring.append_extent(extent);
  log.set_first_uncommitted(first);
  recovered_backlog_ = std::move(backlog);
}

ExtentSet LocalVolume::take_initial_backlog() {
  return recovered_backlog_ ? *std::exchange(recovered_backlog_, {}) : store_.get_intents().get_marked_extents();
}

void LocalVolume::mark_backlog(Extent extent) {
  backlog_binding.clear_has_every_write();
  file_.get_write_log().get_uncommitted_extents().append_extent(extent);
  store_.get_intents().mark_backlog(extent);
}

void LocalVolume::protect(const pb::GroupRecord& group, StreamId stream_id, VolumeId volume_id, uint64_t size_bytes) {
  // Clients may have cached the content of another disk, or of a restore generation that a lost state file named.
  if (!has_state() || trust_.get_state() == TrustState::kRefused) {
    clients_.begin_restore_generation(runtime_.generate_random());
  }
  get_state().clear_deferred_log_id();
  pb::VolumeState state = trust_.protect();
  state.set_volume_name(get_name());
  state.set_is_block_device(file_.get_attributes().is_block_device);
  *state.mutable_group() = group;
  if (group.is_standby() && get_state().standby().group() == group.name())
    *state.mutable_standby() = get_state().standby();
  state.set_stream_id(stream_id);
  state.set_volume_id(volume_id);
  state.set_size_bytes(file_.is_open() ? std::min(size_bytes, get_size()) : size_bytes);
  store_.reset(std::move(state));
  evidence_.reset_write_log();
  recover_backlog();
  update_required_size();
}

uint32_t LocalVolume::get_sector_bytes() const {
  if (!is_protected() && config_.sector_bytes != 0) return config_.sector_bytes;
  return has_state() ? get_state().sector_bytes() : file_.get_attributes().sector_bytes;
}

void LocalVolume::unprotect() {
  backlog_binding.Clear();
  is_evidence_discard_pending_ = false;
  set_sync_policy(config_.is_write_through);
  const uint32_t sector_bytes = get_sector_bytes();
  if (get_state().has_standby()) trust_.refuse_standby_copy();
  pb::VolumeState state = trust_.unprotect(file_.is_open());
  if (is_overwritable(get_state())) {
    state.mutable_standby()->set_content(StandbyState::CONTENT_COPY);
    state.mutable_standby()->set_group(get_state().standby().group());
  }
  state.set_sector_bytes(sector_bytes);
  state.set_stream_id(get_state().stream_id());
  state.set_volume_id(get_state().volume_id());
  store_.reset(std::move(state));
  log_refusal();
  tasks_.spawn(store_state_in_background(*this));
}

Task<Status> LocalVolume::grow(uint64_t size_bytes) {
  if (!is_refused()) CO_RETURN_IF_ERROR(co_await run_in_scope(tasks_, file_.grow(size_bytes)));
  get_state().set_size_bytes(size_bytes);
  store_.get_intents().resize(size_bytes);
  update_required_size();
  co_return Status();
}

Error LocalVolume::get_refusal() const {
  if (is_closed_) return {ErrorCode::kIoError, fmt::format("volume={} was opened again; reconnect", get_name())};
  std::string cause = trust_.get_refusal_cause();
  if (!is_protected() && cause.empty()) {
    return {ErrorCode::kNotFound, fmt::format("volume={} has no file at {}", get_name(), config_.path)};
  }
  if (!is_protected()) {
    return {ErrorCode::kFailedPrecondition,
            fmt::format("volume={} at path={} is refused: {}, and it has left its group. Stop the splitter, restore "
                        "the file from a backup or keep it as it is, and delete state_path={}",
                        get_name(), config_.path, cause, config_.state_path)};
  }
  if (cause.empty()) cause = file_.is_open() ? "its state is not stored yet" : "the file is missing";
  if (trust_.may_lack_last_store()) cause += " (its state file was damaged, so the disk may be the current one)";
  const bool was_never_copied = get_state().trust().baseline() == pb::VolumeState::Trust::BASELINE_NEW;
  if (lacks_recovery_copy || (was_never_copied && get_state().trust().is_partly_overwritten())) {
    return {
        ErrorCode::kFailedPrecondition,
        fmt::format("volume={0} at path={1} is refused: {2}. The recovery site has no copy of it. Stop the splitter "
                    "and put an intact file or a backup in its place, or keep the file as it is. If it is then still "
                    "refused, run `tidemark volume accept {3} {0} --keep production`",
                    get_name(), config_.path, cause, get_state().group().name())};
  }
  return {
      ErrorCode::kFailedPrecondition,
      fmt::format("volume={0} at path={1} is refused as an old or replaced disk: {2}. {3}. Either stop the "
                  "splitter and put the current file back, or run `tidemark volume accept {4} {0} --keep "
                  "recovery` to overwrite the file with the recovery copy, or `--keep production` to replicate "
                  "the file as it is",
                  get_name(), config_.path, cause, describe_recovery_copy(get_state()), get_state().group().name())};
}

Error LocalVolume::describe_foreign_state() const {
  const pb::GroupRecord& group = get_state().group();
  if (group.host() == host_) {
    return {ErrorCode::kFailedPrecondition,
            fmt::format("`failback --host` has moved volume={} of group={} from host={} to another host", get_name(),
                        group.name(), host_)};
  }
  return {ErrorCode::kFailedPrecondition,
          fmt::format("volume={0} is protected in group={1} under {2}, but this is host={3}. Start it under that name. "
                      "Or, to move it, run `tidemark volume remove {1} {0}`, delete state_path={4}, restart this "
                      "splitter and run `tidemark volume add`",
                      get_name(), group.name(), group.host().empty() ? "another host's name" : "host=" + group.host(),
                      host_, config_.state_path)};
}

void LocalVolume::log_refusal() const {
  if (trust_.get_state() == TrustState::kRefused) spdlog::error("volume_refused {}", get_refusal().message);
}

Status LocalVolume::check_device_presence() const {
  if (file_.is_open() || !get_state().is_block_device()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the block device of volume={} is missing; provide a device or an empty file at path={}",
                    get_name(), config_.path);
}

Task<Status> LocalVolume::prepare_replacement() {
  const Semaphore::Reservation lock = co_await replacement_mutex_.acquire();
  CO_RETURN_IF_ERROR(co_await check_paths());
  if (!is_protected()) co_return make_error(ErrorCode::kFailedPrecondition, "volume={} has left its group", get_name());
  CO_RETURN_IF_ERROR(check_device_presence());
  if (trust_.get_state() != TrustState::kRefused && !file_.is_open()) trust_.refuse("the file was missing");
  trust_.finish_repair();
  // The refusal must outlast the evidence that caused it.
  if (is_refused() && trust_.begin_overwrite()) is_overwrite_durable_ = false;
  is_evidence_discard_pending_ = true;
  if (is_refused()) discard_replaced_evidence();
  get_state().clear_deferred_log_id();
  backlog_binding.Clear();
  store_.set_memory_only(false);
  CO_RETURN_IF_ERROR(co_await store_.persist_state());
  if (!file_.is_open()) file_.get_cache_record().clear_loss();
  CO_RETURN_IF_ERROR(co_await file_.open(OpenMode::kCreateIfMissing));
  CO_RETURN_IF_ERROR(co_await run_in_scope(tasks_, file_.grow(get_size())));
  update_required_size();
  co_return Status();
}

void LocalVolume::discard_replaced_evidence() {
  if (!std::exchange(is_evidence_discard_pending_, false)) return;
  store_.discard_content_evidence();
  evidence_.reset_write_log();
  recover_backlog();
}

Task<Status> LocalVolume::finish_replacement(Gsn gsn, uint32_t generation) {
  discard_replaced_evidence();
  CO_RETURN_IF_ERROR(co_await evidence_.finish_fingerprints());
  CO_RETURN_IF_ERROR(co_await check_paths());
  if (!is_protected()) co_return make_error(ErrorCode::kFailedPrecondition, "volume={} has left its group", get_name());
  // A write that was acknowledged earlier would be in a volume that the next start refuses again.
  is_admission_pending_ = is_refused();
  const ScopeExit restore_refusal([this] {
    if (!std::exchange(is_admission_pending_, false) || !is_protected()) return;
    if (trust_.begin_overwrite()) is_overwrite_durable_ = false;
    trust_.abandon_overwrite();
  });
  trust_.finish_replacement(gsn, generation);
  clear_cache_loss(get_state());
  const Status status = co_await store_.persist_state();
  is_admission_pending_ = !status;
  co_return status;
}

Task<Status> LocalVolume::overwrite(LocalWrite write) {
  if (!trust_.is_awaiting_repair()) {
    if (trust_.begin_overwrite() || is_evidence_discard_pending_) is_overwrite_durable_ = false;
    discard_replaced_evidence();
    if (!is_overwrite_durable_) CO_RETURN_IF_ERROR(co_await store_.persist_state());
    is_overwrite_durable_ = true;
  }
  CO_RETURN_IF_ERROR(co_await mark_and_write(write));
  evidence_.note_write(write);
  co_return Status();
}

Task<Status> LocalVolume::finish_rollback(uint64_t restore_id, Gsn committed_gsn) {
  CO_RETURN_IF_ERROR(co_await evidence_.finish_fingerprints());
  trust_.finish_rollback(restore_id, committed_gsn);
  co_return co_await store_.persist_state();
}

Task<Status> LocalVolume::mark_and_write(LocalWrite write) {
  evidence_.note_overwrite();
  const StreamId stream_id = get_state().stream_id();
  const VolumeId volume_id = get_state().volume_id();
  // A removal from the group during a wait admits client writes, which `write` must not overwrite.
  while (is_protected() && get_state().stream_id() == stream_id && get_state().volume_id() == volume_id) {
    // A cancelled restore may have left a write running.
    if (file_.must_delay_write(write)) {
      co_await file_.get_write_finished_signal().wait();
    } else if (store_.prepare_write(write.extent, write.is_zeros()) != WriteReadiness::kReady) {
      CO_RETURN_IF_ERROR(co_await store_.wait_for_readiness());
    } else {
      co_return co_await file_.write(std::move(write));
    }
  }
  co_return make_error(ErrorCode::kFailedPrecondition, "volume={} has left its group", get_name());
}

Task<Status> LocalVolume::record_clean_stop() {
  if (!file_.is_open() || is_closed_) co_return Status();
  // A write or resize that outlived its caller would change the recorded attributes.
  co_await tasks_.wait_until_empty();
  co_await file_.wait_for_current_writes();
  const Status synced = co_await file_.sync();
  co_await inspect_storage();
  co_await tasks_.wait_until_empty();
  CO_RETURN_IF_ERROR(synced);
  if (is_protected() && !is_refused()) {
    CO_RETURN_IF_ERROR(co_await evidence_.note_clean_stop());
    *get_state().mutable_clean_stop()->mutable_backlog() = backlog_binding;
  } else if (!is_protected() && has_state() && !is_refused() && clients_.get_remote_run_id() != 0) {
    // Without a group, the next start does not learn that this stop was clean.
    if (const auto token = clients_.begin_remote_sync()) clients_.note_remote_sync(*token);
  } else {
    co_return Status();
  }
  co_return co_await store_.persist_state();
}

}  // namespace tidemark::splitter
