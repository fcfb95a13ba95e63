#include "splitter/volume_state/volume_trust.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "protocol/history_loss.h"
#include "protocol/stream_summary.h"
#include "protocol/sync_mode.h"
#include "splitter/resync/dirty_blocks.h"

namespace tidemark::splitter {
namespace {

constexpr std::string_view kPartlyOverwrittenCause =
    "a rollback, failback or `volume accept` was interrupted after it had begun to overwrite it";

// Whether the recovery site still has everything that it committed up to `position`.
bool contains_position(const pb::StreamSummary& summary, StreamPosition position) {
  return position.epoch == 0 || position == from_proto(summary.position()) ||
         std::ranges::any_of(summary.previous_epochs(), [position](const pb::StreamPosition& end) {
           return end.epoch() == position.epoch && end.sequence() >= position.sequence;
         });
}

// True after a failover that included the stream, if a later one excluded it, so that no failback has followed.
bool has_failed_over_records(const pb::VolumeState& state, const pb::StreamSummary& summary) {
  return state.generation() < get_generation(summary.last_write().gsn().term());
}

// The state's generation advances before an epoch commits a batch, so only the summary shows who wrote last.
bool is_last_write_failed_over(const pb::StreamSummary& summary) {
  return summary.state_epoch() != 0 && from_proto(summary.last_write().gsn()) > get_production_end_gsn(summary);
}

// Whether the newest image is a consistent one that a splitter has produced.
bool has_consistent_production_head(const pb::StreamSummary& summary) {
  return summary.state_counter() != 0 && !summary.ranges().empty() && !is_last_write_failed_over(summary) &&
         from_proto(summary.last_write().gsn()) <= get_consistent_gsn(summary);
}

// A failover also begins a range, which proves no resync.
bool has_resynced_after(const pb::StreamSummary& summary, Gsn gsn) {
  return std::ranges::any_of(summary.ranges(), [&](const pb::CoverageRange& range) {
    const Gsn first_gsn = from_proto(range.first().gsn());
    return first_gsn > gsn && first_gsn < get_production_end_gsn(summary);
  });
}

// A session that has continued without the volume does not show that its resync has ended.
Gsn get_full_resync_gsn(const pb::VolumeState& state, const pb::StreamSummary& summary) {
  const Gsn gsn = from_proto(state.trust().full_resync_gsn());
  const bool was_absent = state.committed_position().epoch() < summary.state_epoch();
  return was_absent && !has_resynced_after(summary, gsn) ? std::max(gsn, from_proto(summary.highest_gsn())) : gsn;
}

}  // namespace

TrustState VolumeTrust::get_state() const {
  if (!refusal_cause_.empty()) return TrustState::kRefused;
  return state_.trust().is_partly_overwritten() ? TrustState::kOverwriting : get_baseline();
}

TrustState VolumeTrust::get_baseline() const {
  if (!state_.has_group()) return TrustState::kUnprotected;
  switch (state_.trust().baseline()) {
    case Trust::BASELINE_NEW:
      return TrustState::kNew;
    case Trust::BASELINE_PROVISIONAL:
      return TrustState::kProvisional;
    case Trust::BASELINE_KNOWN:
      return TrustState::kKnown;
    default:
      return TrustState::kUnknown;
  }
}

void VolumeTrust::require_baseline(std::initializer_list<TrustState> baselines, std::string_view event) const {
  TIDEMARK_CHECK(get_state() != TrustState::kRefused && std::ranges::count(baselines, get_baseline()) != 0,
                 "event={} is invalid for volume={} in state={} with baseline={}", event, state_.volume_name(),
                 std::to_underlying(get_state()), std::to_underlying(get_baseline()));
}

void VolumeTrust::migrate_flags() {
  Trust& trust = edit_trust();
  trust.set_baseline(Trust::BASELINE_KNOWN);
  if (state_.has_legacy_comparison()) trust.set_baseline(Trust::BASELINE_PROVISIONAL);
  if (state_.legacy_is_unknown()) trust.set_baseline(Trust::BASELINE_UNKNOWN);
  if (state_.legacy_is_new()) trust.set_baseline(Trust::BASELINE_NEW);
  trust.mutable_comparison()->set_next_offset(state_.legacy_comparison().next_offset());
  trust.mutable_comparison()->set_compared_bytes(state_.legacy_comparison().next_offset());
  trust.set_is_partly_overwritten(state_.legacy_is_partly_overwritten());
  if (state_.legacy_is_stale()) trust.set_stored_refusal_cause("its state file is older than the recovery copy");
  if (state_.state_counter() == 0 && !state_.legacy_is_new()) *trust.mutable_replacement_gsn() = to_proto(kMaximumGsn);
  state_.clear_legacy_comparison();
  state_.clear_legacy_is_unknown();
  state_.clear_legacy_is_new();
  state_.clear_legacy_is_partly_overwritten();
  state_.clear_legacy_is_stale();
}

void VolumeTrust::resume() {
  if (state_.has_group() && !state_.has_trust()) migrate_flags();
  refusal_cause_ = state_.trust().stored_refusal_cause();
  if (state_.group().restore_id() == 0) abandon_overwrite();
}

void VolumeTrust::note_damaged_slot() {
  if (state_.has_trust()) edit_trust().set_damaged_slot_counter(state_.state_counter());
}

void VolumeTrust::start(Evidence evidence, bool has_marks) {
  using enum TrustState;
  require_baseline({kNew, kUnknown, kProvisional, kKnown}, "start");
  if (get_baseline() == kNew) return;
  const pb::GroupRecord& group = state_.group();
  if (has_marks && group.mode() != pb::MODE_ASYNC && get_state() != kOverwriting) {
    repair_ = Repair{get_session_revision(group), {0, state_.size_bytes()}};
  }
  if (evidence == Evidence::kUnchanged || get_baseline() == kUnknown) return;
  // In synchronous mode a gap is an outage, and an old disk cannot change the stream's content.
  const bool is_provisional = evidence == Evidence::kMatching || group.mode() != pb::MODE_ASYNC;
  edit_trust().set_baseline(is_provisional ? Trust::BASELINE_PROVISIONAL : Trust::BASELINE_UNKNOWN);
  edit_trust().mutable_comparison()->clear_compared_bytes();
}

pb::VolumeState VolumeTrust::protect() {
  TIDEMARK_CHECK(!state_.has_group(), "volume={} is protected already", state_.volume_name());
  if (!state_.trust().is_partly_overwritten()) refusal_cause_.clear();
  pb::VolumeState state;
  state.mutable_trust()->set_baseline(Trust::BASELINE_NEW);
  state.mutable_trust()->set_is_partly_overwritten(state_.trust().is_partly_overwritten());
  return state;
}

pb::VolumeState VolumeTrust::unprotect(bool has_file) {
  if (!has_file) refusal_cause_.clear();
  finish_repair();
  abandon_overwrite();
  pb::VolumeState state;
  state.mutable_trust()->set_stored_refusal_cause(refusal_cause_);
  state.mutable_trust()->set_is_partly_overwritten(state_.trust().is_partly_overwritten());
  return state;
}

void VolumeTrust::refuse(std::string cause) {
  TIDEMARK_CHECK(!cause.empty(), "the refusal of volume={} has no cause", state_.volume_name());
  TIDEMARK_PROBE("splitter_old_disk_refused");
  refusal_cause_ = std::move(cause);
  finish_repair();
}

void VolumeTrust::refuse_difference(std::string cause) {
  require_baseline({TrustState::kNew, TrustState::kUnknown, TrustState::kProvisional}, "refuse_difference");
  if (state_.trust().points() == Trust::POINTS_UNCONFIRMED) edit_trust().set_points(Trust::POINTS_INVALID);
  refuse(std::move(cause));
}

bool VolumeTrust::is_stale(const pb::StreamSummary& summary, std::optional<Gsn> sent_gsn) const {
  return get_baseline() != TrustState::kNew && !detect_stale_state(summary, sent_gsn).empty();
}

std::string VolumeTrust::detect_stale_state(const pb::StreamSummary& summary, std::optional<Gsn> sent_gsn) const {
  const bool is_failed_over = has_failed_over_records(state_, summary) || is_last_write_failed_over(summary);
  const Gsn own_write_gsn = from_proto(is_failed_over ? summary.state_write_gsn() : summary.last_write().gsn());
  if (state_.trust().has_replacement_gsn()) {
    const Gsn replacement_gsn = from_proto(state_.trust().replacement_gsn());
    if (own_write_gsn <= replacement_gsn) return "";
    return fmt::format("it was restored to gsn={}, and the recovery site has gsn={}", replacement_gsn, own_write_gsn);
  }
  // The counter also advances while the link is down, so that of a replaced disk can be the higher one.
  const bool is_behind =
      state_.committed_position().epoch() < summary.state_epoch() || state_.state_counter() < summary.state_counter();
  // A store that begins an epoch also advances the counter.
  if (is_behind && !(may_lack_last_store() && summary.state_counter() == state_.state_counter() + 1)) {
    return fmt::format("it has epoch={} and state_counter={}, and the recovery site has seen {} and {}",
                       state_.committed_position().epoch(), state_.state_counter(), summary.state_epoch(),
                       summary.state_counter());
  }
  if (!sent_gsn || own_write_gsn <= *sent_gsn) return "";
  return fmt::format("its write log ends at gsn={}, and the recovery site has gsn={}", *sent_gsn, own_write_gsn);
}

void VolumeTrust::check_epoch(const pb::StreamSummary& summary, std::optional<Gsn> sent_gsn) {
  if (get_baseline() == TrustState::kNew) return;
  require_baseline({TrustState::kUnknown, TrustState::kProvisional, TrustState::kKnown}, "check_epoch");
  if (const std::string detail = detect_stale_state(summary, sent_gsn); !detail.empty()) {
    refuse_stale_state(detail);
  }
}

bool VolumeTrust::check_restore_generation(uint32_t restore_generation) {
  const bool is_stale = get_baseline() != TrustState::kNew && state_.generation() < restore_generation;
  if (!is_stale || !state_.trust().stored_refusal_cause().empty()) return true;
  refuse_stale_state(fmt::format("it has generation={}, and a failback restored generation={}", state_.generation(),
                                 restore_generation));
  return false;
}

void VolumeTrust::refuse_stale_state(std::string_view detail) {
  edit_trust().set_stored_refusal_cause(fmt::format("its state file is older than the recovery copy ({})", detail));
  refuse(state_.trust().stored_refusal_cause());
}

std::optional<pb::GapReason> VolumeTrust::find_history_change(const pb::OpenEpoch::Reply& reply) const {
  const pb::StreamSummary& summary = reply.summary();
  // A standby's stream has no range before its first activation, however much it has replicated.
  const bool is_seeding = state_.group().overrides_mode() && state_.committed_position().epoch() != 0;
  if (summary.ranges().empty() && !is_seeding) return pb::GAP_REASON_INITIAL_COPY;
  if ((state_.history_id() != 0 && state_.history_id() != reply.history_id()) ||
      !contains_position(summary, from_proto(state_.committed_position())) ||
      from_proto(summary.highest_gsn()) < from_proto(state_.trust().replacement_gsn())) {
    TIDEMARK_PROBE("splitter_recovery_site_behind");
    return pb::GAP_REASON_COPY_CHANGE;
  }
  if (has_failed_over_records(state_, summary)) return pb::GAP_REASON_FAILBACK;
  return std::nullopt;
}

bool VolumeTrust::update_history_loss(const pb::OpenEpoch::Reply& reply, Gsn offered_gsn) {
  const pb::StreamSummary& summary = reply.summary();
  const StreamPosition committed = from_proto(state_.committed_position());
  // A summary lists only the newest epochs.
  const bool lacks_position = !contains_position(summary, committed) && !summary.previous_epochs().empty() &&
                              summary.previous_epochs(0).epoch() <= committed.epoch;
  Trust& trust = edit_trust();
  const Gsn loss_gsn = from_proto(trust.history_loss_gsn());
  const bool has_same_history = state_.history_id() == reply.history_id() && !summary.ranges().empty();
  if (has_same_history && (lacks_position || lacks_committed_gsn(summary, offered_gsn))) {
    TIDEMARK_PROBE("splitter_history_loss_found");
    *trust.mutable_history_loss_gsn() = summary.highest_gsn();
  } else if (!has_same_history || from_proto(summary.history_loss_gsn()) > loss_gsn ||
             has_resynced_after(summary, loss_gsn)) {
    trust.clear_history_loss_gsn();
  }
  return trust.has_history_loss_gsn();
}

void VolumeTrust::adopt_epoch(const pb::OpenEpoch::Reply& reply) {
  const pb::StreamSummary& summary = reply.summary();
  Trust& trust = edit_trust();
  const bool is_new = get_baseline() == TrustState::kNew;
  const bool has_other_history = find_history_change(reply).has_value();
  const bool is_marked_entirely = is_new || has_other_history;
  // The volume of a new state has compared equal to the newest image, so that lacks none of its writes.
  const bool begins_resync =
      is_new ? !has_consistent_production_head(summary) : has_other_history || trust.has_replacement_gsn();
  *trust.mutable_full_resync_gsn() =
      begins_resync ? summary.highest_gsn() : to_proto(get_full_resync_gsn(state_, summary));
  if (is_marked_entirely) {
    trust.set_baseline(Trust::BASELINE_KNOWN);
    trust.clear_comparison();
    trust.clear_points();
  }
  require_baseline({TrustState::kProvisional, TrustState::kKnown}, "adopt_epoch");
  TIDEMARK_CHECK(!must_withdraw_points() && !is_awaiting_repair(), "volume={} has an unfinished withdrawal or repair",
                 state_.volume_name());
  if (get_baseline() == TrustState::kProvisional) {
    const bool continues_interval = summary.has_provisional() && !summary.provisional().has_ended();
    *trust.mutable_comparison()->mutable_last_trusted_gsn() =
        continues_interval ? summary.provisional().after() : to_proto(get_consistent_gsn(summary));
  }
  if (has_unreplicated_content(summary)) {
    *trust.mutable_unreplicated_gsn() = summary.highest_gsn();
  } else {
    trust.clear_unreplicated_range();
  }
  trust.clear_replacement_gsn();
  trust.clear_has_unconfirmed_marks();
  state_.set_generation(get_generation(summary.position().epoch()));
  state_.set_history_id(reply.history_id());
  *state_.mutable_committed_position() = summary.position();
}

void VolumeTrust::advance_committed_position(StreamPosition position) {
  const StreamPosition current = from_proto(state_.committed_position());
  if (position.epoch == current.epoch && position > current) *state_.mutable_committed_position() = to_proto(position);
}

void VolumeTrust::advance_state_counter(uint64_t state_counter) {
  TIDEMARK_CHECK(state_counter > state_.state_counter(), "state_counter={} of volume={} does not exceed {}",
                 state_counter, state_.volume_name(), state_.state_counter());
  state_.set_state_counter(state_counter);
}

void VolumeTrust::advance_comparison(uint64_t next_offset) {
  require_baseline({TrustState::kProvisional}, "advance_comparison");
  pb::VolumeState::Comparison& comparison = *edit_trust().mutable_comparison();
  comparison.set_compared_bytes(comparison.compared_bytes() + next_offset - comparison.next_offset());
  comparison.set_next_offset(next_offset < state_.size_bytes() ? next_offset : 0);
}

void VolumeTrust::finish_comparison() {
  require_baseline({TrustState::kUnknown, TrustState::kProvisional}, "finish_comparison");
  edit_trust().set_baseline(Trust::BASELINE_KNOWN);
  edit_trust().clear_comparison();
  if (!must_withdraw_points()) edit_trust().clear_points();
}

void VolumeTrust::note_unconfirmed_points() {
  if (get_baseline() == TrustState::kProvisional && !must_withdraw_points() &&
      state_.trust().comparison().has_last_trusted_gsn()) {
    edit_trust().set_points(Trust::POINTS_UNCONFIRMED);
  }
}

void VolumeTrust::finish_withdrawal() {
  if (must_withdraw_points()) edit_trust().set_points(Trust::POINTS_WITHDRAWN);
}

bool VolumeTrust::is_repairable(const pb::OpenEpoch::Reply& reply) const {
  const auto& sessions = reply.summary().sync_sessions();
  const bool follows_failover = !sessions.empty() && get_generation(sessions.rbegin()->epoch()) <
                                                         get_generation(reply.summary().position().epoch());
  if (follows_failover && !needs_repair_after_failover()) return false;
  // The records of a failover follow the sessions, and do not change their images.
  const bool has_same_history = find_history_change(reply).value_or(pb::GAP_REASON_FAILBACK) == pb::GAP_REASON_FAILBACK;
  return repair_ && !state_.trust().has_replacement_gsn() && has_same_history && !sessions.empty() &&
         sessions.rbegin()->revision() == repair_->session_revision &&
         from_proto(sessions.rbegin()->end()) > get_full_resync_gsn(state_, reply.summary());
}

bool VolumeTrust::has_unreplicated_content(const pb::StreamSummary& summary) const {
  const Trust& trust = state_.trust();
  return trust.has_unreplicated_range() &&
         (!trust.has_unreplicated_gsn() || !has_resynced_after(summary, from_proto(trust.unreplicated_gsn())));
}

ExtentSet VolumeTrust::get_repair_extents(ExtentSet marked_extents, const pb::StreamSummary& summary) const {
  marked_extents.clip(repair_.value().range);
  if (has_unreplicated_content(summary)) marked_extents.remove(from_proto(state_.trust().unreplicated_range()));
  return marked_extents;
}

void VolumeTrust::note_unreplicated_content(Extent range, std::optional<Gsn> highest_gsn) {
  Trust& trust = edit_trust();
  ExtentSet ranges(expand_to_blocks(range));
  if (trust.has_unreplicated_range()) ranges.add(from_proto(trust.unreplicated_range()));
  *trust.mutable_unreplicated_range() = to_proto(ranges.get_bounds());
  trust.clear_unreplicated_gsn();
  if (highest_gsn) *trust.mutable_unreplicated_gsn() = to_proto(*highest_gsn);
}

bool VolumeTrust::begin_overwrite() {
  TIDEMARK_CHECK(state_.has_group() && !is_awaiting_repair(), "volume={} cannot be restored", state_.volume_name());
  const bool was_intact = !state_.trust().is_partly_overwritten() || state_.trust().finished_rollback_id() != 0;
  edit_trust().set_is_partly_overwritten(true);
  edit_trust().clear_finished_rollback_id();
  return was_intact;
}

void VolumeTrust::finish_rollback(uint64_t restore_id, Gsn committed_gsn) {
  if (get_state() != TrustState::kOverwriting) return;
  edit_trust().set_finished_rollback_id(restore_id);
  *edit_trust().mutable_full_resync_gsn() =
      to_proto(std::max(committed_gsn, from_proto(state_.trust().full_resync_gsn())));
}

void VolumeTrust::confirm_rollback(uint64_t restore_id) {
  // Also while it is refused, as a missing file is. That refusal stays until the file is examined again.
  if (restore_id == 0 || state_.trust().finished_rollback_id() != restore_id) return;
  edit_trust().clear_is_partly_overwritten();
  edit_trust().clear_finished_rollback_id();
}

void VolumeTrust::refuse_standby_copy() {
  edit_trust().set_is_partly_overwritten(true);
  edit_trust().set_stored_refusal_cause("it is a standby copy, which may be outdated or inconsistent");
  refuse(state_.trust().stored_refusal_cause());
}

void VolumeTrust::abandon_overwrite() {
  if (get_state() != TrustState::kOverwriting) return;
  TIDEMARK_PROBE("splitter_overwrite_abandoned");
  refuse(std::string(kPartlyOverwrittenCause));
}

void VolumeTrust::finish_replacement(Gsn gsn, uint32_t generation) {
  TIDEMARK_CHECK(state_.has_group(), "an unprotected volume cannot be the source of a stream after gsn={}", gsn);
  Trust trust;
  trust.set_baseline(Trust::BASELINE_KNOWN);
  *trust.mutable_replacement_gsn() = to_proto(gsn);
  if (must_withdraw_points()) trust.set_points(Trust::POINTS_INVALID);
  edit_trust() = std::move(trust);
  state_.set_generation(generation);
  state_.clear_state_counter();
  state_.clear_history_id();
  state_.clear_committed_position();
  refusal_cause_.clear();
  finish_repair();
}

}  // namespace tidemark::splitter
