#include "coordinator/report_pages.h"

#include <algorithm>

#include "protocol/stream_summary.h"

namespace tidemark::coordinator {

Result<bool> ReportPages::add_page(pb::WatchCopies::Reply& reply) {
  const bool is_last = std::ranges::none_of(reply.copies(), &pb::WatchCopies::Reply::Copy::has_more_ranges);
  if (is_last && copies_.empty()) return true;
  request_.set_hold_us(0);
  for (pb::WatchCopies::Reply::Copy& copy : *reply.mutable_copies()) {
    if (copy.summary().ranges().empty()) continue;
    auto& joined = copies_.try_emplace(copy.stream_id(), copy).first->second;
    if (joined.view() != copy.view() || joined.history_id() != copy.history_id()) {
      return make_error(ErrorCode::kUnavailable, "stream={:x} has changed from view={} to view={} during a report",
                        copy.stream_id(), joined.view(), copy.view());
    }
    auto& ranges = *joined.mutable_summary()->mutable_ranges();
    const Gsn first_gsn = get_range_first_gsn(copy.summary().ranges(0));
    while (!ranges.empty() && get_range_first_gsn(*ranges.rbegin()) >= first_gsn) ranges.RemoveLast();
    ranges.MergeFrom(copy.summary().ranges());
    (*request_.mutable_known_ranges())[copy.stream_id()] = ranges.rbegin()->last().gsn();
    if (is_last) copy.mutable_summary()->mutable_ranges()->Swap(&ranges);
  }
  return is_last;
}

}  // namespace tidemark::coordinator
