#include "splitter/shipping/stored_backlog.h"

#include "base/log.h"
#include "base/run_all.h"
#include "splitter/resync/local_resync.h"
#include "splitter/volume_state/old_disk_check.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kBacklogRetryDelay = 200ms;

// Whether no splitter has added a batch after `end`. The source coordinator's watermarks for a stopped host may follow.
bool ends_at_position(const pb::StreamSummary& summary, StreamPosition end) {
  const auto is_end = [end](const pb::StreamPosition& position) { return from_proto(position) == end; };
  return summary.state_epoch() <= end.epoch && std::ranges::any_of(summary.previous_epochs(), is_end);
}

// Whether the volume may be recorded before the recovery site has been asked about it.
bool is_trusted_locally(const LocalVolume& volume) {
  const TrustState state = volume.get_trust().get_state();
  return !volume.is_refused() && (state == TrustState::kKnown || state == TrustState::kProvisional) &&
         !volume.get_trust().must_withdraw_points() && !volume.get_trust().is_awaiting_repair() &&
         !volume.get_state().trust().has_replacement_gsn();
}

uint64_t get_manifest_id(const StreamVolume* member) { return member->volume.backlog_binding.manifest_id(); }

bool may_have_backlog(const StreamWriter& writer) {
  return !writer.is_suspended() && !writer.is_joining() && !writer.is_standby();
}

bool can_follow_epoch(uint64_t epoch, uint64_t previous_epoch) {
  return epoch > previous_epoch && get_generation(epoch) == get_generation(previous_epoch);
}

void add_epoch(pb::BacklogManifest& manifest, StreamPosition committed_position, uint64_t last_sequence) {
  pb::BacklogManifest::Epoch& stored = *manifest.add_epochs();
  stored.set_epoch(committed_position.epoch);
  stored.set_committed_sequence(committed_position.sequence);
  stored.set_last_sequence(last_sequence);
}

}  // namespace

Task<bool> StoredBacklog::resume_recording(uint64_t epoch, bool lacks_volume) {
  const std::vector<StreamVolume*>& members = writer_.list_volumes();
  lacks_volume |= std::ranges::any_of(members, [](auto* member) { return !member->volume.get_file().is_open(); });
  // Any other stream does not depend on the data directory.
  if (!lacks_volume && std::ranges::none_of(members, get_manifest_id)) co_return false;
  const bool has_backlog = co_await host_.backlogs.has_backlog(writer_.get_stream_id());
  // A volume that is opened replaces the epoch, which cancels this call.
  while (has_backlog && lacks_volume && host_.backlogs.is_awaiting_volumes())
    co_await sleep_for(host_.runtime, kBacklogRetryDelay);

  const auto bound_member = std::ranges::find_if(members, get_manifest_id);
  if (bound_member == members.end()) co_return false;
  std::optional<BacklogCatalog::Backlog> backlog = host_.backlogs.take_backlog(get_manifest_id(*bound_member));
  Status status = make_error(ErrorCode::kNotFound, "{} missing or damaged", backlog ? "a volume is" : "its files are");
  if (backlog && !lacks_volume) status = check_manifest(backlog->manifest, epoch);
  if (status) {
    TIDEMARK_PROBE("splitter_stored_backlog_resumed");
    adopt_backlog(std::move(*backlog), epoch);
  } else {
    TIDEMARK_PROBE("splitter_stored_backlog_unusable");
    spdlog::warn("backlog_not_resumed stream={:x} cause={}", writer_.get_stream_id(), status.error().message);
    writer_.set_gap_reason(pb::GAP_REASON_SPILL_DISCARDED);
  }
  clear_bindings();
  co_return status.has_value();
}

// In synchronous mode, no write is acknowledged without the recovery site.
bool StoredBacklog::may_record_locally(uint64_t epoch) const {
  const auto may_record = [epoch](const StreamVolume* member) {
    const pb::VolumeState& state = member->volume.get_state();
    return is_trusted_locally(member->volume) && state.state_counter() != 0 &&
           can_follow_epoch(epoch, state.committed_position().epoch());
  };
  return writer_.get_acknowledgements()->is_asynchronous() && may_have_backlog(writer_) &&
         !writer_.list_volumes().empty() && std::ranges::all_of(writer_.list_volumes(), may_record);
}

