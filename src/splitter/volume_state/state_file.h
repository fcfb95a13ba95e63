// The file that holds a volume's state: two checksummed slots that are overwritten alternately, and the extent log. An
// update costs one write and one fdatasync. docs/internals/splitter.md specifies the format.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "io/files/file_system.h"
#include "splitter/volume_state.pb.h"
#include "splitter/volume_state/extent_log.h"

namespace tidemark::splitter {

struct LoadedState {
  std::optional<pb::VolumeState> state;  // Absent if the file is missing or has no valid slot.
  // The other slot is invalid. It was torn by a crash or damaged later, and in that case `state` may be outdated.
  bool has_invalid_slot = false;
  std::vector<IndexedSector> sectors;
  bool has_invalid_sector = false;  // Or a missing one.
};

// Calls block. Only calls of append_sectors may run concurrently, and only with each other.
class StateFile {
 public:
  static constexpr uint32_t kVersion = 2;
  static constexpr size_t kSlotBytes = 8192;
  static constexpr size_t kMaximumAppendCount = 2;

  // `is_exclusive` locks the file, so that no two volumes share it.
  StateFile(FileSystem& file_system, std::string path, bool is_exclusive = false)
      : file_system_(file_system), path_(std::move(path)), is_exclusive_(is_exclusive) {}

  // kIncompatibleVersion if a slot has a newer format version, and kCorruption if the file is something else.
  Result<LoadedState> load();
  // Durable on return. After a failure, the previous state is intact and the call may be repeated.
  // It never replaces a file that `load` has not read.
  Status store(pb::VolumeState state, const std::vector<IndexedSector>& sectors);
  // Makes `sectors`, or the later versions that other calls have written, durable. Their indexes must be below
  // get_appendable_sector_count. At most kMaximumAppendCount calls may run.
  Status append_sectors(const std::vector<IndexedSector>& sectors);
  // Call it after a successful `store`.
  uint64_t get_appendable_sector_count() const;
  // Null until the file has been loaded or created.
  const std::shared_ptr<File>& get_file() const { return file_; }

 private:
  Status load_sectors(LoadedState& loaded);
  Status write_sectors(const std::vector<IndexedSector>& sectors);
  Status write_sector(IndexedSector sector);
  Status write_newer_sectors(const std::vector<IndexedSector>& sectors);
  Status open_sync_handles();
  Status create_file(ByteSpan slot);

  FileSystem& file_system_;
  std::string path_;
  bool is_exclusive_;
  std::shared_ptr<File> file_;
  uint64_t sequence_ = 0;  // Of the newest valid slot.
  size_t next_slot_index_ = 0;
  uint64_t log_bytes_ = 0;  // The file's size after the slots.
  uint64_t formatted_log_bytes_ = 0;
  bool is_incomplete_ = false;  // `file_` was created, but not stored yet.
  std::vector<uint64_t> invalid_sector_offsets_;
  std::string stored_payload_;  // Empty unless the last call has stored it.

  std::mutex append_mutex_;  // Guards the members below, and orders the writes of append_sectors.
  // The unused ones. Each open File reports a failed writeback once, so concurrent syncs cannot share one.
  std::vector<std::shared_ptr<File>> sync_handles_;
  std::map<uint64_t, uint32_t> appended_entry_counts_;  // By the sector's sequence, since the last `store`.
  Status append_status_;                                // Any failure since then.
};

}  // namespace tidemark::splitter
