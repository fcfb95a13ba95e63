// Drives a StreamJournal on an in-memory file system and compares it with a StreamModel.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "journal/journal_cache.h"
#include "journal/stream_journal.h"
#include "support/memory_file_system.h"
#include "support/stream_model.h"

#define ASSERT_OK(...)                                               \
  do {                                                               \
    const auto& asserted_result = (__VA_ARGS__);                     \
    ASSERT_TRUE(asserted_result) << asserted_result.error().message; \
  } while (false)

namespace tidemark {

// Set TIDEMARK_JOURNAL_SEEDS for a longer run.
uint64_t get_journal_seed_count();

std::string read_file_text(MemoryFileSystem& file_system, const std::string& path);
// Applies the replies of the journal in `source` to each repair request of the one in `target`. Neither may be open.
// Returns whether a frame was replaced.
Result<bool> repair_unopened_journal(FileSystem& file_system, const std::string& target, const std::string& source);

// Operations return the journal's errors. A wrong result is returned as kInternal.
class JournalHarness {
 public:
  static constexpr const char* kDirectory = "/copy";

  explicit JournalHarness(uint64_t seed, uint64_t segment_bytes = 40 * kKibibyte);

  // Opens the journal, checks that it has every acknowledged batch, and drops the others that it lacks from the model.
  Status open();
  // Lets the next `open` find any prefix of the batches.
  void forget_acknowledgements() { acknowledged_count_ = 0; }
  Status append_batches(size_t batch_count, std::optional<Gsn> revert_target = std::nullopt);
  Status truncate(size_t batch_count);
  // Runs maintenance until none is pending.
  Status finish_maintenance();
  Status run_random_operation();
  Status run_random_operations(size_t operation_count);
  // Verifies everything once, and returns the first error.
  Status scrub();

  // Returns a point at or above the trim point, or a pin.
  Gsn draw_readable_gsn();
  Status check_image(StreamJournal& checked, Gsn at);
  Status check_summary(StreamJournal& checked) const;
  // Checks the pins, the trim point, the head, sampled points between them, and every query.
  Status check_journal(StreamJournal& checked);
  // Rebuilds a copy in `directory` from a snapshot and the log. Random operations follow the first `busy_chunk_count`
  // chunks. It starts from the layers in `base_directory`, if that is given.
  Result<std::shared_ptr<StreamJournal>> rebuild_copy(const std::string& directory, size_t busy_chunk_count = 0,
                                                      const std::string& base_directory = "");

  MemoryFileSystem file_system;
  SeededRandom random;
  StreamModel model;
  std::shared_ptr<JournalCache> cache = make_journal_cache(64 * kKibibyte);
  std::shared_ptr<StreamJournal> journal;
  Gsn trim_point;
  std::set<Gsn> pins;
  size_t minimum_batch_count = 0;  // Random truncations leave at least so many.

 private:
  Status truncate_randomly();
  Status check_changed_extents(StreamJournal& checked, Gsn since, Gsn at);
  Status check_batches(StreamJournal& checked);
  Status check_writes(StreamJournal& checked);
  Status check_labels(StreamJournal& checked);

  const uint64_t segment_bytes_;
  size_t acknowledged_count_ = 0;
};

}  // namespace tidemark
