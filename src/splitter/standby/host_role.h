// Moves a host between its roles in one group.
//
//   Role        Stored as                Clients  Its streams               Ends with
//   Production                           served   cover points              a specification with Pairing.is_standby
//   Standby     GroupRecord.is_standby   refused  resync, without coverage  an Activation whose cut the volumes equal
//   Takeover    GroupRecord.takeover_id  served   track dirty blocks        GroupSpec.resolved_takeover_id
//
// In the last two, the host is asynchronous whatever the group's mode is. It stays so until its streams have caught up,
// because the other site may never return.
#pragma once

#include <set>

#include "splitter/standby/journal_follower.h"

namespace tidemark::splitter {

// It changes `record` and the volumes' states in memory only. `host` and `record` must outlive it.
class HostRole {
 public:
  using Streams = std::vector<Stream*>;

  // `on_change` is called when has_pending_transition may have become true.
  HostRole(HostContext& host, pb::GroupRecord& record, std::function<void()> on_change)
      : host_(host), record_(record), follower_(host, record.name(), std::move(on_change)) {}

  void set_coordinator(const std::string& address) { follower_.set_coordinator(address); }

  // Fails if `spec` fences the host as a standby of the epoch in which it is active. After a restore of both sites,
  // hosts of the other direction that have missed that activation cause such a demotion.
  Status check_spec(const pb::GroupSpec& spec) const;
  // Call it after `record` has got the mode of `assignment`, and before it gets the rest.
  void apply_assignment(const pb::Assignment& assignment, const Streams& streams);
  // Whether the last assignment would change the record now.
  bool has_pending_transition(const Streams& streams) const;
  // `record` must be durable.
  void start_followers(const Streams& streams);
  // No follower starts again while the splitter is stopping.
  void stop_followers();

  // For a volume that was opened with a stored state, before it is served.
  void adopt_volume(LocalVolume& volume);
  // Call these before the volume is detached, or the stream is destroyed.
  void remove_volume(const StreamVolume& member);
  void remove_stream(const Stream& stream);

  // Returns why the volumes are not as this host last served them, or an empty string.
  std::string find_takeover_refusal(const Streams& streams) const;
  // While a takeover is proposed or pending, no follower runs, and no restore round may run. So a host that has agreed
  // to a takeover can also execute it.
  bool is_overwriting_suspended() const { return is_overwriting_suspended_; }
  uint64_t get_proposed_takeover_id() const { return proposed_takeover_id_; }

 private:
  void update_takeover(const pb::Assignment& assignment, const Streams& streams);
  void update_standby(const pb::Assignment& assignment, const Streams& streams);
  void demote_volumes(const pb::GroupSpec& spec, const Streams& streams);
  bool has_finished_activation(const Streams& streams) const;
  void end_standby(const Streams& streams);
  void release_standby_volume(LocalVolume& volume);
  bool may_end_mode_override(const Streams& streams) const;

  HostContext& host_;
  pb::GroupRecord& record_;
  uint64_t proposed_takeover_id_ = 0;
  bool is_overwriting_suspended_ = false;
  // Demoted while this process had them open, and without a follower yet.
  std::set<VolumeId> handed_over_volume_ids_;
  JournalFollower follower_;
};

}  // namespace tidemark::splitter
