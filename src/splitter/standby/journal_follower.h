// A host's exchange of pb::FollowPairedJournal for one group, and the followers of its standby volumes.
#pragma once

#include "splitter/standby/volume_follower.h"

namespace tidemark::splitter {

class JournalFollower {
 public:
  // `on_activation_progress` is called when has_finished_activation may have become true.
  JournalFollower(HostContext& host, std::string group_name, std::function<void()> on_activation_progress);

  void set_coordinator(const std::string& address);
  // The exchange runs while there is a follower, or while `spec` restores from the other direction's journal.
  void apply_spec(const pb::GroupSpec& spec, std::optional<pb::Activation> activation);

  // The exchange then reports the activation's age, until the previous direction has checked its hosts for late writes.
  void report_activation();

  // Does nothing if the volume has a follower. See VolumeFollower.
  void add_volume(Stream& stream, StreamVolume& member, bool is_as_handed_over);
  // Call it before the stream of a matching volume is destroyed.
  void remove_volumes(const std::function<bool(const StreamVolume&)>& predicate);
  bool has_finished_activation(const StreamVolume& member) const;

 private:
  bool needs_exchange() const { return !followers_.empty() || is_restoring_ || activation_time_; }
  void update_exchange();
  Task<> exchange_progress();
  Task<ReplyResult<pb::FollowPairedJournal>> wait_for_new_progress();
  size_t count_seeded_volumes() const;
  void apply_order(pb::FollowOrder order);

  HostContext& host_;
  std::string group_name_;
  std::function<void()> on_activation_progress_;
  std::string coordinator_address_;
  bool is_restoring_ = false;
  std::optional<MonotonicTime> activation_time_;  // In context_.pair_epoch.
  uint64_t progress_count_ = 0;
  FollowContext context_;
  std::map<VolumeId, VolumeFollower> followers_;
  TaskScope exchange_;
};

}  // namespace tidemark::splitter
