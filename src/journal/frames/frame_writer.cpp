#include "journal/frames/frame_writer.h"

#include <array>
#include <ranges>

#include "base/units.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kPageBytes = kDirectIoAlignmentBytes;
constexpr uint64_t kMinimumDirectBytes = 32 * kKibibyte;
constexpr uint64_t kFrameWriterMaximumRequestBytes = 2 * kMebibyte;

Status write_uncached(File& file, uint64_t offset, std::span<const ByteSpan> sources) {
  // One per thread and not per journal, since an appliance has thousands of those.
  thread_local const Buffer buffer = allocate_aligned_buffer(kFrameWriterMaximumRequestBytes);
  size_t filled_bytes = 0;
  for (ByteSpan source : sources) {
    while (!source.empty()) {
      if (filled_bytes == buffer.size()) {
        RETURN_IF_ERROR(file.write_uncached(offset, buffer.get_span()));
        offset += std::exchange(filled_bytes, 0);
      }
      const size_t length = std::min(source.size(), buffer.size() - filled_bytes);
      std::copy_n(source.data(), length, buffer.data() + filled_bytes);
      filled_bytes += length;
      source = source.subspan(length);
    }
  }
  return file.write_uncached(offset, buffer.get_span().first(filled_bytes));
}

}  // namespace

Status FrameWriter::write_frames(File& file, uint64_t offset, const BufferChain& frame_bytes) {
  const uint64_t end_offset = offset + get_total_size(frame_bytes);
  // The first page has the segment's header, which changes between commits.
  const bool has_whole_pages = has_position_ && offset >= kPageBytes;
  std::vector<ByteSpan> sources;
  if (has_whole_pages) sources.emplace_back(partial_page_);
  for (const Buffer& bytes : frame_bytes) sources.push_back(bytes.get_span());

  std::vector<uint8_t> next_partial_page(end_offset % kPageBytes);
  size_t missing_bytes = next_partial_page.size();
  for (const ByteSpan source : std::views::reverse(sources)) {
    const size_t length = std::min(missing_bytes, source.size());
    missing_bytes -= length;
    std::ranges::copy(source.last(length), next_partial_page.data() + missing_bytes);
  }

  // Whole pages also keep the kernel from reading the old content of a page that is not cached.
  static constexpr std::array<uint8_t, kPageBytes> kPadding{};
  sources.push_back(ByteSpan(kPadding).first(round_up(end_offset, kPageBytes) - end_offset));
  const uint64_t write_offset = has_whole_pages ? round_down(offset, kPageBytes) : offset;
  Status status = has_whole_pages && end_offset - offset >= kMinimumDirectBytes && !file.caches_every_write()
                      ? write_uncached(file, write_offset, sources)
                      : file.write_vector(write_offset, sources);
  partial_page_ = std::move(next_partial_page);
  has_position_ = missing_bytes == 0;
  return status;
}

}  // namespace tidemark::journal
