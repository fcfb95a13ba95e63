// Writes watermarks for the streams of a cleanly stopped host, so that it does not hold back its group.
#pragma once

#include <string>
#include <vector>

#include "protocol/batch.h"
#include "source/detached_ranges.h"

namespace tidemark {

// `attachment` will replace the host's record. It gets the ranges that the recovery site may lack, and at the end of a
// detachment a higher epoch, because they take its present one.
void transfer_unsent_ranges(const SourceGroupState& state, const std::string& host, pb::AttachmentRecord& attachment);
// Whether the host should send `coverage`.
bool is_coverage_needed(const SourceGroupState& state, const pb::DetachedCoverage& coverage);

// It sends the ranges that DetachedRanges records, in an epoch of its own.
class CoverageProxy {
 public:
  CoverageProxy(SourceGroupState& state, std::string host);

  static bool is_needed(const SourceGroupState& state, const std::string& host);

 private:
  struct CoveredStream {
    StreamId id = 0;
    uint64_t last_sequence = 0;
    Gsn highest_gsn;
  };

  Task<> run_detachments();
  Task<Status> run_epochs(DetachedRanges& ranges);
  Task<Status> run_epoch(DetachedRanges& ranges);
  Task<Status> check_detachment(uint64_t epoch, uint64_t attach_id);
  Task<Status> open_streams(const pb::AttachmentRecord& attachment);
  Task<Status> append_watermark(BatchHeader header, const pb::CoverageRange& range);

  SourceGroupState& state_;
  std::string host_;
  std::vector<StreamId> required_stream_ids_;  // When the epoch began.
  std::vector<CoveredStream> streams_;         // Those of them that it covers.
  bool has_history_loss_ = false;              // Until a watermark has recorded it.
  TaskScope tasks_;
};

}  // namespace tidemark
