#include "journal/frame_scanner.h"

#include "base/units.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kScanWindowBytes = 256 * kKibibyte;
// Holds the record table of a full batch of 4 KiB writes.
constexpr uint64_t kHeaderScanWindowBytes = 16 * kKibibyte;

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

}  // namespace

Status FrameScanner::fill_window(size_t needed_bytes) {
  if (window_.size() >= needed_bytes) return {};
  // The next frame header is included, so that a large batch costs one read.
  const uint64_t window_bytes = content_ == Content::kAll ? kScanWindowBytes : kHeaderScanWindowBytes;
  const uint64_t size = std::min(end_offset_ - offset_, std::max(window_bytes, needed_bytes + sizeof(FrameHeader)));
  const Buffer window = Buffer::allocate(size);
  std::ranges::copy(window_.get_span(), window.data());
  RETURN_IF_ERROR(file_->read(offset_ + window_.size(), window.get_span().subspan(window_.size())));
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
