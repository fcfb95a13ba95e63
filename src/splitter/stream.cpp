#include "splitter/stream.h"

#include "base/log.h"
#include "base/run_all.h"
#include "protocol/group_spec.h"
#include "protocol/host_problems.h"
#include "protocol/pair_epoch.h"
#include "protocol/stream_summary.h"
#include "protocol/sync_mode.h"
#include "splitter/resync/background_verification.h"
#include "splitter/resync/lost_blocks.h"
#include "splitter/resync/mismatches.h"
#include "splitter/shipping/detached_coverage.h"
#include "splitter/volume_state/background_comparison.h"
#include "splitter/volume_state/old_disk_check.h"
#include "splitter/volume_state/replaced_blocks.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kOpenEpochTimeout = 3s;
// A stream waits this long for the recovery site before it records without it.
constexpr Duration kLocalRecordingDelay = 1s;
constexpr Duration kStreamRetryDelay = 200ms;
constexpr Duration kCleanPollInterval = 20ms;

// Identifiers are never reused, so only a specification from before the removal has these.
bool has_left(const LocalVolume& volume, StreamId stream_id, VolumeId volume_id) {
  return volume.get_state().stream_id() == stream_id && volume.get_state().volume_id() == volume_id;
}

std::string describe_missing_volume(const HostContext& host, const std::string& name) {
  if (const auto error = host.open_errors.find(name); error != host.open_errors.end()) return error->second.message;
  const LocalVolume* volume = host.find_volume(name);
  if (volume == nullptr) {
    return fmt::format("volume={} is not in the host's configuration; add it and reload, or remove it from the group",
                       name);
  }
  return fmt::format("volume={} {}", name, volume->is_protected() ? kForeignVolumeProblem : kRemovedVolumeProblem);
}

}  // namespace

pb::GroupRecord make_volume_record(pb::GroupRecord record, VolumeId volume_id) {
  if (record.restored_volume_ids().empty()) return record;
  const bool is_restored = is_volume_restored(record.restored_volume_ids(), volume_id);
  record.clear_restored_volume_ids();
  record.add_restored_volume_ids(is_restored ? volume_id : 0);
  return record;
}

Stream::Stream(HostContext& host, StreamWriter::Dependencies dependencies, Callbacks callbacks, StreamId stream_id,
               const pb::GroupRecord& record)
    : host_(host),
      pipeline_(dependencies.pipeline),
      callbacks_(std::move(callbacks)),
      writer_(host, dependencies, stream_id),
      checkpointer_(host, writer_),
      backlog_(host, writer_, checkpointer_, pipeline_, dependencies.send_horizon) {
  writer_.set_mode(record.mode(), record.mode_revision(), get_session_revision(record));
  writer_.get_acknowledgements()->hold_until_session();
  writer_.set_suspended(record.restore_id() != 0);
  writer_.set_standby(record.is_standby());
}

void Stream::add_volume(LocalVolume& volume) {
  // A volume that a reload has added is not recorded before it has been checked.
  if (!is_blocked_) replace_epoch();
  missing_volumes_.erase(volume.get_name());
  StreamVolume& member = writer_.add_volume(volume);
  if (volume.get_state().trust().is_partly_overwritten()) {
    may_have_sent_restored_blocks_ = true;
    writer_.set_suspended(writer_.is_suspended());
  }
  const bool is_new = volume.get_state().state_counter() == 0;
  const pb::GapReason reason =
      volume.was_stopped_cleanly() || is_new ? pb::GAP_REASON_HOST_RESTART : pb::GAP_REASON_HOST_CRASH;
  writer_.set_gap_reason(reason);
  // The binding accounts for these marks, unlike for later ones.
  const pb::BacklogBinding binding = volume.backlog_binding;
  writer_.mark_unverified(member, volume.take_initial_backlog(), reason);
  volume.backlog_binding = binding;
  member.are_marks_in_backlog = binding.has_every_write();
  writer_.get_written_signal().notify_all();  // For the fingerprints of the previous run's writes.
  // Even the committed writes of an earlier run may be in no offered point yet.
  if (!is_new) writer_.note_unprotected_write(kUnknownWriteTime);
  is_initializing_ = is_initializing_ || (is_new && !member.is_clean());
}

