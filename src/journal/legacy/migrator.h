// Converts the replica and the pins of a 0.3.0 journal into layers, while the journal is in use.
//
// It proceeds in key order. The manifest records each new layer together with the position that it reaches, and only
// then are the old blocks freed. So a crash repeats one layer, and the conversion needs only that much free space.
#pragma once

#include <optional>

#include "journal/index/version_window.h"
#include "journal/journal_state.h"
#include "journal/layers/compactor.h"
#include "journal/layers/record_copier.h"

namespace tidemark::journal {

// Shortens `window`, which starts at `position`, to end with the next unconverted part of the stores, and produces the
// records into which that part is converted. The trim point must have reached the floor.
Status add_legacy_records(const View& view, VolumePosition position, VersionWindow& window,
                          const RecordConsumer& consume);

// Not thread-safe: the caller excludes all other maintenance.
class Migrator {
 public:
  Migrator(JournalState& state, Compactor& compactor) : state_(state), compactor_(compactor) {}

  // Does one bounded step, and returns whether it found work.
  Result<bool> continue_migration();

 private:
  Status convert_chunk(const View& view, VolumeId volume_id, Extent range);
  Status commit_layer();
  Status remove_stores();

  JournalState& state_;
  Compactor& compactor_;
  std::optional<LayerWriter> writer_;
  VolumePosition converted_position_;  // Of `writer_`.
  VolumePosition released_position_;   // The old blocks before it are free.
};

}  // namespace tidemark::journal
