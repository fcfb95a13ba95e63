#include "source/host_registry.h"

#include <cstring>

#include "base/run_all.h"
#include "control/spec_query.pb.h"
#include "control/upgrade/version_list.h"
#include "io/execution/ticks.h"
#include "protocol/group_spec.h"
#include "source/group_discovery.h"
#include "source/host_group_index.h"
#include "source/machine_binding.h"
#include "source/source.pb.h"
#include "source/source_keys.h"

namespace tidemark {
namespace {

constexpr int kMaximumVolumesPerHost = 4096;
// With fewer relays, sparing the sequencer would cost too much of the site's throughput.
constexpr int kMinimumRelayCount = 4;
constexpr Duration kMaximumHold = 1s;
constexpr Duration kInventoryTimeout = 6s;
// The host waits 1 s for a reply, also during a link cut.
constexpr Duration kSpecQueryTimeout = 700ms;

Task<Status> store_inventory(ApplianceContext& context, pb::HostInventory inventory) {
  const auto stored = context.mirror.get_value<pb::HostInventory>(kInventoryPrefix + inventory.host());
  std::map<std::string, uint64_t> remote_run_ids;
  for (const auto& volume : stored->volumes()) {
    if (volume.remote_run_id() != 0) remote_run_ids[volume.name()] = volume.remote_run_id();
  }
  for (auto& volume : *inventory.mutable_volumes()) {
    if (volume.remote_run_id() == 0 && remote_run_ids.contains(volume.name()))
      volume.set_remote_run_id(remote_run_ids.at(volume.name()));
  }
  if (stored->SerializeAsString() == inventory.SerializeAsString()) co_return Status();
  co_return co_await context.mirror.commit({.writes = {make_put(stored.key, inventory)}});
}

Status validate_inventory(const pb::HostInventory& inventory, const PeerIdentity& peer) {
  if (inventory.host() != peer.name) {
    return make_error(ErrorCode::kPermissionDenied, "the certificate of name={} cannot register host={:?}", peer.name,
                      inventory.host());
  }
  if (inventory.volumes_size() > kMaximumVolumesPerHost) {
    return make_error(ErrorCode::kLimitExceeded, "volume_count={} exceeds the limit of {} per host",
                      inventory.volumes_size(), kMaximumVolumesPerHost);
  }
  for (const auto& volume : inventory.volumes()) RETURN_IF_ERROR(validate_name("volume", volume.name()));
  return validate_name("host", inventory.host());
}

// Grants would queue behind relayed batches on the sequencer's network interface, and every write waits for its grant.
// `sequencer_addresses` is by the number of the group's hosts. A host in many groups keeps three quarters of the
// relays.
void omit_relays(const std::multimap<size_t, std::string, std::greater<>>& sequencer_addresses,
                 pb::RegisterHost::Reply& reply) {
  auto& addresses = *reply.mutable_relay_addresses();
  const int minimum_count = std::max(kMinimumRelayCount, addresses.size() * 3 / 4);
  for (const auto& [host_count, sequencer_address] : sequencer_addresses) {
    if (host_count == 1 || addresses.size() <= minimum_count) return;
    const auto address = std::ranges::find(addresses, sequencer_address);
    if (address != addresses.end()) addresses.erase(address);
  }
}

// Returns the address of the group's coordinator.
std::string add_group(const ApplianceContext& context, const pb::GroupSpec& spec, pb::RegisterHost::Reply& reply) {
  auto& group = *reply.add_groups();
  group.set_name(spec.name());
  group.set_id(spec.id());
  const std::string coordinator = context.router.find_coordinator(Site::kSource, spec.name());
  group.set_coordinator_address(
      context.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + coordinator)->address());
  return group.coordinator_address();
}

void add_release(const pb::GroupSpec& spec, const std::string& host, uint64_t lost_revision,
                 pb::RegisterHost::Reply& reply) {
  // Revision 0 is a placeholder for a specification that has not arrived from the recovery site.
  if (spec.revision() == 0) return;
  reply.add_released_group_ids(spec.id());
  pb::RegisterHost::Reply::Release& release = *reply.add_releases();
  release.set_group_id(spec.id());
  release.set_spec_revision(std::max(spec.revision(), lost_revision));
  *release.mutable_foreign_stream_ids() = list_foreign_stream_ids(spec, host);
}

// Both sites give the name of `group` to another one. If both have lost their etcd, neither has its tombstone.
Task<bool> is_replaced(ApplianceContext& context, pb::RegisterHost::Reply::Group group) {
  const auto spec = context.mirror.get_value<pb::GroupSpec>(kGroupPrefix + group.name());
  if (!spec.exists() || spec->id() == group.id()) co_return false;
  co_return co_await confirm_group_id(context, group.name(), spec->id());
}

// A source etcd that was replaced lacks the tombstones of its predecessor.
std::set<uint64_t> list_deleted_group_ids(const ApplianceContext& context) {
  const auto& remote_ids = context.router.get_remote_directory().deleted_group_ids();
  std::set<uint64_t> group_ids(remote_ids.begin(), remote_ids.end());
  for (const auto& spec : context.mirror.list_values<pb::GroupSpec>(kDeletedGroupPrefix)) group_ids.insert(spec->id());
  return group_ids;
}

Task<std::set<uint64_t>> list_replaced_group_ids(ApplianceContext& context, pb::RegisterHost request) {
  std::set<uint64_t> group_ids;
  const std::set<uint64_t> deleted_group_ids = list_deleted_group_ids(context);
  for (const auto& group : request.unlisted_groups()) {
    if (deleted_group_ids.contains(group.id())) continue;
    if (co_await is_replaced(context, group)) group_ids.insert(group.id());
  }
  co_return group_ids;
}

// If the recovery site lacks the revision that the host has applied too, as after a restore of both sites, no later
// specification will list the host. Then this adds that revision to `lost_revisions`, by group id.
Task<Status> check_applied_revision(ApplianceContext& context, pb::RegisterHost::Reply::Group group,
                                    std::map<uint64_t, uint64_t>& lost_revisions) {
  const auto spec = context.mirror.get_value<pb::GroupSpec>(kGroupPrefix + group.name());
  if (spec->id() != group.id() || spec->revision() >= group.minimum_spec_revision()) co_return Status();
  pb::GetGroupSpec query;
  query.set_group(group.name());
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await context.router.get_site_route(Site::kRecovery).call(query, kSpecQueryTimeout));
  if (reply.spec().id() == group.id() && reply.spec().revision() == spec->revision())
    lost_revisions[group.id()] = group.minimum_spec_revision();
  co_return Status();
}

