#include "journal/log/segment.h"

#include "base/checksum.h"
#include "base/units.h"
#include "journal/frames/frame_scanner.h"
#include "journal/log/delta_codec.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kSpanBytes = 256 * kKibibyte;
// Bounds the batches that a search by time or GSN expands.
constexpr uint32_t kMaximumSpanWatermarks = 128;

// A summary of this size has over 300,000 ranges.
constexpr uint64_t kMaximumDuplicateOffset = 16 * kMebibyte;
constexpr uint64_t kMinimumBytesPerFooterEntry = 2 * kKibibyte;

uint64_t get_entry_footer_offset(const SegmentDescriptor& descriptor) {
  return descriptor.total.end_offset + sizeof(uint32_t) + descriptor.span_count * sizeof(LogSpan);
}

uint32_t compute_header_checksum(uint32_t segment_id, uint64_t offset, const SegmentHeader& header) {
  return compute_located_checksum(segment_id, offset, get_object_bytes(header).subspan(sizeof(header.checksum)));
}

bool has_duplicate(const SegmentHeader& header) { return header.version >= 3; }

uint64_t get_duplicate_offset(const SegmentHeader& header) {
  return get_parity_offset(header) + (has_parity(header) ? kBlockBytes : 0);
}

uint64_t get_first_frame_offset(const SegmentHeader& header) {
  return (has_duplicate(header) ? get_duplicate_offset(header) + sizeof(header) : kSummaryOffset) +
         header.summary_bytes;
}

Result<SegmentHeader> read_header(const CachedFile& file, uint32_t segment_id, uint64_t offset) {
  SegmentHeader header;
  RETURN_IF_ERROR(file.read(offset, get_mutable_object_bytes(header)));
  if (header.checksum != compute_header_checksum(segment_id, offset, header) || header.magic != kSegmentMagic) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in the header of path={}", file.get_path());
  }
  RETURN_IF_ERROR(check_format_version(header.version, file.get_path(), kSegmentVersion));
  return header;
}

Result<SegmentHeader> find_duplicate_header(const CachedFile& file, uint32_t segment_id) {
  ASSIGN_OR_RETURN(const auto opened_file, file.open());
  ASSIGN_OR_RETURN(const FileAttributes attributes, opened_file->get_attributes());
  const uint64_t last_offset = std::min(attributes.size_bytes, kMaximumDuplicateOffset);
  for (uint64_t offset = kBlockBytes;; offset += kBlockBytes) {
    Result<SegmentHeader> header = read_header(file, segment_id, offset);
    if (!has_error_code(header, ErrorCode::kCorruption) || offset >= last_offset) return header;
  }
}

// `header_offset` is 0, or that of the duplicate.
Result<pb::StreamSummary> read_summary(const CachedFile& file, const SegmentHeader& header, uint64_t header_offset) {
  const Buffer bytes = Buffer::allocate(header.summary_bytes);
  RETURN_IF_ERROR(file.read(header_offset == 0 ? kSummaryOffset : header_offset + sizeof(header), bytes.get_span()));
  pb::StreamSummary summary;
  RETURN_IF_ERROR(decode_message(bytes.get_span(), "the summary of path=" + file.get_path(), summary));
  return summary;
}

// It writes whole sectors, so that the disk remaps an unreadable one. `descriptor_bytes` follow the header.
Status write_first_sectors(File& file, uint32_t segment_id, SegmentHeader header, const Buffer& summary_bytes,
                           ByteSpan descriptor_bytes = {}) {
  std::vector<uint8_t> sectors(get_parity_offset(header));
  std::ranges::copy(descriptor_bytes, sectors.begin() + sizeof(header));
  header.checksum = compute_header_checksum(segment_id, 0, header);
  std::ranges::copy(get_object_bytes(header), sectors.begin());
  std::ranges::copy(summary_bytes.get_span(), sectors.begin() + kSummaryOffset);
  return file.write(0, sectors);
}

