#include "relay/group_bandwidth.h"

#include "io/network/cluster_version.h"
#include "rpc/connection.h"

namespace tidemark {
namespace {

// The coordinator extends the timeout of a waiting reservation at each check.
constexpr Duration kCallTimeout = 1s;
constexpr Duration kGroupBandwidthCallerCheckInterval = 300ms;
constexpr Duration kRetryDelay = 5s;
constexpr Duration kPairedUsageInterval = 100ms;
constexpr uint16_t kPairedUsageClusterVersion = 5;

template <typename Request>
TrafficClass get_traffic_class(const Request& request) {
  return request.is_background() ? TrafficClass::kBackground : TrafficClass::kForeground;
}

template <typename Request>
Request make_request(uint64_t group_id, pb::LinkDirection direction, TrafficClass traffic_class) {
  Request request;
  request.set_group_id(group_id);
  request.set_direction(direction);
  request.set_is_background(traffic_class == TrafficClass::kBackground);
  return request;
}

Task<Status> fail_without_caller(Runtime& runtime, CallContext& call) {
  do {
    co_await sleep_for(runtime, kGroupBandwidthCallerCheckInterval);
  } while (co_await call.connection->confirm_call(call.call_id, /*has_progress=*/true));
  co_return make_error(ErrorCode::kUnavailable, "relay={} no longer waits for its reservation", call.peer.name);
}

}  // namespace

Task<Status> GroupBandwidth::LimiterPair::admit_transfer(pb::ReserveBandwidth request) {
  co_await get_limiter(request.direction()).wait_for_admission(request.bytes(), get_traffic_class(request));
  co_return Status();
}

void GroupBandwidth::LimiterPair::apply_correction(const pb::CorrectBandwidthUsage& request) {
  get_limiter(request.direction()).add_usage(request.additional_bytes(), get_traffic_class(request));
}

GroupBandwidth::GroupBandwidth(ApplianceContext& context, const pb::GroupSpec& spec,
                               const std::function<uint64_t()>& get_bytes_per_second)
    : context_(context),
      group_name_(spec.name()),
      group_id_(spec.id()),
      get_bytes_per_second_(get_bytes_per_second),
      group_limiters_(context.runtime, get_bytes_per_second),
      fallback_limiters_(context.runtime, [this] { return get_equal_share(); }) {}

Task<uint64_t> GroupBandwidth::reserve_bytes(pb::LinkDirection direction, uint64_t bytes, TrafficClass traffic_class) {
  auto request = make_request<pb::ReserveBandwidth>(group_id_, direction, traffic_class);
  request.set_bytes(bytes);
  const uint64_t reserved_bytes = co_await wait_for_reservation(std::move(request));
  record_paired_usage(direction, static_cast<int64_t>(reserved_bytes));
  co_return reserved_bytes;
}

Task<uint64_t> GroupBandwidth::wait_for_reservation(pb::ReserveBandwidth request) {
  const uint64_t bytes = request.bytes();
  while (get_bytes_per_second_() != 0) {
    const std::string coordinator = find_responsive_coordinator();
    if (coordinator.empty() || coordinator == context_.config.name) {
      std::ignore = co_await (coordinator.empty() ? fallback_limiters_ : group_limiters_).admit_transfer(request);
      co_return bytes;
    }
    RpcCaller& route = context_.router.get_appliance_route(context_.config.site, coordinator);
    if (co_await route.call(request, kCallTimeout)) co_return bytes;
    TIDEMARK_PROBE("relay_bandwidth_reservation_failed");
    failed_coordinator_ = coordinator;
    retry_time_ = context_.runtime.get_monotonic_time() + kRetryDelay;
  }
  co_return 0;
}

void GroupBandwidth::correct_usage(pb::LinkDirection direction, uint64_t reserved_bytes, uint64_t used_bytes,
                                   TrafficClass traffic_class) {
  if (used_bytes == reserved_bytes || get_bytes_per_second_() == 0) return;
  auto request = make_request<pb::CorrectBandwidthUsage>(group_id_, direction, traffic_class);
  request.set_additional_bytes(static_cast<int64_t>(used_bytes) - static_cast<int64_t>(reserved_bytes));
  record_paired_usage(direction, request.additional_bytes());
  const std::string coordinator = find_responsive_coordinator();
  if (coordinator.empty() || coordinator == context_.config.name) {
    (coordinator.empty() ? fallback_limiters_ : group_limiters_).apply_correction(request);
  } else {
    corrections_.spawn(send_correction(coordinator, std::move(request)));
  }
}

Task<Status> GroupBandwidth::serve_reservation(pb::ReserveBandwidth request, CallContext& call) {
  return wait_for_first(group_limiters_.admit_transfer(std::move(request)),
                        fail_without_caller(context_.runtime, call));
}

void GroupBandwidth::serve_correction(const pb::CorrectBandwidthUsage& request) {
  group_limiters_.apply_correction(request);
}

// The other direction's hosts are at the site of this one's copies.
void GroupBandwidth::charge_paired_usage(const pb::ChargePairedUsage& request) {
  if (!get_spec()->pairing().is_standby()) return;
  group_limiters_.to_hosts.add_usage(request.to_copies_bytes(), TrafficClass::kForeground);
  group_limiters_.to_copies.add_usage(request.to_hosts_bytes(), TrafficClass::kForeground);
}

Versioned<pb::GroupSpec> GroupBandwidth::get_spec() const {
  return context_.mirror.get_value<pb::GroupSpec>(kGroupPrefix + group_name_);
}

void GroupBandwidth::record_paired_usage(pb::LinkDirection direction, int64_t bytes) {
  if (bytes == 0 || context_.config.paired_appliances.empty()) return;
  if (!unsent_usage_) {
    const auto spec = get_spec();
    if (!spec->has_pairing() || spec->pairing().is_standby() ||
        context_.runtime.get_cluster_version().get_message_version() < kPairedUsageClusterVersion)
      return;
    unsent_usage_.emplace().set_group(group_name_);
    corrections_.spawn(send_paired_usage());
  }
  if (direction == pb::LINK_DIRECTION_TO_HOSTS) {
    unsent_usage_->set_to_hosts_bytes(unsent_usage_->to_hosts_bytes() + bytes);
  } else {
    unsent_usage_->set_to_copies_bytes(unsent_usage_->to_copies_bytes() + bytes);
  }
}

// It is not repeated, like a correction.
Task<> GroupBandwidth::send_paired_usage() {
  co_await sleep_for(context_.runtime, kPairedUsageInterval);
  const pb::ChargePairedUsage request = *std::exchange(unsent_usage_, std::nullopt);
  std::ignore = co_await context_.paired.call(request, kCallTimeout);
}

std::string GroupBandwidth::find_responsive_coordinator() const {
  std::string coordinator = context_.router.find_coordinator(context_.config.site, group_name_);
  if (coordinator == failed_coordinator_ && context_.runtime.get_monotonic_time() < retry_time_) return "";
  return coordinator;
}

uint64_t GroupBandwidth::get_equal_share() const {
  const uint64_t relay_count = std::max<size_t>(context_.membership.list_available_appliances().size(), 1);
  return round_up(get_bytes_per_second_(), relay_count) / relay_count;
}

// It is not repeated, because a second refund would exceed the limit.
Task<> GroupBandwidth::send_correction(std::string coordinator, pb::CorrectBandwidthUsage request) {
  RpcCaller& route = context_.router.get_appliance_route(context_.config.site, coordinator);
  std::ignore = co_await route.call(request, kCallTimeout);
}

}  // namespace tidemark
