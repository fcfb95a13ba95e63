// A host's part of one round of a rollback or failback.
#pragma once

#include "splitter/image_copier.h"
#include "splitter/stream.h"

namespace tidemark::splitter {

// It runs from construction until it is done, repeating failed steps. Every step may be repeated after a crash. The
// restore's intent must be durable, and `streams` and `progress` must outlive the round.
class RestoreRound {
 public:
  RestoreRound(HostContext& host, pb::Restore restore, uint32_t generation, const std::vector<Stream*>& streams,
               CopyProgress& progress, std::function<void()> on_done);

  bool is_for(const pb::Restore& restore) const {
    return restore.id() == restore_.id() && restore.round() == restore_.round();
  }
  bool is_done() const { return remaining_stream_count_ == 0; }

 private:
  Task<> restore_stream(Stream& stream);
  Task<Status> roll_back_stream(StreamWriter& writer);
  Task<Status> roll_back_volume(StreamVolume& member, ScanSlots& slots);
  Task<Status> fail_back_stream(StreamWriter& writer);
  Task<Status> fail_back_volume(StreamVolume& member, ScanSlots& slots);
  Task<Status> save_writes(VolumeComparer& comparer);
  Gsn get_target(const StreamWriter& writer) const { return get_stream_gsn(restore_.cut(), writer.get_stream_id()); }

  HostContext& host_;
  pb::Restore restore_;
  uint32_t generation_;
  CopyProgress& progress_;
  std::function<void()> on_done_;
  size_t remaining_stream_count_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
