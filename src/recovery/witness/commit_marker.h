// The progress that an appliance last committed as a stream's primary, or acknowledged during its own takeover,
// kept outside its data directory. It is an exact
// checkpoint that survives a crash of the process and a replaced disk, but not a reboot. See journal/stale-disks.md.
#pragma once

#include <memory>
#include <string>

#include "config/node_config.h"
#include "io/execution/runtime.h"
#include "protocol/gsn.h"
#include "recovery/copy.pb.h"

namespace tidemark {

// Runtime thread only. Until it is open, it stores nothing and reads as empty.
class CommitMarker {
 public:
  // A failure is logged, and leaves the stream with the checkpoint in etcd.
  Task<> open(Runtime& runtime, std::string path);

  // Call it before anything up to `position` is acknowledged. It does not block.
  void record_commit(uint64_t history_id, uint64_t view, StreamPosition position);
  // Returns an empty message if nothing was recorded since the machine started.
  pb::CopyProgress read_progress() const;
  void clear();

 private:
  std::unique_ptr<VolatileFile> file_;
};

std::string get_commit_marker_path(const ApplianceConfig& config, StreamId stream_id);

}  // namespace tidemark
