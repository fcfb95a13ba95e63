#include "journal/segment.h"

#include "base/checksum.h"
#include "base/units.h"
#include "journal/delta_codec.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kSpanBytes = 256 * kKibibyte;
constexpr uint64_t kScanWindowBytes = 256 * kKibibyte;
// Holds the record table of a full batch of 4 KiB writes.
constexpr uint64_t kHeaderScanWindowBytes = 16 * kKibibyte;

uint32_t compute_header_checksum(uint32_t segment_id, const SegmentHeader& header) {
  return compute_located_checksum(segment_id, 0, get_object_bytes(header).subspan(sizeof(header.checksum)));
}

uint32_t compute_footer_checksum(const SegmentDescriptor& descriptor, ByteSpan span_bytes) {
  return compute_located_checksum(descriptor.id, descriptor.total.end_offset, span_bytes);
}

void extend_span(LogSpan& span, const Frame& frame, const std::vector<Point>& labels) {
  span.end_offset = frame.get_end_offset();
  span.last_position = frame.batch.get_header().get_position();
  span.record_count += frame.batch.get_header().record_count;
  for (const Point& label : labels) {
    span.last_gsn = label.gsn;
    span.last_time_us = to_microseconds(label.time);
    span.maximum_time_us = std::max(span.maximum_time_us, span.last_time_us);
  }
}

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

Result<std::vector<LogSpan>> load_footer(const Segment& segment) {
  if (const std::optional<Buffer> cached = segment.file->find_page(0)) {
    return decode_array<LogSpan>(to_text(cached->get_span()));
  }
  const SegmentDescriptor& descriptor = segment.descriptor;
  const Buffer footer = Buffer::allocate(sizeof(uint32_t) + descriptor.span_count * sizeof(LogSpan));
  RETURN_IF_ERROR(segment.file->read(descriptor.total.end_offset, footer.get_span()));
  const Buffer span_bytes = footer.get_suffix(sizeof(uint32_t));
  const uint32_t checksum = compute_footer_checksum(descriptor, span_bytes.get_span());
  if (std::memcmp(footer.data(), &checksum, sizeof(checksum)) == 0) {
    segment.file->insert_page(0, span_bytes);
    return decode_array<LogSpan>(to_text(span_bytes.get_span()));
  }
  TIDEMARK_PROBE("journal_footer_rebuilt");
  ASSIGN_OR_RETURN(Segment rescanned, rescan_segment(segment));
  RETURN_IF_ERROR(write_segment_footer(rescanned));
  return std::move(rescanned.spans);
}

}  // namespace

Segment Segment::open(const Directory& directory, const SegmentDescriptor& descriptor) {
  return {descriptor, std::make_shared<CachedFile>(directory, format_numbered_name(kSegmentPrefix, descriptor.id))};
}

void Segment::add_frame(const Frame& frame, std::vector<IndexEntry>& entries) {
  const uint64_t span_begin = spans.size() < 2 ? descriptor.start.end_offset : spans[spans.size() - 2].end_offset;
  if (spans.empty() || frame.offset - span_begin >= kSpanBytes) {
    spans.push_back(descriptor.total.get_empty_successor());
    descriptor.span_count = static_cast<uint32_t>(spans.size());
  }
  const std::vector<Point> labels = list_labels(frame.batch, descriptor.total.last_gsn);
  extend_span(spans.back(), frame, labels);
  extend_span(descriptor.total, frame, labels);

  for (const Record& record : frame.batch.list_records()) {
    const RecordHeader& header = record.header;
    const Gsn gsn{frame.batch.get_header().term, header.index};
    if (header.type == RecordType::kRevert) {
      reverts.push_back({gsn, get_revert_target(record)});
      continue;
    }
    const auto offset_in_batch = record.stored_bytes.data() - frame.batch.get_bytes().data();
    entries.push_back({.key = {header.volume_id, header.length, header.offset, gsn},
                       .segment_id = descriptor.id,
                       .segment_offset = static_cast<uint32_t>(frame.offset + sizeof(FrameHeader) + offset_in_batch),
                       .stored_length = header.stored_length,
                       .codec = header.codec,
                       .delta_depth = get_delta_depth(header),
                       .checksum = get_delta_depth(header) == 0 ? header.data_checksum : header.stored_checksum});
  }
}

void Segment::add_entries(std::vector<IndexEntry> entries) {
  if (!entries.empty()) add_run(std::make_shared<const MemoryRun>(std::move(entries)));
}

void Segment::add_run(std::shared_ptr<const MemoryRun> run) {
  while (!runs.empty() && runs.back()->get_entries().size() < 2 * run->get_entries().size()) {
    run = std::make_shared<const MemoryRun>(*runs.back(), *run);
    runs.pop_back();
  }
  runs.push_back(std::move(run));
}

FrameHeader make_frame_header(uint32_t segment_id, uint64_t offset, const Batch& batch) {
  const BatchHeader& header = batch.get_header();
  return {header.total_bytes, compute_located_checksum(segment_id, offset, get_object_bytes(header.checksum))};
}