void StoredBacklog::start_local_recording(uint64_t epoch) {
  TIDEMARK_PROBE("splitter_local_recording_started");
  StreamPosition position;
  uint64_t state_counter = UINT64_MAX;
  for (const StreamVolume* member : writer_.list_volumes()) {
    position = std::max(position, from_proto(member->volume.get_state().committed_position()));
    state_counter = std::min(state_counter, member->volume.get_state().state_counter());
  }
  pb::BacklogManifest manifest;
  manifest.set_has_unknown_start(true);
  manifest.set_state_counter(state_counter);
  add_epoch(manifest, position, position.sequence);
  clear_bindings();
  for (StreamVolume* member : writer_.list_volumes()) member->are_marks_in_backlog = false;
  adopt_backlog({manifest, {{}}}, epoch);
}

void StoredBacklog::clear_bindings() {
  for (StreamVolume* member : writer_.list_volumes()) member->volume.backlog_binding.Clear();
}

Status StoredBacklog::check_manifest(const pb::BacklogManifest& manifest, uint64_t epoch) const {
  const uint64_t last_epoch = manifest.epochs().rbegin()->epoch();
  if (manifest.stream_id() != writer_.get_stream_id() || !can_follow_epoch(epoch, last_epoch)) {
    return make_error(ErrorCode::kStaleEpoch, "epoch={} cannot follow its epoch={}", epoch, last_epoch);
  }
  if (!may_have_backlog(writer_)) {
    return make_error(ErrorCode::kFailedPrecondition, "the group is being restored");
  }
  for (const StreamVolume* member : writer_.list_volumes()) {
    if (get_manifest_id(member) == manifest.id() && is_trusted_locally(member->volume)) continue;
    return make_error(ErrorCode::kFailedPrecondition, "volume={} may have changed since the stop",
                      member->volume.get_name());
  }
  return {};
}

void StoredBacklog::adopt_backlog(BacklogCatalog::Backlog backlog, uint64_t epoch) {
  const pb::BacklogManifest& manifest = backlog.manifest;
  for (const auto& stored : manifest.epochs()) {
    queues_.push_back(std::make_shared<BatchQueue>(host_, writer_.get_stream_id(),
                                                   StreamPosition{stored.epoch(), stored.committed_sequence()},
                                                   stored.last_sequence(), std::move(backlog.parts[queues_.size()])));
  }
  for (StreamVolume* member : writer_.list_volumes()) {
    if (member->are_marks_in_backlog) covered_marks_.emplace_back(member, writer_.take_unverified_extents(*member));
  }
  pipeline_.advance_minimum_gsn(from_proto(manifest.highest_gsn()), manifest.term_id());
  writer_.raise_state_counter(manifest.state_counter());
  has_unknown_start_ = manifest.has_unknown_start();
  first_gsn_ = from_proto(manifest.first_gsn());
  writer_.start_recording(epoch);
  spdlog::info("backlog_resumed stream={:x} epoch={} spilled_bytes={}", writer_.get_stream_id(), epoch,
               get_spilled_bytes());
}

Task<Result<pb::OpenEpoch::Reply>> StoredBacklog::replay_epochs(EpochOpener open_epoch) {
  return wait_for_first(wait_for_spill_failure(), send_epochs(std::move(open_epoch)));
}

// The writer is notified of its own queue's failure, which leaves the stored batches worth sending.
Task<Result<pb::OpenEpoch::Reply>> StoredBacklog::wait_for_spill_failure() {
  while (queues_.empty() || !queues_.front()->get_failure()) co_await host_.changed.wait();
  co_return std::unexpected(*queues_.front()->get_failure());
}

