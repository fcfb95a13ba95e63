#include "coordinator/workflows/host_replacement.h"

#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

Status check_replacement_volume(const ControlMirror& mirror, const pb::HostInventory& inventory,
                                const std::string& name) {
  const auto volume = std::ranges::find(inventory.volumes(), name, &pb::HostInventory::Volume::name);
  if (volume == inventory.volumes().end()) {
    return make_error(ErrorCode::kNotFound, "host={} has no volume={}; add it to that host's configuration",
                      inventory.host(), name);
  }
  if (!volume->problem().empty())
    return make_error(ErrorCode::kFailedPrecondition, "volume={} of host={}: {}", name, inventory.host(),
                      volume->problem());
  const auto is_match = [&name](const pb::VolumeSpec& other) { return is_active(other) && other.name() == name; };
  for (const auto& spec : mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    for (const pb::StreamSpec& stream : spec->streams()) {
      if (stream.host() != inventory.host() || std::ranges::none_of(stream.volumes(), is_match)) continue;
      return make_error(ErrorCode::kAlreadyExists, "volume={} of host={} is in group={}", name, stream.host(),
                        spec->name());
    }
  }
  return {};
}

Status check_replacement_host(const ControlMirror& mirror, const pb::GroupSpec& spec, const std::string& host,
                              const pb::HostInventory& inventory) {
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (stream.host() == inventory.host())
      return make_error(ErrorCode::kAlreadyExists, "host={} is in group={} already", stream.host(), spec.name());
  }
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (stream.host() != host || !is_active(stream)) continue;
    if (stream.is_excluded() || stream.is_joining()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "host={} has volumes that the failover has left out, so no failback can move them; remove "
                        "them from group={} first",
                        host, spec.name());
    }
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (is_active(volume)) RETURN_IF_ERROR(check_replacement_volume(mirror, inventory, volume.name()));
    }
  }
  return {};
}

// Returns whether a name has changed.
bool rename_hosts(google::protobuf::RepeatedPtrField<std::string>& hosts, const HostMappings& new_hosts) {
  bool has_changed = false;
  for (std::string& host : hosts) {
    if (!new_hosts.contains(host)) continue;
    host = new_hosts.at(host);
    has_changed = true;
  }
  return has_changed;
}

}  // namespace

Result<HostMappings> parse_host_mappings(const AdminRequest& request) {
  HostMappings mappings;
  HostSet other_hosts;
  for (const std::string& mapping : request.get_list_argument("hosts")) {
    const size_t separator = mapping.find('=');
    if (separator == std::string::npos)
      return make_error(ErrorCode::kInvalidArgument, "mapping={:?} is not of the form HOST=OTHER_HOST", mapping);
    const std::string host = mapping.substr(0, separator);
    const std::string other_host = mapping.substr(separator + 1);
    RETURN_IF_ERROR(validate_name("host", host));
    RETURN_IF_ERROR(validate_name("host", other_host));
    if (!mappings.emplace(host, other_host).second)
      return make_error(ErrorCode::kInvalidArgument, "host={} is mapped more than once", host);
    if (!other_hosts.insert(other_host).second)
      return make_error(ErrorCode::kInvalidArgument, "two hosts are mapped to host={}", other_host);
  }
  return mappings;
}

Task<Result<HostReplacement>> plan_host_replacement(StoredGroup& group, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const HostMappings mappings, parse_host_mappings(request));
  const HostSet hosts = list_active_hosts(*group.store.get_spec());
  HostReplacement replacement;
  std::vector<std::string> selectors;
  for (const auto& [host, new_host] : mappings) {
    if (hosts.contains(new_host) && (host == new_host || !hosts.contains(host))) continue;
    if (!hosts.contains(host))
      co_return make_error(ErrorCode::kNotFound, "host={} is not in group={}", host, group.get_name());
    replacement.new_hosts[host] = new_host;
    selectors.push_back(new_host);
  }
  if (selectors.empty()) co_return replacement;
  CO_ASSIGN_OR_RETURN(replacement.inventories, co_await fetch_inventories(group.appliance, std::move(selectors)));
  co_return replacement;
}

Status replace_hosts(StoredGroup& group, GroupDraft& draft, const HostReplacement& replacement) {
  const HostMappings& new_hosts = replacement.new_hosts;
  if (new_hosts.empty()) return {};
  if (draft.spec->pairing().is_standby()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "these are standby hosts of group={}; `standby add` replaces them", group.get_name());
  }
  for (const auto& [host, new_host] : new_hosts) {
    if (!replacement.inventories.contains(new_host))
      return make_error(ErrorCode::kNotFound, "host={} has not registered; start its splitter", new_host);
    RETURN_IF_ERROR(
        check_replacement_host(group.appliance.mirror, *draft.spec, host, replacement.inventories.at(new_host)));
  }
  pb::GroupSpec& spec = draft.spec.edit_value();
  spec.mutable_history()->set_replacement_generation(spec.generation());
  for (pb::StreamSpec& stream : *spec.mutable_streams()) {
    if (!new_hosts.contains(stream.host())) continue;
    // The mapping is rebuilt from StreamSpec::paired_host.
    if (spec.has_pairing()) spec.mutable_pairing()->mutable_paired_hosts()->erase(stream.host());
    stream.set_host(new_hosts.at(stream.host()));
  }
  pb::Retention& retention = draft.retention.edit_value();
  for (auto* pins : {retention.mutable_pins(), retention.mutable_archived_pins()}) {
    for (auto& pin : *pins) rename_hosts(*pin.mutable_excluded_hosts(), new_hosts);
  }
  if (draft.state->has_newer_points())
    rename_hosts(*draft.state.edit_value().mutable_newer_points()->mutable_omitted_hosts(), new_hosts);
  for (const auto& stored : group.store.list_bookmarks()) {
    if (pb::BookmarkRecord bookmark = *stored; rename_hosts(*bookmark.mutable_excluded_hosts(), new_hosts))
      draft.other_keys.writes.push_back(make_put(stored.key, bookmark));
  }
  order_volume_assignment(draft.other_keys, group.appliance.mirror);
  return {};
}

}  // namespace tidemark::coordinator
