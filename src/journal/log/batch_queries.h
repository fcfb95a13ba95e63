// One batch's part of the queries of stream.proto. It does no I/O.
#pragma once

#include <vector>

#include "protocol/batch.h"
#include "protocol/stream.pb.h"

namespace tidemark::journal {

// Returns the labels of `batch` in ascending order, given the stream's highest GSN before it.
std::vector<Point> list_labels(const Batch& batch, Gsn highest_gsn);

bool exceeds_key(Point label, const pb::FindLabel& request);
// Updates `reply` and `highest_gsn` with the batch's labels. Returns whether one of them exceeds the key.
bool search_labels(const Batch& batch, const pb::FindLabel& request, Gsn& highest_gsn, pb::FindLabel::Reply& reply);
// Completes a finished search.
void add_backward_label(const pb::StreamSummary& summary, const pb::FindLabel& request, pb::FindLabel::Reply& reply);

bool is_reply_full(const pb::ListWrites& request, const pb::ListWrites::Reply& reply);
// Returns false once a record is beyond the request.
bool append_writes(const Batch& batch, const pb::ListWrites& request, pb::ListWrites::Reply& reply);

}  // namespace tidemark::journal
