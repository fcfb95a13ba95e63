// Frees the layers' records of the volumes that have left a stream.
#pragma once

#include <mutex>
#include <optional>
#include <set>

#include "journal/journal_state.h"
#include "journal/layers/compactor.h"

namespace tidemark::journal {

class VolumeReleaser {
 public:
  VolumeReleaser(JournalState& state, Compactor& compactor) : state_(state), compactor_(compactor) {}

  // Thread-safe. Until the first call, every volume is retained.
  void set_retained_volumes(std::set<VolumeId> volume_ids);
  // Removes the other volumes from the manifest once the log has none of their records, so that the next merge omits
  // them. The caller excludes all other maintenance.
  Status release_volumes();

 private:
  JournalState& state_;
  Compactor& compactor_;
  std::mutex mutex_;
  std::optional<std::set<VolumeId>> retained_volume_ids_;
};

}  // namespace tidemark::journal