Task<std::map<uint64_t, uint64_t>> list_lost_revisions(ApplianceContext& context, pb::RegisterHost request) {
  std::map<uint64_t, uint64_t> lost_revisions;
  std::vector<Task<Status>> checks;
  for (const auto& group : request.unlisted_groups())
    checks.push_back(check_applied_revision(context, group, lost_revisions));
  co_await wait_for_all(std::move(checks));
  co_return lost_revisions;
}

pb::RegisterHost::Reply build_directory(const ApplianceContext& context, HostGroupIndex& index, const std::string& host,
                                        const pb::RegisterHost& request, std::set<uint64_t> replaced_group_ids,
                                        const std::map<uint64_t, uint64_t>& lost_revisions) {
  pb::RegisterHost::Reply reply;
  for (const auto& record : context.membership.list_available_appliances()) {
    if (!record.is_stopping()) reply.add_relay_addresses(record.address());
  }
  if (reply.relay_addresses().empty()) reply.add_relay_addresses(context.config.address);
  std::set<uint64_t> deleted_group_ids = list_deleted_group_ids(context);
  deleted_group_ids.merge(replaced_group_ids);
  HostGroupIndex::Groups groups = index.list_groups(host);
  for (const auto& group : request.unlisted_groups()) {
    if (context.mirror.get_value<pb::GroupSpec>(kGroupPrefix + group.name())->id() == group.id())
      groups.try_emplace(group.name());
  }
  std::multimap<size_t, std::string, std::greater<>> sequencer_addresses;
  for (const auto& [name, group] : groups) {
    const auto spec = context.mirror.get_value<pb::GroupSpec>(kGroupPrefix + name);
    if (deleted_group_ids.contains(spec->id())) continue;
    if (group.is_member) {
      sequencer_addresses.emplace(group.host_count, add_group(context, *spec, reply));
    } else {
      const auto lost = lost_revisions.find(spec->id());
      add_release(*spec, host, lost == lost_revisions.end() ? 0 : lost->second, reply);
    }
  }
  omit_relays(sequencer_addresses, reply);
  reply.mutable_released_group_ids()->Add(deleted_group_ids.begin(), deleted_group_ids.end());
  reply.set_inventory_request_revision(context.mirror.get_key_revision(kInventoryRequestPrefix + host));
  const auto inventory = context.mirror.get_value<pb::HostInventory>(kInventoryPrefix + host);
  for (const auto& volume : inventory->volumes()) {
    if (volume.remote_run_id() == 0) continue;
    pb::HostInventory::Volume& served = *reply.add_remotely_served_volumes();
    served.set_name(volume.name());
    served.set_remote_run_id(volume.remote_run_id());
  }
  reply.set_may_lack_groups(!index.is_complete());
  uint64_t version = 0;
  std::memcpy(&version, compute_content_hash(to_bytes(reply.SerializeAsString())).data(), sizeof version);
  reply.set_version(version);
  return reply;
}

