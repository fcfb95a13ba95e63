// Keeps one standby volume equal to the image that the other direction's journal offers for it.
#pragma once

#include "protocol/pairing.pb.h"
#include "splitter/restore/image_copier.h"
#include "splitter/standby/standby_state.h"
#include "splitter/stream.h"

namespace tidemark::splitter {

// What the followers of one group share. `changed` is notified after each change of the fields before it.
struct FollowContext {
  std::optional<FollowTarget> find_target(const std::string& volume_name) const;

  pb::FollowOrder order;
  pb::Pairing pairing;
  uint32_t pair_epoch = 0;
  std::optional<pb::Activation> activation;
  Signal changed;

  // The journal is at this site, so few requests fill the path, and more would delay the journal's appends.
  ScanSlots slots{4, 2 * kMebibyte};
  MonotonicTime throttle_end_time = MonotonicTime::min();
  std::function<void()> on_progress;
};

// It writes like a client whose records are all dropped: its blocks become dirty, and the volume's own stream resyncs
// them. So the marks and the old-disk evidence apply as for a production volume.
//
// It runs from construction to destruction. The standby role must be durable, and the arguments must outlive it.
class VolumeFollower {
 public:
  // See begin_copy for `is_as_handed_over`.
  VolumeFollower(HostContext& host, FollowContext& context, Stream& stream, StreamVolume& member,
                 bool is_as_handed_over);

  const StreamVolume& get_member() const { return member_; }
  // The volume is durably at the activation's cut, or it can never reach that.
  bool has_finished_activation() const;
  // The volume is an exact image, and its own stream has committed all of it.
  bool is_seeded() const;
  pb::FollowPairedJournal::Volume build_report() const;

 private:
  const StandbyState& get_state() const { return volume_.get_state().standby(); }
  StandbyState& edit_state() { return *volume_.get_state().mutable_standby(); }

  Task<> run();
  Task<Status> run_step();
  // Returns true once after each write by another program.
  bool detect_foreign_write();
  void discard_progress();
  Status check_writable() const;
  Task<Status> store_state();
  Task<Status> store_activation();
  Task<Status> examine_unknown_disk();

  Task<Status> check_overwrite_is_permitted();
  Task<Status> acquire_disk();

  Task<Status> copy_target(FollowTarget target);
  Task<Status> wait_for_other_target(FollowTarget target);
  Task<> wait_for_throttle(const std::vector<LocalWrite>& writes);
  Task<Status> write_blocks(std::vector<LocalWrite> writes);

  HostContext& host_;
  FollowContext& context_;
  Stream& stream_;
  StreamVolume& member_;
  LocalVolume& volume_;
  uint64_t disk_id_ = host_.runtime.generate_random();  // See pb::FollowPairedJournal::Volume.
  bool is_as_handed_over_;
  uint64_t foreign_write_count_;
  StandbyState stored_state_;  // Empty until this object has stored the state.
  bool has_unknown_data_ = false;
  bool is_target_stored_ = false;
  CopyProgress progress_;
  std::string problem_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
