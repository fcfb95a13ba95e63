#include "journal/frames/segment_parity.h"

#include "base/checksum.h"
#include "base/units.h"
#include "journal/frames/frame_repair.h"
#include "journal/frames/frame_scanner.h"

namespace tidemark::journal {
namespace {

// Follows the segment's header, in the same 512 bytes.
struct ParityDescriptor {
  uint32_t checksum = 0;
  uint32_t reserved = 0;
  uint64_t end_offset = 0;
};

constexpr uint64_t kParityReadBytes = kMebibyte;
// The length of an invalid frame is unknown. This holds the headers of over 20,000 records.
constexpr uint64_t kMaximumSuspectHeaderBytes = kMebibyte;

void xor_bytes(uint8_t* __restrict destination, const uint8_t* __restrict source, size_t length) {
  for (size_t index = 0; index < length; ++index) destination[index] ^= source[index];
}

struct FirstDamage {
  FrameScanner scanner;  // Before the damaged frame.
  Extent suspect_extent;
};

// Scans the frames that begin before `limit_offset`.
Result<std::optional<FirstDamage>> find_first_damage(FrameScanner scanner, uint64_t limit_offset) {
  while (!scanner.has_ended() && scanner.get_offset() < limit_offset) {
    const FrameScanner previous_scanner = scanner;
    const Result<Frame> frame = scanner.read_frame();
    if (has_error_code(frame, ErrorCode::kCorruption))
      return FirstDamage{previous_scanner, {previous_scanner.get_offset(), kMaximumSuspectHeaderBytes}};
    RETURN_IF_ERROR(frame);
    for (const Record& record : frame->batch.list_records()) {
      if (compute_crc32c(record.stored_bytes) == record.header.stored_checksum) continue;
      const auto offset_in_batch = static_cast<uint64_t>(record.stored_bytes.data() - frame->batch.get_bytes().data());
      return FirstDamage{previous_scanner,
                         {frame->offset + sizeof(FrameHeader) + offset_in_batch, record.stored_bytes.size()}};
    }
  }
  return std::nullopt;
}

// Returns the bytes of `file_extent`, which is within one sector, as they were if no other sector is damaged.
Result<Buffer> apply_syndrome(const Segment& segment, Extent file_extent, ByteSpan syndrome) {
  Buffer bytes = Buffer::allocate(file_extent.length);
  RETURN_IF_ERROR(segment.file->read(file_extent.offset, bytes.get_span()));
  xor_bytes(bytes.data(), &syndrome[file_extent.offset % kBlockBytes], bytes.size());
  return bytes;
}

}  // namespace

std::optional<SegmentParity> SegmentParity::read(const Segment& segment, const SegmentHeader& header) {
  SegmentParity parity(segment, header);
  ParityDescriptor descriptor;
  if (!has_parity(header) || !segment.file->read(sizeof(header), get_mutable_object_bytes(descriptor)) ||
      !segment.file->read(get_parity_offset(header), parity.sector_) ||
      descriptor.checksum != compute_located_checksum(segment.descriptor.id, descriptor.end_offset, parity.sector_) ||
      descriptor.end_offset < segment.descriptor.start.end_offset) {
    return std::nullopt;
  }
  parity.end_offset_ = parity.stored_end_offset_ = descriptor.end_offset;
  return parity;
}

Result<SegmentParity> SegmentParity::load(const Segment& segment, const SegmentHeader& header) {
  if (!has_parity(header)) return SegmentParity();
  const uint64_t end_offset = segment.descriptor.total.end_offset;
  std::optional<SegmentParity> parity = read(segment, header);
  if (!parity || parity->end_offset_ > end_offset) parity.emplace(segment, header);
  RETURN_IF_ERROR(parity->add_file_extent(segment, make_extent(parity->end_offset_, end_offset)));
  return *std::move(parity);
}

void SegmentParity::add_bytes(ByteSpan bytes) {
  while (!bytes.empty()) {
    const size_t index = end_offset_ % kBlockBytes;
    const size_t length = std::min(bytes.size(), kBlockBytes - index);
    xor_bytes(&sector_[index], bytes.data(), length);
    bytes = bytes.subspan(length);
    end_offset_ += length;
  }
}

void SegmentParity::add_frames(const BufferChain& frame_bytes) {
  if (sector_.empty()) return;
  for (const Buffer& bytes : frame_bytes) add_bytes(bytes.get_span());
}

Status SegmentParity::add_file_extent(const Segment& segment, Extent file_extent) {
  end_offset_ = file_extent.offset;
  for (const Extent part : split_extent(file_extent, kParityReadBytes)) {
    const Buffer bytes = Buffer::allocate(part.length);
    RETURN_IF_ERROR(segment.file->read(part.offset, bytes.get_span()));
    add_bytes(bytes.get_span());
  }
  return {};
}

Status SegmentParity::store(File& file, uint32_t segment_id, const SegmentHeader& header) {
  if (sector_.empty()) return {};
  const ParityDescriptor descriptor{.checksum = compute_located_checksum(segment_id, end_offset_, sector_),
                                    .end_offset = end_offset_};
  RETURN_IF_ERROR(file.write(get_parity_offset(header), sector_));
  RETURN_IF_ERROR(file.write(sizeof(header), get_object_bytes(descriptor)));
  stored_end_offset_ = end_offset_;
  return {};
}

Status restore_segment_parity(const Segment& segment) {
  ASSIGN_OR_RETURN(const SegmentPrologue prologue, read_segment_prologue(*segment.file, segment.descriptor.id));
  ASSIGN_OR_RETURN(SegmentParity parity, SegmentParity::load(segment, prologue.header));
  if (parity.get_unstored_bytes() == 0) return {};
  ASSIGN_OR_RETURN(const auto file, segment.file->open());
  RETURN_IF_ERROR(parity.store(*file, segment.descriptor.id, prologue.header));
  return file->sync();
}

Result<bool> restore_damaged_sector(const Directory& directory, uint32_t segment_id) {
  Segment segment = Segment::open(make_masked_directory(directory.file_system, directory.path), {.id = segment_id});
  const Result<SegmentPrologue> prologue = read_segment_prologue(*segment.file, segment_id);
  if (has_error_code(prologue, ErrorCode::kCorruption)) return false;
  RETURN_IF_ERROR(prologue);
  segment.descriptor = describe_empty_segment(segment_id, *prologue);
  std::optional<SegmentParity> syndrome = SegmentParity::read(segment, prologue->header);
  if (!syndrome) return false;
  const Extent covered = make_extent(segment.descriptor.start.end_offset, syndrome->get_end_offset());
  // Later durable frames in the restored sector are verified too, since the write makes their masked bytes permanent.
  const uint64_t end_offset = std::max(covered.get_end(), prologue->header.durable_end_offset);
  ASSIGN_OR_RETURN(const std::optional<FirstDamage> damage,
                   find_first_damage(FrameScanner(segment, covered.offset, end_offset), covered.get_end()));
  if (!damage) return false;
  RETURN_IF_ERROR(syndrome->add_file_extent(segment, covered));

  const uint64_t suspect_end_offset = std::min(damage->suspect_extent.get_end(), covered.get_end());
  for (uint64_t offset = damage->suspect_extent.offset; offset < suspect_end_offset;) {
    const uint64_t sector_end_offset = round_up(offset + 1, kBlockBytes);
    const Extent candidate = make_extent(offset, std::min(sector_end_offset, covered.get_end()));
    offset = sector_end_offset;
    ASSIGN_OR_RETURN(const Buffer bytes, apply_syndrome(segment, candidate, syndrome->get_sector()));
    FrameScanner scanner = damage->scanner;
    scanner.replace_bytes(candidate.offset, bytes);
    ASSIGN_OR_RETURN(const auto remaining_damage, find_first_damage(scanner, sector_end_offset));
    if (remaining_damage) continue;
    TIDEMARK_PROBE("journal_sector_restored");
    segment.descriptor.total.end_offset = sector_end_offset;  // Nothing appends, so the sector is written whole.
    ASSIGN_OR_RETURN(const auto file, segment.file->open());
    RETURN_IF_ERROR(write_whole_sectors(segment, *file, candidate.offset, bytes.get_span()));
    RETURN_IF_ERROR(file->sync());
    return true;
  }
  return false;
}

}  // namespace tidemark::journal