// Returns whether a group, its leader or an inventory request changed within `timeout`.
Task<bool> wait_for_directory_change(ApplianceContext& context, Duration timeout) {
  const auto get_versions = [&] {
    return std::tuple(context.mirror.get_prefix_version(kGroupPrefix), context.mirror.get_prefix_version(kLeaderPrefix),
                      context.mirror.get_prefix_version(kInventoryRequestPrefix));
  };
  const auto versions = get_versions();
  co_return co_await wait_until(context.runtime, context.mirror.get_change_signal(), timeout,
                                [&] { return get_versions() != versions; });
}

Task<bool> wait_for_membership_change(ApplianceContext& context) {
  co_await context.membership.get_change_signal().wait();
  co_return true;
}

Task<ReplyResult<pb::RegisterHost>> register_host(ApplianceContext& context, std::shared_ptr<HostGroupIndex> index,
                                                  pb::RegisterHost request, CallContext& call) {
  CO_RETURN_IF_ERROR(validate_inventory(request.inventory(), call.peer));
  context.membership.note_host_request();
  if (!context.mirror.is_loaded()) {
    co_return make_error(ErrorCode::kUnavailable, "appliance={} has not reached etcd yet", context.config.name);
  }
  // The listing may name a deposed coordinator, so a host that has one keeps it and asks another appliance.
  if (!context.mirror.is_current() && request.known_version() != 0) {
    co_return make_error(ErrorCode::kUnavailable, "appliance={} has lost contact with etcd", context.config.name);
  }
  CO_RETURN_IF_ERROR(co_await store_inventory(context, request.inventory()));
  // A replaced etcd has no attachment of a removed host. A current specification without the host releases it too.
  if (!request.unlisted_groups().empty() && !co_await context.mirror.synchronize()) request.clear_unlisted_groups();
  const MonotonicTime deadline =
      context.runtime.get_monotonic_time() +
      get_time_until_tick(context.runtime, std::min(Duration(request.hold_us()), kMaximumHold));
  const std::set<uint64_t> replaced_group_ids = co_await list_replaced_group_ids(context, request);
  const std::map<uint64_t, uint64_t> lost_revisions = co_await list_lost_revisions(context, request);
  while (true) {
    pb::RegisterHost::Reply reply =
        build_directory(context, *index, call.peer.name, request, replaced_group_ids, lost_revisions);
    const Duration remaining = deadline - context.runtime.get_monotonic_time();
    if (reply.version() != request.known_version() || remaining <= 0us) co_return reply;
    if (!co_await wait_for_first(wait_for_directory_change(context, remaining), wait_for_membership_change(context))) {
      co_return reply;
    }
  }
}

