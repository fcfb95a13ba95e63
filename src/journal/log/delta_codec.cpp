#include "journal/log/delta_codec.h"

#include "base/checksum.h"
#include "journal/frames/format.h"
#include "journal/index/extents.h"
#include "protocol/compression.h"

namespace tidemark::journal {
namespace {

using Word = uint64_t;

// A shorter unchanged gap stays inside its range, since a new range costs about as much.
constexpr size_t kMinimumGapBytes = 2 * sizeof(Word);
// A delta costs extra reads, so it must omit this fraction of the record. Zeros do not count: they compress anyway.
constexpr size_t kDeltaCodecMinimumSavingDivisor = 16;

// Stored before the compressed payload, which is `range_count` DeltaRanges followed by the bytes of each.
struct DeltaHeader {
  uint16_t range_count = 0;
  uint16_t changed_bytes = 0;
};

struct DeltaRange {
  uint16_t gap_bytes = 0;  // Since the end of the previous range.
  uint16_t length = 0;
};

Word load_word(const uint8_t* bytes) {
  Word word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

std::vector<Extent> list_changed_ranges(ByteSpan base, ByteSpan data, size_t& omitted_nonzero_bytes) {
  std::vector<Extent> ranges;
  size_t gap_nonzero_bytes = 0;
  const auto add_change = [&](Extent change) {
    if (!ranges.empty() && change.offset - ranges.back().get_end() < kMinimumGapBytes) {
      ranges.back() = make_extent(ranges.back().offset, change.get_end());
    } else {
      ranges.push_back(change);
      omitted_nonzero_bytes += gap_nonzero_bytes;
    }
    gap_nonzero_bytes = 0;
  };
  const size_t word_bytes = round_down(data.size(), sizeof(Word));
  for (size_t offset = 0; offset < word_bytes; offset += sizeof(Word)) {
    const Word word = load_word(&data[offset]);
    if (word != load_word(&base[offset])) {
      add_change({offset, sizeof(Word)});
    } else if (word != 0) {
      gap_nonzero_bytes += sizeof(Word);
    }
  }
  if (word_bytes != data.size()) add_change(make_extent(word_bytes, data.size()));
  omitted_nonzero_bytes += gap_nonzero_bytes;
  return ranges;
}

}  // namespace

std::optional<Buffer> encode_delta(ByteSpan base, ByteSpan data) {
  size_t omitted_nonzero_bytes = 0;
  const std::vector<Extent> changes = list_changed_ranges(base, data, omitted_nonzero_bytes);
  if (omitted_nonzero_bytes <= data.size() / kDeltaCodecMinimumSavingDivisor) return std::nullopt;

  std::string payload;
  payload.reserve(data.size());
  uint64_t previous_end = 0;
  for (const Extent change : changes) {
    const DeltaRange range{static_cast<uint16_t>(change.offset - previous_end), static_cast<uint16_t>(change.length)};
    payload += to_text(get_object_bytes(range));
    previous_end = change.get_end();
  }
  for (const Extent change : changes) payload += to_text(data.subspan(change.offset, change.length));
  const DeltaHeader header{static_cast<uint16_t>(changes.size()),
                           static_cast<uint16_t>(payload.size() - changes.size() * sizeof(DeltaRange))};

  const Buffer stored = Buffer::allocate(data.size() - 1);
  std::ranges::copy(get_object_bytes(header), stored.data());
  const size_t size = compress_bytes(Codec::kZstd, to_bytes(payload), stored.get_span().subspan(sizeof(header)));
  if (size == 0) return std::nullopt;
  return stored.get_slice(0, sizeof(header) + size);
}

Status apply_delta(ByteSpan stored_bytes, uint32_t stored_checksum, size_t record_offset, MutableByteSpan destination) {
  const auto reject = [&](std::string_view cause) {
    return make_error(ErrorCode::kCorruption, "{} in a delta record of stored_length={}", cause, stored_bytes.size());
  };
  DeltaHeader header;
  if (compute_crc32c(stored_bytes) != stored_checksum || stored_bytes.size() < sizeof(header)) {
    return reject("checksum mismatch");
  }
  std::memcpy(&header, stored_bytes.data(), sizeof(header));
  const size_t table_bytes = header.range_count * sizeof(DeltaRange);
  const Buffer payload = Buffer::allocate(table_bytes + header.changed_bytes);
  if (!decompress_bytes(Codec::kZstd, stored_bytes.subspan(sizeof(header)), payload.get_span())) {
    return reject("invalid compressed data");
  }
  ByteSpan changed_bytes = payload.get_span().subspan(table_bytes);
  Extent change;
  for (const DeltaRange range : decode_array<DeltaRange>(to_text(payload.get_span().first(table_bytes)))) {
    if (range.length > changed_bytes.size()) return reject("invalid range");
    change = {change.get_end() + range.gap_bytes, range.length};
    const Extent part = intersect_extents(change, {record_offset, destination.size()});
    if (part.length != 0) {
      std::copy_n(&changed_bytes[part.offset - change.offset], part.length, &destination[part.offset - record_offset]);
    }
    changed_bytes = changed_bytes.subspan(range.length);
  }
  return {};
}

void EncodedRecord::set_stored_bytes(Buffer bytes, Codec codec, uint8_t delta_depth) {
  stored_bytes = std::move(bytes);
  header.stored_length = static_cast<uint32_t>(stored_bytes.size());
  header.stored_checksum = compute_crc32c(stored_bytes.get_span());
  header.codec = codec;
  set_delta_depth(header, delta_depth);
}

void EncodedRecord::compress_data(ByteSpan data, Codec codec) {
  const Buffer compressed = Buffer::allocate(data.size() - 1);
  const size_t size = codec == Codec::kNone ? 0 : compress_bytes(codec, data, compressed.get_span());
  if (size == 0) {
    set_stored_bytes(Buffer::copy_from(data), Codec::kNone);
  } else {
    set_stored_bytes(compressed.get_slice(0, size), codec);
  }
}

std::vector<EncodedRecord> list_encoded_records(const Batch& batch) {
  std::vector<EncodedRecord> records;
  records.reserve(batch.get_header().record_count);
  for (const Record& record : batch.list_records()) {
    const size_t offset = record.stored_bytes.data() - batch.get_bytes().data();
    records.push_back({record.header, batch.get_bytes().get_slice(offset, record.stored_bytes.size())});
  }
  return records;
}

Result<Batch> assemble_batch(const BatchHeader& header, std::span<const EncodedRecord> records) {
  std::vector<RecordHeader> record_headers;
  BufferChain chain(1);
  for (const EncodedRecord& record : records) {
    record_headers.push_back(record.header);
    chain.push_back(record.stored_bytes);
  }
  chain.front() = encode_batch_headers(header, record_headers);
  return Batch::parse(concatenate_buffers(chain));
}

}  // namespace tidemark::journal
