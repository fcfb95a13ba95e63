#include "journal/frames/frame_scanner.h"

#include "base/release.h"
#include "base/units.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kScanWindowBytes = 256 * kKibibyte;
// Holds the record table of a full batch of 4 KiB writes.
constexpr uint64_t kHeaderScanWindowBytes = 16 * kKibibyte;

struct StoredFrameHeaders {
  FrameHeader frame;
  BatchHeader batch;
};

bool has_revert_record(const Batch& batch) {
  for (uint32_t index = 0; index < batch.get_header().record_count; ++index) {
    if (batch.get_record_header(index).type == RecordType::kRevert) return true;
  }
  return false;
}

Status verify_revert_records(const Batch& batch) {
  return has_revert_record(batch) ? batch.verify_stored_bytes() : Status();
}

// Returns the batch that starts with `prefix`, with the rest uninitialized, if that holds only data of data records.
std::optional<Batch> parse_batch_prefix(ByteSpan prefix, size_t batch_bytes) {
  BatchHeader header;
  if (prefix.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, prefix.data(), sizeof(header));
  if (prefix.size() < sizeof(header) + header.record_count * sizeof(RecordHeader)) return std::nullopt;
  Buffer bytes = Buffer::allocate(batch_bytes);
  std::ranges::copy(prefix, bytes.data());
  Result<Batch> batch = Batch::parse(std::move(bytes));
  if (!batch || has_revert_record(*batch)) return std::nullopt;
  return *std::move(batch);
}

// Returns the offset of the first frame header in `file_extent` whose checksum matches the batch header after it, or
// the end of `file_extent`.
Result<uint64_t> find_batch_frame(const Segment& segment, Extent file_extent) {
  const std::string_view magic = to_text(get_object_bytes(kBatchMagic));
  for (const Extent window : split_extent(file_extent, kScanWindowBytes)) {
    const Buffer bytes = Buffer::allocate(window.length + sizeof(StoredFrameHeaders));
    RETURN_IF_ERROR(segment.file->read(window.offset, bytes.get_span()));
    const std::string_view text = to_text(bytes.get_span().subspan(sizeof(FrameHeader)));
    for (size_t index = text.find(magic); index < window.length; index = text.find(magic, index + 1)) {
      StoredFrameHeaders headers;
      std::memcpy(&headers, bytes.data() + index, sizeof(headers));
      const uint64_t offset = window.offset + index;
      if (headers.frame.checksum ==
          compute_located_checksum(segment.descriptor.id, offset, get_object_bytes(headers.batch.checksum))) {
        return offset;
      }
    }
  }
  return file_extent.get_end();
}

// Returns a scanner at the next valid frame after the invalid one at `invalid_offset`. The stored header of an invalid
// frame can still expand the watermark frame after it, whose checksum covers every field that it inherits.
Result<FrameScanner> skip_invalid_frame(const Segment& segment, uint64_t invalid_offset, uint64_t end_offset) {
  if (StoredFrameHeaders headers; invalid_offset + sizeof(headers) <= end_offset) {
    RETURN_IF_ERROR(segment.file->read(invalid_offset, get_mutable_object_bytes(headers)));
    headers.batch.magic = kBatchMagic;
    const uint16_t highest_version = get_release().get_highest_format_version(StoredFormat::kBatch);
    FrameScanner scanner(segment, invalid_offset + sizeof(FrameHeader) + headers.frame.batch_bytes, end_offset);
    for (uint16_t version = kBatchVersion; version <= highest_version && !scanner.has_ended(); ++version) {
      headers.batch.version = version;
      scanner.set_previous_header(headers.batch);
      const Result<Frame> frame = FrameScanner(scanner).read_frame();
      if (!has_error_code(frame, ErrorCode::kCorruption)) RETURN_IF_ERROR(frame);
      if (frame && frame->watermark) return scanner;
    }
  }
  ASSIGN_OR_RETURN(const uint64_t offset, find_batch_frame(segment, make_extent(invalid_offset + 1, end_offset)));
  return FrameScanner(segment, offset, end_offset);
}

}  // namespace

void FrameScanner::replace_bytes(uint64_t offset, Buffer bytes) {
  replacement_offset_ = offset;
  replacement_ = std::move(bytes);
  window_ = {};
}

Status FrameScanner::fill_window(size_t needed_bytes) {
  if (window_.size() >= needed_bytes) return {};
  // The next frame header is included, so that a large batch costs one read.
  const uint64_t window_bytes = content_ == Content::kAll ? kScanWindowBytes : kHeaderScanWindowBytes;
  const uint64_t size = std::min(end_offset_ - offset_, std::max(window_bytes, needed_bytes + sizeof(FrameHeader)));
  const Buffer window = Buffer::allocate(size);
  std::ranges::copy(window_.get_span(), window.data());
  RETURN_IF_ERROR(file_->read(offset_ + window_.size(), window.get_span().subspan(window_.size())));
  const uint64_t end_offset = std::min(replacement_offset_ + replacement_.size(), offset_ + size);
  for (uint64_t offset = std::max(replacement_offset_, offset_); offset < end_offset; ++offset)
    window.data()[offset - offset_] = replacement_.data()[offset - replacement_offset_];
  window_ = window;
  return {};
}