void Stream::detach_volume(StreamVolume& member) {
  replace_epoch();
  missing_volumes_[member.volume.get_name()] = describe_missing_volume(host_, member.volume.get_name());
  writer_.remove_volume(member);
}

Task<Status> Stream::apply_spec(const pb::StreamSpec& spec, const pb::GroupRecord& record,
                                VolumeId reclaimed_volume_id) {
  writer_.set_joining(spec.is_joining());
  confirm_rollback(&spec);
  for (StreamVolume* member : std::vector(writer_.list_volumes())) {
    const auto volume_spec = std::ranges::find(spec.volumes(), member->id, &pb::VolumeSpec::id);
    if (volume_spec == spec.volumes().end() || !is_active(*volume_spec)) release_volume(*member);
  }
  Status status;
  std::vector<std::pair<StreamVolume*, uint64_t>> growths;
  missing_volumes_.clear();
  assigned_volume_ids_.clear();
  outdated_size_bytes_.clear();
  for (const pb::VolumeSpec& volume_spec : spec.volumes()) {
    if (!is_active(volume_spec)) continue;
    assigned_volume_ids_.push_back(volume_spec.id());
    const uint64_t size_bytes = get_volume_size(volume_spec).value_or(0);
    LocalVolume* volume = host_.find_volume(volume_spec.name());
    if (volume != nullptr && !volume->is_protected() &&
        (volume_spec.id() == reclaimed_volume_id || !has_left(*volume, get_id(), volume_spec.id()))) {
      volume->protect(make_volume_record(record, volume_spec.id()), get_id(), volume_spec.id(), size_bytes);
      volume->get_state().set_sector_bytes(volume_spec.sector_bytes());
      add_volume(*volume);
    }
    if (volume == nullptr || volume->membership == nullptr || &volume->membership->writer != &writer_) {
      missing_volumes_[volume_spec.name()] = describe_missing_volume(host_, volume_spec.name());
      status = make_error(ErrorCode::kUnavailable, "{}", missing_volumes_[volume_spec.name()]);
      // It may have writes of an earlier run that no point has.
      if (!writer_.is_recording()) writer_.note_unprotected_write(kUnknownWriteTime);
      continue;
    }
    if (!volume->get_trust().check_restore_generation(spec.restore_generation())) volume->log_refusal();
    if (volume->get_size() > size_bytes && !record.is_standby()) outdated_size_bytes_[volume_spec.id()] = size_bytes;
    if (volume->get_size() < size_bytes) growths.emplace_back(volume->membership, size_bytes);
  }
  for (const auto& [member, size_bytes] : growths) {
    if (!member->is_member()) continue;
    if (Status grown = co_await grow_volume(*member, size_bytes); !grown) {
      problem_ = grown.error().message;
      status = make_error(ErrorCode::kUnavailable, "{}", problem_);
    }
  }
  co_return status;
}

Task<Status> Stream::grow_volume(StreamVolume& member, uint64_t size_bytes) {
  LocalVolume& volume = member.volume;
  const Extent added{volume.get_size(), size_bytes - volume.get_size()};
  bool has_data = false;
  if (!volume.is_refused()) {
    CO_ASSIGN_OR_RETURN(has_data, co_await volume.get_file().has_data(added));
  }
  CO_RETURN_IF_ERROR(co_await volume.grow(size_bytes));
  if (!member.is_member()) co_return Status();
  problem_.clear();
  if (has_data && resynchronizer_ && !writer_.is_resync_pending() && !writer_.is_incomplete() &&
      !writer_.is_standby()) {
    resynchronizer_->copy_added_part(member, added);
  } else if (has_data || !writer_.is_recording()) {
    writer_.mark_unverified(member, ExtentSet(added), pb::GAP_REASON_INITIAL_COPY);
    writer_.note_unreplicated_content(member, added);
    if (writer_.get_acknowledgements()->is_in_session() && !member.served_size_bytes)
      member.served_size_bytes = added.offset;
  }
  spdlog::info("volume_grown volume={} size_bytes={}", volume.get_name(), size_bytes);
  co_return co_await volume.get_store().persist_state();
}

