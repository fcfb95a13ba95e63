// The directory of a copy that receives a snapshot. Until that ends, it has a `source` file and no state file.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "journal/stream_journal.h"
#include "recovery/copy.pb.h"

namespace tidemark {

// What a snapshot starts from.
enum class SnapshotBase : uint8_t { kNone, kOwnLayers, kUnfinishedSnapshot };

std::string_view get_snapshot_base_name(SnapshotBase base);

// Its methods block. Not thread-safe.
class SnapshotReceiver {
 public:
  // Returns the source of the unfinished snapshot in `copy_directory`, or an empty message.
  static pb::SnapshotSource read_source(FileSystem& file_system, const std::string& copy_directory);

  SnapshotReceiver(FileSystem& file_system, std::string copy_directory);

  // The copy must be closed. With `keeps_previous`, its directory is first renamed to that of the previous copy. If
  // `base` is unusable, the snapshot starts empty.
  Status begin(SnapshotBase base, bool keeps_previous);
  // As of `begin`. Empty if the snapshot started empty. Does no I/O.
  const std::string& get_resume_token() const { return resume_token_; }
  // `source` first replaces the stored one.
  Status write_chunk(const std::optional<pb::SnapshotSource>& source, const Buffer& chunk);
  // See SnapshotWriter. As of the last chunk; thread-safe.
  bool may_have_garbage() const { return may_have_garbage_; }
  Status finish();

 private:
  // Leaves only the journal of the copy, and returns its new directory.
  Result<std::string> detach_journal();

  FileSystem& file_system_;
  const std::string directory_;
  std::unique_ptr<SnapshotWriter> writer_;
  std::string resume_token_;
  std::atomic<bool> may_have_garbage_ = false;
};

}  // namespace tidemark
