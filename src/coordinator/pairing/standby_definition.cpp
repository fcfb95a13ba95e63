#include "coordinator/pairing/standby_definition.h"

#include <google/protobuf/util/message_differencer.h>

#include "coordinator/pairing/follow_targets.h"
#include "coordinator/pairing/roles.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

struct VolumeDefinition {
  std::string standby_host;
  uint64_t size_bytes = 0;
  uint32_t sector_bytes = 0;
  StreamId origin_stream_id = 0;
};

using VolumeDefinitions = std::map<std::string, VolumeDefinition>;

// `get_host` returns a stream's standby host.
VolumeDefinitions list_definitions(const pb::GroupSpec& spec, const std::string& (pb::StreamSpec::*get_host)() const) {
  VolumeDefinitions definitions;
  for (const pb::StreamSpec* stream : list_followed_streams(spec)) {
    const std::string& host = (stream->*get_host)();
    for (const pb::VolumeSpec& volume : stream->volumes()) {
      if (is_active(volume) && !host.empty())
        definitions[volume.name()] = {host, *get_volume_size(volume), volume.sector_bytes(),
                                      get_origin_stream_id(*stream, volume)};
    }
  }
  return definitions;
}

VolumeDefinitions list_expected_volumes(const pb::GroupSpec& active) {
  return list_definitions(active, &pb::StreamSpec::paired_host);
}

// Returns HOST:VOLUME for each volume that `standby` must add.
std::vector<std::string> list_missing_selectors(const pb::GroupSpec& active, const pb::GroupSpec& standby) {
  VolumeDefinitions actual = list_definitions(standby, &pb::StreamSpec::host);
  std::vector<std::string> selectors;
  for (const auto& [name, expected] : list_expected_volumes(active)) {
    if (actual[name].standby_host != expected.standby_host) selectors.push_back(expected.standby_host + ":" + name);
  }
  return selectors;
}

void copy_paired_hosts(const pb::GroupSpec& active, pb::GroupSpec& standby) {
  pb::Pairing& pairing = *standby.mutable_pairing();
  pairing.clear_paired_hosts();
  for (const pb::StreamSpec* stream : list_followed_streams(active)) {
    if (!stream->paired_host().empty()) (*pairing.mutable_paired_hosts())[stream->paired_host()] = stream->host();
  }
}

void update_stream(pb::StreamSpec& stream, const VolumeDefinitions& expected_volumes, Point boundary) {
  for (pb::VolumeSpec& volume : *stream.mutable_volumes()) {
    if (!is_active(volume)) continue;
    const auto expected = expected_volumes.find(volume.name());
    if (expected == expected_volumes.end() || expected->second.standby_host != stream.host() ||
        expected->second.origin_stream_id != get_origin_stream_id(stream, volume)) {
      *volume.mutable_removed_after() = *volume.mutable_salvaged_until() = to_proto(boundary.gsn);
    } else if (expected->second.size_bytes > *get_volume_size(volume)) {
      if (from_proto(volume.sizes().rbegin()->after()) != boundary.gsn)
        *volume.add_sizes()->mutable_after() = to_proto(boundary.gsn);
      volume.mutable_sizes()->rbegin()->set_bytes(expected->second.size_bytes);
    }
  }
  if (std::ranges::any_of(stream.volumes(), [](const auto& volume) { return is_active(volume); })) return;
  *stream.mutable_retired_after() = to_proto(boundary.gsn);
  stream.set_retired_after_time_us(to_microseconds(boundary.time));
}

bool needs_definition(ReplicatedGroup& group, const PairedDirection& paired, const pb::GroupSpec& active) {
  const RoleFacts facts = collect_role_facts(group, paired);
  return facts.is_standby && !facts.is_activated && !facts.has_takeover && !facts.has_workflow &&
         facts.serving_site == pb::SERVING_SITE_SOURCE && facts.paired_active_epoch == facts.epoch - 1 &&
         active.revision() > group.store.get_state()->pair().copied_spec_revision();
}

// The demoted direction's specification stays as it was at the switchover until this one offers a point.
bool may_have_missed_removal(JournaledGroup& group, const PairedDirection& paired) {
  const GroupSnapshot snapshot = group.get_snapshot();
  const pb::GroupSpec& demoted = paired.spec;
  return paired.state && !snapshot.spec.pairing().is_standby() && demoted.pairing().is_standby() &&
         demoted.serving_site() == pb::SERVING_SITE_NONE &&
         get_pair_epoch(demoted) == get_pair_epoch(snapshot.spec) + 1 &&
         snapshot.points.list_unknown_streams().empty() && !find_current_point(snapshot);
}

// A host refuses a volume that the activation's cut lacks, so the group offers no point until it is removed here too.
void apply_missed_removals(ReplicatedGroup& group, const PairedDirection& paired, GroupDraft& draft) {
  if (!may_have_missed_removal(group, paired)) return;
  const VolumeDefinitions expected_volumes = list_expected_volumes(paired.spec);
  const Point boundary{get_generation_boundary(draft.spec->generation()),
                       group.copies.get_points().find_latest_point().value_or(Point{}).time};
  pb::GroupSpec spec = *draft.spec;
  for (pb::StreamSpec& stream : *spec.mutable_streams()) {
    if (is_required_at(stream, get_next_gsn(boundary.gsn)) && is_stream_refused(group.source, stream.id()))
      update_stream(stream, expected_volumes, boundary);
  }
  if (!google::protobuf::util::MessageDifferencer::Equals(spec, *draft.spec)) draft.spec.edit_value() = std::move(spec);
}

}  // namespace