void Stream::release_volume(StreamVolume& member) {
  spdlog::info("volume_released volume={}", member.volume.get_name());
  writer_.remove_volume(member);
  member.volume.unprotect();
  host_.changed.notify_all();
}

void Stream::confirm_rollback(const pb::StreamSpec* spec) {
  for (StreamVolume* member : writer_.list_volumes()) {
    const uint64_t finished_id = member->volume.get_state().trust().finished_rollback_id();
    member->volume.get_trust().confirm_rollback(spec != nullptr ? spec->completed_rollback_id() : finished_id);
  }
}

void Stream::release_volumes() {
  close_epoch();
  while (!writer_.list_volumes().empty()) release_volume(*writer_.list_volumes().back());
  writer_.get_acknowledgements()->release_all();
}

void Stream::apply_settings(const pb::GroupRecord& record, bool is_paused, bool is_suspended, bool keeps_range_open) {
  // In a rollback of some volumes, the others keep their clients.
  const bool restores_every_volume = is_suspended && record.restored_volume_ids().empty();
  // Clients can no longer be kept waiting for a repair, and a restore replaces it. A fence only postpones it, because
  // no failback restores an excluded host.
  if (record.mode() == pb::MODE_ASYNC || restores_every_volume) cancel_repairs();
  if (!is_suspended) refuse_partly_overwritten_volumes();
  may_have_sent_restored_blocks_ &= is_suspended;
  writer_.set_suspended(is_suspended, keeps_range_open && !may_have_sent_restored_blocks_);
  const uint32_t session_revision = record.mode() == pb::MODE_ASYNC ? 0 : get_session_revision(record);
  const bool has_new_revision = std::exchange(session_revision_, session_revision) != session_revision;
  if (writer_.is_incomplete() && (has_new_revision || !may_record_incompletely())) replace_epoch();
  // An operator who leaves synchronous mode must not wait for the link. The end of the copy publishes the new size.
  const auto has_added_part = [](const StreamVolume* member) { return !member->added_parts.empty(); };
  if (has_new_revision && session_revision == 0 && std::ranges::any_of(writer_.list_volumes(), has_added_part))
    resynchronizer_.reset();
  if (restores_every_volume) writer_.get_acknowledgements()->end_session();
  writer_.set_mode(record.mode(), record.mode_revision(), get_session_revision(record));
  if (!std::exchange(has_spec_, true) || writer_.is_standby()) writer_.get_acknowledgements()->hold_until_session();
  writer_.set_standby(record.is_standby());
  was_activated_ = record.active_pair_epoch() != 0;
  writer_.set_paused(is_paused);
  note_asynchronous_recording();
  update_resynchronizer();
}

void Stream::cancel_repairs() {
  for (StreamVolume* member : writer_.list_volumes()) {
    if (!member->volume.get_trust().is_awaiting_repair()) continue;
    close_epoch();
    member->volume.get_trust().finish_repair();
  }
}

void Stream::refuse_partly_overwritten_volumes() {
  for (StreamVolume* member : writer_.list_volumes()) {
    if (member->volume.get_trust().get_state() != TrustState::kOverwriting) continue;
    member->volume.get_trust().abandon_overwrite();
    member->volume.log_refusal();
    replace_epoch();
  }
}

void Stream::note_asynchronous_recording() {
  if (!writer_.is_recording() || !writer_.get_acknowledgements()->is_asynchronous()) return;
  for (StreamVolume* member : writer_.list_recorded_volumes()) member->volume.get_trust().note_unconfirmed_points();
}

void Stream::update_resynchronizer() {
  if (!writer_.is_recording() || writer_.is_paused() || (writer_.is_suspended() && !is_resyncing_restore_)) {
    resynchronizer_.reset();
  } else if (!resynchronizer_) {
    resynchronizer_.emplace(host_, writer_);
  }
}