Task<Result<pb::OpenEpoch::Reply>> StoredBacklog::send_epochs(EpochOpener open_epoch) {
  TaskScope release;
  if (!writer_.get_acknowledgements()->is_asynchronous()) release.spawn(release_held_writes(open_epoch));
  TaskScope resync;
  resync.spawn(resync_without_comparison(host_, writer_));
  Duration round_trip = kBacklogRetryDelay;
  pb::OpenEpoch::Reply reply;
  for (bool is_first_epoch = true; !queues_.empty(); is_first_epoch = false) {
    CO_RETURN_IF_ERROR(co_await send_batches(*queues_.front(), round_trip));
    const uint64_t epoch = (queues_.size() > 1 ? queues_[1] : writer_.get_queue())->get_committed_position().epoch;
    const MonotonicTime start_time = host_.runtime.get_monotonic_time();
    reply = co_await open_epoch(epoch);
    // The comparison is about to become possible.
    if (queues_.size() == 1) resync.cancel_all();
    round_trip = host_.runtime.get_monotonic_time() - start_time;
    CO_RETURN_IF_ERROR(check_continuity(reply, epoch));
    if (is_first_epoch) CO_RETURN_IF_ERROR(co_await compare_provisional_volumes({epoch, 0}));
    for (StreamVolume* member : writer_.list_volumes()) {
      member->volume.get_trust().adopt_epoch(reply);
      member->volume.get_trust().note_unconfirmed_points();
    }
    // A state file from before an epoch that has batches would count as an old disk's.
    while (!co_await checkpointer_.advance_state_counter(reply.summary().state_counter()))
      co_await sleep_for(host_.runtime, kBacklogRetryDelay);
    if (const std::optional<Error>& failure = queues_.front()->get_failure()) co_return std::unexpected(*failure);
    queues_.pop_front();
    has_unknown_start_ = false;
  }
  TIDEMARK_PROBE("splitter_stored_backlog_replayed");
  covered_marks_.clear();
  writer_.start_sending(round_trip, from_proto(reply.summary().highest_gsn()));
  co_return reply;
}

// The mode has become synchronous since the stop. Like a stream that has kept running, this one stays asynchronous
// until its spill has drained, unless another writer has begun a session of that mode.
Task<> StoredBacklog::release_held_writes(EpochOpener open_epoch) {
  const pb::StreamSummary summary = (co_await open_epoch(0)).summary();
  const auto is_untrusted = [&summary](const StreamVolume* member) {
    return !is_trusted_locally(member->volume) || member->volume.get_trust().is_stale(summary, std::nullopt);
  };
  AcknowledgementQueue& acknowledgements = *writer_.get_acknowledgements();
  if (queues_.empty() ||
      get_generation(summary.position().epoch()) != get_generation(queues_.front()->get_committed_position().epoch) ||
      !acknowledgements.precedes_first_session(summary) || std::ranges::any_of(writer_.list_volumes(), is_untrusted)) {
    co_return;
  }
  acknowledgements.release_until_first_session();
  host_.changed.notify_all();
}

Task<Status> StoredBacklog::compare_provisional_volumes(StreamPosition position) {
  ScanSlots slots;
  std::vector<Task<Status>> comparisons;
  for (StreamVolume* member : writer_.list_volumes())
    comparisons.push_back(check_recorded_volume(host_, *member, slots, position));
  co_return co_await run_all(std::move(comparisons));
}

Task<Status> StoredBacklog::send_batches(BatchQueue& queue, Duration round_trip) {
  Signal progress;
  Status status;
  BatchSender sender(host_, queue, send_horizon_,
                     {.on_commit = [&progress](const auto& /*batches*/) { progress.notify_all(); },
                      .on_rejection =
                          [&](const Error& error) {
                            status = std::unexpected(error);
                            progress.notify_all();
                          }});
  sender.start_sending(round_trip);
  while (status && !queue.is_empty()) co_await progress.wait();
  co_return status;
}

Status StoredBacklog::check_continuity(const pb::OpenEpoch::Reply& reply, uint64_t epoch) {
  const StreamPosition end = queues_.front()->get_committed_position();
  const pb::StreamSummary& summary = reply.summary();
  if (from_proto(summary.position()) != StreamPosition{epoch, 0} ||
      (!has_unknown_start_ && !ends_at_position(summary, end))) {
    return make_error(ErrorCode::kStaleEpoch, "another writer has continued the stream after position={}", end);
  }
  // A restored source etcd can grant GSNs that the stream has passed.
  const Gsn highest_gsn = from_proto(summary.highest_gsn());
  if (has_unknown_start_ && !get_first_gsn().is_zero() && get_first_gsn() <= highest_gsn) {
    return make_error(ErrorCode::kStaleEpoch, "first_gsn={} does not follow the stream's highest_gsn={}",
                      get_first_gsn(), highest_gsn);
  }
  pipeline_.advance_minimum_gsn(highest_gsn, summary.term_id());
  for (StreamVolume* member : writer_.list_volumes()) {
    LocalVolume& volume = member->volume;
    // The sealed batches cannot get kHistoryLossFlag.
    if (is_trusted_locally(volume) &&
        !volume.get_trust().is_stale(summary, volume.get_file().get_write_log().get_sent_gsn()) &&
        !volume.get_trust().find_history_change(reply) &&
        !volume.get_trust().update_history_loss(reply, writer_.get_group_committed_gsn())) {
      continue;
    }
    return make_error(ErrorCode::kFailedPrecondition, "the state of volume={} does not match the recovery site",
                      volume.get_name());
  }
  return {};
}

