#include "coordinator/commands/exports.h"

#include <algorithm>

#include "control/image_record.h"
#include "nbd/export_request.h"
#include "nbd/nbd_uri.h"
#include "protocol/export_generation.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kPingTimeout = 1s;
constexpr Duration kPingRetryDelay = 50ms;

// Lists the volumes in the order of their identifiers, which is the order in which they were added.
Json describe_volumes(const StoredGroup& group, const std::set<StreamId>& stream_ids, const pb::ImageRecord* image,
                      const std::function<std::string(const pb::StreamSpec&, const std::string&)>& get_export_name) {
  const auto spec = group.store.get_spec();
  std::map<VolumeId, Json> entries;
  for (const pb::StreamSpec& stream : spec->streams()) {
    if (!stream_ids.contains(stream.id())) continue;
    const std::string primary = group.store.get_copy_set(stream.id())->primary();
    const auto appliance = group.appliance.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + primary);
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      const std::optional<uint64_t> size_bytes =
          image != nullptr ? get_volume_size(volume, *image) : get_volume_size(volume);
      if (!size_bytes) continue;
      entries[volume.id()] = {
          {"name", volume.name()},
          {"nbd_uri", format_nbd_uri(appliance->nbd_address(), get_export_name(stream, volume.name()))},
          {"host", stream.host()},
          {"size_bytes", *size_bytes},
          {"sector_bytes", std::max(volume.sector_bytes(), kDefaultSectorBytes)},
          {"appliance", primary}};
    }
  }
  Json volumes = Json::array();
  for (auto& [volume_id, entry] : entries) volumes.push_back(std::move(entry));
  return volumes;
}

// A client of a suspended appliance waits forever, and the failure detector needs half a second to notice one.
Task<bool> ping_primaries(StoredGroup& group, std::vector<StreamId> stream_ids) {
  std::set<std::string> primaries;
  for (const StreamId stream_id : stream_ids) primaries.insert(group.store.get_copy_set(stream_id)->primary());
  std::vector<Task<Result<pb::Ping::Reply>>> pings;
  pings.reserve(primaries.size());
  for (const std::string& primary : primaries) {
    pings.push_back(group.appliance.router.get_any_route(Site::kRecovery, primary).call(pb::Ping(), kPingTimeout));
  }
  const std::vector<Result<pb::Ping::Reply>> replies = co_await wait_for_all(std::move(pings));
  co_return std::ranges::all_of(replies, [](const auto& reply) { return reply.has_value(); });
}

}  // namespace

Json describe_image_volumes(const StoredGroup& group, const pb::ImageRecord& image) {
  return describe_volumes(group, {image.stream_ids().begin(), image.stream_ids().end()}, &image,
                          [&](const pb::StreamSpec& /*stream*/, const std::string& volume) {
                            return get_image_export_name(image.id(), volume);
                          });
}

Json describe_served_volumes(const StoredGroup& group) {
  const std::vector<StreamId> stream_ids = list_served_streams(*group.store.get_spec());
  return describe_volumes(group, {stream_ids.begin(), stream_ids.end()}, nullptr,
                          [&](const pb::StreamSpec& stream, const std::string& volume) {
                            // A client that reconnects to this URI after a later failover is refused.
                            return format_export_request({get_failover_export_name(group.get_name(), volume),
                                                          get_export_generation(*group.store.get_spec(), stream)});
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

Task<bool> wait_for_primaries(JournaledGroup& group, std::vector<StreamId> stream_ids, Duration timeout) {
  const MonotonicTime deadline = group.runtime.get_monotonic_time() + timeout;
  const auto are_served = [&] {
    return std::ranges::all_of(stream_ids, [&](StreamId stream_id) { return group.copies.is_served(stream_id); });
  };
  for (MonotonicTime now = deadline - timeout; now < deadline; now = group.runtime.get_monotonic_time()) {
    if (!co_await wait_until(group.runtime, group.changed, deadline - now, are_served)) break;
    if (co_await ping_primaries(group, stream_ids) && are_served()) co_return true;
    co_await sleep_for(group.runtime, kPingRetryDelay);
  }
  co_return false;
}

}  // namespace tidemark::coordinator
