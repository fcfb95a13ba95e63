#include "coordinator/commands/export_clients.h"

#include "control/image_record.h"
#include "coordinator/commands/exports.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kApplianceReplyTimeout = 2s;
constexpr Duration kSourceReplyTimeout = 5s;
// An attached device moves to another appliance within 3 s, also if it is idle.
constexpr Duration kClientMoveTimeout = 5s;
// Covers the election of a source coordinator, and the hosts' first reports to it.
constexpr Duration kSourceElectionTimeout = 15s;
// A server needs a moment to notice that a client has disconnected.
constexpr Duration kDisconnectionTimeout = 2s;
constexpr Duration kExportClientsPollInterval = 200ms;

struct ClientSample {
  ClientList clients;
  Status completeness;  // The error of a node that has not answered.
};

// Repeats `take_sample` while it has clients, for kDisconnectionTimeout, or else is incomplete, for `silence_timeout`.
Task<ClientSample> poll_clients(Runtime& runtime, Duration silence_timeout,
                                std::function<Task<ClientSample>()> take_sample) {
  const MonotonicTime start_time = runtime.get_monotonic_time();
  for (bool had_clients = false;;) {
    ClientSample sample = co_await take_sample();
    if (had_clients && sample.clients.empty()) {
      // They may be between two connections.
      co_await sleep_for(runtime, kExportClientsPollInterval);
      sample = co_await take_sample();
    }
    had_clients = !sample.clients.empty();
    if (!had_clients && sample.completeness) co_return sample;
    const Duration timeout = sample.clients.empty() ? silence_timeout : kDisconnectionTimeout;
    if (runtime.get_monotonic_time() - start_time >= timeout) co_return sample;
    co_await sleep_for(runtime, kExportClientsPollInterval);
  }
}

Task<Result<ClientList>> fetch_appliance_clients(ApplianceContext& appliance, std::string name,
                                                 pb::ListExportClients request) {
  if (!appliance.router.is_reachable(name) && appliance.membership.get_downtime(name) >= kClientMoveTimeout)
    co_return ClientList();
  const auto reply =
      co_await appliance.router.get_any_route(Site::kRecovery, name).call(request, kApplianceReplyTimeout);
  if (reply) co_return ClientList(reply->clients().begin(), reply->clients().end());
  co_return make_error(ErrorCode::kUnavailable, "appliance={} has not reported its clients: {}", name,
                       reply.error().message);
}

Task<ClientSample> sample_export_clients(ApplianceContext& appliance, std::vector<std::string> export_prefixes) {
  pb::ListExportClients request;
  request.mutable_export_prefixes()->Assign(export_prefixes.begin(), export_prefixes.end());
  std::vector<Task<Result<ClientList>>> calls;
  for (const pb::ApplianceRecord& record : appliance.membership.list_appliances())
    calls.push_back(fetch_appliance_clients(appliance, record.name(), request));
  ClientSample sample;
  for (const Result<ClientList>& clients : co_await wait_for_all(std::move(calls))) {
    if (clients) {
      sample.clients.insert(sample.clients.end(), clients->begin(), clients->end());
    } else {
      sample.completeness = std::unexpected(clients.error());
    }
  }
  co_return sample;
}

Task<ClientSample> sample_production_clients(StoredGroup& group, HostSet optional_hosts) {
  pb::ListProductionClients request;
  request.set_group(group.get_name());
  RpcCaller& route = group.appliance.router.get_coordinator_route(Site::kSource, group.get_name());
  const auto reply = co_await route.call(request, kSourceReplyTimeout);
  if (!reply) co_return ClientSample{{}, make_error(ErrorCode::kUnavailable, "the source site is unreachable")};
  ClientSample sample{ClientList(reply->clients().begin(), reply->clients().end())};
  HostSet silent_hosts = to_host_set(reply->silent_hosts());
  std::erase_if(silent_hosts, [&](const std::string& host) { return optional_hosts.contains(host); });
  if (!silent_hosts.empty())
    sample.completeness = make_error(ErrorCode::kUnavailable, "hosts={} did not answer", format_names(silent_hosts));
  co_return sample;
}

}  // namespace

Task<ClientList> list_export_clients(ApplianceContext& appliance, std::vector<std::string> export_prefixes) {
  if (export_prefixes.empty()) co_return ClientList();
  ClientSample sample = co_await poll_clients(appliance.runtime, kClientMoveTimeout,
                                              [&] { return sample_export_clients(appliance, export_prefixes); });
  co_return std::move(sample.clients);
}

Task<ClientList> list_group_image_clients(ApplianceContext& appliance, std::string group) {
  std::vector<std::string> export_prefixes;
  for (const auto& image : appliance.mirror.list_values<pb::ImageRecord>(kImagePrefix)) {
    if (image->group() == group && !image->is_revoked())
      export_prefixes.push_back(get_image_export_name(image->id(), ""));
  }
  return list_export_clients(appliance, std::move(export_prefixes));
}

Task<Result<ClientList>> list_failed_over_clients(JournaledGroup& group) {
  CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(list_served_streams(*group.store.get_spec())));
  const std::vector<std::string> export_prefixes{get_failover_export_name(group.get_name(), "")};
  ClientSample sample = co_await poll_clients(group.runtime, Duration::zero(),
                                              [&] { return sample_export_clients(group.appliance, export_prefixes); });
  CO_RETURN_IF_ERROR(sample.completeness);
  co_return std::move(sample.clients);
}

Task<Result<ClientList>> list_production_clients(StoredGroup& group, HostSet optional_hosts) {
  ClientSample sample = co_await poll_clients(group.runtime, kSourceElectionTimeout,
                                              [&] { return sample_production_clients(group, optional_hosts); });
  if (sample.completeness || !sample.clients.empty()) co_return std::move(sample.clients);
  co_return make_error(ErrorCode::kFailedPrecondition, "the clients of group={} are unknown, because {}",
                       group.get_name(), sample.completeness.error().message);
}

Task<ClientList> list_unconfirmed_clients(StoredGroup& group, HostSet hosts, bool is_restore_pending) {
  pb::ListProductionClients request;
  request.set_group(group.get_name());
  request.set_is_restore_pending(is_restore_pending);
  RpcCaller& route = group.appliance.router.get_coordinator_route(Site::kSource, group.get_name());
  const auto reply = co_await route.call(request, kSourceReplyTimeout);
  if (!reply) co_return ClientList();
  ClientList clients(reply->unconfirmed_clients().begin(), reply->unconfirmed_clients().end());
  std::erase_if(clients, [&hosts](const pb::ConnectedClient& client) { return !hosts.contains(client.node()); });
  co_return clients;
}

}  // namespace tidemark::coordinator
