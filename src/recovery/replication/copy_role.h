// What one copy knows about its own role, and when it should replace the primary. It does no I/O.
//
//   kUnreconciled -> kReconciled <-> kPrimary <- kUnreconciled
//
// A disk error, a rebuild and a new history lead from kReconciled to kUnreconciled.
#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "recovery/copy.pb.h"

namespace tidemark {

// Longer than the shortest interval of an idle stream's watermarks, which then replace the heartbeats.
inline constexpr Duration kReplicationHeartbeatInterval = 600ms;
// Limits the factor of control/pacing.h for the heartbeats to a member.
inline constexpr int kMaximumHeartbeatFactor = 4;

// What a reconciled member observes about the primary of its view.
struct PrimaryObservation {
  std::string primary;
  bool is_own_appliance = false;
  bool is_alive = true;
  bool is_own_appliance_isolated = false;  // Then `is_alive` says nothing about the primary.
  bool is_disconnected_from_etcd = false;
  bool is_disconnected_from_source = false;
  bool has_only_source_contact = false;  // The primary reaches the source site, and this appliance does not.
  bool is_less_preferred = false;        // Than this appliance, in the placement.
  bool is_leaving = false;               // The primary is stopping, or is not in the placement.
  Duration extra_heartbeat_interval{};   // Due to pacing.
  // From this copy's session in that view.
  Duration current_duration{};
  pb::PrimaryCondition condition = pb::PRIMARY_CONDITION_HEALTHY;
  bool is_commit_late = false;
  // About this copy.
  bool is_own_appliance_fit = true;
  bool has_own_storage_fault = false;
  Duration append_idle_duration = Duration::max();  // See CopyStore::get_append_idle_duration.
  bool exceeds_log_limit = false;
  bool was_slow = false;
  bool has_own_saturated_disk = false;
};

struct Takeover {
  enum class Cause : uint8_t { kHandover, kUnreachable, kSlow };  // With the last two, the primary leaves the set.

  std::string reason;
  Cause cause = Cause::kHandover;
};

class CopyRole {
 public:
  enum class State : uint8_t {
    kUnreconciled,  // Its disk may be an old one.
    kReconciled,    // It has been the primary or a current backup. As a member, it holds everything committed.
    kPrimary,
  };

  // The mirror or a session has shown `view`.
  void observe_view(MonotonicTime now, uint64_t view);
  void record_primary_contact(MonotonicTime now) { last_contact_time_ = now; }
  // The primary of `view` has restarted or failed.
  void record_resignation(uint64_t view) { resigned_view_ = view; }
  void become_primary(uint64_t view);
  void become_current_backup(uint64_t view);
  void end_primary_role();
  void mark_unreconciled();

  State get_state() const { return state_; }
  uint64_t get_highest_view() const { return highest_view_; }
  // Whether a copy outside the set should check that a member is left.
  bool has_lost_primary(MonotonicTime now) const;
  // For a reconciled member of the highest view.
  std::optional<Takeover> find_takeover(MonotonicTime now, const PrimaryObservation& observation) const;

 private:
  State state_ = State::kUnreconciled;
  uint64_t highest_view_ = 0;
  uint64_t served_view_ = 0;  // The last one in which it was the primary.
  uint64_t resigned_view_ = 0;
  MonotonicTime last_contact_time_;  // With the primary of `highest_view_`.
};

}  // namespace tidemark
