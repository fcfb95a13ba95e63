#include "recovery/storage/copy_store.h"

#include <ranges>

#include "base/log.h"
#include "control/disk_reserve.h"
#include "journal/damaged_tail.h"
#include "journal/journal_cache.h"
#include "journal/repair.h"
#include "journal/unopened_repair.h"
#include "protocol/stream_summary.h"
#include "recovery/copy_query.h"
#include "recovery/storage/copy_directory.h"
#include "recovery/storage/copy_state_file.h"

namespace tidemark {
namespace {

constexpr Duration kErrorEventInterval = 1min;
// A rebuild keeps the old data if this multiple of its size is available.
constexpr uint64_t kRebuildSpaceFactor = 2;
// After this many I/O errors, each within the interval of the one before, a disk that accepts writes is taken to have
// unreadable sectors.
constexpr int kRecurringErrorCount = 3;
constexpr Duration kRecurringErrorInterval = 5min;

Result<uint64_t> measure_journal_bytes(FileSystem& file_system, const std::string& directory) {
  const std::string path = CopyFiles::get_journal_directory(directory);
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(path));
  uint64_t total_bytes = 0;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const auto file, file_system.open_file(fmt::format("{}/{}", path, name), OpenMode::kExisting));
    ASSIGN_OR_RETURN(const FileAttributes attributes, file->get_attributes());
    total_bytes += attributes.allocated_bytes;
  }
  return total_bytes;
}

}  // namespace

CopyStore::CopyStore(CopyContext& context, std::string directory)
    : context_(context), directory_(std::move(directory)) {}

Status CopyStore::check_ready() const {
  if (is_ready()) return {};
  return make_error(ErrorCode::kUnavailable, "the copy on appliance={} is not usable: {}",
                    context_.get_appliance_name(), failure_ ? failure_->message : "it has no data");
}

bool CopyStore::is_only_member() const {
  return std::ranges::equal(context_.get_copy_set()->in_sync(), std::array{context_.get_appliance_name()});
}

void CopyStore::update_sector_masking() {
  // Any other copy is rebuilt instead.
  context_.resources.journal_cache->set_masks_unreadable_sectors(directory_,
                                                                 has_unreadable_sectors() && is_only_member());
}

void CopyStore::record_disk_error(const Error& error) {
  if (context_.get_time() >= next_error_event_time_) {
    next_error_event_time_ = context_.get_time() + kErrorEventInterval;
    context_.record_event("copy_disk_error", error.message);
  }
  if (error.code == ErrorCode::kNoSpace) context_.resources.has_write_lacked_space = true;
  if (error.code != ErrorCode::kIoError) return;
  if (context_.get_time() - std::exchange(io_error_time_, context_.get_time()) > kRecurringErrorInterval)
    io_error_count_ = 0;
  ++io_error_count_;
  update_sector_masking();
}

void CopyStore::handle_read_error(Error error) {
  if (is_only_member()) return record_disk_error(error);
  close(std::move(error));
}

void CopyStore::close(Error error) {
  TIDEMARK_PROBE("copy_closed_by_disk_error");
  record_disk_error(error);
  failure_ = std::move(error);
  queued_batches_.clear();
  context_.control_changed.notify_all();
  context_.log_changed.notify_all();
  context_.report_state.mark_changed();
}

Status CopyStore::close_on_error(Status status) {
  if (status) return {};
  if (status.error().code != ErrorCode::kUnavailable) close(status.error());
  return check_ready();
}

void CopyStore::mark_damaged(Error error) {
  if (damage_) return;
  TIDEMARK_PROBE("copy_damaged_beyond_repair");
  context_.record_event("copy_damaged", error.message);
  damage_ = std::move(error);
  context_.control_changed.notify_all();
  context_.report_state.mark_changed();
}

Task<Status> CopyStore::replace_contents(std::function<Result<Contents>(FileSystem&)> load) {
  co_return co_await run_in_scope(tasks_, run_replacement(std::move(load)));
}

