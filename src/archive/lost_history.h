// Detects that a restored site has assigned archived GSNs again. See docs/internals/archive.md. It does no I/O.
#pragma once

#include <optional>

#include "archive/stream_view.h"

namespace tidemark::archive {

// Returns the lost history with which the archived log ends, or null. No journal continues such a log.
const pb::LostHistory* find_final_lost_history(const pb::ArchivedStream& stream);

// Returns the part of `view` in which `journal_summary` covers other images under the same GSNs, or nullopt if its
// ranges show none. `is_log_prefix` is whether the stream positions show the archived log as a prefix of the journal's.
std::optional<pb::LostHistory> detect_lost_history(const StreamView& view, const pb::StreamSummary& journal_summary,
                                                   bool is_log_prefix);

// Whether the oldest range of `journal_summary` precedes any divergence from `view`, so that the earlier images are
// equal.
bool has_shared_range(const StreamView& view, const pb::StreamSummary& journal_summary);

// Whether the log of `summary` has the term of the last GSN of `prefix`, with the same identifier.
bool has_last_term(const pb::StreamSummary& summary, const pb::StreamSummary& prefix);

// Whether the archive has the last point that `journal_summary` covers, or may have expired it.
bool may_have_last_point(const StreamView& view, const pb::StreamSummary& journal_summary);

inline GsnInterval get_reused_interval(const pb::LostHistory& history) {
  return {from_proto(history.after_gsn()), from_proto(history.last_reused_gsn())};
}

}  // namespace tidemark::archive