bool assign_paired_hosts(pb::GroupSpec& spec) {
  auto& paired_hosts = *spec.mutable_pairing()->mutable_paired_hosts();
  bool has_changed = false;
  for (pb::StreamSpec& stream : *spec.mutable_streams()) {
    if (!paired_hosts.contains(stream.host())) {
      if (stream.paired_host().empty() || !is_active(stream)) continue;
      paired_hosts[stream.host()] = stream.paired_host();
      has_changed = true;
    } else if (paired_hosts.at(stream.host()) != stream.paired_host()) {
      stream.set_paired_host(paired_hosts.at(stream.host()));
      has_changed = true;
    }
  }
  return has_changed;
}

HostSet list_hosts_without_standby(const pb::GroupSpec& active) {
  HostSet hosts;
  for (const pb::StreamSpec* stream : list_followed_streams(active)) {
    if (stream->paired_host().empty()) hosts.insert(stream->host());
  }
  return hosts;
}

std::set<std::string> list_differing_volumes(const pb::GroupSpec& active, const pb::GroupSpec& standby) {
  VolumeDefinitions actual = list_definitions(standby, &pb::StreamSpec::host);
  std::set<std::string> names;
  for (const auto& [name, expected] : list_expected_volumes(active)) {
    if (actual[name].standby_host != expected.standby_host || actual[name].size_bytes < expected.size_bytes ||
        actual[name].origin_stream_id != expected.origin_stream_id)
      names.insert(name);
  }
  return names;
}

std::set<std::string> list_removed_volumes(const pb::GroupSpec& active, const pb::GroupSpec& standby) {
  const VolumeDefinitions expected_volumes = list_expected_volumes(active);
  std::set<std::string> names;
  for (const auto& [name, definition] : list_definitions(standby, &pb::StreamSpec::host)) {
    if (!expected_volumes.contains(name)) names.insert(name);
  }
  return names;
}

Task<Result<HostInventories>> prepare_definition(ApplianceContext& appliance, pb::GroupSpec active,
                                                 pb::GroupSpec standby) {
  const std::vector<std::string> selectors = list_missing_selectors(active, standby);
  if (selectors.empty()) co_return HostInventories();
  CO_ASSIGN_OR_RETURN(HostInventories inventories, co_await fetch_inventories(appliance, selectors, active.name()));
  // A standby's file may still have to grow, and its device may be larger.
  const VolumeDefinitions expected_volumes = list_expected_volumes(active);
  for (auto& [host, inventory] : inventories) {
    for (pb::HostInventory::Volume& volume : *inventory.mutable_volumes()) {
      const auto expected = expected_volumes.find(volume.name());
      if (expected == expected_volumes.end()) continue;
      volume.set_size_bytes(expected->second.size_bytes);
      volume.set_sector_bytes(expected->second.sector_bytes);
    }
  }
  co_return inventories;
}

Status copy_definition(const ApplianceContext& appliance, const pb::GroupSpec& active,
                       const HostInventories& inventories, WallTime newest_time, pb::GroupSpec& standby,
                       uint32_t& last_volume_id) {
  const Point boundary{get_generation_boundary(standby.generation()), newest_time};
  const std::vector<std::string> selectors = list_missing_selectors(active, standby);
  const VolumeDefinitions expected_volumes = list_expected_volumes(active);
  copy_paired_hosts(active, standby);
  for (pb::StreamSpec& stream : *standby.mutable_streams()) {
    if (is_active(stream))
      update_stream(stream, stream.is_joining() ? VolumeDefinitions() : expected_volumes, boundary);
  }
  const int first_index = standby.streams_size();
  if (!selectors.empty()) RETURN_IF_ERROR(add_streams(appliance, selectors, inventories, standby, last_volume_id));
  for (int index = first_index; index < standby.streams_size(); ++index) {
    for (pb::VolumeSpec& volume : *standby.mutable_streams(index)->mutable_volumes())
      volume.set_origin_stream_id(expected_volumes.at(volume.name()).origin_stream_id);
    if (first_index == 0) continue;
    *standby.mutable_streams(index)->mutable_required_after() = to_proto(boundary.gsn);
    standby.mutable_streams(index)->set_required_after_time_us(to_microseconds(boundary.time));
  }
  assign_paired_hosts(standby);
  return {};
}

Task<Status> follow_active_definition(ReplicatedGroup& group, const PairedDirection& paired) {
  if (may_have_missed_removal(group, paired)) {
    co_return co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
      apply_missed_removals(group, paired, draft);
      return {};
    });
  }
  if (!needs_definition(group, paired, paired.spec)) co_return Status();
  const pb::GroupSpec active = paired.spec;
  const auto standby = group.store.get_spec();
  CO_ASSIGN_OR_RETURN(const HostInventories inventories,
                      co_await prepare_definition(group.appliance, active, *standby));
  co_return co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    if (draft.spec->revision() != standby->revision() || !needs_definition(group, paired, active)) return {};
    pb::GroupSpec spec = *draft.spec;
    uint32_t last_volume_id = draft.state->last_volume_id();
    const WallTime newest_time = group.copies.get_points().find_newest_label().value_or(Point{}).time;
    RETURN_IF_ERROR(copy_definition(group.appliance, active, inventories, newest_time, spec, last_volume_id));
    if (spec.streams_size() != draft.spec->streams_size())
      order_volume_assignment(draft.other_keys, group.appliance.mirror);
    // A volume that replaces one of the same name is added by the next pass.
    if (list_differing_volumes(active, spec).empty())
      draft.state.edit_value().mutable_pair()->set_copied_spec_revision(active.revision());
    if (!google::protobuf::util::MessageDifferencer::Equals(spec, *draft.spec))
      draft.spec.edit_value() = std::move(spec);
    draft.state.edit_value().set_last_volume_id(last_volume_id);
    return {};
  });
}

}  // namespace tidemark::coordinator
