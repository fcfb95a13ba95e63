// The source site remembers the newest synchronous write that the recovery site has reported for each stream. After a
// restore from a backup, that is the only evidence of the loss while the stream's host is down. It does no I/O.
#pragma once

#include "protocol/group.pb.h"

namespace tidemark {

using WriteGsns = google::protobuf::Map<uint64_t, pb::Gsn>;

// Raises `reported_gsns` to `previous_gsns`, for the streams of `spec`. Returns the entries that were reported lower.
// An absent entry counts as zero, because a backup can precede the stream's first sync session.
WriteGsns merge_write_gsns(const pb::GroupSpec& spec, const WriteGsns& previous_gsns, WriteGsns& reported_gsns);

// Whether `gsns` has an entry that `stored_gsns` lacks or has lower.
bool has_newer_write(const WriteGsns& gsns, const WriteGsns& stored_gsns);

}  // namespace tidemark
