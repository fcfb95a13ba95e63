#include "protocol/compression.h"

#include <lz4.h>
#include <zstd.h>

#include <memory>

#include "base/checksum.h"

namespace tidemark {
namespace {

constexpr int kZstdLevel = 1;

}  // namespace

size_t compress_bytes(Codec codec, ByteSpan source, MutableByteSpan destination) {
  if (codec == Codec::kZstd) {
    static thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                           ZSTD_freeCCtx);
    const size_t size = ZSTD_compressCCtx(context.get(), destination.data(), destination.size(), source.data(),
                                          source.size(), kZstdLevel);
    return ZSTD_isError(size) != 0 ? 0 : size;
  }
  return LZ4_compress_default(reinterpret_cast<const char*>(source.data()), reinterpret_cast<char*>(destination.data()),
                              static_cast<int>(source.size()), static_cast<int>(destination.size()));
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

}  // namespace

Batch compress_batch(const Batch& batch, Codec codec) {
  BatchHeader header = batch.get_header();
  if (codec == Codec::kNone || (header.flags & kCompressionDoneFlag) != 0) return batch;
  header.flags |= kCompressionDoneFlag;

  const Buffer bytes = Buffer::allocate(batch.get_bytes().size());
  size_t size = sizeof(BatchHeader) + header.record_count * sizeof(RecordHeader);
  std::vector<RecordHeader> records;
  records.reserve(header.record_count);
  for (const Record& record : batch.list_records()) {
    records.push_back(store_record(record, codec, bytes.data() + size));
    size += records.back().stored_length;
  }
  std::ranges::copy(encode_batch_headers(header, records).get_span(), bytes.data());
  Result<Batch> compressed = Batch::parse(bytes.get_slice(0, size));
  TIDEMARK_CHECK(compressed, "{}", compressed.error().message);
  return std::move(*compressed);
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
