#include "coordinator/exports.h"

#include <algorithm>

#include "nbd/nbd_uri.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// Lists the volumes in the order of their identifiers, which is the order in which they were added.
Json describe_volumes(const GroupContext& group, const std::set<StreamId>& stream_ids, Gsn point,
                      const std::function<std::string(const std::string&)>& get_export_name) {
  const auto spec = group.store.get_spec();
  std::map<VolumeId, Json> entries;
  for (const pb::StreamSpec& stream : spec->streams()) {
    if (!stream_ids.contains(stream.id())) continue;
    const std::string primary = group.store.get_copy_set(stream.id())->primary();
    const auto appliance = group.appliance.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + primary);
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      const std::optional<uint64_t> size_bytes = get_volume_size(volume, point);
      if (!size_bytes) continue;
      entries[volume.id()] = {{"name", volume.name()},
                              {"nbd_uri", format_nbd_uri(appliance->nbd_address(), get_export_name(volume.name()))},
                              {"host", stream.host()},
                              {"size_bytes", *size_bytes},
                              {"appliance", primary}};
    }
  }
  Json volumes = Json::array();
  for (auto& [volume_id, entry] : entries) volumes.push_back(std::move(entry));
  return volumes;
}

}  // namespace

Json describe_image_volumes(const GroupContext& group, const pb::ImageRecord& image) {
  return describe_volumes(group, {image.stream_ids().begin(), image.stream_ids().end()},
                          from_proto(image.point().gsn()),
                          [&](const std::string& volume) { return get_image_export_name(image.id(), volume); });
}

Json describe_served_volumes(const GroupContext& group) {
  const std::vector<StreamId> stream_ids = list_served_streams(*group.store.get_spec());
  return describe_volumes(group, {stream_ids.begin(), stream_ids.end()}, kMaximumGsn, [&](const std::string& volume) {
    return get_failover_export_name(group.get_name(), volume);
  });
}

std::vector<StreamId> list_served_streams(const pb::GroupSpec& spec) {
  std::vector<StreamId> stream_ids;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (is_active(stream) && !stream.is_excluded()) stream_ids.push_back(stream.id());
  }
  return stream_ids;
}

std::vector<std::string> list_volumes_outside(const pb::GroupSpec& spec, const std::vector<StreamId>& stream_ids) {
  std::vector<std::string> names;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (!is_active(stream) || std::ranges::count(stream_ids, stream.id()) > 0) continue;
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (is_active(volume)) names.push_back(volume.name());
    }
  }
  return names;
}

Task<bool> wait_for_primaries(GroupContext& group, std::vector<StreamId> stream_ids, Duration timeout) {
  co_return co_await wait_until(group.runtime, group.changed, timeout, [&] {
    return std::ranges::all_of(stream_ids, [&](StreamId stream_id) { return group.copies.is_served(stream_id); });
  });
}

}  // namespace tidemark::coordinator
