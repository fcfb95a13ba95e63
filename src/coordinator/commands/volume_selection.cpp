#include "coordinator/commands/volume_selection.h"

#include <algorithm>

#include "control/spec_query.pb.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/placement/copy_placement.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kRegistrationTimeout = 10s;
constexpr Duration kInventoryTimeout = 8s;
constexpr Duration kInventoryRetryDelay = 200ms;

using Volume = pb::HostInventory::Volume;
// Maps a host and a volume name to the group that protects the volume.
using VolumeOwners = std::map<std::pair<std::string, std::string>, std::string>;
using VolumesByHost = std::map<std::string, std::vector<Volume>>;

struct Selector {
  std::string host;
  std::optional<std::string> volume;
};

Result<Selector> parse_selector(const std::string& text) {
  const size_t separator = text.find(':');
  Selector selector{.host = text.substr(0, separator)};
  if (separator != std::string::npos) selector.volume = text.substr(separator + 1);
  RETURN_IF_ERROR(validate_name("host", selector.host));
  if (selector.volume) RETURN_IF_ERROR(validate_name("volume", *selector.volume));
  return selector;
}

void add_volume_owners(const pb::GroupSpec& spec, VolumeOwners& owners) {
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (is_active(volume)) owners[{stream.host(), volume.name()}] = spec.name();
    }
  }
}

// Returns the volumes of the groups that this site's etcd has lost, except those of `replaced_group`.
Task<Result<VolumeOwners>> fetch_lost_volume_owners(ApplianceContext& appliance, std::string replaced_group) {
  VolumeOwners owners;
  const auto groups = appliance.router.get_remote_directory().groups();
  for (const auto& group : groups) {
    if (group.name() == replaced_group || appliance.mirror.get_key_revision(kGroupPrefix + group.name()) != 0 ||
        appliance.mirror.get_key_revision(kDeletedGroupPrefix + format_id(group.id())) != 0)
      continue;
    pb::GetGroupSpec request;
    request.set_group(group.name());
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await appliance.router.get_site_route(Site::kSource).call(request, kInventoryTimeout));
    add_volume_owners(reply.spec(), owners);
  }
  co_return owners;
}

Task<Result<HostInventories>> fetch_registered_inventories(ApplianceContext& appliance, HostSet hosts,
                                                           std::string replaced_group) {
  pb::ListHostInventories request;
  request.mutable_hosts()->Add(hosts.begin(), hosts.end());
  auto reply = co_await appliance.router.get_site_route(Site::kSource).call(request, kInventoryTimeout);
  if (has_error_code(reply, ErrorCode::kFailedPrecondition)) co_return std::unexpected(reply.error());
  if (!reply) {
    co_return make_error(ErrorCode::kUnavailable, "the source site cannot list its hosts: {}", reply.error().message);
  }
  CO_ASSIGN_OR_RETURN(const VolumeOwners lost_owners,
                      co_await fetch_lost_volume_owners(appliance, std::move(replaced_group)));
  HostInventories inventories;
  for (pb::HostInventory& inventory : *reply->mutable_inventories()) {
    for (Volume& volume : *inventory.mutable_volumes()) {
      const auto owner = lost_owners.find({inventory.host(), volume.name()});
      if (owner == lost_owners.end()) continue;
      volume.set_problem(
          fmt::format("it is in group={}, which only the source site has; creating that group again and deleting it "
                      "releases the volume",
                      owner->second));
    }
    hosts.erase(inventory.host());
    inventories[inventory.host()] = inventory;
  }
  if (hosts.empty()) co_return inventories;
  co_return make_error(ErrorCode::kNotFound, "hosts={} have not registered; start their splitters and see `host list`",
                       format_names(hosts));
}

// `edited_spec` replaces its stored version, which can still have a volume that the same change removes.
VolumeOwners list_volume_owners(const ControlMirror& mirror, const pb::GroupSpec& edited_spec) {
  VolumeOwners owners;
  for (const auto& spec : mirror.list_values<pb::GroupSpec>(kGroupPrefix))
    add_volume_owners(spec->id() == edited_spec.id() ? edited_spec : *spec, owners);
  return owners;
}

