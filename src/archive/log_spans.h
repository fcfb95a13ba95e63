// Creates log spans: from batches, or by merging consecutive ones.
#pragma once

#include "archive/span_builder.h"
#include "archive/span_graph.h"

namespace tidemark::archive {

// The result has its trees, its size and its reverts.
Task<Result<Span>> write_log(SpanUploader uploader, std::vector<Batch> batches);

// Rewrites the trees of `logs`, and copies no frame. The result lacks only its identifier.
Task<Result<Span>> merge_logs(Archive archive, SpanUploader uploader, std::vector<Span> logs);

}  // namespace tidemark::archive
