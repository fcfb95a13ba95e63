// Evidence that a restore of the recovery site has removed committed batches; see kHistoryLossFlag.
#pragma once

#include "protocol/stream_summary.h"

namespace tidemark {

// The stream once had `committed_gsn`, which may be zero. The points of a later generation may exclude the stream.
inline bool lacks_committed_gsn(const pb::StreamSummary& summary, Gsn committed_gsn) {
  const Gsn highest_gsn = from_proto(summary.highest_gsn());
  return highest_gsn < committed_gsn && get_generation(highest_gsn.term) == get_generation(committed_gsn.term);
}

}  // namespace tidemark
