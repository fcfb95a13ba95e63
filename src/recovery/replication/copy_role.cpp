#include "recovery/replication/copy_role.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tidemark {
namespace {

// A backup takes over after this long without a message from a primary that fails the failure detector...
constexpr Duration kDeadPrimaryTimeout = 250ms;
// ...or from any primary.
constexpr Duration kSilentPrimaryTimeout = 4s;
constexpr Duration kLostPrimaryTimeout = 1s;
// How long a backup must have been current before it replaces a primary that is running.
constexpr Duration kHandoverDelay = 1s;
// While commits are late, the primary first gets the time to remove a backup whose join has caused that.
constexpr Duration kLateCommitHandoverDelay = 4s;

}  // namespace

void CopyRole::observe_view(MonotonicTime now, uint64_t view) {
  if (view <= highest_view_) return;
  highest_view_ = view;
  last_contact_time_ = now;
}

void CopyRole::become_primary(uint64_t view) {
  TIDEMARK_CHECK(state_ != State::kPrimary && view == highest_view_ && view > served_view_,
                 "view={} cannot start in state={} with highest_view={} served_view={}", view,
                 std::to_underlying(state_), highest_view_, served_view_);
  served_view_ = view;
  state_ = State::kPrimary;
}

void CopyRole::become_current_backup(uint64_t view) {
  TIDEMARK_CHECK(state_ != State::kPrimary && view <= highest_view_,
                 "a session of view={} is current in state={} with highest_view={}", view, std::to_underlying(state_),
                 highest_view_);
  state_ = State::kReconciled;
}

void CopyRole::end_primary_role() {
  if (state_ == State::kPrimary) state_ = State::kReconciled;
}

void CopyRole::mark_unreconciled() {
  TIDEMARK_CHECK(state_ != State::kPrimary, "the primary of view={} is replacing its data", served_view_);
  state_ = State::kUnreconciled;
}

bool CopyRole::has_lost_primary(MonotonicTime now) const { return now - last_contact_time_ >= kLostPrimaryTimeout; }

std::optional<Takeover> CopyRole::find_takeover(MonotonicTime now, const PrimaryObservation& observation) const {
  TIDEMARK_CHECK(state_ == State::kReconciled, "a copy in state={} cannot take over", std::to_underlying(state_));
  if (observation.is_own_appliance) return Takeover{"the start of its previous view was interrupted"};
  if (!observation.is_own_appliance_fit) return std::nullopt;
  const Takeover::Cause cause = observation.is_alive ? Takeover::Cause::kHandover : Takeover::Cause::kUnreachable;
  const std::string primary = "appliance=" + observation.primary;
  if (resigned_view_ == highest_view_) return Takeover{primary + " restarted or had a disk error", cause};
  const bool is_dead = !observation.is_alive && !observation.is_own_appliance_isolated;
  const Duration silence = now - last_contact_time_;
  // A primary sends nothing while its window is full, so its silence counts only once this copy has written that.
  if (is_dead ? silence > kDeadPrimaryTimeout
              : std::min(silence, observation.append_idle_duration) >
                    kSilentPrimaryTimeout + observation.extra_heartbeat_interval) {
    return Takeover{primary + " is unreachable", cause};
  }
  if (observation.current_duration < kHandoverDelay || observation.has_own_storage_fault ||
      observation.is_own_appliance_isolated)
    return std::nullopt;
  if (observation.condition == pb::PRIMARY_CONDITION_STORAGE_FAULT) {
    return Takeover{fmt::format("the disk of {} is full, stalled or damaged", primary), cause};
  }
  if (observation.is_disconnected_from_etcd) return Takeover{primary + " does not reach etcd", cause};
  if (observation.is_disconnected_from_source) return Takeover{primary + " does not reach the source site", cause};
  if (observation.has_only_source_contact) return std::nullopt;
  if (observation.condition == pb::PRIMARY_CONDITION_SLOW) {
    TIDEMARK_PROBE("copy_slow_primary_replaced");
    return Takeover{fmt::format("the disk or link of {} is too slow for the load", primary), Takeover::Cause::kSlow};
  }
  if (!observation.is_less_preferred || observation.exceeds_log_limit || observation.was_slow) return std::nullopt;
  // The stream would have no primary until this disk has written its queue and the new view.
  if (observation.has_own_saturated_disk && !observation.is_leaving) return std::nullopt;
  if (observation.is_commit_late && observation.current_duration < kLateCommitHandoverDelay) return std::nullopt;
  // The log limit is only as recent as the last message.
  if (now - last_contact_time_ >= kHandoverDelay + observation.extra_heartbeat_interval) return std::nullopt;
  TIDEMARK_PROBE("copy_primary_role_handed_over");
  return Takeover{"it is the preferred primary", cause};
}

}  // namespace tidemark
