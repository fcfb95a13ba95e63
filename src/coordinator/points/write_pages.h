// Reads the descriptions of a group's writes from the primary copies, in the order of their points.
#pragma once

#include <vector>

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// Every write of the group after some GSN and up to `last`, ascending.
struct WritePage {
  std::vector<pb::Write> writes;
  Gsn last;
};

inline Gsn get_write_gsn(const pb::Write& write) { return from_proto(write.point().gsn()); }

pb::ListWrites make_write_page_request(Gsn after, Gsn last, uint64_t write_count, size_t stream_count);
// `replies` has one element per stream.
WritePage merge_write_replies(const pb::ListWrites& request, const std::vector<pb::ListWrites::Reply>& replies);

// Reads the writes that follow `after` up to `last`, or a prefix of them that has about `write_count`. They must lie in
// one range that is offered without `excluded_hosts`.
Task<Result<WritePage>> read_write_page(JournaledGroup& group, Gsn after, Gsn last, uint64_t write_count,
                                        HostSet excluded_hosts = {});

}  // namespace tidemark::coordinator
