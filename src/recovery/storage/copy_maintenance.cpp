#include "recovery/storage/copy_maintenance.h"

#include "base/saturating.h"
#include "control/disk_reserve.h"
#include "control/pacing.h"
#include "protocol/group_spec.h"
#include "recovery/storage/base_retention.h"

namespace tidemark {
namespace {

// The pause after a pass grows with the appliance's copies, so that their passes together take a bounded share of the
// event loop.
constexpr Duration kMinimumIdleDelay = 10ms;
constexpr Duration kIdleDelayPerCopy = 1500us;
constexpr Duration kMaximumIdleDelay = 250ms;
// The steps of many copies are small, and mostly wait for syncs. In one queue, a busy copy would wait for all others.
constexpr uint64_t kCopiesPerStep = 8;
constexpr uint64_t kMaximumStepCount = 8;
constexpr Duration kIdleInterval = 500ms;
constexpr Duration kMaximumMergePause = 500ms;
constexpr Duration kCopyMaintenanceRetryDelay = 500ms;
// Some work, such as that after the removal of a volume, changes none of the other inputs.
constexpr Duration kRecheckInterval = 10s;
// One unsealed segment per stream then takes 1/32 of the group's journal, and of its retention.
constexpr int kSegmentsPerStream = 32;
constexpr uint64_t kMinimumSegmentBytes = 64 * kKibibyte;
constexpr uint64_t kMaximumSegmentBytes = 64 * kMebibyte;
// The log of a child stream is one segment, outside journal_size. It is trimmed when it is full, or idle for this long.
constexpr uint64_t kMaximumChildSegmentBytes = 16 * kMebibyte;
constexpr Duration kChildSealingDelay = 10s;
constexpr Duration kMeasurementInterval = 1ms;
// Kept points may have this fraction of the stream's share of thinned_size unmeasured.
constexpr uint64_t kUnmeasuredHistoryDivisor = 4;
// The merges that measure them rewrite the index at no more than this rate.
constexpr double kMeasuringBytesPerSecond = kMebibyte;

// The writes to an image cost only that image when they wait, so its backlog may not use the disk's spare space.
constexpr uint64_t kChildBacklogBytes = 128 * kMebibyte;

}  // namespace

CopyMaintenance::CopyMaintenance(HostedCopy& copy, CopyStore& store, const CopyStore* suffix)
    : copy_(copy), store_(store), suffix_(suffix) {
  tasks_.spawn(run());
  tasks_.spawn(request_merge_turns());
}

CopyMaintenance::~CopyMaintenance() { copy_.resources.copy_space_needs.erase(store_.get_space_key()); }

Task<> CopyMaintenance::run() {
  while (true) {
    const Result<bool> has_more_work = co_await run_step();
    copy_.set_problem(problem_, has_more_work ? "" : has_more_work.error().message);
    if (!has_more_work) {
      co_await sleep_for(copy_.runtime, repairer_.has_new_damage() ? kMinimumIdleDelay : kCopyMaintenanceRetryDelay);
    } else if (!*has_more_work) {
      const Duration timeout = get_time_until_paced_tick(copy_.appliance, kIdleInterval, copy_.identity.stream_id);
      if (read_inputs() == inputs_ && merge_turn_ != MergeTurn::kGranted) {
        co_await wait_for_signal(copy_.runtime, copy_.log_changed, timeout);
      }
      const Duration idle_delay = std::clamp<Duration>(kIdleDelayPerCopy * std::ssize(copy_.resources.copy_space_needs),
                                                       kMinimumIdleDelay, kMaximumIdleDelay);
      co_await wait_until(copy_.runtime, work_became_urgent_, idle_delay, [this] {
        return merge_turn_ == MergeTurn::kGranted || (backlog_.is_urgent() && get_due_trim_point() > seen_trim_point_);
      });
    }
  }
}

Task<> CopyMaintenance::request_merge_turns() {
  while (true) {
    while (merge_turn_ != MergeTurn::kRequested) co_await merge_turn_changed_.wait();
    const auto turn = co_await copy_.resources.disk_scheduler.acquire_merge_turn();
    merge_turn_ = MergeTurn::kGranted;
    work_became_urgent_.notify_all();
    copy_.log_changed.notify_all();
    while (merge_turn_ == MergeTurn::kGranted) co_await merge_turn_changed_.wait();
    // The appends have the disk to themselves for as long as the step took.
    co_await sleep_for(copy_.runtime, std::min(merge_step_duration_, kMaximumMergePause));
  }
}

Task<Status> CopyMaintenance::continue_merges() {
  const MonotonicTime start_time = copy_.get_time();
  Status status;
  if (store_.is_ready() && !copy_.resources.is_reserve_exhausted) {
    status = co_await store_.run_with_files([](CopyFiles& files) { return files.get_journal().continue_merges(); });
  }
  if (!status) close_store_on_disk_error(status.error());
  if (status) backlog_.record_progress(copy_.get_time(), 0);
  has_pending_work_ = true;
  merge_step_duration_ = copy_.get_time() - start_time;
  merge_turn_ = MergeTurn::kNone;
  merge_turn_changed_.notify_all();
  co_return status;
}

void CopyMaintenance::close_store_on_disk_error(const Error& error) {
  if (error.code == ErrorCode::kIoError || error.code == ErrorCode::kNoSpace) store_.close(error);
}

Task<Result<bool>> CopyMaintenance::run_step() {
  seen_trim_point_ = get_due_trim_point();
  if (merge_turn_ == MergeTurn::kGranted) CO_RETURN_IF_ERROR(co_await continue_merges());
  if (store_.is_ready()) co_await scrubber_.check_files_if_due();
  if (store_.is_ready()) publish_initial_space_needs();
  // Running out of space would close the store, and the copy could then serve no reads. A mirror that is older than the
  // copy may lack pins.
  if (!store_.is_ready() || store_.is_superseded() || !copy_.get_group_spec().exists() ||
      copy_.resources.is_reserve_exhausted ||
      (store_.get_progress().view() > copy_.get_copy_set()->view() && !copy_.retention.has_forwarded_retention())) {
    inputs_ = read_inputs();
    has_pending_work_ = true;
    co_return false;
  }
  configure_journal(*copy_.get_group_spec());
  request_history_measurement(*copy_.get_group_spec());
  update_archive_hold();
  // A damaged suffix is replaced instead of repaired.
  if (store_.is_suffix()) co_return co_await maintain_journal();
  if (repairer_.update_loss_policy()) has_pending_work_ = true;
  repairer_.update_loss_problem();
  if (co_await repairer_.repair_if_due()) co_return true;
  CO_ASSIGN_OR_RETURN(const bool has_more_work, co_await maintain_journal());
  if (has_more_work) co_return true;
  CO_RETURN_IF_ERROR(co_await scrubber_.scrub_if_due());
  co_return false;
}

std::string CopyMaintenance::get_problem() const {
  if (!repairer_.get_problem().empty()) return repairer_.get_problem();
  if (!problem_.empty()) return problem_;
  if (!repairer_.get_loss_problem().empty()) return repairer_.get_loss_problem();
  if (copy_.is_child() || !backlog_.is_overdue(copy_.get_time())) return "";
  return "its trimming is slower than the writes, so its log exceeds journal_size";
}

const SpaceNeeds& CopyMaintenance::publish_space_needs(const JournalUsage& usage) {
  SpaceNeeds needs{.working_bytes = usage.working_bytes,
                   .reclaimable_bytes = usage.reclaimable_bytes,
                   .garbage_bytes = usage.garbage_bytes,
                   .pin_bytes = usage.pin_bytes,
                   .awaited_trim_bytes = usage.awaited_trim_bytes,
                   .stored_bytes = usage.log_bytes + usage.replica_bytes + usage.pin_bytes,
                   .backlog_bytes = backlog_.get_excess_bytes(),
                   .trimmed_bytes = static_cast<uint64_t>(trimmed_bytes_.get_sum(copy_.get_time()))};
  if (!copy_.is_child())
    needs.set_log_size(usage.log_bytes, get_log_share_bytes(divide_log(usage, get_due_trim_point())));
  return copy_.resources.copy_space_needs[store_.get_space_key()] = needs;
}

void CopyMaintenance::publish_initial_space_needs() {
  if (!copy_.resources.copy_space_needs.contains(store_.get_space_key()))
    publish_space_needs(store_.get_files().get_journal().get_usage());
}

uint64_t CopyMaintenance::get_log_share_bytes(const LogState& log) const {
  return std::max(copy_.get_journal_share_bytes(), log.retained_bytes);
}

SpaceShare CopyMaintenance::get_space_share() const {
  const CopyResources& resources = copy_.resources;
  const auto needs = resources.copy_space_needs.find(store_.get_space_key());
  return compute_space_share(resources.disk_space, resources.space_needs,
                             needs == resources.copy_space_needs.end() ? SpaceNeeds() : needs->second);
}

// The coordinator drops kept points while any of the headroom is missing. Meanwhile, the backlog slows the appends.
bool CopyMaintenance::must_await_thinning() const {
  // The coordinator drops none for a suffix, whose history is not reported, or without an etcd quorum.
  if (store_.is_suffix() || backlog_.is_stalled(copy_.get_time())) return false;
  const CopyResources& resources = copy_.resources;
  const auto [total_bytes, available_bytes] = resources.disk_space;
  const uint64_t usable_bytes = compute_usable_bytes(available_bytes, resources.space_needs.reclaimable_bytes,
                                                     resources.space_needs.working_bytes);
  return usable_bytes + resources.test_image_bytes <
             get_pin_reserve_bytes(total_bytes) + resources.history_headroom_bytes / 2 &&
         store_.is_ready() && describe_history(store_.get_files().get_journal().get_usage()).bytes() > 0;
}

bool CopyMaintenance::has_room_for_log() const {
  const CopyResources& resources = copy_.resources;
  const auto [total_bytes, available_bytes] = resources.disk_space;
  return compute_usable_bytes(available_bytes, 0, resources.space_needs.working_bytes) >=
         2 * get_pin_reserve_bytes(total_bytes) + resources.history_headroom_bytes;
}

void CopyMaintenance::update_archive_hold() {
  const pb::ArchiveLocation location = copy_.get_archive_location();
  archive_hold_.reset();
  if (!location.url().empty() && has_room_for_log()) {
    archive_hold_ = copy_.archive_exchange.get_archived_position(location, copy_.identity.stream_id);
  }
}

Gsn CopyMaintenance::get_due_trim_point() const {
  return suffix_ != nullptr && is_base_trimming_suspended(copy_, store_, *suffix_) ? Gsn() : store_.get_trim_point();
}

CopyMaintenance::Inputs CopyMaintenance::read_inputs() const {
  const Gsn trim_point = get_due_trim_point();
  std::set<Gsn> pins = copy_.retention.list_pins();
  if (suffix_ != nullptr) pins.merge(list_base_pins(copy_, store_, *suffix_));
  return {store_.get_durable_position(),
          trim_point > inputs_.trim_point && must_await_thinning() ? inputs_.trim_point : trim_point,
          std::move(pins),
          archive_hold_,
          copy_.get_time().time_since_epoch() / (kRecheckInterval * get_pacing_factor(copy_.appliance)),
          static_cast<int>(std::bit_width(get_space_share().spare_bytes))};
}

void CopyMaintenance::configure_journal(const pb::GroupSpec& spec) {
  const uint64_t share_bytes = copy_.get_journal_share_bytes();
  StreamJournal& journal = store_.get_files().get_journal();
  journal.set_segment_bytes(std::clamp(share_bytes / kSegmentsPerStream, kMinimumSegmentBytes,
                                       copy_.is_child() ? kMaximumChildSegmentBytes : kMaximumSegmentBytes));
  if (copy_.is_child()) return journal.keep_zeros_records();
  journal.set_segment_duration(Duration(spec.settings().retention_us()) / kSegmentsPerStream);
  const pb::StreamSpec* stream = find_stream(spec, copy_.identity.stream_id);
  if (stream == nullptr) return;
  std::set<VolumeId> volume_ids;
  for (const pb::VolumeSpec& volume : stream->volumes()) volume_ids.insert(volume.id());
  journal.set_retained_volumes(std::move(volume_ids));
}

// The merges of compaction suffice for the default thinned_size, which exceeds the volumes' size.
void CopyMaintenance::request_history_measurement(const pb::GroupSpec& spec) {
  const uint64_t share_bytes = spec.settings().thinned_size_bytes() / std::max(spec.streams_size(), 1);
  if (share_bytes == 0) return;
  StreamJournal& journal = store_.get_files().get_journal();
  const JournalUsage usage = journal.get_usage();
  if (usage.unmeasured_bytes <= share_bytes / kUnmeasuredHistoryDivisor ||
      to_seconds(copy_.get_time() - history_measurement_time_) * kMeasuringBytesPerSecond <
          static_cast<double>(usage.layer_index_bytes) ||
      describe_history(usage).pin_terms().empty()) {
    return;
  }
  TIDEMARK_PROBE("copy_history_measurement_requested");
  history_measurement_time_ = copy_.get_time();
  journal.request_full_merge();
  has_pending_work_ = true;
}

CopyMaintenance::LogState CopyMaintenance::divide_log(const JournalUsage& usage, Gsn trim_point) const {
  LogState log{.retained_bytes = usage.log_bytes};
  for (const TrimCandidate& candidate : usage.candidates) {
    // An active segment without labels is never sealed.
    const bool lacks_labels = &candidate == &usage.candidates.back() && candidate.last_gsn <= usage.floor_gsn;
    if (candidate.last_gsn > trim_point || lacks_labels) break;
    log.retained_bytes -= candidate.bytes;
    if (!archive_hold_ || candidate.last_position <= *archive_hold_) log.backlog_bytes += candidate.bytes;
  }
  return log;
}

CopyMaintenance::LogState CopyMaintenance::measure_log() {
  const MonotonicTime now = copy_.get_time();
  next_measurement_time_ = now + kMeasurementInterval;
  if (!store_.is_ready()) {
    backlog_ = {};
    return recent_log_state_ = {};
  }
  const Gsn trim_point = get_due_trim_point();
  const JournalUsage usage = store_.get_files().get_journal().get_usage(trim_point);
  LogState log = divide_log(usage, trim_point);
  CopyResources& resources = copy_.resources;
  const uint64_t share_bytes = get_log_share_bytes(log);
  const SpaceShare space_share = copy_.is_child() ? SpaceShare() : get_space_share();
  // The log then stays within 5/4 of its share.
  const uint64_t normal_bytes = share_bytes / 4 + std::min(share_bytes - log.retained_bytes, share_bytes / 8);
  backlog_.record_sample(now, {.bytes = log.backlog_bytes,
                               .retained_bytes = log.retained_bytes,
                               .normal_bytes = copy_.is_child() ? kChildBacklogBytes : normal_bytes,
                               .spare_bytes = space_share.extra_backlog_bytes,
                               .missing_bytes = space_share.missing_bytes,
                               .is_failing = !problem_.empty() || resources.is_reserve_exhausted ||
                                             usage.awaited_trim_bytes != 0 || !store_.check_writable()});
  if (const auto needs = resources.copy_space_needs.find(store_.get_space_key());
      needs != resources.copy_space_needs.end()) {
    needs->second.backlog_bytes = backlog_.get_excess_bytes();
  }
  log.append_bytes_per_second = backlog_.get_append_bytes_per_second(now);
  if (backlog_.is_urgent() && trim_point > seen_trim_point_) work_became_urgent_.notify_all();
  return recent_log_state_ = log;
}

pb::HistoryUsage CopyMaintenance::describe_history(const JournalUsage& usage) const {
  StreamJournal& journal = store_.get_files().get_journal();
  std::set<Gsn> other_pins = copy_.retention.list_pins_except_kept_points();
  other_pins.merge(journal.list_implicit_pins());
  const std::set<Gsn> listed_pins = copy_.retention.list_pins();
  std::set<Gsn> needed_pins = other_pins;
  pb::HistoryUsage history;
  history.set_surviving_fraction(usage.surviving_fraction);
  for (const auto& [pin, exclusive_bytes] : journal.list_pin_usage()) {
    if (other_pins.contains(pin) || !listed_pins.contains(pin)) continue;
    needed_pins.insert(pin);
    history.add_pin_terms(pin.term);
    history.add_pin_indexes(pin.index);
    history.add_pin_exclusive_bytes(exclusive_bytes);
  }
  if (history.pin_terms().empty()) return history;
  // Maintenance can change the layers between the two measurements.
  const uint64_t needed_bytes = journal.measure_pinned_bytes(needed_pins);
  history.set_bytes(subtract_saturating(needed_bytes, journal.measure_pinned_bytes(other_pins)));
  return history;
}

std::vector<Gsn> CopyMaintenance::list_trimmed_pins(const JournalUsage& usage) const {
  std::vector<Gsn> pins;
  std::ranges::set_difference(copy_.retention.list_pins(), store_.get_files().get_journal().list_retained_pins(),
                              std::back_inserter(pins));
  std::erase_if(pins, [&](Gsn pin) { return pin.is_zero() || pin >= usage.floor_gsn; });
  return pins;
}

CopyMaintenance::LogState CopyMaintenance::get_recent_log_state() {
  return copy_.get_time() < next_measurement_time_ ? recent_log_state_ : measure_log();
}

void CopyMaintenance::record_progress(const JournalUsage& previous_usage, const JournalUsage& usage) {
  const uint64_t trimmed_bytes = subtract_saturating(divide_log(previous_usage, inputs_.trim_point).backlog_bytes,
                                                     divide_log(usage, inputs_.trim_point).backlog_bytes);
  backlog_.record_progress(copy_.get_time(), trimmed_bytes);
  trimmed_bytes_.add_value(copy_.get_time(), trimmed_bytes);
  const bool was_limited = recent_log_state_.append_bytes_per_second.has_value();
  measure_log();
  if (was_limited) copy_.log_changed.notify_all();
}

Task<Result<bool>> CopyMaintenance::maintain_journal() {
  if (!has_pending_work_ && !store_.has_index_damage() && read_inputs() == inputs_) co_return false;
  const uint64_t step_count =
      std::clamp<uint64_t>(copy_.resources.copy_space_needs.size() / kCopiesPerStep, 1, kMaximumStepCount);
  const auto step = co_await copy_.resources.disk_scheduler.begin_step(IoClass::kMaintenance, step_count,
                                                                       copy_.get_time() + backlog_.get_step_slack());
  // The inputs are read after every wait, so that they cannot outlive a truncation or a rebuild.
  const auto access = co_await store_.acquire_shared_access();
  CO_RETURN_IF_ERROR(store_.check_ready());
  publish_initial_space_needs();
  configure_journal(*copy_.get_group_spec());  // The store may have been reopened during the waits.
  if (store_.get_durable_position() != inputs_.position) append_time_ = copy_.get_time();
  const std::set<Gsn> previous_pins = std::exchange(inputs_, read_inputs()).pins;
  store_.trim_tail(inputs_.trim_point);
  SpaceShare space_share = get_space_share();
  store_.get_files().get_journal().set_held_position(inputs_.held_position);
  store_.get_files().get_journal().set_available_bytes(copy_.resources.disk_space.available_bytes);
  store_.get_files().get_journal().set_spare_bytes(space_share.spare_bytes);
  has_pending_work_ = true;
  const MaintenancePacing pacing{
      .defers_merges = true,
      .skips_reencoding = copy_.resources.disk_scheduler.is_congested() || backlog_.is_urgent(),
      .has_backlog = copy_.resources.has_append_backlog(),
      .defers_sealing = copy_.is_child() && copy_.get_time() - append_time_ < kChildSealingDelay,
      .available_share_bytes = space_share.available_bytes};
  Inputs inputs = inputs_;
  // One of its own pins can be the newest point, which the coordinator pins again when it raises the trim point.
  StreamJournal& journal = store_.get_files().get_journal();
  const JournalUsage usage = journal.get_usage(inputs_.trim_point);
  if (copy_.retention.has_lost_trim(usage.floor_gsn)) inputs.pins.merge(journal.list_retained_pins());
  const Result<bool> has_more_work =
      co_await store_.run_with_access([inputs = std::move(inputs), pacing](CopyFiles& files) {
        return files.get_journal().run_maintenance(inputs.trim_point, inputs.pins, pacing);
      });
  copy_.report_state.mark_changed();
  if (!has_more_work) {
    close_store_on_disk_error(has_more_work.error());
    co_return has_more_work;
  }
  has_pending_work_ = *has_more_work;
  if (!store_.is_ready()) co_return has_more_work;
  const JournalUsage new_usage = store_.get_files().get_journal().get_usage(inputs_.trim_point);
  if (*has_more_work || !std::ranges::includes(inputs_.pins, previous_pins)) record_progress(usage, new_usage);
  if (merge_turn_ == MergeTurn::kNone && store_.get_files().get_journal().has_unfinished_merges()) {
    merge_turn_ = MergeTurn::kRequested;
    merge_turn_changed_.notify_all();
  }
  const SpaceNeeds& needs = publish_space_needs(new_usage);
  if (needs.awaited_trim_bytes != 0 && !std::exchange(has_pending_work_, true)) {
    co_return make_error(ErrorCode::kUnavailable, "trimming waits until {} of disk space are available",
                         format_size(needs.awaited_trim_bytes));
  }
  co_return has_more_work;
}

}  // namespace tidemark
