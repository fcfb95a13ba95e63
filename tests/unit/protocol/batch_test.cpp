#include "protocol/batch.h"

#include <gtest/gtest.h>

#include <random>

#include "base/checksum.h"
#include "protocol/compression.h"

namespace tidemark {
namespace {

constexpr BatchHeader kHeader{.stream_id = 7, .epoch = 1, .sequence = 1, .term = 2};

Point make_point(uint64_t index) { return {{2, index}, to_wall_time(1000 + index)}; }

// The first `random_bytes` are incompressible and the rest are zeros.
Buffer make_data(size_t size, size_t random_bytes) {
  Buffer data = Buffer::allocate_zeros(size);
  std::generate_n(data.data(), random_bytes, std::mt19937(size));
  return data;
}

std::vector<uint8_t> decode_data(const Batch& batch) {
  std::vector<uint8_t> data;
  for (const Record& record : batch.list_records()) {
    data.resize(data.size() + record.header.length);
    EXPECT_TRUE(decode_record(record, std::span(data).last(record.header.length)));
  }
  return data;
}

TEST(Batch, SplitsALargeWriteIntoRecordsWithOneGsn) {
  const Buffer data = make_data(2 * kMaximumRecordDataBytes + 5, 1000);
  BatchBuilder builder;
  builder.add_write(make_point(9), 3, 511, data);
  const Batch batch = builder.build(kHeader);
  const std::vector<Record> records = batch.list_records();
  ASSERT_EQ(records.size(), 3);
  EXPECT_EQ(records[0].header.flags, 0);
  EXPECT_EQ(records[2].header.flags, kContinuationFlag);
  EXPECT_EQ(records[2].header.index, 9);
  EXPECT_EQ(records[2].header.get_extent(), (Extent{511 + 2 * kMaximumRecordDataBytes, 5}));
  EXPECT_EQ(batch.get_bytes().size(), builder.get_encoded_bytes());
  EXPECT_TRUE(std::ranges::equal(decode_data(batch), data.get_span()));
}

TEST(Batch, UsesTheChecksumOfAWriteOnlyIfItIsOneRecord) {
  BatchBuilder builder;
  builder.add_write(make_point(1), 1, 0, make_data(100, 100), 0, /*data_checksum=*/7);
  const Buffer large_data = make_data(kMaximumRecordDataBytes + 1, 100);
  builder.add_write(make_point(2), 1, 0, large_data, 0, compute_crc32c(large_data.get_span()));
  EXPECT_EQ(builder.encode_record(0).header.data_checksum, 7U);
  const Record first_part = builder.encode_record(1);
  EXPECT_EQ(first_part.header.data_checksum, compute_crc32c(first_part.stored_bytes));
}

TEST(Batch, PreservesARevertTargetThroughCompression) {
  BatchBuilder builder;
  builder.add_revert(make_point(1), {1, 42});
  const Batch batch = compress_batch(builder.build(kHeader), Codec::kLz4);
  EXPECT_EQ(get_revert_target(batch.list_records().front()), (Gsn{1, 42}));
}

TEST(Batch, DetectsEveryFlippedByteAndEveryTruncation) {
  BatchBuilder builder;
  builder.add_write(make_point(1), 1, 0, make_data(300, 100));
  builder.add_zeros(make_point(2), 1, {4096, 512});
  const Buffer bytes = compress_batch(builder.build(kHeader), Codec::kLz4).get_bytes();
  for (size_t index = 0; index < bytes.size(); ++index) {
    const Buffer damaged = Buffer::copy_from(bytes.get_span());
    damaged.data()[index] ^= 0x10;
    const Result<Batch> batch = Batch::parse(damaged);
    EXPECT_FALSE(batch && batch->verify_stored_bytes()) << "index=" << index;
    EXPECT_FALSE(Batch::parse(bytes.get_slice(0, index))) << "size=" << index;
  }
}

TEST(Batch, RefusesAnUnknownVersion) {
  const Buffer bytes = encode_batch_headers({.version = kBatchVersion + 1}, {});
  EXPECT_TRUE(has_error_code(Batch::parse(bytes), ErrorCode::kIncompatibleVersion));
}

TEST(Batch, RefusesRecordsOutOfOrder) {
  BatchBuilder builder;
  builder.add_zeros(make_point(2), 1, {0, 1});
  builder.add_zeros(make_point(2), 1, {0, 1});
  EXPECT_TRUE(has_error_code(Batch::parse(concatenate_buffers(builder.encode(kHeader))), ErrorCode::kCorruption));
}

TEST(Compression, CompressesOnlyWhatShrinks) {
  for (const Codec codec : {Codec::kLz4, Codec::kZstd}) {
    BatchBuilder builder;
    builder.add_write(make_point(1), 1, 0, make_data(8192, 4096));
    builder.add_write(make_point(2), 1, 0, make_data(8000, 8000));
    builder.add_write(make_point(3), 1, 0, make_data(1, 1));
    const Batch plain = builder.build(kHeader);
    const Batch compressed = compress_batch(plain, codec);
    EXPECT_EQ(compressed.get_record_header(0).codec, codec);
    EXPECT_LT(compressed.get_record_header(0).stored_length, 4300);
    EXPECT_EQ(compressed.get_record_header(1).codec, Codec::kNone);
    EXPECT_TRUE(compressed.verify_stored_bytes());
    EXPECT_EQ(decode_data(compressed), decode_data(plain));
    EXPECT_EQ(to_text(build_compressed_batch(builder, kHeader, codec).get_bytes().get_span()),
              to_text(compressed.get_bytes().get_span()));
  }
}

TEST(Compression, ChunkedEncodingEqualsTheContiguousOne) {
  BatchBuilder builder;
  const auto expect_equal_encodings = [&builder] {
    EXPECT_TRUE(
        std::ranges::equal(concatenate_buffers(encode_compressed_batch(builder, kHeader, Codec::kLz4)).get_span(),
                           build_compressed_batch(builder, kHeader, Codec::kLz4).get_bytes().get_span()));
  };
  builder.add_zeros(make_point(1), 1, {0, 4096});
  expect_equal_encodings();
  for (uint64_t index = 2; index < 60; ++index) {
    builder.add_write(make_point(index), 1, 0, make_data(3000 * index, index % 3 == 0 ? 3000 * index : 1000 * index));
  }
  builder.add_zeros(make_point(60), 1, {0, 4096});
  expect_equal_encodings();
}

TEST(Compression, KeepsCorruptionOfItsInputDetectable) {
  BatchBuilder builder;
  builder.add_write(make_point(1), 1, 0, make_data(8192, 100));
  const Batch plain = builder.build(kHeader);
  plain.get_bytes().get_span().back() ^= 1;
  const Batch compressed = compress_batch(plain, Codec::kLz4);
  std::vector<uint8_t> data(8192);
  EXPECT_TRUE(has_error_code(decode_record(compressed.list_records().front(), data), ErrorCode::kCorruption));
}

TEST(Gsn, ParsesOnlyTwoDecimalIntegers) {
  EXPECT_EQ(parse_gsn("4294967297.12").value(), (Gsn{4294967297, 12}));
  for (const char* text : {"", "3", "3.", ".3", "3.4.5", "-3.4", "3.4 ", "99999999999999999999.1"}) {
    EXPECT_FALSE(parse_gsn(text)) << text;
  }
}

}  // namespace
}  // namespace tidemark
