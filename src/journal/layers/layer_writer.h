// Writes one layer sequentially.
#pragma once

#include <atomic>
#include <map>
#include <unordered_map>

#include "base/units.h"
#include "journal/layers/file_evacuator.h"
#include "journal/layers/layer.h"

namespace tidemark::journal {

inline constexpr uint64_t kMaximumDataFileBytes = 32 * kMebibyte;
inline constexpr uint64_t kMaximumPartitionBytes = 64 * kMebibyte;

// An entry of a new layer.
struct LayerRecord {
  // Returns a record of `data`, compressed with `codec` if that makes it smaller, or a zeros record.
  static LayerRecord encode_data(const IndexKey& key, ByteSpan data, Codec codec);
  static LayerRecord make_lost_marker(const IndexKey& key) { return {{.key = key, .checksum = kLostRecordChecksum}}; }

  IndexEntry entry;
  uint64_t live_bytes = 0;
  Buffer stored_bytes;  // Empty if the entry has no data, or its data stays in its file.
};

// Numbers the layers and data files of one directory. Thread-safe.
class FileIdAllocator {
 public:
  void skip_ids_of(const LayerList& layers);
  void skip_ids_below(uint32_t id) { last_id_ = std::max(last_id_.load(), id); }
  uint32_t allocate_id();

 private:
  std::atomic<uint32_t> last_id_ = 0;
};

// Not thread-safe. Nothing refers to its files until a manifest lists the finished layer.
class LayerWriter {
 public:
  // The layer's entries are in (after_gsn, last_gsn].
  LayerWriter(Directory directory, FileIdAllocator& ids, Gsn after_gsn, Gsn last_gsn)
      : directory_(std::move(directory)), ids_(ids), after_gsn_(after_gsn), last_gsn_(last_gsn) {}

  // A file is the unit in which compaction frees space.
  void set_data_file_bytes(uint64_t bytes) { data_file_bytes_ = std::min(bytes, kMaximumDataFileBytes); }
  // A partition ends at the first offset from this size on that no extent spans.
  void set_partition_bytes(uint64_t bytes) { partition_bytes_ = std::min(bytes, kMaximumPartitionBytes); }
  // Makes add_record fail with kNoSpace once get_written_bytes exceeds `bytes`.
  void set_maximum_written_bytes(uint64_t bytes) { maximum_written_bytes_ = bytes; }
  // Makes `finish` return a layer that still has the evacuated files, and whose destinations are absent until it is
  // given the results of evacuate_next_files. It must precede add_evacuated_file.
  void defer_evacuation() { defers_evacuation_ = true; }
  // These three let records refer to `file`. It becomes part of the layer if one does, except that the records of an
  // evacuated file are copied to new files.
  void add_existing_file(DataFile file);
  void add_evacuated_file(const DataFile& file);
  void add_punched_file(const DataFile& file);
  bool is_evacuated(FileKey key) const { return evacuator_.has_source(key); }
  // Whether the file's partly hidden records are to be added as their visible parts.
  bool splits_records_of(FileKey key) const { return split_file_keys_.contains(key); }
  // Records may arrive in any order, but those after a call of `end_window` must have higher keys than those before.
  Status add_record(LayerRecord record);
  Status end_window();
  uint64_t get_written_bytes() const { return written_bytes_; }

  // After end_window: ends the partition and the data file. Returns all that it has written, without the files of
  // add_existing_file and without stored metadata.
  Result<Layer> sync_written_part();
  // Stores the metadata of `layer` in a new file, and makes the layer durable. No partition may be in progress.
  Result<std::shared_ptr<const Layer>> store_metadata(Layer layer);

  // After the last record: does one bounded part of the work of `finish`. Returns nullopt if none is left.
  Result<std::optional<Evacuation>> evacuate_next_files();
  // The layer is durable on return. The result is nullptr if it has no entry.
  Result<std::shared_ptr<const Layer>> finish(std::vector<HistorySize> history = {});
  // Frees the unused pages of the punched files, once nothing but the finished layer refers to them.
  Status punch_holes();
  // Removes the files that were written since the last call of keep_written_files.
  Status discard();
  void keep_written_files() { created_paths_.clear(); }

 private:
  FileKey add_data_file();
  Status store_data(IndexEntry& entry, ByteSpan stored_bytes);
  Status close_data_file();
  void add_entry(const IndexEntry& entry, uint64_t live_bytes);
  Status begin_run();
  Status end_partition();
  // Ends the run in progress with the metadata of `layer`.
  Result<Layer> finish_with_metadata(Layer layer);

  Directory directory_;
  FileIdAllocator& ids_;
  Gsn after_gsn_;
  Gsn last_gsn_;
  std::optional<RunWriter> run_writer_;
  IndexPartition partition_{.end = {}};  // Of `run_writer_`. Its run has no pages and no file yet.
  uint64_t partition_entry_count_ = 0;
  uint64_t partition_bytes_ = kMaximumPartitionBytes;
  Layer written_part_;  // The ended partitions and data files, and the destinations of a deferred evacuation.
  bool defers_evacuation_ = false;
  std::set<FileKey> split_file_keys_;
  std::vector<IndexEntry> window_entries_;
  std::unordered_map<FileKey, DataFile> files_;
  std::map<FileKey, ExtentSet> used_pages_;  // Of the punched files.
  FileEvacuator evacuator_{directory_};
  DataFileDescriptor evacuation_target_;  // The newest destination, with the live_bytes of its sources.
  std::vector<std::string> created_paths_;
  std::optional<SequentialWriter> data_writer_;
  uint64_t data_file_bytes_ = kMaximumDataFileBytes;
  FileKey data_file_key_ = 0;
  uint64_t extent_bytes_ = 0;
  uint64_t zeros_count_ = 0;
  uint64_t absent_entry_count_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t maximum_written_bytes_ = UINT64_MAX;
};

}  // namespace tidemark::journal