Task<Status> CopyStore::run_replacement(std::function<Result<Contents>(FileSystem&)> load) {
  while (append_start_time_) co_await context_.log_changed.wait();
  const auto reservation = co_await access_.acquire(kExclusiveAccess);
  state_.Clear();
  context_.resources.copy_space_needs.erase(context_.identity.stream_id);
  unfinished_snapshot_.Clear();
  update_sector_masking();
  Result<Contents> contents = co_await run_job(
      context_.runtime, [&file_system = context_.runtime.get_file_system(), load = std::move(load),
                         files = std::move(files_), receiver = std::move(snapshot_receiver_)]() mutable {
        files.reset();
        receiver.reset();
        return load(file_system);
      });
  if (!contents) {
    close(contents.error());
    co_return check_ready();
  }
  failure_.reset();
  damage_.reset();
  if (contents->open_error != open_error_ && !contents->open_error.empty()) {
    TIDEMARK_PROBE("copy_corrupt_at_open");
    context_.record_event("copy_damaged", contents->open_error);
  }
  open_error_ = std::move(contents->open_error);
  intact_progress_ = std::move(contents->intact_progress);
  state_ = std::move(contents->state);
  files_ = std::move(contents->files);
  has_previous_copy_ = contents->has_previous_copy;
  unfinished_snapshot_ = std::move(contents->unfinished_snapshot);
  snapshot_receiver_ = std::move(contents->snapshot_receiver);
  overlay_version_ = state_.overlay_version();
  load_tail();
  context_.report_state.mark_changed();
  co_return Status();
}

void CopyStore::load_tail() {
  tail_ = files_ ? files_->get_journal().get_summary() : pb::StreamSummary();
  durable_position_ = get_tail_position();
  durable_gsn_ = from_proto(tail_.highest_gsn());
  committed_gsn_ = {};
}

Task<Status> CopyStore::open(bool discards_damaged_tail) {
  const auto load = [discards_damaged_tail, directory = directory_, cache = context_.resources.journal_cache,
                     has_recurring_errors = has_unreadable_sectors()](FileSystem& file_system) -> Result<Contents> {
    RETURN_IF_ERROR(restore_previous_copy(file_system, directory));
    Result<pb::StoredCopyState> state = read_copy_state(file_system, directory);
    if (has_error_code(state, ErrorCode::kNotFound)) {
      return Contents{.unfinished_snapshot = SnapshotReceiver::read_source(file_system, directory)};
    }
    if (has_error_code(state, ErrorCode::kCorruption)) return Contents{.open_error = state.error().message};
    RETURN_IF_ERROR(state);
    // After a kill or a failed sync, the state may be only in the page cache, and its view is about to be checkpointed.
    RETURN_IF_ERROR(write_copy_state(file_system, directory, *state));
    // So may its directory entry, after an interrupted creation.
    RETURN_IF_ERROR(file_system.sync_directory(directory));
    const journal::Directory journal_directory{file_system, cache, CopyFiles::get_journal_directory(directory)};
    if (discards_damaged_tail) RETURN_IF_ERROR(journal::discard_damaged_tail(journal_directory));
    auto files = CopyFiles::open(file_system, directory, cache, state->overlay_version());
    if (files) return Contents{*std::move(state), *std::move(files)};
    const auto is_damage = [&](const Error& error) {
      return error.code == ErrorCode::kCorruption || error.code == ErrorCode::kNotFound ||
             (error.code == ErrorCode::kIoError && has_recurring_errors);
    };
    if (!is_damage(files.error())) return std::unexpected(files.error());
    Contents contents{.open_error = files.error().message};
    const auto intact_position = journal::find_intact_position(journal_directory);
    if (!intact_position && !is_damage(intact_position.error())) return std::unexpected(intact_position.error());
    if (intact_position && *intact_position) {
      contents.intact_progress.set_history_id(state->history_id());
      *contents.intact_progress.mutable_position() = to_proto(**intact_position);
    }
    return contents;
  };
  return replace_contents(load);
}

bool CopyStore::has_unreadable_sectors() const {
  return io_error_count_ >= kRecurringErrorCount && context_.get_time() - io_error_time_ <= kRecurringErrorInterval;
}

Gsn CopyStore::find_unreadable_log_gsn(StreamPosition after) const {
  if (!is_ready() || has_index_damage()) return {};
  const std::optional<std::string> request = files_->get_journal().get_repair_request();
  if (!request || journal::is_record_request(*request)) return {};
  const std::vector<TrimCandidate> candidates = files_->get_journal().get_usage().candidates;
  const auto candidate = std::ranges::upper_bound(candidates, after, {}, &TrimCandidate::last_position);
  return candidate == candidates.end() ? Gsn() : candidate->last_gsn;
}

