#include "recovery/storage/copy_maintenance.h"

#include "io/ticks.h"
#include "protocol/group_spec.h"
#include "recovery/storage/overlay_collector.h"

namespace tidemark {
namespace {

constexpr Duration kMinimumIdleDelay = 10ms;
constexpr Duration kIdleInterval = 500ms;
constexpr Duration kRetryDelay = 500ms;
// Some work, such as that after the removal of a volume, changes none of the other inputs.
constexpr Duration kRecheckInterval = 10s;
// One unsealed segment per stream then takes 1/32 of the group's journal, and of its retention.
constexpr int kSegmentsPerStream = 32;
constexpr uint64_t kMinimumSegmentBytes = 64 * kKibibyte;
constexpr uint64_t kMaximumSegmentBytes = 64 * kMebibyte;
constexpr Duration kMeasurementInterval = 1ms;

}  // namespace

CopyMaintenance::CopyMaintenance(CopyContext& context, CopyStore& store) : context_(context), store_(store) {
  tasks_.spawn(run());
  tasks_.spawn(remove_closed_overlays(context, store));
}

CopyMaintenance::~CopyMaintenance() { context_.resources.copy_space_needs.erase(context_.identity.stream_id); }

Task<> CopyMaintenance::run() {
  while (true) {
    const Result<bool> has_more_work = co_await run_step();
    context_.set_problem(problem_, has_more_work ? "" : has_more_work.error().message);
    if (!has_more_work) {
      co_await sleep_for(context_.runtime, repairer_.has_new_damage() ? kMinimumIdleDelay : kRetryDelay);
    } else if (!*has_more_work) {
      const Duration timeout = get_time_until_tick(context_.runtime, kIdleInterval);
      if (read_inputs() == inputs_) co_await wait_for_signal(context_.runtime, context_.log_changed, timeout);
      co_await sleep_for(context_.runtime, kMinimumIdleDelay);
    }
  }
}

Task<Result<bool>> CopyMaintenance::run_step() {
  if (store_.is_ready()) co_await scrubber_.check_files_if_due();
  // Running out of space would close the store, and the copy could then serve no reads.
  if (!store_.is_ready() || !context_.get_group_spec().exists() || context_.resources.is_reserve_exhausted) {
    inputs_ = read_inputs();
    has_pending_work_ = true;
    co_return false;
  }
  configure_journal(*context_.get_group_spec());
  if (repairer_.update_loss_policy()) has_pending_work_ = true;
  repairer_.update_loss_problem();
  if (co_await repairer_.repair_if_due()) co_return true;
  CO_ASSIGN_OR_RETURN(const bool has_more_work, co_await maintain_journal());
  if (has_more_work) co_return true;
  CO_RETURN_IF_ERROR(co_await scrubber_.scrub_if_due());
  co_return false;
}

const std::string& CopyMaintenance::get_problem() const {
  if (!repairer_.get_problem().empty()) return repairer_.get_problem();
  return problem_.empty() ? repairer_.get_loss_problem() : problem_;
}

CopyMaintenance::Inputs CopyMaintenance::read_inputs() const {
  return {store_.get_durable_position(), store_.get_trim_point(), context_.list_pins(), store_.get_held_position(),
          context_.get_time().time_since_epoch() / kRecheckInterval};
}

void CopyMaintenance::configure_journal(const pb::GroupSpec& spec) {
  const uint64_t share_bytes = context_.get_journal_share_bytes();
  StreamJournal& journal = store_.get_files().get_journal();
  journal.set_segment_bytes(std::clamp(share_bytes / kSegmentsPerStream, kMinimumSegmentBytes, kMaximumSegmentBytes));
  journal.set_disk_bytes(context_.resources.disk_space.total_bytes);
  journal.set_segment_duration(Duration(spec.settings().retention_us()) / kSegmentsPerStream);
  const pb::StreamSpec* stream = find_stream(spec, context_.identity.stream_id);
  if (stream == nullptr) return;
  std::set<VolumeId> volume_ids;
  for (const pb::VolumeSpec& volume : stream->volumes()) volume_ids.insert(volume.id());
  journal.set_retained_volumes(std::move(volume_ids));
}

CopyMaintenance::LogSize CopyMaintenance::measure_log() const {
  if (!store_.is_ready()) return {};
  const JournalUsage usage = store_.get_files().get_journal().get_usage();
  LogSize size{.total_bytes = usage.log_bytes};
  if (!problem_.empty() || context_.resources.is_reserve_exhausted || usage.awaited_trim_bytes != 0) return size;
  const Gsn trim_point = store_.get_trim_point();
  for (const TrimCandidate& candidate : usage.candidates) {
    if (candidate.last_gsn <= trim_point) size.backlog_bytes += candidate.bytes;
  }
  return size;
}

pb::HistoryUsage CopyMaintenance::describe_history(const JournalUsage& usage) const {
  pb::HistoryUsage history;
  history.set_bytes(usage.pin_bytes);
  history.set_surviving_fraction(usage.surviving_fraction);
  for (const auto& [pin, exclusive_bytes] : store_.get_files().get_journal().list_pin_usage()) {
    history.add_pin_terms(pin.term);
    history.add_pin_indexes(pin.index);
    history.add_pin_exclusive_bytes(exclusive_bytes);
  }
  return history;
}

CopyMaintenance::LogSize CopyMaintenance::get_recent_log_size() {
  if (context_.get_time() >= next_measurement_time_) {
    next_measurement_time_ = context_.get_time() + kMeasurementInterval;
    recent_log_size_ = measure_log();
  }
  return recent_log_size_;
}

Task<Result<bool>> CopyMaintenance::maintain_journal() {
  if (!has_pending_work_ && !store_.has_index_damage() && read_inputs() == inputs_) co_return false;
  const auto step = co_await context_.resources.disk_scheduler.begin_step(IoClass::kMaintenance);
  // The inputs are read after every wait, so that they cannot outlive a truncation or a rebuild.
  const auto access = co_await store_.acquire_shared_access();
  CO_RETURN_IF_ERROR(store_.check_ready());
  inputs_ = read_inputs();
  store_.trim_tail(inputs_.trim_point);
  store_.get_files().get_journal().set_available_bytes(context_.resources.disk_space.available_bytes);
  has_pending_work_ = true;
  const Result<bool> has_more_work = co_await store_.run_with_access([inputs = inputs_](CopyFiles& files) {
    return files.get_journal().run_maintenance(inputs.trim_point, inputs.pins);
  });
  context_.report_state.mark_changed();
  if (!has_more_work) {
    const ErrorCode code = has_more_work.error().code;
    if (code == ErrorCode::kIoError || code == ErrorCode::kNoSpace) store_.close(has_more_work.error());
    co_return has_more_work;
  }
  has_pending_work_ = *has_more_work;
  if (store_.is_ready()) {
    const JournalUsage usage = store_.get_files().get_journal().get_usage();
    context_.resources.copy_space_needs[context_.identity.stream_id] = {
        usage.working_bytes, usage.reclaimable_bytes, usage.garbage_bytes, usage.pin_bytes, usage.awaited_trim_bytes};
    if (usage.awaited_trim_bytes != 0 && !std::exchange(has_pending_work_, true)) {
      co_return make_error(ErrorCode::kUnavailable, "trimming waits until {} of disk space are available",
                           format_size(usage.awaited_trim_bytes));
    }
  }
  co_return has_more_work;
}

}  // namespace tidemark
