#include "recovery/copy/recorded_stream.h"

#include "archive/archive_location.h"
#include "control/image_record.h"
#include "protocol/group_spec.h"

namespace tidemark {

Versioned<pb::GroupSpec> RecordedStream::get_group_spec() const {
  auto spec = appliance.mirror.get_value<pb::GroupSpec>(kGroupPrefix + identity.group);
  if (spec->id() == identity.group_id) return spec;
  return {spec.key, std::make_shared<const pb::GroupSpec>()};
}

Versioned<pb::CopySet> RecordedStream::get_copy_set() const {
  return tidemark::get_copy_set(appliance.mirror, identity.stream_id);
}

Versioned<pb::CopyProgress> RecordedStream::get_checkpoint() const {
  return appliance.mirror.get_value<pb::CopyProgress>(kCheckpointPrefix + format_id(identity.stream_id));
}

std::string RecordedStream::get_archive_url() const {
  const auto spec = get_group_spec();
  const std::string& url = spec->settings().archive().url();
  return url.empty() || find_stream(*spec, identity.stream_id) == nullptr ? "" : url;
}

pb::ArchiveLocation RecordedStream::get_archive_location() const {
  return get_archive_url().empty() ? pb::ArchiveLocation() : archive::get_own_location(*get_group_spec());
}

uint64_t RecordedStream::get_journal_share_bytes() const {
  const auto spec = get_group_spec();
  const uint64_t stream_count =
      std::ranges::count_if(spec->streams(), [](const auto& stream) { return is_active(stream); });
  return spec->settings().journal_size_bytes() / std::max<uint64_t>(stream_count, 1);
}

std::vector<std::string> RecordedStream::list_placement() const {
  const auto spec = get_group_spec();
  const pb::StreamSpec* stream = find_stream(*spec, get_specified_stream_id());
  if (stream == nullptr) return {};
  return {stream->appliances().begin(), stream->appliances().end()};
}

std::string RecordedStream::get_specified_standby(const std::string& missing_member) const {
  const auto spec = get_group_spec();
  const pb::StreamSpec* stream = find_stream(*spec, get_specified_stream_id());
  return stream == nullptr ? "" : get_member_standby(*stream, missing_member);
}

bool RecordedStream::is_declared_lost(const std::string& appliance_name) const {
  return tidemark::is_declared_lost(appliance.mirror, identity.stream_id, appliance_name);
}

void RecordedStream::add_lost_key_deletions(Transaction& transaction) const {
  for (const std::string& key : appliance.mirror.list_keys(get_lost_copy_key(identity.stream_id, ""))) {
    transaction.writes.push_back(make_delete(key));
    transaction.writes.push_back(make_delete(kHolderPrefix + key.substr(kLostCopyPrefix.size())));
  }
}

Result<Gsn> RecordedStream::find_image_gsn(const std::string& image_id) const {
  const auto image = appliance.mirror.get_value<pb::ImageRecord>(kImagePrefix + image_id);
  if (!is_image_open(image)) {
    return make_error(ErrorCode::kUnavailable, "image={} is not open on appliance={}", image_id, get_appliance_name());
  }
  return get_image_gsn(*image, get_specified_stream_id());
}

RpcCaller& RecordedStream::get_route(const std::string& appliance_name, ChannelClass channel_class,
                                     uint64_t connection_offset) const {
  if (channel_class != ChannelClass::kBulk)
    return appliance.router.get_appliance_route(Site::kRecovery, appliance_name);
  const auto connection_index = static_cast<uint32_t>((identity.stream_id + connection_offset) % kBulkConnectionCount);
  return appliance.router.get_appliance_route(Site::kRecovery, appliance_name, channel_class, connection_index);
}

RpcCaller& RecordedStream::get_small_batch_route(const std::string& appliance_name) const {
  constexpr uint32_t kConnectionIndex = 2;  // Index 1 carries forwarded NBD requests.
  return appliance.router.get_appliance_route(Site::kRecovery, appliance_name, ChannelClass::kControl,
                                              kConnectionIndex);
}

RpcCaller& RecordedStream::get_transfer_route(const std::string& appliance_name, uint32_t connection_offset) const {
  const uint32_t connection_index = kBulkConnectionCount + connection_offset;
  return appliance.router.get_appliance_route(Site::kRecovery, appliance_name, ChannelClass::kBulk, connection_index);
}

void RecordedStream::record_event(std::string kind, const std::string& message) const {
  const std::string image = identity.child ? " image=" + identity.child->image_id : "";
  appliance.events.record_event(identity.group, std::move(kind),
                                fmt::format("stream={}{}: {}", format_id(get_specified_stream_id()), image, message));
}

RpcCaller& get_bulk_route(ApplianceContext& context, const std::string& appliance_name, StreamId stream_id) {
  return context.router.get_any_route(Site::kRecovery, appliance_name, ChannelClass::kBulk,
                                      static_cast<uint32_t>(stream_id % kBulkConnectionCount));
}

bool is_served_at_recovery_site(const pb::GroupSpec& spec, StreamId stream_id) {
  if (spec.serving_site() != pb::SERVING_SITE_RECOVERY) return false;
  const pb::StreamSpec* stream = find_stream(spec, stream_id);
  return stream != nullptr && is_active(*stream) && !stream->is_excluded() && !stream->is_joining();
}

}  // namespace tidemark
