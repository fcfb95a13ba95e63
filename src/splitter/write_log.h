// A volume's most recent writes, in a file that lives exactly as long as the page cache that holds them. After a crash
// of the process, the volume must still have each of them, flushed or not. docs/internals/splitter.md specifies the
// format.
#pragma once

#include "io/execution/runtime.h"
#include "protocol/gsn.h"
#include "splitter/volume_state.pb.h"
#include "splitter/volume_state/uncommitted_extents.h"

namespace tidemark::splitter {

// Use it on one thread. Appends cost no system call, and do nothing until `open`.
class WriteLog {
 public:
  using FinishedWrite = pb::VolumeState::FinishedWrite;

  // Continues the entries of `file` that were appended under `id`.
  void open(std::unique_ptr<VolatileFile> file, uint32_t id);
  void close() {
    file_.reset();
    uncommitted_extents_.open(nullptr);
  }
  bool is_open() const { return file_ != nullptr; }
  // Discards every entry. `id` must differ from the previous ones.
  void reset(uint32_t id) { id_ = id; }

  // From this call on, the content of `extent` is unknown.
  void append_start(Extent extent);
  // `data_checksum` is the CRC32C of the written bytes, and absent if they are zeros.
  void append_finish(Extent extent, std::optional<uint32_t> data_checksum);
  // Returns the finished writes that no later entry overlaps, newest first.
  std::vector<FinishedWrite> list_current_writes() const;

  // No batch that the volume's stream has sent has a record above this GSN.
  void set_sent_gsn(Gsn gsn);
  std::optional<Gsn> get_sent_gsn() const;
  // The recovery site has confirmed the stream's batches up to this position.
  void set_committed_position(StreamPosition position);
  std::optional<StreamPosition> get_committed_position() const;

  // append_start appends to it too. This log says where it begins, so that it counts only for this disk and page cache.
  UncommittedExtents& get_uncommitted_extents() { return uncommitted_extents_; }
  void set_first_uncommitted(UncommittedExtents::Position position);
  std::optional<ExtentSet> list_uncommitted_extents() const;

 private:
  struct Entry;

  void append_entry(Entry entry);
  std::vector<Entry> list_entries() const;

  std::unique_ptr<VolatileFile> file_;
  UncommittedExtents uncommitted_extents_;
  uint32_t id_ = 0;
  uint64_t last_sequence_ = 0;
};

// Creates the file and its directory if they are missing. Logs a failure, and returns nullptr then.
Task<std::unique_ptr<VolatileFile>> open_log_file(Runtime& runtime, std::string path, uint64_t size_bytes);

// Blocks. Returns whether `file` holds the result of `write`.
Result<bool> has_finished_write(File& file, const WriteLog::FinishedWrite& write);

}  // namespace tidemark::splitter