Task<Status> Stream::resync_restored_blocks() {
  const auto set_resyncing = [this](bool is_resyncing) {
    is_resyncing_restore_ = is_resyncing;
    update_resynchronizer();
  };
  const ScopeExit stop_resyncing([set_resyncing] { set_resyncing(false); });
  may_have_sent_restored_blocks_ = true;
  writer_.set_suspended(true);
  set_resyncing(true);
  while (writer_.is_recording() && !writer_.is_clean()) co_await sleep_for(host_.runtime, kCleanPollInterval);
  co_return co_await writer_.wait_for_commit();
}

void Stream::request_epoch_after(uint64_t newest_epoch) {
  needs_new_epoch_ = true;
  callbacks_.on_epoch_superseded(newest_epoch, writer_.is_joining());
}

void Stream::open_epoch(uint64_t epoch, uint64_t minimum_epoch) {
  if (epoch == epoch_ || (epoch_ >= minimum_epoch && !needs_new_epoch_)) return retry_blocked_epoch();
  needs_new_epoch_ = false;
  close_epoch();
  epoch_ = epoch;
  epoch_tasks_.spawn(run_epoch());
}

void Stream::set_detached_coverage(const pb::DetachedCoverage& coverage) {
  const auto precedes_coverage = [&coverage](const StreamVolume* member) {
    return member->volume.get_state().committed_position().epoch() < coverage.epoch();
  };
  const bool is_needed = std::ranges::count(coverage.stream_ids(), get_id()) != 0 &&
                         std::ranges::all_of(writer_.list_volumes(), precedes_coverage);
  detached_coverage_ = is_needed ? coverage : pb::DetachedCoverage();
}

void Stream::retry_blocked_epoch() {
  if (!is_blocked_ || !can_record()) return;
  is_blocked_ = false;
  epoch_tasks_.spawn(run_epoch());
}

void Stream::close_epoch() {
  epoch_tasks_.cancel_all();
  stop_recording();
  epoch_ = 0;
  is_blocked_ = false;
}

Task<Status> Stream::store_backlog() {
  epoch_tasks_.cancel_all();
  resynchronizer_.reset();
  if (is_initializing_ && !writer_.has_committed_range()) close_epoch();
  return backlog_.store_batches([this] { close_epoch(); });
}

void Stream::discard_spill(const Error& cause) {
  if (get_spilled_bytes() == 0) return;
  backlog_.discard_spill(cause);
  writer_.get_queue()->discard_spill(cause);
}

void Stream::replace_epoch() {
  if (epoch_ == 0) return;
  epoch_tasks_.cancel_all();
  stop_recording();
  is_blocked_ = false;
  request_epoch_after(epoch_);
}

void Stream::stop_recording() {
  resynchronizer_.reset();
  checkpointer_.update_committed_position();
  const bool discards_spill = get_spilled_bytes() != 0;
  writer_.stop_recording();
  backlog_.release_batches();
  if (discards_spill) writer_.set_gap_reason(pb::GAP_REASON_SPILL_DISCARDED);
}

std::string Stream::find_recording_error() const {
  for (const StreamVolume* member : writer_.list_volumes()) {
    if (member->volume.is_refused()) return member->volume.get_refusal().message;
  }
  return has_missing_volume() ? missing_volumes_.begin()->second : "";
}

