// A directory of numbered objects, each of which replaces the one before. Creating the next one is a compare-and-swap.
#pragma once

#include "archive/archive.h"

namespace tidemark::archive {

inline constexpr std::string_view kRotatedKeyProblem =
    "its key has been rotated, and archive_key_file lacks the new one";

struct Commit {
  bool needs_newer_key() const { return skipping_error && skipping_error->code == ErrorCode::kUnknownKey; }

  uint64_t sequence_number = 0;  // 0 if the log has no readable commit.
  Buffer content;
  // Why the objects with higher numbers were skipped: they are damaged, or need another key or a newer build.
  std::optional<Error> skipping_error;
  WallTime creation_time;  // By the store's clock.
};

std::string format_commit_key(const std::string& directory, uint64_t sequence_number);
// Also accepts a key with a suffix, such as that of an unfinished file.
std::optional<uint64_t> parse_commit_key(std::string_view key);

// Of several versions of one commit, the oldest authentic one counts.
Task<Result<Commit>> read_newest_commit(Archive archive, std::string directory);
// Likewise, for a reader. It logs what it has skipped, and fails if every commit is damaged or of a newer version.
Task<Result<Commit>> read_usable_commit(Archive archive, std::string directory);
// Likewise, for a caller that will append. It fails rather than skip a commit that may be valid for another writer.
Task<Result<Commit>> read_commit_to_replace(Archive archive, std::string directory);

// Returns nullopt if `commit` is damaged or deleted. The result is authentic if the keyring has that key.
Task<Result<std::optional<uint64_t>>> read_commit_key_id(Archive archive, ListedObject commit);

// Returns the new commit's number, which passes only damaged objects. kStaleEpoch if another writer was first.
Task<Result<uint64_t>> append_commit(Archive archive, std::string directory, uint64_t previous_sequence_number,
                                     std::string content, std::optional<WallTime> lock_end_time);

}  // namespace tidemark::archive
