#include "recovery/stream_copy.h"

#include "base/log.h"
#include "control/catalog/site_epoch.h"
#include "control/copy_restarts.h"
#include "control/pacing.h"
#include "control/peers/role_handover.h"
#include "journal/integrity/repair.h"
#include "protocol/stream_summary.h"
#include "recovery/images/child_creation.h"
#include "recovery/images/child_loss.h"
#include "recovery/legacy/overlay_merge.h"
#include "recovery/storage/copy_directory.h"
#include "recovery/storage/unopened_copy.h"

namespace tidemark {
namespace {

constexpr Duration kStreamCopyPollInterval = 200ms;
constexpr Duration kStreamCopyRetryDelay = 100ms;
constexpr Duration kMarkerCheckInterval = 1s;
constexpr Duration kReopenDelay = 500ms;
// While the stream waits for the data of a blank copy, whose disk may have been mounted meanwhile.
constexpr Duration kBlankReopenInterval = 5s;

void record_view_start(const RecordedStream& stream, const pb::CopySet& previous_set, const ViewProposal& proposal,
                       bool was_served) {
  const pb::CopySet& copy_set = proposal.copy_set;
  spdlog::info("view_started stream={} view={} members={} reason={}", format_id(stream.identity.stream_id),
               copy_set.view(), fmt::join(copy_set.in_sync(), ","), proposal.reason);
  if (copy_set.history_id() != previous_set.history_id() && was_served) {
    TIDEMARK_PROBE("copy_history_lost");
    stream.record_event("history_lost",
                        "the history is withdrawn and an initial copy starts, because " + proposal.reason);
  } else if (proposal.is_salvage && was_served) {
    stream.record_event("copy_salvaged",
                        fmt::format("the stream continues from the older copy on appliance={}, because {}",
                                    copy_set.primary(), proposal.reason));
  } else if (previous_set.view() != 0 && previous_set.primary() != copy_set.primary()) {
    stream.record_event("primary_changed",
                        fmt::format("appliance={} is the primary, because {}", copy_set.primary(), proposal.reason));
  }
}

}  // namespace

StreamCopy::StreamCopy(CopyResources& resources, CopyIdentity identity, std::string directory)
    : stream_(resources.appliance, std::move(identity)),
      copy_(stream_, retention_, resources),
      store_(copy_, std::move(directory)) {
  tasks_.spawn(run());
  tasks_.spawn(register_holder());
}

void StreamCopy::notify_environment_changed() {
  copy_.control_changed.notify_all();
  copy_.log_changed.notify_all();
  if (const int64_t revision = copy_.get_copy_set().revision; revision != reported_revision_) {
    reported_revision_ = revision;
    store_.update_sector_masking();
    copy_.report_state.mark_changed();
  }
}

Result<Primary*> StreamCopy::find_primary() const {
  if (primary_ && store_.is_ready()) return primary_.get();
  return make_error(ErrorCode::kWrongNode, "appliance={} is not the reconciled primary of stream={}",
                    copy_.get_appliance_name(), format_id(copy_.identity.stream_id));
}

void StreamCopy::end_roles() {
  primary_.reset();
  role_.end_primary_role();
  session_.reset();
  copy_.report_state.mark_changed();
}

Task<Status> StreamCopy::erase() {
  tasks_.cancel_all();
  end_roles();
  suffix_.stop_backfill();
  std::ignore = co_await suffix_.get_store().erase();
  co_return co_await store_.erase();
}

Task<> StreamCopy::run() {
  co_await commit_marker_.open(copy_.runtime, get_commit_marker_path(copy_.appliance.config, copy_.identity.stream_id));
  co_await unwitnessed_marker_.open(store_.get_directory(), commit_marker_.read_progress().view());
  tasks_.spawn(maintain_unwitnessed_marker());
  while (true) {
    const Status status = co_await update_role();
    const bool is_resolved = status || has_error_code(status, ErrorCode::kConflict);
    copy_.set_problem(problem_, is_resolved ? "" : status.error().message);
    if (status) {
      const bool is_paced =
          primary_ || (session_ && copy_.appliance.membership.is_fit(copy_.get_copy_set()->primary()));
      co_await wait_for_signal(
          copy_.runtime, copy_.control_changed,
          get_time_until_phase(copy_.runtime, kStreamCopyPollInterval,
                               is_paced ? get_pacing_factor(copy_.appliance) : 1, copy_.identity.stream_id));
    } else {
      co_await sleep_for(copy_.runtime, kStreamCopyRetryDelay);
    }
  }
}

Task<> StreamCopy::maintain_unwitnessed_marker() {
  UnwitnessedMarker& marker = unwitnessed_marker_;
  while (true) {
    co_await sleep_for(copy_.runtime,
                       get_time_until_paced_tick(copy_.appliance, kMarkerCheckInterval, copy_.identity.stream_id));
    if (!store_.is_ready() || !is_reconciled()) continue;
    const auto copy_set = copy_.get_copy_set();
    const pb::CopySet::Restart& restart = get_newest_restart(*copy_set);
    // A splitter continues only a log that has all its acknowledged batches, or compares the volumes first.
    const pb::StreamSummary& tail = store_.get_tail();
    const bool has_host_continued =
        tail.state_epoch() == tail.position().epoch() && get_consistent_gsn(tail) > from_proto(restart.highest_gsn());
    // Nothing can verify an image. Its warning lasts until a client continues on it, and an event remains.
    const bool has_continued =
        copy_.is_child() ? from_proto(tail.highest_gsn()) > from_proto(restart.highest_gsn()) : has_host_continued;
    const bool is_unverified = marker.is_restart_unverified(restart.view());
    if (store_.get_progress().view() > copy_set->view() || (is_unverified && !has_continued)) continue;
    if (is_unverified && copy_.is_child()) copy_.record_event("image_unverified", kUnverifiedImageProblem);
    marker.confirm_disk();
    if (is_unverified) copy_.report_state.mark_changed();
    co_await marker.remove_if_witnessed(*copy_.get_checkpoint());
  }
}

// A copy outside the set registers once per process, so that a declaration of its loss lasts.
Task<> StreamCopy::register_holder() {
  ControlMirror& mirror = copy_.appliance.mirror;
  const std::string key = get_holder_key(copy_.identity.stream_id, copy_.get_appliance_name());
  for (bool was_registered = false;; co_await copy_.control_changed.wait()) {
    if (mirror.get_key_revision(key) != 0) {
      was_registered = true;
      continue;
    }
    const auto copy_set = copy_.get_copy_set();
    const pb::CopyProgress progress = store_.get_progress();
    if (progress.view() == 0 || progress.history_id() != copy_set->history_id()) continue;
    if (was_registered && !contains_name(copy_set->in_sync(), copy_.get_appliance_name())) continue;
    std::ignore = co_await mirror.commit({{copy_set.get_condition()}, {{key, ""}}});
  }
}

Task<Status> StreamCopy::update_role() {
  // A session may be replacing the suffix.
  if (suffix_.needs_opening()) co_await role_mutex_.acquire();
  if (store_.is_closed() || suffix_.needs_opening()) CO_RETURN_IF_ERROR(co_await reopen_store());
  CO_RETURN_IF_ERROR(co_await enter_site_epoch());
  if (store_.is_ready()) poll_repair_ = PollRepair::kNone;
  if (poll_repair_ == PollRepair::kRequested) {
    const ScopeExit answer_polls([this] { poll_repair_ = PollRepair::kAttempted; });
    co_await repair_unopened_copy(copy_, store_);
    CO_RETURN_IF_ERROR(co_await reopen_store());
  }
  if (copy_.resources.is_disk_full && store_.has_previous_copy()) co_return co_await resolve_previous_copy();
  const auto copy_set = copy_.get_copy_set();
  role_.observe_view(copy_.get_time(), copy_set->view());
  if (primary_) {
    if (primary_->get_replicator().get_view() == copy_set->view()) co_return Status();
    TIDEMARK_PROBE("copy_primary_deposed");
    end_roles();
  }
  if (copy_set->view() < role_.get_highest_view()) co_return Status();
  // A view in an etcd that lacks the group would be above that of the right etcd when it returns.
  if (!copy_set.exists() && !copy_.get_group_spec().exists()) co_return Status();
  // No election has produced this set, so its members may be outdated.
  if (copy_.is_child() && copy_set.exists() && copy_set->view_ids().empty() && is_reconciled())
    co_return co_await reopen_store();

  const bool is_member = contains_name(copy_set->in_sync(), copy_.get_appliance_name()) ||
                         (is_reconciled() && contains_name(copy_set->partial_members(), copy_.get_appliance_name()));
  if (std::exchange(was_member_, is_member) && !is_member && session_ && session_->is_current() &&
      contains_name(copy_.list_placement(), copy_.get_appliance_name())) {
    copy_.resources.removal_time = copy_.get_time();
  }
  if (copy_set.exists() && !is_member && !role_.has_lost_primary(copy_.get_time())) co_return Status();
  if (suffix_.is_receiving()) co_return Status();
  if (store_.has_previous_copy()) co_return co_await resolve_previous_copy();
  Result<std::optional<ViewProposal>> proposal = co_await propose_view(copy_set, is_member);
  if (!proposal && !store_.is_ready() && copy_.get_time() > next_open_time_ + kBlankReopenInterval) {
    if (!store_.get_open_error().empty()) co_await repair_unopened_copy(copy_, store_);
    CO_RETURN_IF_ERROR(co_await reopen_store());
  }
  CO_ASSIGN_OR_RETURN(std::optional<ViewProposal> view, std::move(proposal));
  if (!view) co_return Status();
  if (view->discards_damaged_tail) {
    CO_RETURN_IF_ERROR(co_await reopen_store(/*discards_damaged_tail=*/true));
    CO_RETURN_IF_ERROR(store_.check_ready());
    CO_RETURN_IF_ERROR(store_.check_mirror_is_recent());
  }
  if (view->has_empty_witness) co_await unwitnessed_marker_.record_empty_witness(copy_set->view());
  if (!view->is_salvage) CO_RETURN_IF_ERROR(co_await merge_converted_copies(copy_, store_, view->copy_set));
  co_return co_await start_view(copy_set, std::move(*view));
}

Task<Status> StreamCopy::resolve_previous_copy() {
  const bool was_disk_full = copy_.resources.is_disk_full;
  // Without a source the rebuild cannot finish, and the previous copy may be the most recent one left.
  if (!co_await has_reconciled_member(copy_, *copy_.get_copy_set())) co_return co_await reopen_store();
  if (was_disk_full) co_return co_await store_.discard_previous_copy();
  co_return Status();
}

Task<Result<std::optional<ViewProposal>>> StreamCopy::propose_view(Versioned<pb::CopySet> copy_set, bool is_member) {
  if (!is_reconciled() || !copy_set.exists()) CO_RETURN_IF_ERROR(store_.check_mirror_is_recent());
  if (!copy_set.exists()) co_return co_await propose_creation(copy_);
  if (!is_member || !is_reconciled())
    co_return co_await propose_reconciliation(copy_, *copy_set, build_poll_answer(), store_.copy_tail_suffix());
  std::optional<Takeover> takeover = role_.find_takeover(copy_.get_time(), observe_primary(*copy_set));
  if (takeover && takeover->cause != Takeover::Cause::kHandover) {
    // An idle backup does not notice at once that its disk hangs, and would remove the only working copy from the set.
    const bool is_writable = co_await copy_.resources.disk_probe.confirm_writable();
    if (!is_writable || !is_reconciled() || role_.get_highest_view() != copy_set->view()) co_return std::nullopt;
    takeover = role_.find_takeover(copy_.get_time(), observe_primary(*copy_set));
  }
  if (!takeover) co_return std::nullopt;
  TIDEMARK_PROBE("copy_backup_took_over");
  if (takeover->cause == Takeover::Cause::kSlow) {
    copy_.resources.peers[copy_set->primary()].admission_delay.record_slow_copy(copy_.get_time());
  }
  co_return propose_takeover(copy_, *copy_set, std::move(*takeover));
}

Task<Status> StreamCopy::reopen_store(bool discards_damaged_tail) {
  const auto lock = co_await role_mutex_.acquire();
  const bool was_primary = primary_ != nullptr;
  end_roles();
  role_.mark_unreconciled();
  const auto copy_set = copy_.get_copy_set();
  for (const std::string& member : copy_set->in_sync()) {
    if (!was_primary || member == copy_.get_appliance_name()) continue;
    // The poll lets the backup take over at once. Without it, the backup waits for kSilentPrimaryTimeout.
    std::ignore = co_await poll_member(copy_, member, copy_set->view());
  }
  if (!suffix_.is_complete())
    co_await sleep_for(copy_.runtime, std::max<Duration>(next_open_time_ - copy_.get_time(), 0us));
  next_open_time_ = copy_.get_time() + kReopenDelay;
  co_return co_await suffix_.open_stores(discards_damaged_tail);
}

// An imported copy set can name members that have left it since, so each copy continues as after a restart.
Task<Status> StreamCopy::enter_site_epoch() {
  for (uint32_t epoch = 0; (epoch = get_site_epoch(copy_.appliance.mirror)) > site_epoch_ || is_superseded();) {
    while (session_ || is_reconciled() || suffix_.was_current()) {
      suffix_.set_was_current(false);
      CO_RETURN_IF_ERROR(co_await reopen_store());
    }
    retention_.clear_forwarded_retention();
    replaced_set_revision_ = 0;
    if (is_superseded()) CO_RETURN_IF_ERROR(co_await quarantine_store());
    site_epoch_ = std::max(site_epoch_, epoch);
  }
  co_return Status();
}

Task<Status> StreamCopy::quarantine_store() {
  const auto lock = co_await role_mutex_.acquire();
  TIDEMARK_PROBE("copy_quarantined");
  const std::string suffix = generate_abandoned_suffix(copy_.runtime);
  commit_marker_.clear();
  CO_RETURN_IF_ERROR(co_await suffix_.abandon(suffix));
  CO_RETURN_IF_ERROR(co_await store_.abandon(suffix));
  copy_.record_event(
      "copy_abandoned",
      fmt::format("`site recover` has continued without this copy; it stays in {}{}, which you may delete",
                  store_.get_directory(), suffix));
  co_return Status();
}

PrimaryObservation StreamCopy::observe_primary(const pb::CopySet& copy_set) const {
  const std::string& primary = copy_set.primary();
  const std::string& own_name = copy_.get_appliance_name();
  const Membership& membership = copy_.appliance.membership;
  const std::vector<std::string> placement = copy_.list_placement();
  const auto get_rank = [&](const std::string& name) {
    return std::pair(is_appliance_stopping(copy_.appliance.mirror, name), std::ranges::find(placement, name));
  };
  PrimaryObservation observation{
      .primary = primary,
      .is_own_appliance = primary == own_name,
      .is_alive = membership.is_alive(primary),
      .is_own_appliance_isolated = membership.is_isolated(),
      .is_disconnected_from_etcd = membership.is_disconnected_from_etcd(primary),
      .is_disconnected_from_source = membership.is_disconnected_from_remote_site(primary),
      .has_only_source_contact = membership.has_remote_contact(primary) && !membership.has_remote_contact(own_name),
      .is_less_preferred = get_rank(own_name) < get_rank(primary),
      .is_leaving = is_appliance_stopping(copy_.appliance.mirror, primary) || !contains_name(placement, primary),
      .extra_heartbeat_interval =
          kReplicationHeartbeatInterval * (std::min(get_pacing_factor(copy_.appliance), kMaximumHeartbeatFactor) - 1),
      .is_own_appliance_fit = membership.is_fit(own_name),
      .has_own_storage_fault = has_storage_fault(copy_, store_),
      .append_idle_duration = store_.get_append_idle_duration(),
      .has_own_saturated_disk = copy_.resources.overload.is_disk_saturated()};
  if (session_ && session_->get_view() == copy_set.view()) {
    observation.current_duration = session_->get_current_duration();
    observation.condition = session_->get_primary_condition();
    // The primary may not have noticed the overload yet.
    if (observation.condition == pb::PRIMARY_CONDITION_SLOW && !copy_.resources.overload.may_count_peer_as_slow())
      observation.condition = pb::PRIMARY_CONDITION_HEALTHY;
    observation.is_commit_late = session_->is_commit_late();
    observation.was_slow = copy_.resources.overload.has_slow_verdict();
    observation.exceeds_log_limit = observation.is_less_preferred && session_->exceeds_log_limit();
  }
  return observation;
}

Task<Status> StreamCopy::start_view(Versioned<pb::CopySet> previous_set, ViewProposal proposal) {
  pb::CopySet& copy_set = proposal.copy_set;
  const bool is_new_history = copy_set.history_id() != previous_set->history_id();
  if (previous_set.exists() && (is_new_history || proposal.is_salvage || !is_reconciled())) {
    add_restart(copy_set, copy_.retention.get_adoption(),
                is_new_history ? Point() : get_highest_point(store_.get_tail()));
  }
  if (proposal.is_salvage) copy_set.set_salvage_view(copy_set.view());
  if (site_epoch_ != 0 && previous_set->view() == get_view_base(site_epoch_))
    *copy_set.mutable_recovered_gsn() = is_new_history ? pb::Gsn() : store_.get_tail().highest_gsn();
  const bool was_served = was_history_served(copy_, *previous_set);
  // A process that was paused and replaced under its name is reconciled with a set that it has left.
  CO_ASSIGN_OR_RETURN(const auto ownership, copy_.appliance.membership.get_ownership_condition());
  if (copy_.identity.child && was_served) {
    const bool lacks_writes = proposal.marked_position &&
                              store_.get_durable_position() <
                                  std::max(*proposal.marked_position, from_proto(copy_.get_checkpoint()->position()));
    if (is_new_history || lacks_writes)
      co_return co_await revoke_images_of_child(copy_, *copy_.identity.child,
                                                std::vector{previous_set.get_condition(), ownership});
  }
  Transaction transaction{{previous_set.get_condition(), ownership}, {make_put(previous_set.key, copy_set)}};
  copy_.add_lost_key_deletions(transaction);
  // A checkpoint of the previous primary would let it accept writes.
  if (copy_.is_child() && !was_served) transaction.conditions.push_back(copy_.get_checkpoint().get_condition());
  if (copy_.is_child() && !previous_set.exists())
    transaction.writes.push_back({copy_.identity.child->get_key(), kCreatedChildValue});
  if (is_new_history) {
    const auto spec = copy_.get_group_spec();
    if (!spec.exists()) co_return Status();
    transaction.conditions.push_back(spec.get_condition());
    transaction.writes.push_back(make_delete(copy_.get_checkpoint().key));
  } else if (copy_set.in_sync_size() == 1) {
    CO_RETURN_IF_ERROR(store_.check_ready());
    transaction.writes.push_back(make_put(copy_.get_checkpoint().key, store_.get_progress()));
  }
  replaced_set_revision_ = previous_set.revision;
  CO_RETURN_IF_ERROR(co_await copy_.appliance.mirror.commit(std::move(transaction)));

  record_view_start(copy_, *previous_set, proposal, was_served);
  co_return co_await become_primary(copy_set, is_new_history);
}

Task<Status> StreamCopy::become_primary(pb::CopySet copy_set, bool is_new_history) {
  const auto lock = co_await role_mutex_.acquire();
  if (copy_set.view() < role_.get_highest_view()) co_return Status();
  role_.observe_view(copy_.get_time(), copy_set.view());
  // The previous primary commits nothing from here on, and what it has committed is in this log.
  end_roles();
  CO_RETURN_IF_ERROR(co_await suffix_.erase());
  CO_RETURN_IF_ERROR(co_await store_.drain());
  if (is_new_history) {
    role_.mark_unreconciled();
    CO_RETURN_IF_ERROR(co_await store_.erase());
    CO_RETURN_IF_ERROR(co_await store_.finish_creation(copy_set.history_id()));
  }
  CO_RETURN_IF_ERROR(co_await store_.persist_state(copy_set.view()));
  role_.become_primary(copy_set.view());
  primary_ = std::make_unique<Primary>(copy_, store_, maintenance_, commit_marker_, unwitnessed_marker_, copy_set);
  co_return Status();
}

Task<ReplyResult<pb::StartSession>> StreamCopy::start_session(pb::StartSession request) {
  co_return co_await run_in_scope(tasks_, become_backup(std::move(request)));
}

Task<ReplyResult<pb::StartSession>> StreamCopy::become_backup(pb::StartSession request) {
  CO_ASSIGN_OR_RETURN(const auto lock, co_await run_with_timeout(copy_.runtime, kHandlerTimeout, lock_roles()));
  if (request.site_epoch() > site_epoch_ || is_superseded())
    co_return make_error(ErrorCode::kUnavailable, "the copy has not entered site_epoch={}", request.site_epoch());
  const bool is_same_view = session_ && session_->get_view() == request.view();
  if (is_same_view && session_->get_session_number() == request.session_number()) co_return session_->get_start_reply();
  if (request.view() <
          std::max({role_.get_highest_view(), copy_.get_copy_set()->view(), store_.get_progress().view()}) ||
      (is_same_view && request.session_number() < session_->get_session_number())) {
    TIDEMARK_PROBE("copy_stale_session_refused");
    co_return make_error(ErrorCode::kStaleEpoch, "session_number={} of view={} is superseded", request.session_number(),
                         request.view());
  }
  role_.observe_view(copy_.get_time(), request.view());
  role_.record_primary_contact(copy_.get_time());
  end_roles();
  if (suffix_.needs_opening()) co_return make_error(ErrorCode::kUnavailable, "the copy is being opened");
  CO_RETURN_IF_ERROR(co_await create_requested_log(request));
  if (suffix_.exists()) {
    CO_RETURN_IF_ERROR(co_await suffix_.get_store().drain());
    session_ =
        std::make_unique<BackupSession>(copy_, retention_, commit_marker_, replaced_set_revision_, suffix_.get_store(),
                                        suffix_.get_maintenance(), request, [this] { suffix_.set_was_current(true); });
  } else {
    CO_RETURN_IF_ERROR(co_await store_.drain());
    session_ =
        std::make_unique<BackupSession>(copy_, retention_, commit_marker_, replaced_set_revision_, store_, maintenance_,
                                        request, [this, view = request.view()] { role_.become_current_backup(view); });
  }
  co_return session_->get_start_reply();
}

Task<Status> StreamCopy::create_requested_log(pb::StartSession request) {
  if (request.creation_case() == pb::StartSession::CREATION_NOT_SET) co_return Status();
  role_.mark_unreconciled();
  if (request.has_suffix_start()) co_return co_await suffix_.create(request.history_id(), request.suffix_start());
  CO_RETURN_IF_ERROR(co_await store_.drain());
  if (suffix_.exists() || store_.has_data()) co_return make_error(ErrorCode::kUnavailable, "the copy is not blank");
  CO_RETURN_IF_ERROR(co_await store_.erase());
  co_return co_await store_.finish_creation(request.history_id());
}

Task<Result<Semaphore::Reservation>> StreamCopy::lock_roles() { co_return co_await role_mutex_.acquire(); }

Task<ReplyResult<pb::Replicate>> StreamCopy::replicate(pb::Replicate request, Buffer payload) {
  if (!session_ || session_->get_start_reply().session_id() != request.session_id()) {
    co_return make_error(ErrorCode::kUnavailable, "the session has ended on appliance={}", copy_.get_appliance_name());
  }
  role_.record_primary_contact(copy_.get_time());
  co_return co_await session_->replicate(std::move(request), std::move(payload));
}

Task<Result<Buffer>> StreamCopy::answer_repair_query(pb::QueryCopy request) {
  if (store_.is_closed()) co_return std::unexpected(store_.check_ready().error());
  const bool is_member = contains_name(copy_.get_copy_set()->in_sync(), copy_.get_appliance_name());
  request.set_is_copy_outdated(!is_member || !is_reconciled());
  // An open copy that a member cannot repair asks for a rebuild, so it must wait for the answer of a current one.
  const bool may_answer = !is_member || is_reconciled() || journal::is_unopened_request(request.repair_request());
  if (store_.has_previous_copy() || (!store_.get_open_error().empty() && may_answer))
    co_return co_await query_unopened_copy(copy_, store_, std::move(request));
  const pb::CopyProgress progress = store_.get_progress();
  // A disk that has never been current may stand in for one that is not mounted.
  if (progress.view() == 0) co_return make_error(ErrorCode::kUnavailable, "its disk is empty or not mounted");
  if (progress.history_id() != request.history_id())
    co_return make_error(ErrorCode::kNotFound, "the copy has another history");
  if (!may_answer) co_return make_error(ErrorCode::kUnavailable, "the copy is not current yet");
  co_return co_await store_.run_query(std::move(request));
}

Task<Result<Buffer>> StreamCopy::query(pb::QueryCopy request) {
  if (request.has_repair_request()) co_return co_await run_in_scope(tasks_, answer_repair_query(std::move(request)));
  if (is_merge_query(request)) co_return co_await run_in_scope(tasks_, answer_merge_query(copy_, store_, request));
  const bool is_current = session_ && session_->is_current() && session_->get_view() == request.view();
  const bool may_answer = is_reconciled() && (request.view() == 0 || is_current);
  if (!may_answer || store_.get_progress().history_id() != request.history_id()) {
    co_return make_error(ErrorCode::kUnavailable, "the copy on appliance={} is not current",
                         copy_.get_appliance_name());
  }
  co_return co_await run_in_scope(tasks_, store_.run_query(std::move(request)));
}

ReplyResult<pb::GetCopyProgress> StreamCopy::get_progress(const pb::GetCopyProgress& request) {
  const auto copy_set = copy_.get_copy_set();
  if (request.view() == copy_set->view() && request.sender() == copy_set->primary()) {
    role_.record_resignation(request.view());
    copy_.control_changed.notify_all();
  }
  if (store_.is_closed() || store_.has_previous_copy() || is_superseded() || suffix_.needs_opening() ||
      suffix_.is_complete()) {
    return make_error(ErrorCode::kUnavailable, "the copy on appliance={} is not open", copy_.get_appliance_name());
  }
  // The sender may start a view, after which this copy's data is replaced.
  if (!store_.get_open_error().empty() && poll_repair_ != PollRepair::kAttempted) {
    poll_repair_ = PollRepair::kRequested;
    copy_.control_changed.notify_all();
    return make_error(ErrorCode::kConflict, "the copy on appliance={} is being repaired", copy_.get_appliance_name());
  }
  return build_poll_answer();
}

pb::GetCopyProgress::Reply StreamCopy::build_poll_answer() const {
  pb::GetCopyProgress::Reply reply;
  if (store_.get_intact_progress().has_position()) *reply.mutable_intact_progress() = store_.get_intact_progress();
  *reply.mutable_progress() = store_.get_progress();
  suffix_.add_to_poll_answer(reply);
  reply.set_is_reconciled(is_reconciled());
  *reply.mutable_marked_progress() = commit_marker_.read_progress();
  return reply;
}

}  // namespace tidemark
