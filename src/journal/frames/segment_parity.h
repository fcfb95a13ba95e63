// The XOR of the sectors of a segment's frames. It restores any one damaged sector, with its batch headers and its
// data, without another copy. See journal/segment-parity.md.
#pragma once

#include <optional>
#include <vector>

#include "journal/log/segment.h"

namespace tidemark::journal {

// Covers the bytes from a segment's first frame up to get_end_offset().
class SegmentParity {
 public:
  SegmentParity() = default;
  // Covers no frame of `segment` yet.
  SegmentParity(const Segment& segment, const SegmentHeader& header)
      : sector_(has_parity(header) ? kBlockBytes : 0),
        end_offset_(segment.descriptor.start.end_offset),
        stored_end_offset_(end_offset_) {}

  // Returns nullopt unless the file has a valid and readable parity.
  static std::optional<SegmentParity> read(const Segment& segment, const SegmentHeader& header);
  // Returns the parity of all frames of `segment`. It reads only those that the stored parity does not cover.
  static Result<SegmentParity> load(const Segment& segment, const SegmentHeader& header);

  ByteSpan get_sector() const { return sector_; }
  uint64_t get_end_offset() const { return end_offset_; }
  uint64_t get_unstored_bytes() const { return end_offset_ - stored_end_offset_; }

  // `frame_bytes` follow the covered bytes.
  void add_frames(const BufferChain& frame_bytes);
  // Adds the bytes of the file in `file_extent`, and ends there.
  Status add_file_extent(const Segment& segment, Extent file_extent);
  // The covered frames must be durable no later than the parity. It does not sync, and does nothing if the segment's
  // version has no parity.
  Status store(File& file, uint32_t segment_id, const SegmentHeader& header);

 private:
  void add_bytes(ByteSpan bytes);

  std::vector<uint8_t> sector_;  // Empty if the segment's version has no parity.
  uint64_t end_offset_ = 0;
  uint64_t stored_end_offset_ = 0;
};

// Stores the parity of the sealed `segment` if it is invalid or does not cover every frame.
Status restore_segment_parity(const Segment& segment);

// Durably restores the first damaged or unreadable sector of a segment, if the checksums of its frames confirm the
// result. Returns whether it did. The caller excludes other writers of the file.
Result<bool> restore_damaged_sector(const Directory& directory, uint32_t segment_id);

}  // namespace tidemark::journal
