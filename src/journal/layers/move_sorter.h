// Sorts the moves of an evacuation by their source location, in bounded memory.
#pragma once

#include <array>
#include <vector>

#include "journal/journal_cache.h"

namespace tidemark::journal {

// The stored bytes of one record.
struct Move {
  auto operator<=>(const Move&) const = default;

  uint32_t source_index = 0;
  uint32_t source_offset = 0;
  uint32_t destination_offset = 0;
  uint32_t length = 0;
};

// An external sort: each full buffer becomes a sorted run in a temporary file. Not thread-safe.
class MoveSorter {
 public:
  static constexpr size_t kMovesPerBlock = 255;

  explicit MoveSorter(Directory directory, size_t blocks_per_run = 1024)
      : directory_(std::move(directory)), blocks_per_run_(blocks_per_run) {}

  Status add_move(const Move& move);
  // After the last add_move: removes the moves whose source_index is below `end_source_index`, and returns them sorted.
  Result<std::vector<Move>> take_moves(uint32_t end_source_index);

 private:
  struct Block {
    uint32_t checksum = 0;
    std::array<uint32_t, 3> reserved{};
    std::array<Move, kMovesPerBlock> moves;
  };

  struct Run {
    Extent unread_extent;     // Of the file.
    std::vector<Move> moves;  // Those from `move_index` on precede `unread_extent`.
    size_t move_index = 0;
  };

  Status write_run();
  Status read_next_block(Run& run) const;

  Directory directory_;
  size_t blocks_per_run_;
  std::shared_ptr<File> file_;  // Its path is removed once it is open.
  std::vector<Move> buffer_;
  std::vector<Run> runs_;
};

}  // namespace tidemark::journal
