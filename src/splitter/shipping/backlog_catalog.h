// The manifests of the backlogs that clean stops have left in the spill directory.
#pragma once

#include <map>

#include "splitter/shipping/spill_log.h"
#include "splitter/volume_state.pb.h"

namespace tidemark::splitter {

// The first call scans the directory, and deletes the files of earlier processes that no intact manifest names. So no
// other process may be using the data directory by then.
class BacklogCatalog {
 public:
  struct Backlog {
    pb::BacklogManifest manifest;
    std::vector<std::vector<SpillLog::Part>> parts;  // For each of the manifest's epochs.
  };

  BacklogCatalog(Runtime& runtime, SpillStore& store) : runtime_(runtime), store_(store) {}

  // For a while after the start, a backlog waits for volumes that are not open yet.
  bool is_awaiting_volumes() const;
  // Waits a bounded time for the scan.
  Task<bool> has_backlog(StreamId stream_id);
  // Deletes the manifest. The segments are deleted with their last reference.
  std::optional<Backlog> take_backlog(uint64_t manifest_id);
  // Deletes the other backlogs, unless is_awaiting_volumes.
  void retain_backlogs(const std::set<uint64_t>& manifest_ids);
  // Adds the parts to the manifest and stores it. The parts must be durable, and stay for the next process.
  Task<Status> store_backlog(Backlog backlog);

 private:
  void start_scan();
  Task<> scan_directory();

  Runtime& runtime_;
  SpillStore& store_;
  MonotonicTime start_time_ = runtime_.get_monotonic_time();
  std::map<uint64_t, Backlog> backlogs_;  // By manifest identifier.
  bool has_started_scan_ = false;
  TaskScope scan_;
};

}  // namespace tidemark::splitter