Task<> Stream::run_epoch() {
  Result<OpenedEpoch> opened = std::unexpected(Error());
  if (!co_await backlog_.resume_recording(epoch_, has_missing_volume()))
    opened = co_await wait_for_first(request_epoch(), wait_for_local_recording());
  if (!opened && !writer_.is_recording() && may_record_locally()) backlog_.start_local_recording(epoch_);
  if (writer_.is_recording()) co_await replay_backlog();
  while (!writer_.is_recording()) {
    if (!opened) opened = co_await request_epoch();
    auto [reply, round_trip] = *std::exchange(opened, std::unexpected(Error()));
    const StreamPosition position = from_proto(reply.summary().position());
    if (position != StreamPosition{epoch_, 0}) {
      TIDEMARK_PROBE("splitter_epoch_already_superseded");
      request_epoch_after(position.epoch);
      co_return;
    }
    const Status status = co_await start_recording(std::move(reply), round_trip);
    if (status && !writer_.is_recording()) co_return;
    problem_ = status ? "" : status.error().message;
    if (status) continue;
    writer_.stop_recording();
    co_await sleep_for(host_.runtime, kStreamRetryDelay);
  }
  for (StreamVolume* member : writer_.list_volumes()) member->volume.lacks_recovery_copy &= member->volume.is_refused();
  epoch_tasks_.spawn(compare_in_background());
  if (!writer_.is_incomplete()) {
    epoch_tasks_.spawn(clear_cache_loss_after_commit());
    epoch_tasks_.spawn(track_mismatches(host_, writer_, verifier_));
    epoch_tasks_.spawn(verify_in_background(host_, writer_));
    epoch_tasks_.spawn(resend_lost_blocks(host_, writer_));
  }
  while (!writer_.is_rejected()) co_await writer_.get_progress_signal().wait();
  if (writer_.is_recording() && writer_.get_queue()->get_failure()) stop_recording();
  // If the history was lost, opening the epoch again would let its first batches in.
  request_epoch_after((co_await fetch_summary()).position().epoch());
}

Task<Result<Stream::OpenedEpoch>> Stream::request_epoch() {
  const MonotonicTime start_time = host_.runtime.get_monotonic_time();
  pb::OpenEpoch::Reply reply = co_await call_open_epoch(epoch_);
  co_return OpenedEpoch{std::move(reply), host_.runtime.get_monotonic_time() - start_time};
}

bool Stream::may_record_locally() const {
  return !has_missing_volume() && outdated_size_bytes_.empty() && backlog_.may_record_locally(epoch_);
}

Task<Result<Stream::OpenedEpoch>> Stream::wait_for_local_recording() {
  co_await sleep_for(host_.runtime, kLocalRecordingDelay);
  while (!may_record_locally()) co_await sleep_for(host_.runtime, kStreamRetryDelay);
  co_return make_error(ErrorCode::kTimeout, "epoch={} is not open yet", epoch_);
}

Task<> Stream::replay_backlog() {
  handle_recording_start();
  auto reply = co_await backlog_.replay_epochs(std::bind_front(&Stream::call_open_epoch, this));
  if (reply) {
    checked_reply_ = std::move(*reply);
    problem_.clear();
    callbacks_.on_epoch_recorded(epoch_);
    spdlog::info("backlog_replayed stream={:x} epoch={}", get_id(), epoch_);
  } else {
    TIDEMARK_PROBE("splitter_stored_backlog_abandoned");
    spdlog::warn("backlog_abandoned stream={:x} cause={}", get_id(), reply.error().message);
    stop_recording();
  }
}

void Stream::handle_recording_start() {
  note_asynchronous_recording();
  update_resynchronizer();
  host_.changed.notify_all();
}

Task<> Stream::compare_in_background() {
  if (co_await run_pending_comparisons(host_, writer_)) co_return;
  TIDEMARK_PROBE("splitter_refused_while_recording");
  stop_recording();
  // The next epoch fences the batches in flight, and then waits for the operator's choice.
  request_epoch_after(epoch_);
}

Task<> Stream::clear_cache_loss_after_commit() {
  while (!writer_.has_committed_range() || writer_.is_resync_pending()) co_await writer_.get_progress_signal().wait();
  for (StreamVolume* member : writer_.list_volumes()) clear_cache_loss(member->volume.get_state());
}

Task<pb::StreamSummary> Stream::fetch_summary() { co_return (co_await call_open_epoch(0)).summary(); }

Task<pb::OpenEpoch::Reply> Stream::call_open_epoch(uint64_t epoch) {
  if (epoch > detached_coverage_.epoch() && detached_coverage_.epoch() != 0) {
    co_await send_detached_coverage(host_, writer_, detached_coverage_,
                                    std::bind_front(&Stream::call_open_epoch, this));
    detached_coverage_.Clear();
  }
  pb::OpenEpoch request;
  request.set_stream_id(get_id());
  request.set_epoch(epoch);
  while (true) {
    auto answer = co_await host_.relays.call_until_answered(request, kOpenEpochTimeout);
    if (answer) co_return std::move(answer->reply);
    if (answer.error().code == ErrorCode::kStaleEpoch) co_return pb::OpenEpoch::Reply();
    problem_ = answer.error().message;
    co_await sleep_for(host_.runtime, kStreamRetryDelay);
  }
}