Status write_duplicate(File& file, uint32_t segment_id, uint16_t version, const Buffer& summary_bytes) {
  SegmentHeader header{.version = version, .summary_bytes = static_cast<uint32_t>(summary_bytes.size())};
  header.durable_end_offset = get_first_frame_offset(header);
  header.checksum = compute_header_checksum(segment_id, get_duplicate_offset(header), header);
  return file.write_vector(get_duplicate_offset(header),
                           std::array<ByteSpan, 2>{get_object_bytes(header), summary_bytes.get_span()});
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

uint64_t Segment::get_log_bytes() const {
  if (is_empty()) return 0;
  const uint64_t entry_bytes = descriptor.total.record_count * sizeof(IndexEntry);
  return descriptor.total.end_offset + descriptor.span_count * sizeof(LogSpan) +
         (has_entry_footer(descriptor) ? 2 : 1) * entry_bytes;
}

bool Segment::is_at_span_boundary() const {
  const uint64_t span_begin = spans.size() < 2 ? descriptor.start.end_offset : spans[spans.size() - 2].end_offset;
  return spans.empty() || descriptor.total.end_offset - span_begin >= kSpanBytes ||
         span_watermark_count == kMaximumSpanWatermarks;
}

void Segment::add_batch(Batch batch, BufferChain& frame_bytes, std::vector<IndexEntry>& entries) {
  Frame frame{descriptor.total.end_offset, std::move(batch)};
  if (version > 1 && !is_at_span_boundary()) frame.watermark = make_watermark_frame(last_header, frame.batch);
  encode_frame(descriptor.id, frame, frame_bytes);
  add_frame(frame, entries);
}

void Segment::add_frame(const Frame& frame, std::vector<IndexEntry>& entries) {
  if (is_at_span_boundary()) {
    spans.push_back(descriptor.total.get_empty_successor());
    descriptor.span_count = static_cast<uint32_t>(spans.size());
    span_watermark_count = 0;
  }
  if (frame.watermark) ++span_watermark_count;
  last_header = frame.batch.get_header();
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
                       .file_id = descriptor.id,
                       .file_offset = static_cast<uint32_t>(frame.offset + sizeof(FrameHeader) + offset_in_batch),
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

uint64_t get_parity_offset(const SegmentHeader& header) {
  return round_up(kSummaryOffset + header.summary_bytes, kBlockBytes);
}

Status write_segment_header(File& file, uint32_t segment_id, SegmentHeader header) {
  header.checksum = compute_header_checksum(segment_id, 0, header);
  return file.write(0, get_object_bytes(header));
}

Result<Segment> write_segment_prologue(const Directory& directory, File& file, uint32_t segment_id,
                                       SegmentPrologue& prologue) {
  const Buffer summary_bytes = encode_message(prologue.summary);
  prologue.header = {.version = directory.cache->get_segment_version(),
                     .summary_bytes = static_cast<uint32_t>(summary_bytes.size())};
  prologue.header.durable_end_offset = get_first_frame_offset(prologue.header);
  RETURN_IF_ERROR(write_first_sectors(file, segment_id, prologue.header, summary_bytes));
  RETURN_IF_ERROR(write_duplicate(file, segment_id, prologue.header.version, summary_bytes));
  return Segment::open(directory, describe_empty_segment(segment_id, prologue));
}

Result<WritableSegment> create_segment(const Directory& directory, uint32_t segment_id,
                                       const pb::StreamSummary& summary, const std::optional<std::string>& spare_path) {
  const std::string temporary_path = spare_path.value_or(directory.get_path("segment.tmp"));
  ASSIGN_OR_RETURN(auto file, directory.file_system.open_file(temporary_path,
                                                              spare_path ? OpenMode::kExisting : OpenMode::kTruncate));
  SegmentPrologue prologue{.summary = summary};
  ASSIGN_OR_RETURN(Segment segment, write_segment_prologue(directory, *file, segment_id, prologue));
  RETURN_IF_ERROR(file->sync());
  RETURN_IF_ERROR(directory.file_system.rename_path(temporary_path, segment.file->get_path()));
  RETURN_IF_ERROR(directory.sync());
  return WritableSegment{std::move(segment), prologue.header, std::move(file)};
}

Result<SegmentPrologue> read_segment_prologue(const CachedFile& file, uint32_t segment_id) {
  const Result<SegmentHeader> first_header = read_header(file, segment_id, 0);
  SegmentPrologue prologue{.is_header_damaged = has_error_code(first_header, ErrorCode::kCorruption)};
  ASSIGN_OR_RETURN(prologue.header,
                   prologue.is_header_damaged ? find_duplicate_header(file, segment_id) : first_header);
  Result<pb::StreamSummary> summary = read_summary(file, prologue.header, 0);
  prologue.is_damaged = prologue.is_header_damaged || !summary;
  if (has_error_code(summary, ErrorCode::kCorruption) && has_duplicate(prologue.header))
    summary = read_summary(file, prologue.header, get_duplicate_offset(prologue.header));
  ASSIGN_OR_RETURN(prologue.summary, std::move(summary));
  return prologue;
}

Status restore_segment_prologue(const Segment& segment, bool has_successor) {
  const uint32_t segment_id = segment.descriptor.id;
  ASSIGN_OR_RETURN(SegmentPrologue prologue, read_segment_prologue(*segment.file, segment_id));
  SegmentHeader& header = prologue.header;
  if (!has_duplicate(header)) return {};
  const uint64_t offset = get_duplicate_offset(header);
  const bool is_duplicate_intact =
      read_header(*segment.file, segment_id, offset) && read_summary(*segment.file, header, offset);
  if (!prologue.is_damaged && is_duplicate_intact) return {};
  TIDEMARK_PROBE("journal_prologue_restored");
  const Buffer summary_bytes = encode_message(prologue.summary);
  ASSIGN_OR_RETURN(const auto file, segment.file->open());
  if (prologue.is_damaged) {
    header.has_successor = has_successor ? 1 : 0;
    header.durable_end_offset = segment.descriptor.total.end_offset;
    // The parity's descriptor has its own checksum, and a new parity would include any damage of the frames.
    std::vector<uint8_t> descriptor_bytes(kSummaryOffset - sizeof(header));
    if (!segment.file->read(sizeof(header), descriptor_bytes)) descriptor_bytes.clear();
    RETURN_IF_ERROR(write_first_sectors(*file, segment_id, header, summary_bytes, descriptor_bytes));
  }
  // The write fails while its sector is unreadable, which ends with the repair of the frames in that sector.
  if (!is_duplicate_intact) std::ignore = write_duplicate(*file, segment_id, header.version, summary_bytes);
  return file->sync();
}

SegmentDescriptor describe_empty_segment(uint32_t segment_id, const SegmentPrologue& prologue) {
  const LogSpan start{get_first_frame_offset(prologue.header), from_proto(prologue.summary.position()),
                      from_proto(prologue.summary.highest_gsn())};
  return {.id = segment_id, .start = start, .total = start};
}

Status write_segment_footer(const Segment& segment) {
  const std::string span_bytes = encode_array(segment.spans);
  const uint32_t checksum = compute_footer_checksum(segment.descriptor, to_bytes(span_bytes));
  ASSIGN_OR_RETURN(const auto file, segment.file->open());
  return file->write_vector(segment.descriptor.total.end_offset,
                            std::array{get_object_bytes(checksum), to_bytes(span_bytes)});
}

bool has_entry_footer(const SegmentDescriptor& descriptor) {
  const LogSpan& total = descriptor.total;
  return total.record_count != 0 && total.end_offset / total.record_count >= kMinimumBytesPerFooterEntry;
}

Status write_entry_footer(const Segment& segment, const std::vector<IndexEntry>& entries) {
  const uint64_t offset = get_entry_footer_offset(segment.descriptor);
  const std::string bytes = encode_array(entries);
  const uint32_t checksum = compute_located_checksum(segment.descriptor.id, offset, to_bytes(bytes));
  ASSIGN_OR_RETURN(const auto file, segment.file->open());
  return file->write_vector(offset, std::array{get_object_bytes(checksum), to_bytes(bytes)});
}

Result<std::optional<std::vector<IndexEntry>>> read_entry_footer(const Segment& segment, size_t entry_count) {
  if (!has_entry_footer(segment.descriptor)) return std::nullopt;
  const uint64_t offset = get_entry_footer_offset(segment.descriptor);
  const Buffer footer = Buffer::allocate(sizeof(uint32_t) + entry_count * sizeof(IndexEntry));
  RETURN_IF_ERROR(segment.file->read(offset, footer.get_span()));
  const ByteSpan bytes = footer.get_span().subspan(sizeof(uint32_t));
  const uint32_t checksum = compute_located_checksum(segment.descriptor.id, offset, bytes);
  if (std::memcmp(footer.data(), &checksum, sizeof(checksum)) != 0) return std::nullopt;
  return decode_array<IndexEntry>(to_text(bytes));
}

Result<std::vector<LogSpan>> load_spans(const Segment& segment) {
  std::vector<LogSpan> spans = segment.spans;
  if (spans.size() != segment.descriptor.span_count) {
    ASSIGN_OR_RETURN(spans, load_footer(segment));
  }
  spans.insert(spans.begin(), segment.descriptor.start);
  return spans;
}

}  // namespace tidemark::journal
