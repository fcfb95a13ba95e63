#include "journal/layers/move_sorter.h"

#include <algorithm>

#include "journal/frames/format.h"
#include "journal/index/extents.h"

namespace tidemark::journal {

Status MoveSorter::add_move(const Move& move) {
  buffer_.push_back(move);
  return buffer_.size() < blocks_per_run_ * kMovesPerBlock ? Status() : write_run();
}

Status MoveSorter::write_run() {
  if (!file_) {
    const std::string path = directory_.get_path("moves.tmp");
    ASSIGN_OR_RETURN(file_, directory_.file_system.open_file(path, OpenMode::kTruncate));
    RETURN_IF_ERROR(directory_.file_system.remove_path(path));
  }
  std::ranges::sort(buffer_);
  const uint64_t run_bytes = blocks_per_run_ * sizeof(Block);
  const uint64_t run_offset = runs_.size() * run_bytes;
  std::vector<uint8_t> bytes;
  bytes.reserve(run_bytes);
  for (size_t index = 0; index < buffer_.size(); index += kMovesPerBlock) {
    Block block;
    std::copy_n(&buffer_[index], kMovesPerBlock, block.moves.begin());
    block.checksum = compute_located_checksum(0, run_offset + bytes.size(), get_object_bytes(block.moves));
    const ByteSpan block_bytes = get_object_bytes(block);
    bytes.insert(bytes.end(), block_bytes.begin(), block_bytes.end());
  }
  buffer_.clear();
  runs_.push_back({{run_offset, run_bytes}});
  return file_->write(run_offset, bytes);
}

Status MoveSorter::read_next_block(Run& run) const {
  const uint64_t offset = run.unread_extent.offset;
  std::array<uint8_t, sizeof(Block)> bytes{};
  RETURN_IF_ERROR(file_->read(offset, bytes));
  const auto block = std::bit_cast<Block>(bytes);
  if (block.checksum != compute_located_checksum(0, offset, get_object_bytes(block.moves))) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch at offset={} of a temporary file in directory={}",
                      offset, directory_.path);
  }
  run = {make_extent(offset + sizeof(Block), run.unread_extent.get_end()), {block.moves.begin(), block.moves.end()}};
  return {};
}

Result<std::vector<Move>> MoveSorter::take_moves(uint32_t end_source_index) {
  if (!buffer_.empty()) {
    std::ranges::sort(buffer_);
    runs_.push_back({.moves = std::exchange(buffer_, {})});
  }
  std::vector<Move> moves;
  for (Run& run : runs_) {
    while (run.move_index < run.moves.size() || run.unread_extent.length != 0) {
      if (run.move_index == run.moves.size()) RETURN_IF_ERROR(read_next_block(run));
      if (run.moves[run.move_index].source_index >= end_source_index) break;
      moves.push_back(run.moves[run.move_index++]);
    }
  }
  if (runs_.size() > 1) std::ranges::sort(moves);
  return moves;
}

}  // namespace tidemark::journal