// The points would lack the added parts. The recovery coordinator adopts the sizes from the report.
Status Stream::check_specified_sizes() {
  Status status;
  for (StreamVolume* member : writer_.list_volumes()) {
    const auto specified = outdated_size_bytes_.find(member->id);
    const uint64_t size_bytes = member->volume.get_size();
    if (specified == outdated_size_bytes_.end() || size_bytes <= specified->second) continue;
    const Extent added{specified->second, size_bytes - specified->second};
    writer_.mark_unverified(*member, ExtentSet(added), pb::GAP_REASON_INITIAL_COPY);
    status = make_error(ErrorCode::kUnavailable, "volume={} has size_bytes={}, which the group's specification lacks",
                        member->volume.get_name(), size_bytes);
  }
  return status;
}

Task<Status> Stream::start_recording(pb::OpenEpoch::Reply reply, Duration round_trip) {
  CO_RETURN_IF_ERROR(check_specified_sizes());
  const pb::StreamSummary& summary = reply.summary();
  pipeline_.advance_minimum_gsn(from_proto(summary.highest_gsn()), summary.term_id());
  // Synchronous mode stays in force across a switchover, although this direction may never have had a session.
  const bool continues_mode =
      was_activated_ && !writer_.is_joining() && writer_.get_acknowledgements()->is_awaiting_sessions();
  if (summary.sync_sessions().empty() && !continues_mode) writer_.get_acknowledgements()->release_until_first_session();
  CO_RETURN_IF_ERROR(co_await load_absent_volumes(summary));
  ScanSlots slots;
  std::vector<Task<Status>> checks;
  for (StreamVolume* member : writer_.list_volumes()) {
    member->volume.lacks_recovery_copy = get_consistent_gsn(summary).is_zero();
    checks.push_back(
        check_against_recovery_site(host_, *member, slots, reply, absent_volumes_.get_expected_summary(member->id)));
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(checks)));
  if (std::ranges::any_of(writer_.list_volumes(), [](const StreamVolume* member) {
        return member->volume.get_trust().must_withdraw_points();
      })) {
    co_return co_await withdraw_points();
  }
  checked_reply_ = reply;
  is_blocked_ = !can_record();
  // No session can begin, and the group cannot be synchronous without one.
  if (is_blocked_ && writer_.get_acknowledgements()->precedes_first_session(summary) && !has_history_change())
    writer_.get_acknowledgements()->release_until_first_session();
  host_.changed.notify_all();
  if (is_blocked_) co_return Status();
  if (!find_recording_error().empty()) {
    TIDEMARK_PROBE("splitter_recording_without_volume");
    writer_.set_incomplete(summary.has_provisional() && !summary.provisional().has_ended());
  }

  is_initializing_ = summary.ranges().empty();
  if (get_generation(summary.highest_gsn().term()) < get_generation(epoch_)) {
    const bool has_switched =
        get_pair_epoch(get_generation(summary.highest_gsn().term())) < get_pair_epoch(get_generation(epoch_));
    writer_.set_gap_reason(has_switched ? pb::GAP_REASON_SWITCHOVER : pb::GAP_REASON_FAILBACK);
  }
  bool has_history_loss = false;
  const Gsn offered_gsn = writer_.is_joining() ? Gsn() : writer_.get_group_committed_gsn();
  for (StreamVolume* member : writer_.list_recorded_volumes()) {
    has_history_loss |= member->volume.get_trust().update_history_loss(reply, offered_gsn);
    adopt_history(*member, reply);
  }
  writer_.set_history_loss(has_history_loss);
  CO_RETURN_IF_ERROR(co_await checkpointer_.advance_state_counter(summary.state_counter()));
  if (writer_.is_incomplete()) {
    // A volume that has returned counts as absent until its state and its write log are current.
    writer_.log_sent_gsn(from_proto(summary.highest_gsn()));
    CO_RETURN_IF_ERROR(
        co_await run_in_scope(tasks_, store_absent_volumes(absent_volumes_.build_record(list_absent_volume_ids()))));
  }
  callbacks_.on_epoch_recorded(epoch_);
  spdlog::info("epoch_opened stream={:x} epoch={}", get_id(), epoch_);
  backlog_.clear_bindings();
  writer_.start_recording(epoch_);
  writer_.start_sending(round_trip, from_proto(summary.highest_gsn()));
  handle_recording_start();
  co_return Status();
}

