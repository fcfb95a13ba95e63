// Delta records, which store only the byte ranges in which a write differs from the previous image.
//
// Unlike an XOR with the previous image, a delta can be applied twice. So trimming can overwrite the replica block that
// it is based on, and repeat that after a crash.
#pragma once

#include <optional>

#include "protocol/batch.h"

namespace tidemark::journal {

// The high bits of RecordHeader::flags hold a record's delta depth: 0 for an ordinary record, or else one more than the
// highest depth of the records that it is based on. Deltas exist only in segment files, never on the wire.
inline constexpr unsigned kDeltaDepthShift = 12;
inline constexpr uint8_t kMaximumDeltaDepth = 7;

constexpr uint8_t get_delta_depth(const RecordHeader& record) { return record.flags >> kDeltaDepthShift; }
constexpr void set_delta_depth(RecordHeader& record, uint8_t depth) {
  record.flags = (record.flags & ((1U << kDeltaDepthShift) - 1)) | depth << kDeltaDepthShift;
}

// Returns the stored bytes of a delta from `base` to `data`, or nullopt if too few nonzero bytes are unchanged.
std::optional<Buffer> encode_delta(ByteSpan base, ByteSpan data);

// `destination` holds the base's bytes from `record_offset` on, and receives the changes that fall within it.
Status apply_delta(ByteSpan stored_bytes, uint32_t stored_checksum, size_t record_offset, MutableByteSpan destination);

// The stored form of one record.
struct EncodedRecord {
  // Sets the stored bytes and the fields of the header that describe them.
  void set_stored_bytes(Buffer bytes, Codec codec, uint8_t delta_depth = 0);
  // Stores `data` compressed with `codec` if that makes it smaller, and uncompressed otherwise.
  void compress_data(ByteSpan data, Codec codec);

  RecordHeader header;
  Buffer stored_bytes;
};

std::vector<EncodedRecord> list_encoded_records(const Batch& batch);
Result<Batch> assemble_batch(const BatchHeader& header, std::span<const EncodedRecord> records);

}  // namespace tidemark::journal
