// Compares a stream's production volumes with every copy, while clients write.
#pragma once

#include "splitter/resync/volume_comparer.h"

namespace tidemark::splitter {

struct VerifyMismatch {
  std::string volume;
  std::string appliance;
  Extent extent;
};

struct VerifyResult {
  std::vector<VerifyMismatch> mismatches;
  uint64_t compared_bytes = 0;  // Holes on both sides count as compared.
};

// Blocks that a client writes during their comparison are skipped, so there is no false alarm. It changes no copy, and
// waits a bounded time for a resync to finish and for the recovery site to answer.
Task<Result<VerifyResult>> verify_stream(HostContext& host, StreamWriter& writer);

// Marks the mismatching blocks of the last verify_stream as dirty, so that production's replace those of the copies.
void repair_mismatches(StreamWriter& writer);

}  // namespace tidemark::splitter