// A stream of current volumes does not depend on the data directory.
Task<Status> Stream::load_absent_volumes(pb::StreamSummary summary) {
  const auto is_current = [&summary](const StreamVolume* member) {
    LocalVolume& volume = member->volume;
    return !volume.is_refused() &&
           !volume.get_trust().is_stale(summary, volume.get_file().get_write_log().get_sent_gsn());
  };
  absent_volumes_ = AbsentVolumes(summary);
  if (!has_missing_volume() && std::ranges::all_of(writer_.list_volumes(), is_current)) co_return Status();
  const Semaphore::Reservation lock = co_await absence_mutex_.acquire();
  CO_ASSIGN_OR_RETURN(absent_volumes_, co_await AbsentVolumes::load(host_, get_id(), std::move(summary)));
  co_return Status();
}

std::vector<VolumeId> Stream::list_absent_volume_ids() const {
  std::vector<VolumeId> volume_ids = assigned_volume_ids_;
  for (const StreamVolume* member : writer_.list_volumes()) {
    if (!member->volume.is_refused()) std::erase(volume_ids, member->id);
  }
  return volume_ids;
}

// An asynchronous stream acknowledges without recording. A restore or an acceptance needs the stream to itself.
bool Stream::may_record_incompletely() const {
  const std::vector<StreamVolume*>& members = writer_.list_volumes();
  return session_revision_ != 0 && !writer_.is_suspended() && !find_recording_error().empty() &&
         std::ranges::any_of(members, [](const StreamVolume* member) { return !member->volume.is_refused(); }) &&
         std::ranges::none_of(members, [](const StreamVolume* member) { return member->volume.is_being_accepted; });
}

bool Stream::has_history_change() const {
  return std::ranges::any_of(writer_.list_volumes(), [this](const StreamVolume* member) {
    return !member->volume.is_refused() && member->volume.get_trust().find_history_change(checked_reply_);
  });
}

bool Stream::can_record() const {
  if (find_recording_error().empty()) return true;
  return may_record_incompletely() && !has_history_change() &&
         absent_volumes_.has_acknowledged_writes(list_absent_volume_ids(), session_revision_);
}

Task<Status> Stream::store_absent_volumes(pb::AbsenceRecord record) {
  const Semaphore::Reservation lock = co_await absence_mutex_.acquire();
  co_return co_await store_absence_record(host_, get_id(), record);
}

Task<Status> Stream::withdraw_points() {
  TIDEMARK_PROBE("splitter_points_withdrawn");
  pb::AppendBatch request;
  request.set_stream_id(get_id());
  const BatchHeader header{.flags = kWithdrawalFlag, .stream_id = get_id(), .epoch = epoch_, .sequence = 1};
  CO_RETURN_IF_ERROR(
      co_await host_.relays.call_until_answered(request, kOpenEpochTimeout, BatchBuilder().encode(header)));
  for (StreamVolume* member : writer_.list_volumes()) member->volume.get_trust().finish_withdrawal();
  CO_RETURN_IF_ERROR(co_await store_states(writer_.list_volumes()));
  request_epoch_after(epoch_);
  co_return Status();
}

void Stream::adopt_history(StreamVolume& member, const pb::OpenEpoch::Reply& reply) {
  if (const std::optional<pb::GapReason> reason = member.volume.get_trust().find_history_change(reply)) {
    writer_.mark_unverified(member, ExtentSet({0, member.volume.get_size()}), *reason);
    writer_.set_gap_reason(*reason);
  }
  member.volume.get_trust().adopt_epoch(reply);
}

}  // namespace tidemark::splitter
