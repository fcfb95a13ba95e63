#include "journal/file_evacuator.h"

#include "base/units.h"
#include "journal/extents.h"

namespace tidemark::journal {
namespace {

// One request is in flight at a time, so this bounds what an append finds ahead of it in the queue of the device.
constexpr uint64_t kMaximumRequestBytes = kMebibyte;
constexpr uint64_t kMaximumGapBytes = 32 * kKibibyte;

}  // namespace

void FileEvacuator::add_source(const DataFile& source, FileKey destination_key) {
  if (destinations_.empty() || destinations_.back().descriptor.key != destination_key) {
    destinations_.push_back({{.key = destination_key}});
  }
  destinations_.back().source_keys.push_back(source.descriptor.key);
  sources_.emplace(source.descriptor.key, Source{source.file, &destinations_.back()});
}

void FileEvacuator::relocate_entry(IndexEntry& entry) {
  Source& source = sources_.at(entry.get_file_key());
  DataFileDescriptor& destination = source.destination->descriptor;
  const auto offset = static_cast<uint32_t>(destination.size_bytes);
  source.moves.push_back({entry.file_offset, offset, entry.stored_length});
  destination.size_bytes += entry.stored_length;
  entry.set_location(destination.key, offset);
}

Status FileEvacuator::read_source(Source& source, MutableByteSpan destination) {
  if (source.moves.empty()) return {};
  ASSIGN_OR_RETURN(const auto file, source.file->open());
  std::ranges::sort(source.moves, {}, &Move::source_offset);
  const auto get_end = [](const Move& move) { return uint64_t{move.source_offset} + move.length; };
  const Buffer buffer = allocate_aligned_buffer(
      std::min(kMaximumRequestBytes, round_up(get_end(source.moves.back()), kDirectIoAlignmentBytes)));
  for (std::span<const Move> moves = source.moves; !moves.empty();) {
    const uint64_t begin = round_down(moves.front().source_offset, kDirectIoAlignmentBytes);
    size_t count = 1;
    while (count < moves.size() && get_end(moves[count]) - begin <= kMaximumRequestBytes &&
           moves[count].source_offset <= get_end(moves[count - 1]) + kMaximumGapBytes) {
      ++count;
    }
    const uint64_t end = round_up(get_end(moves[count - 1]), kDirectIoAlignmentBytes);
    const MutableByteSpan bytes = buffer.get_span().first(end - begin);
    // Some file systems have no direct I/O.
    if (!file->read_uncached(begin, bytes)) RETURN_IF_ERROR(source.file->read(begin, bytes));
    for (const Move& move : moves.first(count)) {
      std::copy_n(buffer.data() + (move.source_offset - begin), move.length, &destination[move.destination_offset]);
    }
    moves = moves.subspan(count);
  }
  return {};
}

Result<std::optional<DataFileDescriptor>> FileEvacuator::write_next_file(const Directory& directory) {
  while (!destinations_.empty() && destinations_.front().descriptor.size_bytes == 0) destinations_.pop_front();
  if (destinations_.empty()) return std::nullopt;
  const Destination destination = std::move(destinations_.front());
  destinations_.pop_front();
  const DataFileDescriptor& descriptor = destination.descriptor;
  const Buffer content = allocate_aligned_buffer(round_up(descriptor.size_bytes, kDirectIoAlignmentBytes));
  std::ranges::fill(content.get_span().subspan(descriptor.size_bytes), 0);
  for (const FileKey key : destination.source_keys) {
    RETURN_IF_ERROR(read_source(sources_.extract(key).mapped(), content.get_span()));
  }
  const std::string path = directory.get_path(format_file_name(descriptor.key));
  ASSIGN_OR_RETURN(const auto file, directory.file_system.open_file(path, OpenMode::kTruncate));
  for (const Extent part : split_extent({0, content.size()}, kMaximumRequestBytes)) {
    RETURN_IF_ERROR(file->write_uncached(part.offset, content.get_span().subspan(part.offset, part.length)));
  }
  RETURN_IF_ERROR(file->sync());
  return descriptor;
}

}  // namespace tidemark::journal