Status CopyStore::check_generation_is_known() const {
  const uint32_t generation = context_.get_group_spec()->generation();
  const uint32_t stored_generation = get_generation(durable_position_.epoch);
  if (stored_generation <= generation) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "the copy has generation={}, but etcd has only generation={}; start the recovery site's etcd on its current data",
      stored_generation, generation);
}

Status CopyStore::check_mirror_is_recent() const {
  const uint64_t view = context_.get_copy_set()->view();
  if (state_.view() <= view) return check_generation_is_known();
  return make_error(
      ErrorCode::kUnavailable,
      "the copy has view={}, but etcd has only view={}; start the recovery site's etcd on its current data",
      state_.view(), view);
}

Task<Status> CopyStore::drain() {
  while (append_start_time_) co_await context_.log_changed.wait();
  co_await access_.acquire(kExclusiveAccess);
  co_return is_closed() ? check_ready() : Status();
}

Task<Status> CopyStore::erase() {
  return replace_contents([directory = directory_](FileSystem& file_system) -> Result<Contents> {
    RETURN_IF_ERROR(remove_copy(file_system, directory));
    return Contents();
  });
}

Task<Status> CopyStore::abandon(std::string suffix) {
  return replace_contents(
      [directory = directory_, suffix = std::move(suffix)](FileSystem& file_system) -> Result<Contents> {
        RETURN_IF_ERROR(append_copy_suffix(file_system, directory, suffix));
        return Contents();
      });
}

bool CopyStore::must_restart_snapshot() const {
  const auto [total_bytes, available_bytes] = context_.resources.disk_space;
  return may_snapshot_have_garbage_ &&
         (context_.resources.is_disk_full ||
          available_bytes + context_.resources.space_needs.reclaimable_bytes < get_pin_reserve_bytes(total_bytes));
}

Task<Result<std::string>> CopyStore::begin_snapshot(pb::Replicate::BeginRebuild request) {
  if (request.base() == pb::Replicate::BeginRebuild::BASE_UNFINISHED_SNAPSHOT && must_restart_snapshot()) {
    request.set_base(pb::Replicate::BeginRebuild::BASE_NONE);
  }
  if (request.base() != pb::Replicate::BeginRebuild::BASE_UNFINISHED_SNAPSHOT) {
    may_snapshot_have_garbage_ = request.base() == pb::Replicate::BeginRebuild::BASE_OWN_LAYERS;
  }
  bool keeps_previous = is_ready() && !has_previous_copy_;
  // An incremental rebuild shares its files with the previous copy.
  if (keeps_previous && request.base() != pb::Replicate::BeginRebuild::BASE_OWN_LAYERS) {
    const JournalUsage usage = files_->get_journal().get_usage();
    const uint64_t used_bytes = usage.log_bytes + usage.replica_bytes + usage.pin_bytes + files_->get_overlay_bytes();
    keeps_previous = context_.resources.disk_space.available_bytes >= kRebuildSpaceFactor * used_bytes;
  }
  const auto load = [request, keeps_open_copy = keeps_previous, had_previous_copy = has_previous_copy_,
                     has_open_error = !open_error_.empty(),
                     available_bytes = context_.resources.disk_space.available_bytes,
                     directory = directory_](FileSystem& file_system) -> Result<Contents> {
    bool keeps_previous = keeps_open_copy;
    // The source may yet find damage that only this copy can repair.
    if (has_open_error && read_copy_state(file_system, directory)) {
      const Result<uint64_t> used_bytes = measure_journal_bytes(file_system, directory);
      keeps_previous = used_bytes && available_bytes >= kRebuildSpaceFactor * *used_bytes;
    }
    auto receiver = std::make_shared<SnapshotReceiver>(file_system, directory);
    RETURN_IF_ERROR(receiver->begin(request, keeps_previous));
    return Contents{.has_previous_copy = had_previous_copy || keeps_previous,
                    .unfinished_snapshot = request.source(),
                    .snapshot_receiver = std::move(receiver)};
  };
  CO_RETURN_IF_ERROR(co_await replace_contents(load));
  if (!snapshot_receiver_) co_return make_error(ErrorCode::kUnavailable, "the copy was reopened during its rebuild");
  co_return snapshot_receiver_->get_resume_token();
}