Result<std::vector<Volume>> match_selector(const Selector& selector, const pb::HostInventory& inventory,
                                           const VolumeOwners& owners) {
  std::vector<Volume> volumes;
  for (const Volume& volume : inventory.volumes()) {
    if (selector.volume && volume.name() != *selector.volume) continue;
    const auto owner = owners.find({selector.host, volume.name()});
    if (owner == owners.end()) {
      volumes.push_back(volume);
    } else if (selector.volume) {
      return make_error(ErrorCode::kFailedPrecondition, "volume={} of host={} is already in group={}", volume.name(),
                        selector.host, owner->second);
    }
  }
  if (!volumes.empty()) return volumes;
  if (!selector.volume) {
    return make_error(ErrorCode::kFailedPrecondition, "host={} has no unprotected volume; see `host list`",
                      selector.host);
  }
  return make_error(ErrorCode::kNotFound, "host={} has no volume={}; add it to the splitter's configuration",
                    selector.host, *selector.volume);
}

Status check_volume_is_usable(const std::string& host, const Volume& volume) {
  RETURN_IF_ERROR(validate_name("volume", volume.name()));
  if (!volume.problem().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume={} of host={} cannot be protected: {}. Correct that, or name only the other volumes, as "
                      "HOST:VOLUME",
                      volume.name(), host, volume.problem());
  }
  if (volume.size_bytes() == 0 || volume.size_bytes() > kMaximumVolumeBytes) {
    return make_error(ErrorCode::kFailedPrecondition, "volume={} of host={} has size_bytes={}; the range is 1 to {}",
                      volume.name(), host, volume.size_bytes(), kMaximumVolumeBytes);
  }
  return {};
}

Result<VolumesByHost> select_volumes(const ControlMirror& mirror, const std::vector<std::string>& selectors,
                                     const HostInventories& inventories, const pb::GroupSpec& spec) {
  const VolumeOwners owners = list_volume_owners(mirror, spec);
  std::map<std::string, std::string> hosts_by_volume_name;
  for (const auto& [volume, owner] : owners) {
    if (owner == spec.name()) hosts_by_volume_name[volume.second] = volume.first;
  }
  VolumesByHost volumes_by_host;
  for (const std::string& text : selectors) {
    ASSIGN_OR_RETURN(const Selector selector, parse_selector(text));
    ASSIGN_OR_RETURN(const auto volumes, match_selector(selector, inventories.at(selector.host), owners));
    for (const Volume& volume : volumes) {
      RETURN_IF_ERROR(check_volume_is_usable(selector.host, volume));
      const auto [entry, is_new] = hosts_by_volume_name.emplace(volume.name(), selector.host);
      if (is_new) volumes_by_host[selector.host].push_back(volume);
      if (entry->second == selector.host) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "host={} and host={} both have a volume={}; volume names must be unique in a group",
                        entry->second, selector.host, volume.name());
    }
  }
  return volumes_by_host;
}

// Returns the result of divide_volumes for each host. Streams grow beyond kMaximumStreamBytes if there would otherwise
// be more than `stream_limit`.
std::map<std::string, std::vector<std::vector<size_t>>> divide_hosts(const VolumesByHost& volumes_by_host,
                                                                     size_t site_host_count, size_t appliance_count,
                                                                     size_t stream_limit) {
  for (uint64_t maximum_bytes = kMaximumStreamBytes;; maximum_bytes *= 2) {
    std::map<std::string, std::vector<std::vector<size_t>>> streams_by_host;
    size_t stream_count = 0;
    for (const auto& [host, volumes] : volumes_by_host) {
      std::vector<uint64_t> sizes;
      std::ranges::transform(volumes, std::back_inserter(sizes), &Volume::size_bytes);
      streams_by_host[host] =
          divide_volumes(sizes, choose_stream_count(volumes.size(), site_host_count, appliance_count), maximum_bytes);
      stream_count += streams_by_host[host].size();
    }
    if (stream_count <= stream_limit || maximum_bytes >= kMaximumVolumeBytes * kMaximumVolumeCount)
      return streams_by_host;
  }
}

Status check_group_size(const pb::GroupSpec& spec) {
  size_t volume_count = 0;
  for (const pb::StreamSpec& stream : spec.streams()) volume_count += stream.volumes_size();
  if (volume_count <= kMaximumVolumeCount && static_cast<size_t>(spec.streams_size()) <= kMaximumStreamCount) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "group={} would have volume_count={} and stream_count={}; the limits are {} and {}", spec.name(),
                    volume_count, spec.streams_size(), kMaximumVolumeCount, kMaximumStreamCount);
}

}  // namespace

