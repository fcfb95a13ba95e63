#include "recovery/replication/transfer_queue.h"

#include <algorithm>
#include <vector>

namespace tidemark {
namespace {

// One pair of machines does not fill a network interface, and one reader does not fill a disk.
constexpr size_t kMaximumTransferCount = 4;
constexpr Duration kYieldDuration = 1s;

auto get_rank(const pb::AdmitTransfer* request) {
  return std::tuple(!request->is_enforced(), request->is_backup_slow(), request->priority(),
                    !request->is_backup_preferred(), request->start_time_us(), request->stream_id(),
                    std::string_view(request->backup()));
}

bool is_excluded(const pb::AdmitTransfer& request, const pb::AdmitTransfer& earlier) {
  const bool shares_link = request.primary() == earlier.primary() && request.backup() == earlier.backup();
  if (shares_link) return earlier.exclusion() != pb::AdmitTransfer::EXCLUSION_NONE;
  // A transfer to a slow backup may never end.
  return earlier.exclusion() == pb::AdmitTransfer::EXCLUSION_APPLIANCES && !earlier.is_backup_slow();
}

}  // namespace

pb::AdmitTransfer::Reply TransferQueue::request_admission(MonotonicTime now, const pb::AdmitTransfer& request) {
  const Key key(request.stream_id(), request.backup());
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.first == key ? request.has_ended() : now >= entry.second.expiry_time;
  });
  pb::AdmitTransfer::Reply reply;
  if (request.has_ended()) return reply;
  Entry& entry = entries_[key];
  if (entry.request.priority() != request.priority()) entry.disk_flow.reset();
  entry.request = request;
  entry.expiry_time = now + kRequestLifetime;
  if (!is_admitted(key)) {
    entry.disk_flow.reset();
    return reply;
  }
  if (!entry.disk_flow) entry.disk_flow.emplace(disk_scheduler_, get_io_class(request.priority()));
  reply.set_must_yield(now < yield_end_time_);
  reply.set_window_bytes(entry.disk_flow->get_window_bytes());
  return reply;
}

void TransferQueue::record_late_commit(MonotonicTime now) { yield_end_time_ = now + kYieldDuration; }

bool TransferQueue::is_admitted(const Key& key) const {
  std::vector<const pb::AdmitTransfer*> requests;
  const pb::AdmitTransfer& own_request = entries_.at(key).request;
  for (const auto& [other_key, other] : entries_) {
    if (get_rank(&other.request) <= get_rank(&own_request)) requests.push_back(&other.request);
  }
  std::ranges::sort(requests, {}, get_rank);
  std::vector<const pb::AdmitTransfer*> admitted;
  for (const pb::AdmitTransfer* request : requests) {
    if (admitted.size() == kMaximumTransferCount) break;
    const auto excludes_request = [&](const pb::AdmitTransfer* earlier) { return is_excluded(*request, *earlier); };
    if (std::ranges::none_of(admitted, excludes_request)) admitted.push_back(request);
  }
  return admitted.back() == &own_request;
}

IoClass get_io_class(pb::AdmitTransfer::Priority priority) {
  return priority == pb::AdmitTransfer::PRIORITY_LOG ? IoClass::kCatchUp : IoClass::kRebuild;
}

}  // namespace tidemark