Task<Status> CopyStore::discard_previous_copy() { co_return co_await run_in_scope(tasks_, invalidate_previous_copy()); }

Task<Status> CopyStore::invalidate_previous_copy() {
  const auto access = co_await acquire_shared_access();
  const auto lock = co_await previous_copy_mutex_.acquire();
  if (!has_previous_copy_) co_return Status();
  const Status status = co_await run_job(
      context_.runtime, [&file_system = context_.runtime.get_file_system(), path = directory_ + kPreviousCopySuffix] {
        return invalidate_copy_directory(file_system, path);
      });
  CO_RETURN_IF_ERROR(close_on_error(status));
  has_previous_copy_ = false;
  tasks_.spawn(remove_previous_copy());
  co_return Status();
}

// It can take longer than commits wait for a backup. After a failure, the next `open` repeats it.
Task<> CopyStore::remove_previous_copy() {
  const auto access = co_await acquire_shared_access();
  if (has_previous_copy_) co_return;  // Another rebuild has begun.
  std::ignore = co_await run_job(
      context_.runtime, [&file_system = context_.runtime.get_file_system(), path = directory_ + kPreviousCopySuffix] {
        return remove_copy_directory(file_system, path);
      });
}

Task<Result<Buffer>> CopyStore::query_previous_copy(pb::QueryCopy query) {
  co_return co_await run_in_scope(tasks_, run_previous_copy_query(std::move(query)));
}

Task<Result<Buffer>> CopyStore::run_previous_copy_query(pb::QueryCopy query) {
  const auto access = co_await acquire_shared_access();
  const auto lock = co_await previous_copy_mutex_.acquire();
  if (!has_previous_copy_) co_return make_error(ErrorCode::kUnavailable, "the rebuild has just ended");
  TIDEMARK_PROBE("copy_previous_queried");
  co_return co_await run_job(
      context_.runtime,
      [&file_system = context_.runtime.get_file_system(), directory = directory_ + kPreviousCopySuffix,
       cache = context_.resources.journal_cache, query = std::move(query)]() -> Result<Buffer> {
        ASSIGN_OR_RETURN(const pb::StoredCopyState state, read_copy_state(file_system, directory));
        if (state.history_id() != query.history_id())
          return make_error(ErrorCode::kNotFound, "the copy has another history");
        const auto files = CopyFiles::open(file_system, directory, cache, state.overlay_version());
        if (files) return execute_query(**files, query);
        if (!query.has_repair_request()) return make_error(ErrorCode::kUnavailable, "{}", files.error().message);
        Result<Buffer> data = journal::read_unopened_repair_data(
            file_system, CopyFiles::get_journal_directory(directory), query.repair_request());
        // Another failure may be transient, so it does not show that the data is absent.
        if (!data && data.error().code != ErrorCode::kCorruption) data.error().code = ErrorCode::kUnavailable;
        return data;
      });
}

Task<Status> CopyStore::run_snapshot_job(std::function<Status(SnapshotReceiver&)> function) {
  const auto reservation = co_await access_.acquire(kExclusiveAccess);
  if (!snapshot_receiver_) co_return make_error(ErrorCode::kFailedPrecondition, "no snapshot is being received");
  co_return co_await run_job(context_.runtime, [function = std::move(function), receiver = snapshot_receiver_] {
    return function(*receiver);
  });
}

Task<Status> CopyStore::write_snapshot_chunk(pb::Replicate::SnapshotChunk header, Buffer chunk) {
  if (snapshot_receiver_) may_snapshot_have_garbage_ |= snapshot_receiver_->may_have_garbage();
  if (must_restart_snapshot()) {
    co_return make_error(ErrorCode::kUnavailable, "superseded records on appliance={} leave no room for the snapshot",
                         context_.get_appliance_name());
  }
  if (snapshot_receiver_ && header.has_source()) unfinished_snapshot_ = header.source();
  auto write_chunk = [header = std::move(header), chunk = std::move(chunk)](SnapshotReceiver& receiver) {
    return receiver.write_chunk(header, chunk);
  };
  co_return co_await run_in_scope(tasks_, run_snapshot_job(std::move(write_chunk)));
}

