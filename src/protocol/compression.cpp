#include "protocol/compression.h"

#include <lz4.h>
#include <zstd.h>

#include <memory>

#include "base/checksum.h"

namespace tidemark {
namespace {

constexpr int kZstdLevel = 1;
// Against 1, it takes 22 to 46% less time and yields 0 to 9% more bytes; see journal/speed.md.
constexpr int kLz4Acceleration = 4;
// A full chunk lacks room for one more record, so at most an eighth of it is unused.
constexpr size_t kOutputChunkBytes = size_t{8} * kMaximumRecordDataBytes;

}  // namespace

size_t compress_bytes(Codec codec, ByteSpan source, MutableByteSpan destination) {
  if (codec == Codec::kZstd) {
    static thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                           ZSTD_freeCCtx);
    const size_t size = ZSTD_compressCCtx(context.get(), destination.data(), destination.size(), source.data(),
                                          source.size(), kZstdLevel);
    return ZSTD_isError(size) != 0 ? 0 : size;
  }
  return LZ4_compress_fast(reinterpret_cast<const char*>(source.data()), reinterpret_cast<char*>(destination.data()),
                           static_cast<int>(source.size()), static_cast<int>(destination.size()), kLz4Acceleration);
}

bool decompress_bytes(Codec codec, ByteSpan source, MutableByteSpan destination) {
  switch (codec) {
    case Codec::kNone:
      if (source.size() != destination.size()) return false;
      std::ranges::copy(source, destination.begin());
      return true;
    case Codec::kLz4:
      return LZ4_decompress_safe(reinterpret_cast<const char*>(source.data()),
                                 reinterpret_cast<char*>(destination.data()), static_cast<int>(source.size()),
                                 static_cast<int>(destination.size())) == static_cast<int>(destination.size());
    case Codec::kZstd: {
      static thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                             ZSTD_freeDCtx);
      return ZSTD_decompressDCtx(context.get(), destination.data(), destination.size(), source.data(), source.size()) ==
             destination.size();
    }
  }
  return false;
}

namespace {

// Stores `record` at `destination`, compressed if that saves at least 1/32 of its size, and returns its new header.
RecordHeader store_record(const Record& record, Codec codec, uint8_t* destination) {
  RecordHeader header = record.header;
  if (header.type == RecordType::kData && header.codec == Codec::kNone) {
    const size_t size =
        compress_bytes(codec, record.stored_bytes, {destination, header.length - 1 - header.length / 32});
    if (size != 0) {
      header.codec = codec;
      header.stored_length = static_cast<uint32_t>(size);
      header.stored_checksum = compute_crc32c({destination, size});
      return header;
    }
  }
  std::ranges::copy(record.stored_bytes, destination);
  return header;
}

// Returns the bytes of a batch, as a slice of an allocation of `uncompressed_bytes`.
template <typename RecordGetter>
Buffer compress_records(BatchHeader header, size_t record_count, size_t uncompressed_bytes, Codec codec,
                        RecordGetter get_record) {
  header.flags |= kCompressionDoneFlag;
  const Buffer bytes = Buffer::allocate(uncompressed_bytes);
  size_t size = sizeof(BatchHeader) + record_count * sizeof(RecordHeader);
  std::vector<RecordHeader> records(record_count);
  for (size_t index = 0; index < record_count; ++index) {
    records[index] = store_record(get_record(index), codec, bytes.data() + size);
    size += records[index].stored_length;
  }
  std::ranges::copy(encode_batch_headers(header, records).get_span(), bytes.data());
  return bytes.get_slice(0, size);
}

// Returns the slice `bytes`, or a copy if it would retain more than an eighth of its allocation unused.
Buffer shrink_allocation(const Buffer& bytes, size_t allocation_bytes) {
  return bytes.size() < allocation_bytes - allocation_bytes / 8 ? Buffer::copy_from(bytes.get_span()) : bytes;
}

Batch parse_own_batch(Buffer bytes) {
  Result<Batch> batch = Batch::parse(std::move(bytes));
  TIDEMARK_CHECK(batch, "{}", batch.error().message);
  return std::move(*batch);
}

}  // namespace

bool is_compressible(const Record& record, Codec codec) {
  const Buffer destination = Buffer::allocate(record.stored_bytes.size());
  return store_record(record, codec, destination.data()).codec != Codec::kNone;
}

Batch compress_batch(const Batch& batch, Codec codec) {
  if (codec == Codec::kNone || (batch.get_header().flags & kCompressionDoneFlag) != 0) return batch;
  const std::vector<Record> records = batch.list_records();
  return parse_own_batch(compress_records(batch.get_header(), records.size(), batch.get_bytes().size(), codec,
                                          [&records](size_t index) { return records[index]; }));
}

Batch build_compressed_batch(const BatchBuilder& builder, const BatchHeader& header, Codec codec) {
  const size_t uncompressed_bytes = builder.get_encoded_bytes();
  const Buffer bytes = compress_records(header, builder.get_record_count(), uncompressed_bytes, codec,
                                        [&builder](size_t index) { return builder.encode_record(index); });
  return parse_own_batch(shrink_allocation(bytes, uncompressed_bytes));
}

BufferChain encode_compressed_batch(const BatchBuilder& builder, BatchHeader header, Codec codec) {
  header.flags |= kCompressionDoneFlag;
  std::vector<RecordHeader> records(builder.get_record_count());
  size_t remaining_bytes = builder.get_encoded_bytes() - sizeof(BatchHeader) - records.size() * sizeof(RecordHeader);
  BufferChain chain(1);
  for (size_t index = 0; index < records.size();) {
    const Buffer chunk = Buffer::allocate(std::min(remaining_bytes, kOutputChunkBytes));
    size_t size = 0;
    for (; index < records.size(); ++index) {
      const Record record = builder.encode_record(index);
      if (record.stored_bytes.size() > chunk.size() - size) break;
      records[index] = store_record(record, codec, chunk.data() + size);
      size += records[index].stored_length;
      remaining_bytes -= record.stored_bytes.size();
    }
    if (size != 0) chain.push_back(shrink_allocation(chunk.get_slice(0, size), chunk.size()));
  }
  chain.front() = encode_batch_headers(header, records);
  return chain;
}

Status decode_record(const Record& record, MutableByteSpan destination) {
  TIDEMARK_CHECK(destination.size() == record.header.length, "destination_bytes={} length={}", destination.size(),
                 record.header.length);
  if (!decompress_bytes(record.header.codec, record.stored_bytes, destination) ||
      compute_crc32c(destination) != record.header.data_checksum) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in record index={} volume_id={} offset={}",
                      record.header.index, record.header.volume_id, record.header.offset);
  }
  return {};
}

}  // namespace tidemark