Result<Batch> FrameScanner::read_batch(size_t batch_bytes) {
  if (content_ == Content::kHeaders && window_.size() < sizeof(FrameHeader) + batch_bytes) {
    if (auto batch = parse_batch_prefix(window_.get_span().subspan(sizeof(FrameHeader)), batch_bytes)) return *batch;
  }
  RETURN_IF_ERROR(fill_window(sizeof(FrameHeader) + batch_bytes));
  return Batch::parse(window_.get_slice(sizeof(FrameHeader), batch_bytes));
}

Result<Frame> FrameScanner::parse_watermark_frame() {
  WatermarkFrame watermark;
  if (offset_ + sizeof(watermark) > end_offset_) return make_error(ErrorCode::kCorruption, "it is truncated");
  if (!previous_header_) return make_error(ErrorCode::kCorruption, "a watermark frame cannot begin a span");
  RETURN_IF_ERROR(fill_window(sizeof(watermark)));
  std::memcpy(&watermark, window_.data(), sizeof(watermark));
  return Frame{offset_, expand_watermark_frame(*previous_header_, watermark), watermark};
}

Result<Frame> FrameScanner::parse_batch_frame(uint32_t batch_bytes) {
  if (batch_bytes > kMaximumBatchBytes || offset_ + sizeof(FrameHeader) + batch_bytes > end_offset_) {
    return make_error(ErrorCode::kCorruption, "its length exceeds the segment");
  }
  ASSIGN_OR_RETURN(Batch batch, read_batch(batch_bytes));
  RETURN_IF_ERROR(verify_revert_records(batch));
  return Frame{offset_, std::move(batch)};
}

Result<Frame> FrameScanner::read_frame() {
  const auto reject = [&](std::string_view cause) {
    return make_error(ErrorCode::kCorruption, "invalid frame at offset={} of path={}: {}", offset_, file_->get_path(),
                      cause);
  };
  FrameHeader header;
  if (offset_ + sizeof(header) > end_offset_) return reject("its header is truncated");
  RETURN_IF_ERROR(fill_window(sizeof(header)));
  std::memcpy(&header, window_.data(), sizeof(header));
  Result<Frame> frame =
      starts_watermark_frame(header) ? parse_watermark_frame() : parse_batch_frame(header.batch_bytes);
  if (has_error_code(frame, ErrorCode::kCorruption)) return reject(frame.error().message);
  RETURN_IF_ERROR(frame);
  if (header.checksum != compute_frame_checksum(segment_id_, *frame)) return reject("checksum mismatch");

  window_ = window_.get_suffix(std::min(frame->get_end_offset() - offset_, window_.size()));
  offset_ = frame->get_end_offset();
  previous_header_ = frame->batch.get_header();
  return frame;
}

Status visit_valid_frames(const Segment& segment, Extent file_extent,
                          const std::function<Result<bool>(const Frame&)>& visit) {
  const uint64_t end_offset = file_extent.get_end();
  for (FrameScanner scanner(segment, file_extent.offset, end_offset); !scanner.has_ended();) {
    const Result<Frame> frame = scanner.read_frame();
    if (has_error_code(frame, ErrorCode::kCorruption)) {
      ASSIGN_OR_RETURN(scanner, skip_invalid_frame(segment, scanner.get_offset(), end_offset));
      continue;
    }
    RETURN_IF_ERROR(frame);
    ASSIGN_OR_RETURN(const bool continues, visit(*frame));
    if (!continues) break;
  }
  return {};
}

Result<Segment> rescan_segment(const Segment& segment, uint64_t* failed_offset) {
  const SegmentDescriptor& descriptor = segment.descriptor;
  Segment rescanned{{.id = descriptor.id, .start = descriptor.start, .total = descriptor.start}, segment.file};
  std::vector<IndexEntry> entries;
  entries.reserve(descriptor.total.record_count);
  if (const auto file = segment.file->open()) (*file)->prefetch({0, descriptor.total.end_offset});
  FrameScanner scanner(segment, descriptor.start.end_offset, descriptor.total.end_offset,
                       FrameScanner::Content::kHeaders);
  while (!scanner.has_ended()) {
    if (failed_offset != nullptr) *failed_offset = scanner.get_offset();
    ASSIGN_OR_RETURN(const Frame frame, scanner.read_frame());
    rescanned.add_frame(frame, entries);
  }
  rescanned.add_entries(std::move(entries));
  return rescanned;
}

}  // namespace tidemark::journal