// A stored inventory can be from before a disk was enlarged or replaced.
Task<Status> refresh_inventory(ApplianceContext& context, std::string host) {
  ControlMirror& mirror = context.mirror;
  if (!mirror.get_value<pb::HostInventory>(kInventoryPrefix + host).exists()) co_return Status();
  const std::string key = kInventoryRequestPrefix + host;
  Transaction transaction;
  transaction.writes.push_back({key, ""});
  CO_RETURN_IF_ERROR(co_await mirror.commit(std::move(transaction)));
  const int64_t revision = mirror.get_key_revision(key);
  const auto is_answered = [&] {
    const int64_t answered = mirror.get_value<pb::HostInventory>(kInventoryPrefix + host)->request_revision();
    return answered >= revision && answered <= mirror.get_key_revision(key);
  };
  if (co_await wait_until(context.runtime, mirror.get_change_signal(), kInventoryTimeout, is_answered))
    co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "host={} has not reported its present volumes within timeout_ms={}; start its splitter", host,
                       kInventoryTimeout / 1ms);
}

Task<ReplyResult<pb::ListHostInventories>> list_inventories(ApplianceContext& context, pb::ListHostInventories request,
                                                            CallContext& /*call*/) {
  CO_RETURN_IF_ERROR(co_await context.mirror.synchronize());
  std::vector<Task<Status>> refreshes;
  for (const std::string& host : request.hosts()) refreshes.push_back(refresh_inventory(context, host));
  CO_RETURN_IF_ERROR(co_await run_all(std::move(refreshes)));
  pb::ListHostInventories::Reply reply;
  for (const auto& inventory : context.mirror.list_values<pb::HostInventory>(kInventoryPrefix)) {
    *reply.add_inventories() = *inventory;
  }
  co_return reply;
}

Task<Result<Json>> list_hosts(ApplianceContext& context, AdminRequest /*request*/) {
  std::map<std::pair<std::string, std::string>, std::string> groups;
  for (const auto& spec : context.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    for (const pb::StreamSpec& stream : spec->streams()) {
      for (const pb::VolumeSpec& volume : stream.volumes()) {
        if (is_active(stream) && is_active(volume)) groups[{stream.host(), volume.name()}] = spec->name();
      }
    }
  }
  Json hosts = Json::array();
  for (const auto& inventory : context.mirror.list_values<pb::HostInventory>(kInventoryPrefix)) {
    Json volumes = Json::array();
    for (const auto& volume : inventory->volumes()) {
      const auto group = groups.find({inventory->host(), volume.name()});
      volumes.push_back({{"name", volume.name()},
                         {"size_bytes", volume.size_bytes()},
                         {"group", group == groups.end() ? Json() : Json(group->second)}});
      if (!volume.problem().empty()) volumes.back()["problem"] = volume.problem();
    }
    hosts.push_back({{"name", inventory->host()}, {"volumes", volumes}});
    hosts.back().update(describe_version(inventory->version()));
  }
  co_return Json{{"hosts", hosts}};
}

}  // namespace

void add_host_registry(ApplianceContext& context) {
  context.dispatcher.add_handler<pb::RegisterHost>(
      Access::kNodes, std::bind_front(register_host, std::ref(context), std::make_shared<HostGroupIndex>(context)));
  context.dispatcher.add_handler<pb::ListHostInventories>(Access::kAppliances,
                                                          std::bind_front(list_inventories, std::ref(context)));
  context.admin.add_handler("host.accept", std::bind_front(accept_machine, std::ref(context)));
  context.admin.add_handler("host.list", std::bind_front(list_hosts, std::ref(context)));
}

}  // namespace tidemark
