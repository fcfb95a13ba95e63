// Joins the replies of an appliance whose streams have more new ranges than one reply takes. It does no I/O.
#pragma once

#include <map>

#include "base/result.h"
#include "control/site.pb.h"
#include "protocol/gsn.h"

namespace tidemark::coordinator {

class ReportPages {
 public:
  // About 2 MB, which takes a few milliseconds to encode.
  static constexpr uint32_t kMaximumRangeCount = 32 * 1024;

  explicit ReportPages(pb::WatchCopies first_request) : request_(std::move(first_request)) {}

  // Returns whether `reply` is the last page, whose summaries then have the ranges of all pages. kUnavailable if a
  // stream's view has changed between them.
  Result<bool> add_page(pb::WatchCopies::Reply& reply);
  const pb::WatchCopies& get_next_request() const { return request_; }

 private:
  pb::WatchCopies request_;
  std::map<StreamId, pb::WatchCopies::Reply::Copy> copies_;
};

}  // namespace tidemark::coordinator
