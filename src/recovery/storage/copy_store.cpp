#include "recovery/storage/copy_store.h"

#include <ranges>

#include "base/log.h"
#include "control/catalog/site_epoch.h"
#include "control/disk_reserve.h"
#include "journal/integrity/repair.h"
#include "journal/journal_cache.h"
#include "journal/log/damaged_tail.h"
#include "protocol/stream_summary.h"
#include "recovery/copy_query.h"
#include "recovery/legacy/conversions.h"
#include "recovery/storage/copy_directory.h"
#include "recovery/storage/copy_state_file.h"

namespace tidemark {
namespace {

// A larger append takes longer than passing it to a worker thread, on any disk.
constexpr uint64_t kSmallAppendBytes = 32 * kKibibyte;
constexpr Duration kErrorEventInterval = 1min;
constexpr Duration kSummarySampleInterval = 100ms;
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

Result<std::shared_ptr<CopyFiles>> open_new_copy(FileSystem& file_system, const std::string& directory,
                                                 const pb::StoredCopyState& state,
                                                 std::shared_ptr<JournalCache> cache) {
  RETURN_IF_ERROR(file_system.create_directories(CopyFiles::get_journal_directory(directory)));
  ASSIGN_OR_RETURN(auto files, CopyFiles::open(file_system, directory, std::move(cache)));
  RETURN_IF_ERROR(write_copy_state(file_system, directory, state));
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  return files;
}

}  // namespace

CopyStore::CopyStore(HostedCopy& copy, std::string directory) : copy_(copy), directory_(std::move(directory)) {}

Status CopyStore::check_ready() const {
  if (is_ready()) return {};
  return make_error(ErrorCode::kUnavailable, "the copy on appliance={} is not usable: {}", copy_.get_appliance_name(),
                    failure_ ? failure_->message : "it has no data");
}

bool CopyStore::is_only_member() const {
  return std::ranges::equal(copy_.get_copy_set()->in_sync(), std::array{copy_.get_appliance_name()});
}

void CopyStore::update_sector_masking() {
  // Any other copy is rebuilt instead.
  copy_.resources.journal_cache->set_masks_unreadable_sectors(directory_, has_unreadable_sectors() && is_only_member());
  // One I/O error in maintenance closes the journal, which cannot reopen with an unreadable unindexed batch header.
  copy_.resources.journal_cache->set_masks_unreadable_log_sectors(CopyFiles::get_journal_directory(directory_),
                                                                  files_ && is_only_member());
  if (files_) files_->get_journal().set_stores_parity_per_commit(is_only_member());
}

void CopyStore::record_disk_error(const Error& error) {
  if (copy_.get_time() >= next_error_event_time_) {
    next_error_event_time_ = copy_.get_time() + kErrorEventInterval;
    copy_.record_event("copy_disk_error", error.message);
  }
  if (error.code == ErrorCode::kNoSpace) copy_.resources.has_write_lacked_space = true;
  if (error.code != ErrorCode::kIoError) return;
  if (copy_.get_time() - std::exchange(io_error_time_, copy_.get_time()) > kRecurringErrorInterval) io_error_count_ = 0;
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
  copy_.control_changed.notify_all();
  copy_.log_changed.notify_all();
  copy_.report_state.mark_changed();
}

Status CopyStore::close_on_error(Status status) {
  if (status) return {};
  if (status.error().code != ErrorCode::kUnavailable) close(status.error());
  return check_ready();
}

void CopyStore::mark_damaged(Error error) {
  mark_repair_failed(std::move(error));
  is_damage_permanent_ = true;
}

void CopyStore::clear_repair_failure() {
  if (!damage_ || is_damage_permanent_) return;
  copy_.record_event("copy_repaired", "its corrupt data has been repaired or trimmed, so it needs no rebuild");
  damage_.reset();
  copy_.control_changed.notify_all();
  copy_.report_state.mark_changed();
}

void CopyStore::mark_repair_failed(Error error) {
  if (damage_) return;
  is_damage_permanent_ = false;
  TIDEMARK_PROBE("copy_damaged_beyond_repair");
  copy_.record_event("copy_damaged", error.message);
  damage_ = std::move(error);
  copy_.control_changed.notify_all();
  copy_.report_state.mark_changed();
}

Task<Status> CopyStore::replace_contents(std::function<Result<Contents>(FileSystem&)> load) {
  co_return co_await run_in_scope(tasks_, run_replacement(std::move(load)));
}

Task<Status> CopyStore::run_replacement(std::function<Result<Contents>(FileSystem&)> load) {
  while (append_start_time_) co_await copy_.log_changed.wait();
  const auto reservation = co_await access_.acquire(kExclusiveAccess);
  state_.Clear();
  copy_.resources.copy_space_needs.erase(get_space_key());
  unfinished_snapshot_.Clear();
  std::shared_ptr<CopyFiles> previous_files = std::exchange(files_, nullptr);
  update_sector_masking();
  Result<Contents> contents = co_await run_job(
      copy_.runtime, [&file_system = copy_.runtime.get_file_system(), load = std::move(load),
                      files = std::move(previous_files), receiver = std::move(snapshot_receiver_)]() mutable {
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
    copy_.record_event("copy_damaged", contents->open_error);
  }
  open_error_ = std::move(contents->open_error);
  intact_progress_ = std::move(contents->intact_progress);
  state_ = std::move(contents->state);
  files_ = std::move(contents->files);
  update_sector_masking();
  has_previous_copy_ = contents->has_previous_copy;
  unfinished_snapshot_ = std::move(contents->unfinished_snapshot);
  snapshot_receiver_ = std::move(contents->snapshot_receiver);
  load_tail();
  copy_.report_state.mark_changed();
  co_return Status();
}

void CopyStore::load_tail() {
  tail_ = files_ ? files_->get_journal().get_summary() : pb::StreamSummary();
  durable_position_ = get_tail_position();
  durable_gsn_ = from_proto(tail_.highest_gsn());
  committed_gsn_ = {};
  committed_sample_ = uncommitted_sample_ = std::nullopt;
  ++log_version_;
}

Task<Status> CopyStore::open(bool discards_damaged_tail) {
  const StreamId stream_id = copy_.identity.stream_id;
  const bool needs_conversion = !is_suffix() && copy_.resources.unconverted_stream_ids.contains(stream_id);
  // The only member's unreadable sectors are masked, so its I/O errors are failed writes. They must discard no data.
  const bool may_be_only_member = is_only_member() || !copy_.get_copy_set().exists();
  const bool has_recurring_errors = has_unreadable_sectors() && !may_be_only_member;
  const auto load = [discards_damaged_tail, stream_id, needs_conversion, directory = directory_,
                     cache = copy_.resources.journal_cache,
                     has_recurring_errors](FileSystem& file_system) -> Result<Contents> {
    const auto is_damage = [&](const Error& error) {
      return error.code == ErrorCode::kCorruption || error.code == ErrorCode::kNotFound ||
             (error.code == ErrorCode::kIoError && has_recurring_errors);
    };
    RETURN_IF_ERROR(restore_previous_copy(file_system, directory));
    const Status converted =
        needs_conversion ? convert_child_copy({file_system, cache, directory}, stream_id) : Status();
    if (!converted && is_damage(converted.error())) return Contents{.open_error = converted.error().message};
    RETURN_IF_ERROR(converted);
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
    auto files = CopyFiles::open(file_system, directory, cache);
    if (files) return Contents{*std::move(state), *std::move(files)};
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
  Semaphore::Reservation conversion_lock;  // Concurrent conversions would take every worker thread.
  if (needs_conversion) conversion_lock = co_await copy_.resources.conversion_mutex.acquire();
  CO_RETURN_IF_ERROR(co_await replace_contents(load));
  if (is_ready() && !is_suffix()) copy_.resources.unconverted_stream_ids.erase(stream_id);
  co_return Status();
}

bool CopyStore::has_unreadable_sectors() const {
  return io_error_count_ >= kRecurringErrorCount && copy_.get_time() - io_error_time_ <= kRecurringErrorInterval;
}

Gsn CopyStore::find_unreadable_log_gsn(StreamPosition after) const {
  if (!is_ready() || has_index_damage()) return {};
  const std::optional<std::string> request = files_->get_journal().get_repair_request();
  if (!request || journal::is_record_request(*request)) return {};
  const std::vector<TrimCandidate> candidates = files_->get_journal().get_usage().candidates;
  const auto candidate = std::ranges::upper_bound(candidates, after, {}, &TrimCandidate::last_position);
  return candidate == candidates.end() ? Gsn() : candidate->last_gsn;
}

Status CopyStore::check_mirror_is_recent() const {
  if (is_superseded()) return make_error(ErrorCode::kUnavailable, "`site recover` has continued without this copy");
  const uint64_t view = copy_.get_copy_set()->view();
  const uint32_t generation = copy_.get_group_spec()->generation();
  const uint32_t stored_generation = get_stored_generation();
  if (state_.view() <= view && stored_generation <= generation) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the copy has view={} and generation={}, but etcd has view={} and generation={}; start etcd on its "
                    "current data, or run `tidemark site recover --site recovery`",
                    state_.view(), stored_generation, view, generation);
}

bool CopyStore::is_superseded() const {
  const std::string& name = copy_.get_appliance_name();
  const auto record = copy_.appliance.mirror.get_value<pb::SiteRecord>(kSiteRecordKey);
  if (state_.view() == 0 || state_.view() >= get_view_base(get_first_valid_epoch(*record, name))) return false;
  // A stream whose members were all omitted has waited for them.
  const auto copy_set = copy_.get_copy_set();
  const bool was_awaited = copy_set->view() == get_view_base(record->epoch()) ? contains_name(copy_set->in_sync(), name)
                                                                              : copy_set->primary() == name;
  return !was_awaited || get_stored_generation() > copy_.get_group_spec()->generation();
}

Task<Status> CopyStore::drain() {
  while (append_start_time_) co_await copy_.log_changed.wait();
  co_await access_.acquire(kExclusiveAccess);
  co_return is_closed() ? check_ready() : Status();
}

Task<Status> CopyStore::erase() {
  lacks_revert_target_ = false;
  io_error_count_ = 0;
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
  const auto [total_bytes, available_bytes] = copy_.resources.disk_space;
  return may_snapshot_have_garbage_ &&
         (copy_.resources.is_disk_full ||
          available_bytes + copy_.resources.space_needs.reclaimable_bytes < get_pin_reserve_bytes(total_bytes));
}

Task<Result<std::string>> CopyStore::begin_snapshot(SnapshotBase base) {
  if (base == SnapshotBase::kUnfinishedSnapshot && must_restart_snapshot()) {
    base = SnapshotBase::kNone;
  }
  if (base != SnapshotBase::kUnfinishedSnapshot) {
    may_snapshot_have_garbage_ = base == SnapshotBase::kOwnLayers;
  }
  bool keeps_previous = is_ready() && !has_previous_copy_;
  // An incremental rebuild shares its files with the previous copy.
  if (keeps_previous && base != SnapshotBase::kOwnLayers) {
    const JournalUsage usage = files_->get_journal().get_usage();
    const uint64_t used_bytes = usage.log_bytes + usage.replica_bytes + usage.pin_bytes;
    keeps_previous = copy_.resources.disk_space.available_bytes >= kRebuildSpaceFactor * used_bytes;
  }
  const auto load = [base, source = unfinished_snapshot_, keeps_open_copy = keeps_previous,
                     had_previous_copy = has_previous_copy_, has_open_error = !open_error_.empty(),
                     available_bytes = copy_.resources.disk_space.available_bytes,
                     directory = directory_](FileSystem& file_system) -> Result<Contents> {
    bool keeps_previous = keeps_open_copy;
    // The source may yet find damage that only this copy can repair.
    if (has_open_error && read_copy_state(file_system, directory)) {
      const Result<uint64_t> used_bytes = measure_journal_bytes(file_system, directory);
      keeps_previous = used_bytes && available_bytes >= kRebuildSpaceFactor * *used_bytes;
    }
    auto receiver = std::make_shared<SnapshotReceiver>(file_system, directory);
    RETURN_IF_ERROR(receiver->begin(base, keeps_previous));
    const bool is_resumed = base == SnapshotBase::kUnfinishedSnapshot && !receiver->get_resume_token().empty();
    return Contents{.has_previous_copy = had_previous_copy || keeps_previous,
                    .unfinished_snapshot = is_resumed ? source : pb::SnapshotSource(),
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
      copy_.runtime, [&file_system = copy_.runtime.get_file_system(), path = directory_ + kPreviousCopySuffix] {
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
      copy_.runtime, [&file_system = copy_.runtime.get_file_system(), path = directory_ + kPreviousCopySuffix] {
        return remove_copy_directory(file_system, path);
      });
}

Result<std::string> CopyStore::find_unopened_directory() const {
  if (has_previous_copy_) return directory_ + kPreviousCopySuffix;
  if (!open_error_.empty()) return directory_;
  return make_error(ErrorCode::kUnavailable, "the copy has just been opened or rebuilt");
}

Task<Status> CopyStore::run_snapshot_job(std::function<Status(SnapshotReceiver&)> function) {
  const auto reservation = co_await access_.acquire(kExclusiveAccess);
  if (!snapshot_receiver_) co_return make_error(ErrorCode::kFailedPrecondition, "no snapshot is being received");
  co_return co_await run_job(
      copy_.runtime, [function = std::move(function), receiver = snapshot_receiver_] { return function(*receiver); });
}

Task<Status> CopyStore::write_snapshot_chunk(pb::SnapshotSource source, Buffer chunk) {
  if (snapshot_receiver_) may_snapshot_have_garbage_ |= snapshot_receiver_->may_have_garbage();
  if (must_restart_snapshot()) {
    co_return make_error(ErrorCode::kUnavailable, "superseded records on appliance={} leave no room for the snapshot",
                         copy_.get_appliance_name());
  }
  // The holder of the earlier chunks may have trimmed further.
  const auto get_order = [](const pb::SnapshotSource& each) {
    return std::pair(each.history_id() != 0, from_proto(each.summary().position()));
  };
  std::optional<pb::SnapshotSource> new_source;
  if (snapshot_receiver_ && get_order(source) > get_order(unfinished_snapshot_))
    new_source = unfinished_snapshot_ = source;
  auto write_chunk = [new_source, chunk = std::move(chunk)](SnapshotReceiver& receiver) {
    return receiver.write_chunk(new_source, chunk);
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
       cache = copy_.resources.journal_cache](FileSystem& file_system) -> Result<Contents> {
        Contents contents{.has_previous_copy = has_previous_copy};
        contents.state.set_history_id(history_id);
        ASSIGN_OR_RETURN(contents.files, open_new_copy(file_system, directory, contents.state, cache));
        return contents;
      });
}

bool CopyStore::is_suffix() const { return directory_.ends_with(kSuffixExtension); }

Task<Status> CopyStore::create_suffix(uint64_t history_id, pb::StreamSummary start, const CopyStore& base) {
  pb::StoredCopyState state;
  state.set_history_id(history_id);
  // That stays true when the suffix replaces the base.
  if (base.state_.history_id() == history_id) state.set_view(base.state_.view());
  return replace_contents([state, start = std::move(start), directory = directory_, base_directory = base.directory_,
                           cache = copy_.resources.journal_cache](FileSystem& file_system) -> Result<Contents> {
    RETURN_IF_ERROR(StreamJournal::create_suffix(file_system, CopyFiles::get_journal_directory(directory), start,
                                                 CopyFiles::get_journal_directory(base_directory)));
    ASSIGN_OR_RETURN(auto files, open_new_copy(file_system, directory, state, cache));
    return Contents{state, std::move(files)};
  });
}

Task<Status> CopyStore::attach_base(CopyStore& base) { co_return co_await run_in_scope(tasks_, run_attachment(base)); }

Task<Status> CopyStore::run_attachment(CopyStore& base) {
  const auto base_access = co_await base.access_.acquire(kExclusiveAccess);
  if (base.is_closed() || !base.snapshot_receiver_) CO_RETURN_IF_ERROR(base.check_ready());
  const auto attach = [&file_system = copy_.runtime.get_file_system(), directory = base.directory_,
                       cache = copy_.resources.journal_cache, open_files = base.files_,
                       receiver = std::exchange(base.snapshot_receiver_, nullptr)](CopyFiles& files) -> Status {
    if (!receiver) return files.get_journal().attach_base(open_files->get_journal());
    // Without a state file, this snapshot never counts as a copy.
    RETURN_IF_ERROR(receiver->finish());
    ASSIGN_OR_RETURN(const auto snapshot, CopyFiles::open(file_system, directory, cache));
    return files.get_journal().attach_base(snapshot->get_journal());
  };
  const Status status = co_await run_shared_job(attach);
  if (!has_error_code(status, ErrorCode::kIoError) && !has_error_code(status, ErrorCode::kNoSpace)) co_return status;
  base.close(status.error());
  co_return close_on_error(status);
}

Task<Status> CopyStore::replace_with(CopyStore& suffix) {
  CO_RETURN_IF_ERROR(co_await erase());
  failure_ = Error{ErrorCode::kUnavailable, "the copy is being opened"};
  connections_ = std::exchange(suffix.connections_, {});
  co_return co_await suffix.replace_contents(
      [source = suffix.directory_, destination = directory_](FileSystem& file_system) -> Result<Contents> {
        RETURN_IF_ERROR(replace_copy_directory(file_system, source, destination));
        return Contents();
      });
}

Status CopyStore::append_encoded(std::span<const uint32_t> batch_sizes, Buffer payload) {
  for (const uint32_t batch_bytes : batch_sizes) {
    if (batch_bytes > payload.size())
      return make_error(ErrorCode::kInvalidArgument, "batch_bytes={} exceeds payload_bytes={}", batch_bytes,
                        payload.size());
    ASSIGN_OR_RETURN(Batch batch, Batch::parse(payload.get_slice(0, batch_bytes)));
    payload = payload.get_suffix(batch_bytes);
    RETURN_IF_ERROR(copy_.check_space_for_batch(copy_.classify_batch(batch)));
    RETURN_IF_ERROR(append(std::move(batch)));
  }
  return {};
}

Status CopyStore::append(Batch batch) {
  RETURN_IF_ERROR(check_ready());
  RETURN_IF_ERROR(validate_next_batch(tail_, batch));
  apply_batch(tail_, batch);
  copy_.resources.throughput.record_bytes(copy_.get_time(), batch.get_bytes().size());
  queued_batches_.push_back(std::move(batch));
  if (!append_start_time_) tasks_.spawn(write_batches());
  return {};
}

Task<> CopyStore::write_batches() {
  while (!queued_batches_.empty()) {
    append_start_time_ = copy_.get_time();
    const StreamPosition position = get_tail_position();
    const Gsn gsn = from_proto(tail_.highest_gsn());
    copy_.resources.disk_latency.begin_request(*append_start_time_);
    uint64_t total_bytes = 0;
    for (const Batch& batch : queued_batches_) total_bytes += batch.get_bytes().size();
    const Status status = co_await write_to_journal(std::exchange(queued_batches_, {}), total_bytes);
    append_status_ = status;
    append_end_time_ = copy_.get_time();
    copy_.resources.disk_latency.end_request(*append_start_time_, append_end_time_);
    copy_.resources.disk_speed.record_request(*append_start_time_, append_end_time_, total_bytes);
    copy_.resources.overload.record_write_latency(get_write_latency());
    if (!status) {
      if (status.error().code == ErrorCode::kTrimmed) lacks_revert_target_ = true;
      close(status.error());
      break;
    }
    const Duration latency = copy_.get_time() - *append_start_time_;
    copy_.resources.disk_scheduler.record_latency(copy_.get_time(), latency);
    durable_position_ = position;
    durable_gsn_ = gsn;
    copy_.log_changed.notify_all();
  }
  append_start_time_.reset();
}

Task<Status> CopyStore::write_to_journal(std::vector<Batch> batches, uint64_t total_bytes) {
  const auto access = co_await acquire_shared_access();
  CO_RETURN_IF_ERROR(check_ready());
  const bool has_waiting_client = batches.back().get_header().sync_revision != 0 || copy_.is_child() ||
                                  copy_.get_group_spec()->serving_site() == pb::SERVING_SITE_RECOVERY;
  auto write = [batches = std::move(batches), files = files_] { return files->get_journal().append(batches); };
  if (!has_waiting_client) co_return co_await run_job(copy_.runtime, std::move(write));
  expect_commit_step();
  if (total_bytes <= kSmallAppendBytes) co_return co_await run_job(small_appends_, std::move(write));
  ForegroundWorkers workers{copy_.runtime};
  co_return co_await run_job(workers, std::move(write));
}

Task<Status> CopyStore::wait_for_appends() {
  const StreamPosition position = get_tail_position();
  while (!is_closed() && durable_position_ < position) co_await copy_.log_changed.wait();
  co_return is_closed() ? check_ready() : Status();
}

Status CopyStore::check_writable() const {
  RETURN_IF_ERROR(copy_.resources.disk_probe.check_writable());
  if (!append_start_time_ || copy_.get_time() - *append_start_time_ <= kDiskWriteTimeout) return {};
  return make_error(ErrorCode::kUnavailable, "its disk has not completed an append for over {}",
                    format_duration(kDiskWriteTimeout));
}

Status CopyStore::get_recent_append_status() const {
  return copy_.get_time() - append_end_time_ <= kDiskWriteTimeout ? append_status_ : Status();
}

void CopyStore::set_committed_gsn(Gsn gsn) {
  committed_gsn_ = gsn;
  // Batches without a label do not raise the GSN, so only a higher one proves that they are committed.
  if (uncommitted_sample_ && from_proto(uncommitted_sample_->highest_gsn()) < gsn)
    committed_sample_ = std::exchange(uncommitted_sample_, std::nullopt);
  if (uncommitted_sample_ || copy_.get_time() < next_sample_time_) return;
  uncommitted_sample_ = copy_tail_suffix();
  next_sample_time_ = copy_.get_time() + kSummarySampleInterval;
}

std::optional<pb::StreamSummary> CopyStore::get_committed_sample() const {
  return committed_sample_ ? std::optional(complete_summary_suffix(*committed_sample_, tail_)) : std::nullopt;
}

void CopyStore::trim_tail(Gsn trim_point) { trim_summary(tail_, trim_point); }

Task<Status> CopyStore::truncate(StreamPosition last) { co_return co_await run_in_scope(tasks_, run_truncation(last)); }

Task<Status> CopyStore::run_truncation(StreamPosition last) {
  const auto reservation = co_await access_.acquire(kExclusiveAccess);
  CO_RETURN_IF_ERROR(check_ready());
  const Status status =
      co_await run_job(copy_.runtime, [files = files_, last] { return files->get_journal().truncate(last); });
  load_tail();
  if (has_error_code(status, ErrorCode::kTrimmed) || has_error_code(status, ErrorCode::kCorruption)) co_return status;
  co_return close_on_error(status);
}

Task<Status> CopyStore::persist_state(uint64_t view) {
  pb::StoredCopyState state = state_;
  state.set_view(view);
  CO_RETURN_IF_ERROR(co_await run_in_scope(tasks_, write_state(state)));
  state_ = std::move(state);
  co_return Status();
}

Task<Status> CopyStore::write_state(pb::StoredCopyState state) {
  const auto write = [&file_system = copy_.runtime.get_file_system(), directory = directory_, state](CopyFiles&) {
    return write_copy_state(file_system, directory, state);
  };
  co_return close_on_error(co_await run_shared_job(write));
}

pb::CopyProgress CopyStore::get_progress() const {
  pb::CopyProgress progress;
  progress.set_history_id(state_.history_id());
  progress.set_view(state_.view());
  *progress.mutable_position() = to_proto(durable_position_);
  return progress;
}

Task<Result<Buffer>> CopyStore::run_query(pb::QueryCopy query) {
  const auto execute = [query](CopyFiles& files) { return execute_query(files, query); };
  Result<Buffer> result = co_await run_with_files(execute);
  if (has_error_code(result, ErrorCode::kCorruption) && !query.has_repair_request()) {
    copy_.log_changed.notify_all();
    // Maintenance repairs the damage that has been recorded. Any other needs a rebuild.
    const auto is_repairable = [this] { return has_repair_request() || has_index_damage(); };
    if (!is_repairable()) result = co_await run_with_files(execute);
    if (has_error_code(result, ErrorCode::kCorruption) && !is_repairable()) mark_damaged(result.error());
  }
  co_return result;
}

bool CopyStore::has_repair_request() const { return is_ready() && files_->get_journal().get_repair_request(); }

}  // namespace tidemark