Task<Status> CopyStore::finish_creation(uint64_t history_id) {
  if (snapshot_receiver_)
    CO_RETURN_IF_ERROR(co_await run_in_scope(tasks_, run_snapshot_job(&SnapshotReceiver::finish)));
  lacks_revert_target_ = false;
  io_error_count_ = 0;
  co_return co_await replace_contents(
      [history_id, has_previous_copy = has_previous_copy_, directory = directory_,
       cache = context_.resources.journal_cache](FileSystem& file_system) -> Result<Contents> {
        Contents contents{.has_previous_copy = has_previous_copy};
        contents.state.set_history_id(history_id);
        RETURN_IF_ERROR(file_system.create_directories(CopyFiles::get_journal_directory(directory)));
        ASSIGN_OR_RETURN(contents.files, CopyFiles::open(file_system, directory, cache, 0));
        RETURN_IF_ERROR(write_copy_state(file_system, directory, contents.state));
        RETURN_IF_ERROR(file_system.sync_directory(directory));
        return contents;
      });
}

Status CopyStore::append(Batch batch) {
  RETURN_IF_ERROR(check_ready());
  RETURN_IF_ERROR(validate_next_batch(tail_, batch));
  apply_batch(tail_, batch);
  context_.resources.throughput.record_bytes(context_.get_time(), batch.get_bytes().size());
  queued_batches_.push_back(std::move(batch));
  if (!append_start_time_) tasks_.spawn(write_batches());
  return {};
}

Task<> CopyStore::write_batches() {
  while (!queued_batches_.empty()) {
    append_start_time_ = context_.get_time();
    const StreamPosition position = get_tail_position();
    const Gsn gsn = from_proto(tail_.highest_gsn());
    context_.resources.disk_latency.begin_request(*append_start_time_);
    const Status status = co_await run_shared_job([batches = std::exchange(queued_batches_, {})](CopyFiles& files) {
      return files.get_journal().append(batches);
    });
    append_status_ = status;
    append_end_time_ = context_.get_time();
    context_.resources.disk_latency.end_request(*append_start_time_, append_end_time_);
    if (!status) {
      if (status.error().code == ErrorCode::kTrimmed) lacks_revert_target_ = true;
      close(status.error());
      break;
    }
    const Duration latency = context_.get_time() - *append_start_time_;
    context_.resources.disk_scheduler.record_latency(context_.get_time(), latency);
    durable_position_ = position;
    durable_gsn_ = gsn;
    context_.log_changed.notify_all();
  }
  append_start_time_.reset();
}

Task<Status> CopyStore::wait_for_appends() {
  const StreamPosition position = get_tail_position();
  while (!is_closed() && durable_position_ < position) co_await context_.log_changed.wait();
  co_return is_closed() ? check_ready() : Status();
}

Status CopyStore::check_writable() const {
  RETURN_IF_ERROR(context_.resources.disk_probe.check_writable());
  if (!append_start_time_ || context_.get_time() - *append_start_time_ <= kDiskWriteTimeout) return {};
  return make_error(ErrorCode::kUnavailable, "its disk has not completed an append for over {}",
                    format_duration(kDiskWriteTimeout));
}

Status CopyStore::get_recent_append_status() const {
  return context_.get_time() - append_end_time_ <= kDiskWriteTimeout ? append_status_ : Status();
}

void CopyStore::set_held_position(const std::string& backup, std::optional<StreamPosition> position) {
  const std::optional<StreamPosition> previous_position = get_held_position();
  held_positions_.erase(backup);
  if (position) held_positions_[backup] = *position;
  if (get_held_position() == previous_position) return;
  if (files_) files_->get_journal().set_held_position(get_held_position());
  context_.log_changed.notify_all();
}

std::optional<StreamPosition> CopyStore::get_held_position() const {
  if (held_positions_.empty()) return std::nullopt;
  return std::ranges::min(std::views::values(held_positions_));
}

void CopyStore::trim_tail(Gsn trim_point) { trim_summary(tail_, trim_point); }

Task<Status> CopyStore::truncate(StreamPosition last) { co_return co_await run_in_scope(tasks_, run_truncation(last)); }

Task<Status> CopyStore::run_truncation(StreamPosition last) {
  const auto reservation = co_await access_.acquire(kExclusiveAccess);
  CO_RETURN_IF_ERROR(check_ready());
  const Status status =
      co_await run_job(context_.runtime, [files = files_, last] { return files->get_journal().truncate(last); });
  load_tail();
  if (has_error_code(status, ErrorCode::kTrimmed) || has_error_code(status, ErrorCode::kCorruption)) co_return status;
  co_return close_on_error(status);
}

