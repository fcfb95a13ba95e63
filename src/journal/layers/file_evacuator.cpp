#include "journal/layers/file_evacuator.h"

#include "base/units.h"
#include "io/execution/parallel_for.h"
#include "journal/index/extents.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kFileEvacuatorMaximumRequestBytes = kMebibyte;
constexpr uint64_t kMaximumGapBytes = 32 * kKibibyte;
// This much and one more request are in flight, which bounds what an append finds ahead of it in the device's queue.
constexpr uint64_t kConcurrentReadBytes = kMebibyte;

struct ReadRequest {
  Extent extent;
  std::span<const Move> moves;
  size_t buffer_offset = 0;
};

// Removes the first moves, which one request reads.
ReadRequest take_read_request(std::span<const Move>& moves) {
  const auto get_end = [](const Move& move) { return uint64_t{move.source_offset} + move.length; };
  const uint64_t begin = round_down(moves.front().source_offset, kDirectIoAlignmentBytes);
  size_t count = 1;
  while (count < moves.size() && get_end(moves[count]) - begin <= kFileEvacuatorMaximumRequestBytes &&
         moves[count].source_offset <= get_end(moves[count - 1]) + kMaximumGapBytes) {
    ++count;
  }
  const uint64_t end = round_up(get_end(moves[count - 1]), kDirectIoAlignmentBytes);
  return {make_extent(begin, end), std::exchange(moves, moves.subspan(count)).first(count)};
}

// A sparse file takes hundreds of small reads, whose latencies would add up if only one were in flight.
Status read_moved_bytes(const CachedFile& source, std::span<const Move> moves, MutableByteSpan destination) {
  if (moves.empty()) return {};
  ASSIGN_OR_RETURN(const auto file, source.open());
  Buffer buffer;
  while (!moves.empty()) {
    std::vector<ReadRequest> requests;
    uint64_t total_bytes = 0;
    while (!moves.empty() && total_bytes < kConcurrentReadBytes) {
      requests.push_back(take_read_request(moves));
      requests.back().buffer_offset = std::exchange(total_bytes, total_bytes + requests.back().extent.length);
    }
    if (buffer.size() < total_bytes) buffer = allocate_aligned_buffer(total_bytes);
    RETURN_IF_ERROR(run_in_parallel(requests.size(), [&](size_t index) -> Status {
      const auto& [extent, request_moves, buffer_offset] = requests[index];
      const MutableByteSpan bytes = buffer.get_span().subspan(buffer_offset, extent.length);
      // Some file systems have no direct I/O.
      if (!file->read_uncached(extent.offset, bytes)) RETURN_IF_ERROR(source.read(extent.offset, bytes));
      for (const Move& move : request_moves)
        std::copy_n(&bytes[move.source_offset - extent.offset], move.length, &destination[move.destination_offset]);
      return {};
    }));
  }
  return {};
}

}  // namespace

void FileEvacuator::add_source(const DataFile& source, FileKey destination_key) {
  if (destinations_.empty() || destinations_.back().descriptor.key != destination_key) {
    destinations_.push_back({{.key = destination_key}});
  }
  destinations_.back().source_keys.push_back(source.descriptor.key);
  sources_.emplace(source.descriptor.key,
                   Source{source.file, &destinations_.back(), static_cast<uint32_t>(sources_.size())});
}

Status FileEvacuator::relocate_entry(IndexEntry& entry) {
  const Source& source = sources_.at(entry.get_file_key());
  DataFileDescriptor& destination = source.destination->descriptor;
  const auto offset = static_cast<uint32_t>(destination.size_bytes);
  const Move move{source.index, entry.file_offset, offset, entry.stored_length};
  destination.size_bytes += entry.stored_length;
  entry.set_location(destination.key, offset);
  return moves_.add_move(move);
}

std::optional<FileKey> FileEvacuator::find_next_destination() {
  for (; !destinations_.empty(); destinations_.pop_front()) {
    if (destinations_.front().descriptor.size_bytes != 0) return destinations_.front().descriptor.key;
    for (const FileKey key : destinations_.front().source_keys) sources_.erase(key);
  }
  return std::nullopt;
}

Result<Evacuation> FileEvacuator::write_next_file(DataFile destination) {
  const uint64_t size_bytes = destination.descriptor.size_bytes = destinations_.front().descriptor.size_bytes;
  std::vector<FileKey> source_keys = std::move(destinations_.front().source_keys);
  destinations_.pop_front();
  const Buffer content = allocate_aligned_buffer(round_up(size_bytes, kDirectIoAlignmentBytes));
  std::ranges::fill(content.get_span().subspan(size_bytes), 0);
  for (const FileKey key : source_keys) {
    const Source source = sources_.extract(key).mapped();
    ASSIGN_OR_RETURN(const std::vector<Move> moves, moves_.take_moves(source.index + 1));
    RETURN_IF_ERROR(read_moved_bytes(*source.file, moves, content.get_span()));
  }
  ASSIGN_OR_RETURN(const auto file,
                   directory_.file_system.open_file(destination.file->get_path(), OpenMode::kTruncate));
  for (const Extent part : split_extent({0, content.size()}, kFileEvacuatorMaximumRequestBytes)) {
    RETURN_IF_ERROR(file->write_uncached(part.offset, content.get_span().subspan(part.offset, part.length)));
  }
  RETURN_IF_ERROR(file->sync());
  return Evacuation{std::move(destination), std::move(source_keys)};
}

}  // namespace tidemark::journal
