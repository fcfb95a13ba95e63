#include "recovery/recovery_service.h"

#include "control/catalog/lost_groups.h"
#include "control/image_record.h"
#include "protocol/export_generation.h"
#include "recovery/catalog/site_recovery.h"
#include "recovery/request_handlers.h"

namespace tidemark {
namespace {

constexpr Duration kSynchronizationTimeout = 10s;
// How long a handshake waits for etcd if the mirror has the export, and while etcd has been silent for seconds.
constexpr Duration kConfirmationTimeout = 400ms;
constexpr Duration kOutageConfirmationTimeout = 20ms;
constexpr Duration kRecoveryServiceRetryDelay = 100ms;

// Appends the stream's volumes as `image` has them. It is null for failed-over volumes.
void append_targets(std::vector<ExportTarget>& targets, const pb::GroupSpec& spec, const pb::StreamSpec& stream,
                    const pb::ImageRecord* image) {
  const std::string image_id = image != nullptr ? image->id() : "";
  for (const pb::VolumeSpec& volume : stream.volumes()) {
    const std::optional<uint64_t> size_bytes =
        image != nullptr ? get_volume_size(volume, *image) : get_volume_size(volume);
    if (!size_bytes) continue;
    targets.push_back({.name = image_id.empty() ? get_failover_export_name(spec.name(), volume.name())
                                                : get_image_export_name(image_id, volume.name()),
                       .group = spec.name(),
                       .group_id = spec.id(),
                       .stream_id = stream.id(),
                       .volume_id = volume.id(),
                       .size_bytes = *size_bytes,
                       .image_id = image_id,
                       .restore_generation = image_id.empty() ? get_export_generation(spec, stream) : 0});
  }
}

Task<ReplyResult<pb::ListExportClients>> list_export_clients(const ConnectionRegistry& connections,
                                                             std::string appliance, pb::ListExportClients request) {
  pb::ListExportClients::Reply reply;
  for (const auto& connection : connections.list_open_connections()) {
    const auto is_prefix = [&](const std::string& prefix) { return connection.export_name.starts_with(prefix); };
    if (std::ranges::none_of(request.export_prefixes(), is_prefix)) continue;
    pb::ConnectedClient& client = *reply.add_clients();
    client.set_export_name(connection.export_name);
    client.set_node(appliance);
    client.set_description(connection.client_description);
  }
  co_return reply;
}

}  // namespace

RecoveryService::RecoveryService(ApplianceContext& context) : context_(context), copies_(context) {
  register_copy_handlers(context.dispatcher, copies_);
  add_catalog_recovery(context, copies_);
  context.dispatcher.add_handler<pb::DrainConnections>(
      Access::kAppliances,
      [this](pb::DrainConnections request, CallContext&) { return drain_connections(std::move(request)); });
  context.dispatcher.add_handler<pb::ListExportClients>(
      Access::kAppliances, [this](pb::ListExportClients request, CallContext&) {
        return list_export_clients(connections_, context_.config.name, std::move(request));
      });
}

Task<ReplyResult<pb::DrainConnections>> RecoveryService::drain_connections(pb::DrainConnections request) {
  std::vector<uint64_t> handles(request.handles().begin(), request.handles().end());
  if (request.incarnation() != context_.membership.get_incarnation()) handles.clear();
  if (request.has_writer() && request.writer().appliance() != context_.config.name) {
    // The writer's appliance would not notice when one of these is closed.
    connections_.revoke_writes(handles);
  } else if (request.has_writer()) {
    connections_.revoke_remote_writers(handles,
                                       {request.writer().attachment_id(), request.writer().attachment_sequence()});
  }
  const Duration hold = std::clamp<Duration>(Duration(request.hold_us()), 0us, kHandlerTimeout);
  const Status drained =
      co_await run_with_timeout(context_.runtime, hold, connections_.drain_closed_connections(handles));
  pb::DrainConnections::Reply reply;
  reply.set_is_drained(drained.has_value());
  for (const uint64_t handle : handles) {
    if (connections_.contains_connection(handle)) reply.add_remaining_handles(handle);
  }
  co_return reply;
}

std::vector<ExportTarget> RecoveryService::list_targets(const std::string& name) const {
  std::vector<ExportTarget> targets;
  for (const auto& spec : context_.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    if (!name.empty() && !name.starts_with(get_failover_export_name(spec->name(), ""))) continue;
    for (const pb::StreamSpec& stream : spec->streams()) {
      if (get_export_generation(*spec, stream) != 0) append_targets(targets, *spec, stream, nullptr);
    }
  }
  for (const auto& image : context_.mirror.list_values<pb::ImageRecord>(kImagePrefix)) {
    if (!is_image_open(image) || image->has_salvage()) continue;
    if (!name.empty() && !name.starts_with(get_image_export_name(image->id(), ""))) continue;
    const auto spec = context_.mirror.get_value<pb::GroupSpec>(kGroupPrefix + image->group());
    for (const StreamId stream_id : image->stream_ids()) {
      const pb::StreamSpec* stream = find_stream(*spec, stream_id);
      if (stream != nullptr) append_targets(targets, *spec, *stream, &*image);
    }
  }
  return targets;
}

std::optional<ExportTarget> RecoveryService::find_target(const std::string& name) const {
  for (ExportTarget& target : list_targets(name)) {
    if (target.name == name) return std::move(target);
  }
  return std::nullopt;
}

std::optional<ExportCatalog::ExportOwner> RecoveryService::find_export_owner(const std::string& name) {
  const std::optional<ExportTarget> target = find_target(name);
  if (!target) return std::nullopt;
  return ExportOwner{target->group,
                     context_.mirror.get_value<pb::ImageRecord>(kImagePrefix + target->image_id)->operator_name()};
}

std::vector<std::string> RecoveryService::list_exports() {
  std::vector<std::string> names;
  for (ExportTarget& target : list_targets("")) names.push_back(std::move(target.name));
  return names;
}

Task<Result<std::unique_ptr<BlockDevice>>> RecoveryService::open_export(std::string name) {
  // The client may come straight from the command that created or replaced the export, before the mirror has the
  // change. Without etcd, the exports that the mirror has are still served.
  const MonotonicTime deadline = context_.runtime.get_monotonic_time() + kSynchronizationTimeout;
  const Duration timeout = context_.mirror.is_current() ? kConfirmationTimeout : kOutageConfirmationTimeout;
  Status synchronized = co_await run_with_timeout(context_.runtime, timeout, context_.mirror.synchronize());
  while (!synchronized && !find_target(name)) {
    if (context_.runtime.get_monotonic_time() > deadline) co_return std::unexpected(synchronized.error());
    co_await sleep_for(context_.runtime, kRecoveryServiceRetryDelay);
    synchronized = co_await context_.mirror.synchronize();
  }
  if (!find_target(name)) {
    const std::vector<pb::CatalogLabel> lost_groups = co_await list_lost_groups(context_);
    for (const pb::CatalogLabel& label : lost_groups) {
      if (has_export(label, name))
        co_return std::unexpected(Error{ErrorCode::kUnavailable, describe_lost_group(label)});
    }
  }
  std::optional<ExportTarget> target = find_target(name);
  if (!target) {
    co_return make_error(ErrorCode::kNotFound,
                         "no such export; `tidemark image list` and `tidemark group status` print the current URIs");
  }
  target->may_be_outdated = !synchronized;
  co_return std::make_unique<ExportDevice>(copies_, connections_, unversioned_clients_, std::move(*target));
}

}  // namespace tidemark
