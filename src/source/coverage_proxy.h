// Writes watermarks for the streams of a cleanly stopped host, so that it does not hold back its group.
#pragma once

#include <string>
#include <vector>

#include "protocol/batch.h"
#include "source/group_state.h"

namespace tidemark {

// A watermark spans GSNs that were granted after one linearizable operation saw the host detached and before another
// saw the same attachment record. The host acknowledged nothing in between, because it attaches first.
class CoverageProxy {
 public:
  CoverageProxy(SourceGroupState& state, std::string host);

  static bool is_needed(const SourceGroupState& state, const std::string& host);

 private:
  Task<> run_epochs();
  Task<Status> run_epoch();
  Task<Status> check_detachment(Versioned<pb::AttachmentRecord> attachment);
  Task<Status> open_streams(const pb::AttachmentRecord& attachment);
  Task<Status> append_watermark(BatchHeader header);

  SourceGroupState& state_;
  std::string host_;
  std::vector<StreamId> required_stream_ids_;  // When the epoch began.
  std::vector<StreamId> stream_ids_;           // Those of them that it covers.
  bool has_history_loss_ = false;              // Until a watermark has recorded it.
  TaskScope tasks_;
};

}  // namespace tidemark
