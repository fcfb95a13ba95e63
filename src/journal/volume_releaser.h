// Frees the replica's blocks of the volumes that have left a stream.
#pragma once

#include <mutex>
#include <optional>
#include <set>

#include "journal/journal_state.h"

namespace tidemark::journal {

class VolumeReleaser {
 public:
  explicit VolumeReleaser(JournalState& state) : state_(state) {}

  // Thread-safe. Until the first call, every volume is retained.
  void set_retained_volumes(std::set<VolumeId> volume_ids);
  // Frees a bounded amount, and returns whether it found work. The caller excludes all other maintenance, and no trim
  // is unfinished.
  Result<bool> release_next_chunks();

 private:
  Result<std::optional<VolumeId>> find_releasable_volume(const View& view);

  JournalState& state_;
  std::mutex mutex_;
  std::optional<std::set<VolumeId>> retained_volume_ids_;
  VolumeId volume_id_ = 0;
  uint64_t offset_ = 0;  // The blocks of `volume_id_` below it are free.
};

}  // namespace tidemark::journal