Task<Result<HostInventories>> fetch_inventories(ApplianceContext& appliance, std::vector<std::string> selectors,
                                                std::string replaced_group) {
  if (selectors.empty())
    co_return make_error(ErrorCode::kInvalidArgument, "volumes is empty; name HOST or HOST:VOLUME");
  HostSet hosts;
  for (const std::string& text : selectors) {
    CO_ASSIGN_OR_RETURN(const Selector selector, parse_selector(text));
    hosts.insert(selector.host);
  }
  co_await wait_for_disk_capacities(appliance);
  const MonotonicTime deadline = appliance.runtime.get_monotonic_time() + kRegistrationTimeout;
  while (true) {
    Result<HostInventories> inventories = co_await fetch_registered_inventories(appliance, hosts, replaced_group);
    if (inventories || appliance.runtime.get_monotonic_time() >= deadline) co_return inventories;
    co_await sleep_for(appliance.runtime, kInventoryRetryDelay);
  }
}

Status add_streams(const ApplianceContext& appliance, const std::vector<std::string>& selectors,
                   const HostInventories& inventories, pb::GroupSpec& spec, uint32_t& last_volume_id) {
  ASSIGN_OR_RETURN(const VolumesByHost volumes_by_host, select_volumes(appliance.mirror, selectors, inventories, spec));
  const size_t appliance_count = appliance.membership.list_available_appliances().size();
  ASSIGN_OR_RETURN(Placement placement, create_placement(appliance, spec));
  const size_t stream_limit = kMaximumStreamCount - std::min<size_t>(kMaximumStreamCount, spec.streams_size());
  for (const auto& [host, streams] : divide_hosts(volumes_by_host, inventories.size(), appliance_count, stream_limit)) {
    const std::vector<Volume>& volumes = volumes_by_host.at(host);
    for (const std::vector<size_t>& volume_indexes : streams) {
      pb::StreamSpec& stream = *spec.add_streams();
      stream.set_id(appliance.runtime.generate_random());
      stream.set_host(host);
      for (const size_t index : volume_indexes) {
        pb::VolumeSpec& volume = *stream.add_volumes();
        volume.set_id(last_volume_id + static_cast<uint32_t>(index) + 1);
        volume.set_name(volumes[index].name());
        volume.add_sizes()->set_bytes(volumes[index].size_bytes());
        volume.set_sector_bytes(volumes[index].sector_bytes());
      }
      placement.add_copies(stream, spec.settings().journal_copies());
    }
    last_volume_id += static_cast<uint32_t>(volumes.size());
  }
  return check_group_size(spec);
}

void order_volume_assignment(Transaction& transaction, const ControlMirror& mirror) {
  transaction.conditions.push_back({kVolumeAssignmentKey, mirror.get_key_revision(kVolumeAssignmentKey)});
  transaction.writes.push_back({kVolumeAssignmentKey, ""});
}

std::string format_volume_selector(const Json& volume) {
  return volume.value("host", "") + ':' + volume.value("name", "");
}

std::map<std::string, StreamId> list_joining_volumes(const pb::GroupSpec& spec, const OfferedPoints& points) {
  const Gsn latest = points.find_latest_point().value_or(Point{kMaximumGsn}).gsn;
  std::map<std::string, StreamId> stream_ids;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (is_active(volume) && !is_required_at(stream, latest))
        stream_ids[stream.host() + ':' + volume.name()] = stream.id();
    }
  }
  return stream_ids;
}

Json describe_protected_volumes(const pb::GroupSpec& spec, int first_stream_index) {
  Json volumes = Json::array();
  for (int index = first_stream_index; index < spec.streams_size(); ++index) {
    for (const pb::VolumeSpec& volume : spec.streams(index).volumes()) {
      if (!is_active(volume)) continue;
      volumes.push_back(
          {{"name", volume.name()}, {"host", spec.streams(index).host()}, {"size_bytes", *get_volume_size(volume)}});
    }
  }
  return volumes;
}

}  // namespace tidemark::coordinator
