#include "source/sequencer_handover.h"

#include "protocol/group_spec.h"
#include "protocol/pair_epoch.h"
#include "source/takeover.h"

namespace tidemark {
namespace {

constexpr Duration kMaximumRecoveryReportAge = 5s;
constexpr size_t kMaximumProbingHostCount = 16;
constexpr Duration kSuccessorProbeTimeout = 4s;
constexpr Duration kSuccessorRoundTripMargin = 10ms;

Task<Status> check_host_reaches_appliance(const SourceGroupState& state, std::string host, std::string address,
                                          Semaphore& probe_slots) {
  const auto reservation = co_await probe_slots.acquire();
  CO_ASSIGN_OR_RETURN(const auto connection, state.find_connection(host));
  pb::CompareLatency request;
  request.set_sequencer_address(address);
  request.add_peer_addresses(state.context.config.address);
  request.set_margin_us(kSuccessorRoundTripMargin.count());
  CO_ASSIGN_OR_RETURN(const auto reply, co_await connection->call(request, kSuccessorProbeTimeout));
  if (!reply.is_slow()) co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition, "host={} reaches address={} slowly or not at all", host,
                       address);
}

}  // namespace

bool is_source_group_steady(const SourceGroupState& state) {
  const auto spec = state.get_spec();
  const auto ordering = state.get_ordering();
  return state.recovery_report &&
         state.context.runtime.get_monotonic_time() <
             state.recovery_report_time + state.extra_report_interval + kMaximumRecoveryReportAge &&
         ordering->mode() != pb::MODE_LEAVING_SYNC && !ordering->awaits_sessions() &&
         ordering->write_stop() == pb::OrderingRecord::WRITE_STOP_UNDECIDED &&
         !is_takeover_pending(*spec, ordering->takeover_id()) &&
         std::ranges::none_of(
             list_active_hosts(*spec),
             [&](const std::string& host) {
               return state.get_presence(host) == pb::SourceReport::PRESENCE_SILENT || state.is_detached(host);
             });
}

Task<Status> check_hosts_reach_appliance(const SourceGroupState& state, std::string address) {
  Semaphore probe_slots(kMaximumProbingHostCount);
  std::vector<Task<Status>> checks;
  for (const std::string& host : list_active_hosts(*state.get_spec())) {
    checks.push_back(check_host_reaches_appliance(state, host, address, probe_slots));
  }
  for (const Status& status : co_await wait_for_all(std::move(checks))) CO_RETURN_IF_ERROR(status);
  co_return Status();
}

}  // namespace tidemark
