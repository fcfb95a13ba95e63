#include "recovery/copy_maintenance.h"

#include "base/log.h"
#include "io/ticks.h"
#include "protocol/group_spec.h"

namespace tidemark {
namespace {

constexpr Duration kMinimumIdleDelay = 10ms;
constexpr Duration kIdleInterval = 500ms;
constexpr Duration kRetryDelay = 500ms;
constexpr Duration kRecheckInterval = 10s;
// One unsealed segment per stream then takes 1/32 of the group's journal, and of its retention.
constexpr int kSegmentsPerStream = 32;
constexpr uint64_t kMinimumSegmentBytes = 64 * kKibibyte;
constexpr uint64_t kMaximumSegmentBytes = 64 * kMebibyte;
constexpr Duration kMeasurementInterval = 1ms;

}  // namespace

CopyMaintenance::CopyMaintenance(CopyContext& context, CopyStore& store) : context_(context), store_(store) {
  tasks_.spawn(run());
  tasks_.spawn(remove_closed_overlays());
}

Task<> CopyMaintenance::run() {
  while (true) {
    const Result<bool> has_more_work = co_await run_step();
    context_.set_problem(problem_, has_more_work ? "" : has_more_work.error().message);
    if (!has_more_work) {
      const bool is_repair_due = store_.has_repair_request() && repair_problem_.empty() && !store_.get_damage();
      co_await sleep_for(context_.runtime, is_repair_due ? kMinimumIdleDelay : kRetryDelay);
    } else if (!*has_more_work) {
      const Duration timeout = get_time_until_tick(context_.runtime, kIdleInterval);
      if (read_inputs() == inputs_) co_await wait_for_signal(context_.runtime, context_.log_changed, timeout);
      co_await sleep_for(context_.runtime, kMinimumIdleDelay);
    }
  }
}

Task<Result<bool>> CopyMaintenance::run_step() {
  const auto spec = context_.get_group_spec();
  // Running out of space would close the store, and the copy could then serve no reads.
  if (!store_.is_ready() || !spec.exists() || context_.resources.is_reserve_exhausted) {
    inputs_ = read_inputs();
    has_pending_work_ = true;
    co_return false;
  }
  update_segment_size(*spec);
  recheck_if_due(*spec);
  update_loss_state();
  if (co_await repair_if_due()) co_return true;
  CO_ASSIGN_OR_RETURN(const bool has_more_work, co_await maintain_journal());
  if (has_more_work) co_return true;
  CO_RETURN_IF_ERROR(co_await scrubber_.scrub_if_due());
  co_return false;
}

Gsn CopyMaintenance::read_trim_point() const { return std::min(context_.get_trim_cut(), store_.get_committed_gsn()); }

CopyMaintenance::Inputs CopyMaintenance::read_inputs() const {
  return {store_.get_durable_position(), read_trim_point(), context_.list_pins()};
}

void CopyMaintenance::update_segment_size(const pb::GroupSpec& spec) {
  const uint64_t stream_count =
      std::ranges::count_if(spec.streams(), [](const auto& stream) { return is_active(stream); });
  const uint64_t share_bytes = spec.settings().journal_size_bytes() / std::max<uint64_t>(stream_count, 1);
  StreamJournal& journal = store_.get_files().get_journal();
  journal.set_segment_bytes(std::clamp(share_bytes / kSegmentsPerStream, kMinimumSegmentBytes, kMaximumSegmentBytes));
  journal.set_segment_duration(Duration(spec.settings().retention_us()) / kSegmentsPerStream);
}

CopyMaintenance::LogSize CopyMaintenance::measure_log() const {
  if (!store_.is_ready()) return {};
  const JournalUsage usage = store_.get_files().get_journal().get_usage();
  LogSize size{.total_bytes = usage.log_bytes};
  if (!problem_.empty() || context_.resources.is_reserve_exhausted) return size;
  const Gsn trim_point = read_trim_point();
  for (const TrimCandidate& candidate : usage.candidates) {
    if (candidate.last_gsn <= trim_point) size.backlog_bytes += candidate.bytes;
  }
  return size;
}

uint64_t CopyMaintenance::get_recent_backlog_bytes() {
  if (context_.get_time() >= next_measurement_time_) {
    next_measurement_time_ = context_.get_time() + kMeasurementInterval;
    recent_backlog_bytes_ = measure_log().backlog_bytes;
  }
  return recent_backlog_bytes_;
}

Task<Result<bool>> CopyMaintenance::maintain_journal() {
  if (!has_pending_work_ && !store_.has_index_damage() && read_inputs() == inputs_) co_return false;
  const auto slot = co_await context_.resources.maintenance_slots.acquire();
  // The inputs are read after every wait, so that they cannot outlive a truncation or a rebuild.
  const auto access = co_await store_.acquire_shared_access();
  CO_RETURN_IF_ERROR(store_.check_ready());
  inputs_ = read_inputs();
  store_.trim_tail(inputs_.trim_point);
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
  co_return has_more_work;
}

Task<bool> CopyMaintenance::repair_if_due() {
  std::optional<std::string> request = store_.get_files().get_journal().get_repair_request();
  if (!request || store_.get_damage()) {
    context_.set_problem(repair_problem_, "");
    co_return false;
  }
  if (context_.get_time() < next_repair_time_) co_return false;
  const Status repaired = co_await repair_damage(std::move(*request));
  context_.set_problem(repair_problem_, repaired ? "" : repaired.error().message);
  if (!repaired) next_repair_time_ = context_.get_time() + kRetryDelay;
  co_return repaired.has_value();
}

Task<Status> CopyMaintenance::repair_damage(std::string request) {
  pb::QueryCopy query;
  query.set_stream_id(context_.identity.stream_id);
  query.set_history_id(store_.get_progress().history_id());
  query.set_repair_request(request);
  Status status = make_error(ErrorCode::kUnavailable, "no other copy is in sync");
  const auto copy_set = context_.get_copy_set();
  for (const std::string& member : copy_set->in_sync()) {
    if (member == context_.get_appliance_name()) continue;
    auto reply = co_await context_.get_route(member, ChannelClass::kBulk).call_for_payload(query, kCopyCallTimeout);
    if (!reply) {
      status = std::unexpected(reply.error());
      continue;
    }
    status = co_await store_.run_with_files([request, data = std::move(reply->payload)](CopyFiles& files) {
      return files.get_journal().apply_repair(request, data);
    });
    if (!status) continue;
    TIDEMARK_PROBE("copy_damage_repaired");
    ++repair_count_;
    context_.record_event("copy_repaired", fmt::format("corrupt data was repaired from appliance={}", member));
    context_.report_state.mark_changed();
    co_return Status();
  }
  const Error error{ErrorCode::kCorruption, "corrupt data is not repaired: " + status.error().message};
  const bool is_same_damage = store_.is_ready() && store_.get_files().get_journal().get_repair_request() == request;
  if (is_same_damage && !is_retryable(status.error())) store_.mark_damaged(error);
  co_return std::unexpected(error);
}

// Giving up corrupt data is final, so it waits while a copy that is down might still have it.
bool CopyMaintenance::has_no_repair_source() const {
  const std::string& own_name = context_.get_appliance_name();
  if (!std::ranges::equal(context_.get_copy_set()->in_sync(), std::array{own_name})) return false;
  const std::vector<std::string> placement = context_.list_placement();
  const auto is_alive = [this](const std::string& name) { return context_.appliance.membership.is_alive(name); };
  return placement == std::vector{own_name} || (store_.blocks_backup() && std::ranges::all_of(placement, is_alive));
}

void CopyMaintenance::update_loss_state() {
  StreamJournal& journal = store_.get_files().get_journal();
  const bool accepts_losses = store_.has_repair_request() && has_no_repair_source();
  journal.set_accepts_losses(accepts_losses);
  has_pending_work_ = has_pending_work_ || accepts_losses;
  if (journal.has_lost_data() == !loss_problem_.empty()) return;
  context_.set_problem(
      loss_problem_,
      loss_problem_.empty()
          ? fmt::format("corrupt blocks had no other copy and are unreadable at some points; `tidemark verify {}` "
                        "sends them again for new points",
                        context_.identity.group)
          : "");
  if (!loss_problem_.empty()) context_.record_event("blocks_lost", loss_problem_);
}

// The end of a snapshot and the removal of a volume create work without changing the inputs.
void CopyMaintenance::recheck_if_due(const pb::GroupSpec& spec) {
  if (context_.get_time() < next_recheck_time_) return;
  next_recheck_time_ = context_.get_time() + kRecheckInterval;
  has_pending_work_ = true;
  const pb::StreamSpec* stream = find_stream(spec, context_.identity.stream_id);
  if (stream == nullptr) return;
  std::set<VolumeId> volume_ids;
  for (const pb::VolumeSpec& volume : stream->volumes()) volume_ids.insert(volume.id());
  store_.get_files().get_journal().set_retained_volumes(std::move(volume_ids));
}

Task<> CopyMaintenance::remove_closed_overlays() {
  const auto is_open = [this](const pb::OverlayId& overlay_id) {
    return context_.find_overlay_id(overlay_id.image_id(), overlay_id.volume_id()).has_value();
  };
  while (true) {
    co_await sleep_for(context_.runtime, get_time_until_tick(context_.runtime, kIdleInterval));
    if (!store_.is_ready()) continue;
    std::vector<pb::OverlayId> overlay_ids = store_.get_files().list_overlays();
    std::erase_if(overlay_ids, is_open);
    // A backup can receive an image's writes before its mirror has the image.
    if (overlay_ids.empty() || !co_await context_.appliance.mirror.synchronize()) continue;
    std::erase_if(overlay_ids, is_open);
    for (const pb::OverlayId& overlay_id : overlay_ids) {
      const Status removed =
          co_await store_.run_with_files([overlay_id](CopyFiles& files) { return files.remove_overlay(overlay_id); });
      if (!removed) spdlog::warn("overlay_removal_failed error={}", removed.error().message);
    }
    context_.report_state.mark_changed();
  }
}

}  // namespace tidemark
