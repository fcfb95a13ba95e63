// A primary that is cut off from its backup and from etcd can report for a while after its replacement.
#pragma once

#include <map>

#include "control/site.pb.h"
#include "protocol/gsn.h"

namespace tidemark::coordinator {

// Removes what only a primary reports from the copies of `reply` whose view is below that in `views`.
inline void clear_deposed_primaries(pb::WatchCopies::Reply& reply, const std::map<StreamId, uint64_t>& views) {
  for (pb::WatchCopies::Reply::Copy& copy : *reply.mutable_copies()) {
    const auto view = views.find(copy.stream_id());
    if (view == views.end() || copy.view() >= view->second) continue;
    copy.clear_summary();
    copy.clear_log_demand();
  }
}

}  // namespace tidemark::coordinator
