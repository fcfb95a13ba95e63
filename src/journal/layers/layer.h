// A layer: the immutable storage of the record versions below the trim point that some readable image still has.
//
// It is an index and the files that hold its records' data. Those are trimmed log segments, which are not copied, and
// data files that a LayerWriter has written. Each such file belongs to one layer. The index consists of partitions:
// runs with disjoint key ranges.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "journal/index/index_run.h"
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
  // Whether an evacuation would copy much more than the live bytes unless it splits records.
  bool needs_splitting() const { return entry_count == 0 || hidden_bytes > descriptor.live_bytes / 16; }

  DataFileDescriptor descriptor;
  std::shared_ptr<const CachedFile> file;
  uint64_t live_end_offset = 0;  // Of the last record that the layer refers to, or 0 if that was not stored.
  // The age of its data: the mean number of the segments that its records were appended to, or 0 if that is unknown.
  uint32_t origin_segment_id = 0;
  uint32_t entry_count = 0;   // Of the entries that refer to it, or 0 if that is unknown.
  uint64_t hidden_bytes = 0;  // The part of those entries' stored bytes that is not live.
};

// A new file that has the live records of others.
struct Evacuation {
  DataFile destination;
  std::vector<FileKey> source_keys;
};

// Every extent of `run` is within [first, end).
struct IndexPartition {
  IndexRun run;
  VolumePosition first;
  VolumePosition end{std::numeric_limits<VolumeId>::max(), kWholeVolume.get_end()};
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
  uint64_t get_index_bytes() const { return partition_bytes + metadata_bytes; }
  Buffer encode_metadata() const;
  // Rewrites the metadata in the layer's file if it is damaged.
  Status scrub_metadata() const;

  // Partitions must be added in key order.
  void add_partition(IndexPartition partition);
  // Returns the partitions that end after `position`.
  std::span<const IndexPartition> find_partitions_from(VolumePosition position) const;
  Status scan(IndexScan& scan) const;

  // Files must be added in ascending order of their keys.
  void add_file(DataFile file);
  // These two accept any order, and repetitions.
  void set_files(std::vector<DataFile> new_files);
  void add_absent_files(std::span<const FileKey> keys);
  // Makes each destination present, and its sources absent.
  void apply_evacuations(const std::vector<Evacuation>& evacuations);
  // Returns nullptr if the file belongs to another layer.
  const DataFile* find_file(FileKey key) const;

  IndexRun run;  // Its file has the metadata. It is the last partition, or has no pages.
  uint64_t metadata_bytes = 0;
  uint16_t metadata_version = kNewestMetadataVersion;
  std::vector<IndexPartition> partitions;  // At least one.
  // An incremental merge writes two entries for an evacuated record, with its old and its new location. The one whose
  // file is listed here does not count. Ascending.
  std::vector<FileKey> absent_file_keys;
  uint64_t absent_entry_count = 0;
  // During an incremental merge, its entries also refer to files of so many following layers.
  uint32_t referenced_layer_count = 0;
  uint64_t partition_bytes = 0;  // The sum over `partitions`.
  uint64_t largest_partition_bytes = 0;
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

// Returns what follows the run in a layer's file: `metadata`, and its duplicate.
Buffer encode_layer_trailer(const Buffer& metadata);
LayerUsage measure_layers(const LayerList& layers, const std::set<Gsn>& pins);

std::string format_file_name(FileKey key);
// Returns the highest segment number that an entry may refer to, or 0.
uint64_t find_last_segment_id(const LayerList& layers);
// Returns the paths of the indexes and of the files with data.
std::set<std::string> list_layer_paths(const LayerList& layers);

}  // namespace tidemark::journal
