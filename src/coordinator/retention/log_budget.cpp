#include "coordinator/retention/log_budget.h"

#include <algorithm>

#include "base/check.h"
#include "base/saturating.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// The budget exceeds journal_size by this fraction. The rest of the permitted quarter is for the batches and index
// entries that limits do not count.
constexpr uint64_t kSlackDivisor = 5;
// Replication has priority when no trim comes for this long, as while etcd has no quorum.
constexpr Duration kStallTimeout = 2s;
// This share of the surplus stays unreserved, so that a stream can grow before another has confirmed a lower limit.
constexpr double kUnreservedWeight = 0.25;

}  // namespace

void LogBudget::configure(const pb::GroupSpec& spec) {
  for (auto entry = streams_.begin(); entry != streams_.end();)
    entry = find_stream(spec, entry->first) == nullptr ? streams_.erase(entry) : std::next(entry);
  for (const pb::StreamSpec& stream : spec.streams()) streams_.try_emplace(stream.id());
  const uint64_t journal_size_bytes = spec.settings().journal_size_bytes();
  if (std::exchange(journal_size_bytes_, journal_size_bytes) != journal_size_bytes) update_excess(true);
}

void LogBudget::record_demand(StreamId stream_id, const pb::LogDemand& demand, MonotonicTime now) {
  const auto stream = streams_.find(stream_id);
  if (stream == streams_.end()) return;
  const bool was_unlimited = !stream->second.has_reported || demand.limit_bytes() == 0;
  if (!first_report_time_) first_report_time_ = now;
  stream->second = {demand, std::max(demand.occupied_bytes(), demand.limit_bytes()), true};
  if (now - *first_report_time_ >= kStallTimeout ||
      std::ranges::all_of(streams_, [](const auto& entry) { return entry.second.has_reported; })) {
    awaits_first_reports_ = false;
  }
  update_excess(was_unlimited);
  update_stall(now);
}

void LogBudget::forget_demand(StreamId stream_id) {
  const auto stream = streams_.find(stream_id);
  if (stream == streams_.end()) return;
  stream->second.demand.clear_waiting_bytes();
  stream->second.demand.clear_is_trimming();
  stream->second.demand.clear_has_stalled_commit();
  stream->second.reserved_bytes = stream->second.demand.occupied_bytes();
}

uint64_t LogBudget::get_total_bytes() const {
  const uint64_t size_bytes = std::min<uint64_t>(journal_size_bytes_, INT64_MAX / 2);
  return size_bytes + size_bytes / kSlackDivisor + excess_bytes_;
}

uint64_t LogBudget::sum_occupied_bytes() const {
  uint64_t occupied_bytes = 0;
  for (const auto& [stream_id, stream] : streams_) occupied_bytes += stream.demand.occupied_bytes();
  return occupied_bytes;
}

void LogBudget::update_excess(bool may_grow) {
  const uint64_t occupied_bytes = sum_occupied_bytes();
  const uint64_t excess_bytes = subtract_saturating(occupied_bytes, journal_size_bytes_);
  if (excess_bytes < excess_bytes_ || (may_grow && occupied_bytes > get_total_bytes())) excess_bytes_ = excess_bytes;
}

bool LogBudget::has_waiting_batch() const {
  return std::ranges::any_of(streams_, [](const auto& entry) { return entry.second.demand.waiting_bytes() != 0; });
}

void LogBudget::update_stall(MonotonicTime now) {
  const bool is_trimming =
      std::ranges::any_of(streams_, [](const auto& entry) { return entry.second.demand.is_trimming(); });
  if (is_trimming || sum_occupied_bytes() <= journal_size_bytes_) is_suspended_ = false;
  // A larger log would commit nothing more.
  const bool has_stalled_commit =
      std::ranges::any_of(streams_, [](const auto& entry) { return entry.second.demand.has_stalled_commit(); });
  if (is_trimming || has_stalled_commit || !has_waiting_batch()) return stall_start_time_.reset();
  if (!stall_start_time_) stall_start_time_ = now;
  if (now - *stall_start_time_ < kStallTimeout) return;
  TIDEMARK_PROBE("coordinator_log_limits_suspended");
  is_suspended_ = true;
}

// A stream's share of the log stands for its share of the writes.
double LogBudget::get_weight(const Stream& stream, uint64_t total_occupied_bytes) const {
  const double log_share = static_cast<double>(stream.demand.occupied_bytes()) / (total_occupied_bytes + 1.0);
  return 1.0 / streams_.size() + log_share + (stream.demand.waiting_bytes() != 0 ? 1 : 0);
}

uint64_t LogBudget::issue_limit(StreamId stream_id) {
  const auto entry = streams_.find(stream_id);
  if (entry == streams_.end() || is_suspended_) return 0;
  Stream& stream = entry->second;
  if (awaits_first_reports_) return std::max<uint64_t>(stream.reserved_bytes, 1);
  const uint64_t occupied_bytes = sum_occupied_bytes();
  uint64_t available_bytes = get_total_bytes();
  uint64_t surplus_bytes = subtract_saturating(available_bytes, occupied_bytes);
  double total_weight = kUnreservedWeight;
  for (const auto& [other_id, other] : streams_) {
    surplus_bytes = subtract_saturating(surplus_bytes, other.demand.waiting_bytes());
    if (other_id != stream_id) available_bytes = subtract_saturating(available_bytes, other.reserved_bytes);
    total_weight += get_weight(other, occupied_bytes);
  }
  const auto share_bytes = static_cast<uint64_t>(surplus_bytes * get_weight(stream, occupied_bytes) / total_weight);
  const uint64_t needed_bytes = stream.demand.occupied_bytes() + stream.demand.waiting_bytes();
  // Room for only part of the waiting batch is left to the other streams.
  uint64_t limit_bytes = available_bytes < needed_bytes ? stream.demand.occupied_bytes() : needed_bytes + share_bytes;
  limit_bytes = std::max<uint64_t>(std::min(limit_bytes, available_bytes), 1);
  stream.reserved_bytes = std::max(stream.reserved_bytes, limit_bytes);
  return limit_bytes;
}

}  // namespace tidemark::coordinator
