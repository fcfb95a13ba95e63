#include "protocol/credit_pool.h"

#include <algorithm>
#include <cmath>

namespace tidemark {
namespace {

// The demand of a group whose headroom equals its demand.
constexpr uint64_t kHeadroomScaleBytes = 2 * kMebibyte;
constexpr Duration kDemandLifetime = 5s;

uint64_t get_square_root(uint64_t value) { return static_cast<uint64_t>(std::sqrt(static_cast<double>(value))); }

// Groups that compete must get the same headroom: their rates converge to the ratio of their headrooms. Half of its own
// demand limits that of a much slower group, whose path may have a bottleneck of its own.
uint64_t compute_headroom_bytes(uint64_t group_demand_bytes, uint64_t total_demand_bytes) {
  const uint64_t scale_root = get_square_root(kHeadroomScaleBytes);
  return std::clamp(group_demand_bytes / 2, get_square_root(group_demand_bytes) * scale_root,
                    get_square_root(total_demand_bytes) * scale_root);
}

}  // namespace

uint64_t CreditPool::grant_credit(uint64_t group_id, StreamId stream_id, const pb::CreditDemand& demand,
                                  MonotonicTime now) {
  remove_expired_streams(now);
  Stream& stream = streams_.try_emplace(stream_id, Stream{.group_id = group_id}).first->second;
  stream.update_time = now;
  set_demand(stream, std::clamp<uint64_t>(demand.bytes(), 1, kMaximumCreditBytes));

  const Group& group = groups_.at(stream.group_id);
  set_headroom(stream, compute_headroom_bytes(group.demand_bytes, total_demand_bytes_) *
                           get_square_root(stream.demand_bytes) / group.demand_root_sum);
  uint64_t credit_bytes = stream.demand_bytes + stream.headroom_bytes;
  if (const uint64_t total_bytes = total_demand_bytes_ + total_headroom_bytes_; total_bytes > capacity_bytes_) {
    const double share = static_cast<double>(credit_bytes) / static_cast<double>(total_bytes);
    credit_bytes = static_cast<uint64_t>(share * static_cast<double>(capacity_bytes_));
  }
  if (!demand.is_congested()) {
    credit_bytes = std::max(credit_bytes, std::min(kInitialCreditBytes, capacity_bytes_ / streams_.size()));
  }
  return std::clamp(credit_bytes, kMinimumCreditBytes, kMaximumCreditBytes);
}

void CreditPool::set_demand(Stream& stream, uint64_t demand_bytes) {
  Group& group = groups_[stream.group_id];
  total_demand_bytes_ = total_demand_bytes_ - stream.demand_bytes + demand_bytes;
  group.demand_bytes = group.demand_bytes - stream.demand_bytes + demand_bytes;
  group.demand_root_sum = group.demand_root_sum - get_square_root(stream.demand_bytes) + get_square_root(demand_bytes);
  stream.demand_bytes = demand_bytes;
  if (group.demand_bytes == 0) groups_.erase(stream.group_id);
}

void CreditPool::set_headroom(Stream& stream, uint64_t headroom_bytes) {
  total_headroom_bytes_ = total_headroom_bytes_ - stream.headroom_bytes + headroom_bytes;
  stream.headroom_bytes = headroom_bytes;
}

void CreditPool::remove_expired_streams(MonotonicTime now) {
  if (now < next_expiry_time_) return;
  next_expiry_time_ = now + kDemandLifetime;
  for (auto& [stream_id, stream] : streams_) {
    if (now - stream.update_time <= kDemandLifetime) continue;
    set_demand(stream, 0);
    set_headroom(stream, 0);
  }
  std::erase_if(streams_, [](const auto& entry) { return entry.second.demand_bytes == 0; });
}

}  // namespace tidemark
