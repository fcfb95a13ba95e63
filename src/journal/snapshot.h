// The transfer of a replica and its pins to a copy that is being rebuilt.
#pragma once

#include <memory>

#include "journal/stream_journal.h"
#include "journal/view.h"

namespace tidemark::journal {

// `summary` precedes the view's first segment. The reader keeps `trim_suspension`, and the caller must not change the
// view's block stores while that has other owners.
std::unique_ptr<SnapshotReader> make_snapshot_reader(const View& view, pb::StreamSummary summary,
                                                     std::shared_ptr<const void> trim_suspension);

}  // namespace tidemark::journal
