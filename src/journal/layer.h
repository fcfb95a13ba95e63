// A layer: the immutable storage of the record versions below the trim point that some readable image still has.
//
// It is an index run and the files that hold its records' data. Those are trimmed log segments, which are not copied,
// and data files that a LayerWriter has written. Each such file belongs to one layer.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "journal/index_run.h"
#include "journal/stream_journal.h"

namespace tidemark::journal {

inline constexpr std::string_view kDataFilePrefix = "data-";

struct LayerDescriptor {
  RunDescriptor run;
  uint64_t metadata_bytes = 0;  // Of the pb::LayerMetadata that follows the run in its file.
};

struct DataFileDescriptor {
  uint64_t get_garbage_bytes() const { return size_bytes - std::min(size_bytes, live_bytes); }

  FileKey key = 0;
  uint64_t size_bytes = 0;          // Without its holes.
  uint64_t live_bytes = 0;          // When the layer was written.
  uint64_t punched_live_bytes = 0;  // live_bytes when holes were last punched into it, or 0.
};

struct DataFile {
  static DataFile open(const Directory& directory, const DataFileDescriptor& descriptor);

  DataFileDescriptor descriptor;
  std::shared_ptr<const CachedFile> file;
  uint64_t live_end_offset = 0;  // Of the last record that the layer refers to, or 0 if that was not stored.
  // The age of its data: the mean number of the segments that its records were appended to, or 0 if that is unknown.
  uint32_t origin_segment_id = 0;
};

// Stored bytes that only the images from `first_pin` to `last_pin` have.
struct HistorySize {
  Gsn first_pin;
  Gsn last_pin;
  uint64_t bytes = 0;
};

struct Layer {
  static Result<std::shared_ptr<const Layer>> open(const Directory& directory, const LayerDescriptor& descriptor);

  LayerDescriptor get_descriptor() const { return {run.descriptor, metadata_bytes}; }
  uint64_t get_index_bytes() const { return run.get_file_bytes() + metadata_bytes; }
  Buffer encode_metadata() const;
  // Rewrites the metadata in the layer's file if it is damaged.
  Status scrub_metadata() const;
  // Files must be added in ascending order of their keys.
  void add_file(DataFile file);
  // Returns nullptr if the file belongs to another layer.
  const DataFile* find_file(FileKey key) const;

  IndexRun run;
  uint64_t metadata_bytes = 0;
  std::vector<DataFile> files;       // Ascending by key.
  std::vector<HistorySize> history;  // Counts only the versions that this layer itself supersedes.
  uint64_t extent_bytes = 0;         // The sum of the entries' lengths.
  uint64_t zeros_count = 0;          // Of entries.
  uint64_t file_bytes = 0;           // This and `garbage_bytes` are sums over `files`.
  uint64_t garbage_bytes = 0;
};

using LayerList = std::vector<std::shared_ptr<const Layer>>;

struct LayerUsage {
  uint64_t total_bytes = 0;
  uint64_t index_bytes = 0;
  uint64_t garbage_bytes = 0;   // In files that also hold live records.
  uint64_t pinned_bytes = 0;    // Versions that only pins need.
  uint64_t unpinned_bytes = 0;  // Versions that only ended pins needed, and that no compaction has removed yet.
  std::vector<PinUsage> pins;
};

LayerUsage measure_layers(const LayerList& layers, const std::set<Gsn>& pins);

std::string format_file_name(FileKey key);
// Returns the paths of the indexes and of the files with data.
std::set<std::string> list_layer_paths(const LayerList& layers);

}  // namespace tidemark::journal
