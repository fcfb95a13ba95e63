// Decides whether a journal continues an archived log. Equal positions do not show that, because a restored or copied
// site repeats epochs and sequence numbers. See docs/internals/archive.md.
#pragma once

#include "archive/stream_view.h"
#include "recovery/archiving/stream_archiver.h"

namespace tidemark {

// Whether the summaries show that the log of `view` is a prefix of the journal's. It does no I/O, and returns false if
// the journal has trimmed the archived log's last term.
bool continues_archived_log(uint64_t history_id, const pb::StreamSummary& journal_summary,
                            const archive::StreamView& view);

// Compares the committed log of a primary with successive views of one directory.
class ContinuityCheck {
 public:
  explicit ContinuityCheck(const ArchivedPrimary& primary) : primary_(primary) {}

  // `view` must have been read before the call. It fails if the primary is deposed.
  Task<Result<pb::LogContinuity>> compare_logs(std::shared_ptr<const archive::StreamView> view);

 private:
  // Returns whether the journal has the last labelled batch of `archived` at the same position, or nullopt if that
  // batch is trimmed or corrupt.
  Task<Result<std::optional<bool>>> compare_last_batch(pb::StreamSummary archived);

  const ArchivedPrimary& primary_;
  std::optional<Gsn> first_covered_gsn_;  // The end of the journal's coverage at the first comparison.
};

}  // namespace tidemark
