#include "coordinator/points/write_pages.h"

#include <algorithm>

#include "coordinator/points/point_resolver.h"
#include "coordinator/stream_calls.h"

namespace tidemark::coordinator {
namespace {

constexpr uint64_t kMinimumPageWriteCount = 64;
constexpr uint64_t kMaximumPageWriteCount = 1000;

}  // namespace

pb::ListWrites make_write_page_request(Gsn after, Gsn last, uint64_t write_count, size_t stream_count) {
  pb::ListWrites request;
  *request.mutable_after() = to_proto(after);
  *request.mutable_last() = to_proto(last);
  request.set_limit(std::clamp(2 * write_count / stream_count, kMinimumPageWriteCount, kMaximumPageWriteCount));
  return request;
}

Task<Result<WritePage>> read_write_page(JournaledGroup& group, Gsn after, Gsn last, uint64_t write_count,
                                        HostSet excluded_hosts) {
  const std::vector<StreamId> stream_ids = group.copies.get_points().list_streams_at(last, excluded_hosts);
  if (stream_ids.empty()) co_return WritePage{.last = last};
  const pb::ListWrites request = make_write_page_request(after, last, write_count, stream_ids.size());
  CO_ASSIGN_OR_RETURN(const auto replies,
                      co_await call_primaries(group.appliance, address_to_streams(request, stream_ids), kCopyTimeout));
  co_return merge_write_replies(request, replies);
}

WritePage merge_write_replies(const pb::ListWrites& request, const std::vector<pb::ListWrites::Reply>& replies) {
  WritePage page{.last = from_proto(request.last())};
  for (const pb::ListWrites::Reply& reply : replies) {
    page.writes.insert(page.writes.end(), reply.writes().begin(), reply.writes().end());
    if (static_cast<uint32_t>(reply.writes_size()) >= request.limit()) {
      page.last = std::min(page.last, get_write_gsn(page.writes.back()));
    }
  }
  std::erase_if(page.writes, [&](const pb::Write& write) { return get_write_gsn(write) > page.last; });
  std::ranges::sort(page.writes, {}, get_write_gsn);
  return page;
}

}  // namespace tidemark::coordinator
