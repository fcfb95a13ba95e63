#include "splitter/shipping/compression_sampler.h"

#include <gtest/gtest.h>

#include <random>

namespace tidemark::splitter {
namespace {

constexpr size_t kRecordCount = 4;
constexpr uint64_t kThresholdBytes = CompressionSampler::kThresholdBytes;

// Only the record at `compressible_index` is compressible.
BatchBuilder make_batch(std::optional<size_t> compressible_index) {
  BatchBuilder builder;
  for (size_t index = 0; index < kRecordCount; ++index) {
    const Buffer data = Buffer::allocate_zeros(8192);
    std::generate_n(data.data(), index == compressible_index ? 4096 : data.size(), std::mt19937(index));
    builder.add_write({{1, index + 1}, {}}, 1, 0, data);
  }
  return builder;
}

TEST(CompressionSampler, SkipsCompressionOnlyAfterConsecutiveIncompressibleBytes) {
  CompressionSampler sampler;
  const BatchBuilder batch = make_batch(std::nullopt);
  sampler.note_encoded_batch(kThresholdBytes - 1, kThresholdBytes - 1);
  sampler.note_encoded_batch(8192, 8000);
  sampler.note_encoded_batch(kThresholdBytes - 1, kThresholdBytes - 1);
  EXPECT_TRUE(sampler.should_compress(batch, Codec::kLz4));
  sampler.note_encoded_batch(1, 1);
  EXPECT_FALSE(sampler.should_compress(batch, Codec::kLz4));
}

TEST(CompressionSampler, ResumesCompressionForACompressibleRecordAtAnyIndex) {
  for (size_t compressible_index = 0; compressible_index < kRecordCount; ++compressible_index) {
    CompressionSampler sampler;
    sampler.note_encoded_batch(kThresholdBytes, kThresholdBytes);
    for (size_t count = 0; count < kRecordCount; ++count) {
      sampler.should_compress(make_batch(compressible_index), Codec::kZstd);
    }
    EXPECT_TRUE(sampler.should_compress(make_batch(std::nullopt), Codec::kZstd)) << compressible_index;
  }
}

}  // namespace
}  // namespace tidemark::splitter