Status write_segment_header(File& file, uint32_t segment_id, SegmentHeader header) {
  header.checksum = compute_header_checksum(segment_id, header);
  return file.write(0, get_object_bytes(header));
}

Result<Segment> write_segment_prologue(const Directory& directory, File& file, uint32_t segment_id,
                                       SegmentPrologue& prologue) {
  const Buffer summary_bytes = encode_message(prologue.summary);
  prologue.header = {.summary_bytes = static_cast<uint32_t>(summary_bytes.size()),
                     .durable_end_offset = kSummaryOffset + summary_bytes.size()};
  RETURN_IF_ERROR(write_segment_header(file, segment_id, prologue.header));
  RETURN_IF_ERROR(file.write(kSummaryOffset, summary_bytes.get_span()));
  return Segment::open(directory, describe_empty_segment(segment_id, prologue));
}

Result<SegmentPrologue> read_segment_prologue(const CachedFile& file, uint32_t segment_id) {
  SegmentPrologue prologue;
  RETURN_IF_ERROR(file.read(0, get_mutable_object_bytes(prologue.header)));
  if (prologue.header.checksum != compute_header_checksum(segment_id, prologue.header) ||
      prologue.header.magic != kSegmentMagic) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in the header of path={}", file.get_path());
  }
  RETURN_IF_ERROR(check_format_version(prologue.header.version, file.get_path()));
  const Buffer summary = Buffer::allocate(prologue.header.summary_bytes);
  RETURN_IF_ERROR(file.read(kSummaryOffset, summary.get_span()));
  RETURN_IF_ERROR(decode_message(summary.get_span(), "the summary of path=" + file.get_path(), prologue.summary));
  return prologue;
}

SegmentDescriptor describe_empty_segment(uint32_t segment_id, const SegmentPrologue& prologue) {
  const LogSpan start{kSummaryOffset + prologue.header.summary_bytes, from_proto(prologue.summary.position()),
                      from_proto(prologue.summary.highest_gsn())};
  return {.id = segment_id, .start = start, .total = start};
}

std::vector<Point> list_labels(const Batch& batch, Gsn highest_gsn) {
  const BatchHeader& header = batch.get_header();
  std::vector<Point> labels;
  labels.reserve(header.record_count + 2);
  const auto add_label = [&](uint64_t index, int64_t time_us) {
    const Point label{{header.term, index}, to_wall_time(time_us)};
    if (label.gsn <= highest_gsn) return;
    if (labels.empty() || labels.back().gsn < label.gsn) return labels.push_back(label);
    const auto position = std::ranges::lower_bound(labels, label.gsn, {}, &Point::gsn);
    if (position->gsn != label.gsn) labels.insert(position, label);
  };
  for (uint32_t index = 0; index < header.record_count; ++index) {
    const RecordHeader record = batch.get_record_header(index);
    add_label(record.index, record.time_us);
  }
  if (header.has_watermark()) {
    add_label(header.covered_first_index, header.covered_first_time_us);
    add_label(header.covered_last_index, header.covered_last_time_us);
  }
  return labels;
}

Status write_segment_footer(const Segment& segment) {
  const std::string span_bytes = encode_array(segment.spans);
  const uint32_t checksum = compute_footer_checksum(segment.descriptor, to_bytes(span_bytes));
  ASSIGN_OR_RETURN(const auto file, segment.file->open());
  return file->write_vector(segment.descriptor.total.end_offset,
                            std::array{get_object_bytes(checksum), to_bytes(span_bytes)});
}

Result<std::vector<LogSpan>> load_spans(const Segment& segment) {
  std::vector<LogSpan> spans = segment.spans;
  if (spans.size() != segment.descriptor.span_count) {
    ASSIGN_OR_RETURN(spans, load_footer(segment));
  }
  spans.insert(spans.begin(), segment.descriptor.start);
  return spans;
}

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

Result<Frame> FrameScanner::read_frame() {
  const auto reject = [&](std::string_view cause) {
    return make_error(ErrorCode::kCorruption, "invalid frame at offset={} of path={}: {}", offset_, file_->get_path(),
                      cause);
  };
  FrameHeader header;
  if (offset_ + sizeof(header) > end_offset_) return reject("its header is truncated");
  RETURN_IF_ERROR(fill_window(sizeof(header)));
  std::memcpy(&header, window_.data(), sizeof(header));
  const uint64_t frame_bytes = sizeof(header) + header.batch_bytes;
  if (header.batch_bytes > kMaximumBatchBytes || offset_ + frame_bytes > end_offset_) {
    return reject("its length exceeds the segment");
  }
  Result<Batch> batch = read_batch(header.batch_bytes);
  if (has_error_code(batch, ErrorCode::kCorruption)) return reject(batch.error().message);
  RETURN_IF_ERROR(batch);
  if (header.checksum != make_frame_header(segment_id_, offset_, *batch).checksum) return reject("checksum mismatch");
  if (const Status status = verify_revert_records(*batch); !status) return reject(status.error().message);

  Frame frame{offset_, *std::move(batch)};
  offset_ += frame_bytes;
  window_ = window_.get_suffix(std::min(frame_bytes, window_.size()));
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