void StoredBacklog::release_batches() {
  queues_.clear();
  has_unknown_start_ = false;
  for (const auto& [member, extents] : std::exchange(covered_marks_, {})) {
    if (member->is_member()) writer_.mark_unverified(*member, extents, pb::GAP_REASON_SPILL_DISCARDED);
  }
}

void StoredBacklog::discard_spill(const Error& cause) {
  for (const auto& queue : queues_) queue->discard_spill(cause);
}

uint64_t StoredBacklog::get_spilled_bytes() const {
  uint64_t total_bytes = 0;
  for (const auto& queue : queues_) total_bytes += queue->get_spilled_bytes();
  return total_bytes;
}

pb::BacklogManifest StoredBacklog::build_manifest() const {
  pb::BacklogManifest manifest;
  manifest.set_id(host_.runtime.generate_random() | 1);
  manifest.set_stream_id(writer_.get_stream_id());
  *manifest.mutable_highest_gsn() = to_proto(pipeline_.get_highest_gsn());
  manifest.set_term_id(pipeline_.get_term_id());
  manifest.set_state_counter(writer_.get_state_counter());
  if (has_unknown_start_) {
    manifest.set_has_unknown_start(true);
    *manifest.mutable_first_gsn() = to_proto(get_first_gsn());
  }
  return manifest;
}

Task<Status> StoredBacklog::store_batches(std::function<void()> close_epoch) {
  // No sync session begins before the replay has ended.
  const bool is_outside_session =
      writer_.get_acknowledgements()->is_asynchronous() || writer_.has_asynchronous_backlog() || !queues_.empty();
  const bool may_resume = is_outside_session && may_have_backlog(writer_) && !writer_.is_rejected();
  if (may_resume) writer_.seal_batch();
  const bool has_batches = !queues_.empty() || writer_.has_uncommitted_batches();
  if (!may_resume || !has_batches || !host_.spill_store.is_enabled()) {
    close_epoch();
    co_return Status();
  }

  BacklogCatalog::Backlog backlog{.manifest = build_manifest()};
  pb::BacklogManifest& manifest = backlog.manifest;
  for (const auto& queue : queues_) queue->stop_transfers();
  std::deque<std::shared_ptr<BatchQueue>> queues = queues_;
  queues.push_back(writer_.get_queue());
  std::set<const StreamVolume*> complete_members;
  for (const StreamVolume* member : writer_.list_volumes()) {
    if (member->is_clean() && writer_.get_unnumbered_count() == 0) complete_members.insert(member);
  }
  // It marks the blocks of the batches, for a start that does not find them.
  close_epoch();
  for (StreamVolume* member : writer_.list_volumes()) {
    member->volume.backlog_binding.set_manifest_id(manifest.id());
    member->volume.backlog_binding.set_has_every_write(complete_members.contains(member));
  }

  for (const auto& queue : queues) {
    CO_ASSIGN_OR_RETURN(const std::deque<SpillLog::Part> parts, co_await queue->store_batches());
    backlog.parts.emplace_back(parts.begin(), parts.end());
    add_epoch(manifest, queue->get_committed_position(), queue->get_last_sequence());
  }
  CO_RETURN_IF_ERROR(co_await host_.backlogs.store_backlog(std::move(backlog)));
  spdlog::info("backlog_stored stream={:x} epoch_count={}", writer_.get_stream_id(), queues.size());
  co_return Status();
}

}  // namespace tidemark::splitter
