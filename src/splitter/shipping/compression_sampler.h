// Decides whether a stream's batches are worth compressing. It does no I/O.
#pragma once

#include "base/units.h"
#include "protocol/batch.h"

namespace tidemark::splitter {

// After kThresholdBytes in which no record shrank, as on encrypted volumes, one record per batch is tried instead of
// all. That also saves the copy into a compressed batch; see journal/full-site.md.
class CompressionSampler {
 public:
  static constexpr uint64_t kThresholdBytes = 4 * kMebibyte;

  // `codec` must not be kNone.
  bool should_compress(const BatchBuilder& builder, Codec codec);
  void note_encoded_batch(uint64_t uncompressed_bytes, uint64_t encoded_bytes);

 private:
  uint64_t incompressible_bytes_ = 0;  // Since a record last shrank.
  uint64_t sample_count_ = 0;
};

}  // namespace tidemark::splitter