Task<Status> CopyStore::write_overlays(std::vector<OverlayWrite> writes, uint64_t version,
                                       std::vector<pb::OverlayState> states) {
  CO_RETURN_IF_ERROR(co_await change_overlays(
      [writes = std::move(writes), version, states = std::move(states)](CopyFiles& files) -> Status {
        RETURN_IF_ERROR(files.get_overlays().apply_writes(writes, version));
        for (const pb::OverlayState& state : states) files.get_overlays().apply_state(state);
        return {};
      }));
  if (version != 0) overlay_version_ = version;
  co_return Status();
}

Task<Status> CopyStore::define_overlay_version(uint64_t version) {
  CO_RETURN_IF_ERROR(co_await change_overlays([version](CopyFiles& files) -> Status {
    files.get_overlays().define_version(version);
    return {};
  }));
  overlay_version_ = version;
  co_return Status();
}

std::vector<OverlayDamage> CopyStore::list_overlay_damages() const {
  std::vector<OverlayDamage> damages =
      is_ready() ? files_->get_overlays().list_damages() : std::vector<OverlayDamage>();
  std::erase_if(damages, [this](const OverlayDamage& damage) {
    return !context_.find_overlay_id(damage.state.id().image_id(), 0);
  });
  return damages;
}

Task<Status> CopyStore::persist_state(uint64_t view) {
  pb::StoredCopyState state = state_;
  state.set_view(view);
  state.set_salvage_view(std::max(state.salvage_view(), context_.get_copy_set()->salvage_view()));
  state.set_overlay_version(overlay_version_);
  CO_RETURN_IF_ERROR(co_await change_overlays(
      [&file_system = context_.runtime.get_file_system(), directory = directory_, state](CopyFiles& files) -> Status {
        RETURN_IF_ERROR(files.get_overlays().flush());
        return write_copy_state(file_system, directory, state);
      }));
  state_ = std::move(state);
  co_return Status();
}

Task<Status> CopyStore::change_overlays(std::function<Status(CopyFiles&)> change) {
  co_return co_await run_in_scope(tasks_, run_overlay_change(std::move(change)));
}

Task<Status> CopyStore::run_overlay_change(std::function<Status(CopyFiles&)> change) {
  co_return close_on_error(co_await run_shared_job(std::move(change)));
}

void CopyStore::record_image_commit(const std::string& image_id, uint64_t version) {
  if (!committed_image_versions_.contains(image_id)) {
    std::erase_if(committed_image_versions_,
                  [this](const auto& entry) { return !context_.find_overlay_id(entry.first, 0); });
  }
  uint64_t& committed_version = committed_image_versions_[image_id];
  committed_version = std::max(committed_version, version);
  context_.commit_marker.record_overlay_commit(version);
}

pb::CopyProgress CopyStore::get_progress() const {
  pb::CopyProgress progress;
  progress.set_history_id(state_.history_id());
  progress.set_view(state_.view());
  *progress.mutable_position() = to_proto(durable_position_);
  progress.set_overlay_version(state_.overlay_version());
  return progress;
}

Task<Result<Buffer>> CopyStore::run_query(pb::QueryCopy query) {
  const auto execute = [query](CopyFiles& files) { return execute_query(files, query); };
  Result<Buffer> result = co_await run_with_files(execute);
  if (has_error_code(result, ErrorCode::kCorruption) && !query.has_repair_request() && !query.has_read_overlay()) {
    context_.log_changed.notify_all();
    // Maintenance repairs the damage that has been recorded. Any other needs a rebuild.
    const auto is_repairable = [this] {
      return has_repair_request() || has_index_damage() ||
             (is_ready() && !files_->get_overlays().list_damages().empty());
    };
    if (!is_repairable()) result = co_await run_with_files(execute);
    if (has_error_code(result, ErrorCode::kCorruption) && !is_repairable()) mark_damaged(result.error());
  }
  // An overlay is deleted only after the mirror has lost its image, so this check follows the read.
  const std::string& image_id = get_queried_image_id(query);
  if (!image_id.empty()) CO_RETURN_IF_ERROR(context_.find_overlay_id(image_id, 0));
  co_return result;
}

bool CopyStore::has_repair_request() const { return is_ready() && files_->get_journal().get_repair_request(); }

}  // namespace tidemark
