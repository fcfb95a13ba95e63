#include "relay/wan_link.h"

#include "base/units.h"
#include "protocol/stream.pb.h"
#include "rpc/channel_selection.h"

namespace tidemark {
namespace {

constexpr uint64_t kMinimumWindowBytes = 32 * kKibibyte;
constexpr uint64_t kInitialWindowBytes = 2 * kMebibyte;
constexpr uint64_t kMaximumWindowBytes = 48 * kMebibyte;
// Smaller batches hold little but a watermark, and are not worth a measurement.
constexpr uint64_t kUnscheduledBatchBytes = 2 * kKibibyte;
// A batch of this size indicates a load that will need every connection.
constexpr uint64_t kLargeBatchBytes = kMebibyte;
// Synchronous batches move to the next connection when one has this much more in flight.
constexpr uint64_t kSynchronousStepBytes = 256 * kKibibyte;
constexpr Duration kTargetQueueingDelay = 100ms;
// The minimum delay is that of the last two periods, because the route may change.
constexpr Duration kMinimumDelayPeriod = 30s;
constexpr Duration kBatchTimeout = 120s;

}  // namespace

WanLink::WanLink(Runtime& runtime, Router& router, std::string appliance, uint32_t connection_count)
    : runtime_(runtime),
      router_(router),
      appliance_(std::move(appliance)),
      connections_(connection_count, {kInitialWindowBytes}),
      synchronous_bytes_(connection_count) {}

RpcCaller& WanLink::get_route(uint32_t connection_index, ChannelClass channel_class) {
  return router_.get_appliance_route(Site::kRecovery, appliance_, channel_class, connection_index);
}

Task<Result<IncomingMessage>> WanLink::call_append(uint32_t connection_index, OutgoingMessage request) {
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  // A scheduled batch must share its connection with the ping that measures its delivery.
  const bool is_scheduled = connection_index < connections_.size();
  const ChannelClass channel_class = is_scheduled ? ChannelClass::kBulk : select_channel_class(request.payload);
  auto reply = co_await get_route(connection_index, channel_class)
                   .call_raw(get_method_id<pb::AppendBatch>(), std::move(request), kBatchTimeout);
  if (reply) record_delay(runtime_.get_monotonic_time() - start_time);
  co_return reply;
}

Task<Result<IncomingMessage>> WanLink::send_batch(uint64_t group_id, bool is_synchronous, OutgoingMessage request) {
  const uint64_t bytes = get_total_size(request.payload);
  const auto connection_count = static_cast<uint32_t>(connections_.size());
  if (bytes < kUnscheduledBatchBytes) co_return co_await call_append(connection_count, std::move(request));
  if (is_synchronous) co_return co_await send_synchronous_batch(std::move(request));
  if (bytes >= kLargeBatchBytes && !std::exchange(has_opened_connections_, true)) {
    for (uint32_t index = 1; index < connection_count; ++index) tasks_.spawn(open_connection(index));
  }
  const uint32_t connection_index = co_await wait_for_admission(group_id, bytes);
  // Up to half of the window may wait for commits, which saves the ping on a link that is not congested.
  if (const Connection& connection = connections_[connection_index];
      connection.undelivered_bytes <= connection.window_bytes / 2) {
    const ScopeExit release_on_reply([&] { release_window(connection_index, bytes); });
    co_return co_await call_append(connection_index, std::move(request));
  }
  // The call starts first, so that the ping that measures its delivery follows it on the connection.
  TaskScope call_scope;
  auto reply = run_in_scope(call_scope, call_append(connection_index, std::move(request)));
  tasks_.spawn(measure_delivery(connection_index, bytes));
  co_return co_await std::move(reply);
}

// A connection that opened on demand would delay its first batch, and every later commit, by several round trips.
Task<> WanLink::open_connection(uint32_t connection_index) {
  std::ignore = co_await get_route(connection_index, ChannelClass::kBulk).call(pb::Ping(), kBatchTimeout);
}

// A further connection is used only under load, because opening it costs a write several round trips.
Task<Result<IncomingMessage>> WanLink::send_synchronous_batch(OutgoingMessage request) {
  const uint64_t bytes = get_total_size(request.payload);
  const auto in_flight_bytes = std::ranges::min_element(
      synchronous_bytes_, {}, [](uint64_t total_bytes) { return total_bytes / kSynchronousStepBytes; });
  *in_flight_bytes += bytes;
  const ScopeExit finish([&] { *in_flight_bytes -= bytes; });
  const auto index = static_cast<uint32_t>(connections_.size() + (in_flight_bytes - synchronous_bytes_.begin()));
  co_return co_await call_append(index, std::move(request));
}

void WanLink::release_window(uint32_t connection_index, uint64_t bytes) {
  connections_[connection_index].undelivered_bytes -= bytes;
  admit_batches();
}

Task<uint32_t> WanLink::wait_for_admission(uint64_t group_id, uint64_t bytes) {
  uint64_t& group_virtual_time = group_virtual_times_[group_id];
  const uint64_t start_time = std::max(virtual_time_, group_virtual_time);
  group_virtual_time = start_time + bytes;
  QueuedBatch batch{.bytes = bytes};
  const auto position = queue_.emplace(start_time, &batch);
  bool is_cancelled = true;
  const ScopeExit undo_on_cancellation([&] {
    if (!is_cancelled) return;
    if (batch.connection_index) {
      release_window(*batch.connection_index, bytes);
    } else {
      queue_.erase(position);
    }
  });
  admit_batches();
  while (!batch.connection_index) co_await batch.admitted.wait();
  is_cancelled = false;
  co_return *batch.connection_index;
}

void WanLink::admit_batches() {
  while (!queue_.empty()) {
    const auto connection = std::ranges::find_if(
        connections_, [](const Connection& candidate) { return candidate.undelivered_bytes < candidate.window_bytes; });
    if (connection == connections_.end()) return;
    const auto [start_time, batch] = *queue_.begin();
    queue_.erase(queue_.begin());
    virtual_time_ = start_time;
    connection->undelivered_bytes += batch->bytes;
    batch->connection_index = connection - connections_.begin();
    batch->admitted.notify_all();
  }
  group_virtual_times_.clear();
}

Task<> WanLink::measure_delivery(uint32_t connection_index, uint64_t bytes) {
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  const auto reply = co_await get_route(connection_index, ChannelClass::kBulk).call(pb::Ping(), kBatchTimeout);
  if (reply) adjust_window(connections_[connection_index], bytes, runtime_.get_monotonic_time() - start_time);
  release_window(connection_index, bytes);
}

void WanLink::record_delay(Duration delay) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (now - period_start_time_ > kMinimumDelayPeriod) {
    period_start_time_ = now;
    minimum_delays_ = {delay, minimum_delays_.front()};
  }
  minimum_delays_.front() = std::min(minimum_delays_.front(), delay);
}

void WanLink::adjust_window(Connection& connection, uint64_t bytes, Duration delay) {
  record_delay(delay);
  if (delay > std::ranges::min(minimum_delays_) + kTargetQueueingDelay) {
    connection.window_bytes -= std::min(bytes / 2, connection.window_bytes - kMinimumWindowBytes);
  } else if (!queue_.empty()) {
    connection.window_bytes = std::min(connection.window_bytes + bytes, kMaximumWindowBytes);
  }
}

}  // namespace tidemark
