#include "splitter/shipping/compression_sampler.h"

#include "protocol/compression.h"

namespace tidemark::splitter {

bool CompressionSampler::should_compress(const BatchBuilder& builder, Codec codec) {
  if (incompressible_bytes_ < kThresholdBytes || builder.is_empty()) return true;
  if (!is_compressible(builder.encode_record(sample_count_++ % builder.get_record_count()), codec)) return false;
  incompressible_bytes_ = 0;
  return true;
}

void CompressionSampler::note_encoded_batch(uint64_t uncompressed_bytes, uint64_t encoded_bytes) {
  incompressible_bytes_ = encoded_bytes < uncompressed_bytes ? 0 : incompressible_bytes_ + uncompressed_bytes;
}

}  // namespace tidemark::splitter
