#include "recovery/exports/connection_fencer.h"

#include "base/log.h"
#include "base/run_all.h"
#include "nbd/client_connection.h"

namespace tidemark {
namespace {

// An appliance's connections are revoked after this long without a reply, or earlier if it fails the failure detector.
constexpr Duration kRevocationTimeout = 4s;
constexpr Duration kDrainHold = 2s;
constexpr Duration kDeadApplianceTimeout = 250ms;
constexpr Duration kConnectionFencerRetryDelay = 20ms;
constexpr Duration kRemovalInterval = 30s;
// The high bits of a connection identifier are the view.
constexpr int kConnectionCounterBits = 32;

Attachment get_attachment(const pb::ExportConnection& connection) {
  return {connection.attachment_id(), connection.attachment_sequence()};
}

}  // namespace

Result<const ConnectionTable::Entry*> find_connection(const ConnectionTable& table, uint64_t connection_id) {
  const auto entry = table.get_entries().find(connection_id);
  if (entry != table.get_entries().end()) return &entry->second;
  return make_error(ErrorCode::kConflict, "connection_id={:x} is revoked", connection_id);
}

ConnectionFencer::ConnectionFencer(const RecordedStream& stream, const ConnectionTable& table, Replicator& replicator)
    : stream_(stream),
      table_(table),
      replicator_(replicator),
      last_connection_id_(replicator.get_view() << kConnectionCounterBits) {
  tasks_.spawn(remove_ended_connections_periodically());
}

Task<Result<uint64_t>> ConnectionFencer::register_connection(pb::ExportConnection connection) {
  pb::ConnectionChange change;
  change.set_connection_id(++last_connection_id_);
  const bool is_superseded = std::ranges::any_of(table_.get_entries(), [&](const auto& entry) {
    const pb::ExportConnection& other = entry.second.connection;
    return other.export_name() == connection.export_name() &&
           get_attachment(other).supersedes(get_attachment(connection));
  });
  *change.mutable_registration() = std::move(connection);
  if (!is_superseded) replicator_.change_connections(change);
  CO_RETURN_IF_ERROR(co_await replicator_.confirm_view());
  co_return change.connection_id();
}

Task<Status> ConnectionFencer::fence_earlier_connections(uint64_t connection_id) {
  CO_ASSIGN_OR_RETURN(const ConnectionTable::Entry* const writer, find_connection(table_, connection_id));
  const pb::ExportConnection writer_connection = writer->connection;
  ConnectionGroups groups;
  std::vector<uint64_t> superseded_ids;
  for (const auto& [other_id, entry] : table_.get_entries()) {
    const pb::ExportConnection& other = entry.connection;
    if (other.export_name() != writer->connection.export_name()) continue;
    // A repeated registration leaves an unused entry, through which a closed connection would wait for itself.
    const bool is_duplicate = other_id != connection_id && other.handle() == writer->connection.handle() &&
                              other.incarnation() == writer->connection.incarnation();
    if (is_duplicate || get_attachment(writer->connection).supersedes(get_attachment(other))) {
      superseded_ids.push_back(other_id);
    } else if (std::pair(other.parent_connection_id(), other_id) <
               std::pair(writer_connection.parent_connection_id(), connection_id)) {
      groups[{other.appliance(), other.incarnation()}].push_back(other_id);
    }
  }
  for (const uint64_t superseded_id : superseded_ids) remove_connection(superseded_id);
  std::vector<Task<Status>> drains;
  for (const auto& group : groups) drains.push_back(drain_or_revoke_connections(group, writer_connection));
  CO_RETURN_IF_ERROR(co_await run_all(std::move(drains)));
  // Writes that the primary has already admitted need no wait, because it applies writes in the order of admission.
  co_return co_await replicator_.confirm_view();
}

Task<Status> ConnectionFencer::drain_or_revoke_connections(ConnectionGroups::value_type group,
                                                           pb::ExportConnection writer) {
  const std::string& appliance = group.first.first;
  const MonotonicTime deadline = stream_.get_time() + kRevocationTimeout;
  while (true) {
    const Result<bool> is_drained =
        co_await wait_for_first(drain_connections(group, writer), wait_for_appliance_failure(appliance));
    if (is_drained && *is_drained) co_return Status();
    if (is_drained) co_return make_error(ErrorCode::kUnavailable, "appliance={} is draining a connection", appliance);
    if (stream_.get_time() >= deadline || !stream_.appliance.router.is_reachable(appliance)) break;
    co_await sleep_for(stream_.runtime, kConnectionFencerRetryDelay);
  }
  TIDEMARK_PROBE("copy_connection_revoked");
  spdlog::info("connections_revoked stream={} appliance={} connection_count={}", format_id(stream_.identity.stream_id),
               appliance, group.second.size());
  for (const uint64_t connection_id : group.second) remove_connection(connection_id);
  co_return Status();
}

Task<Result<bool>> ConnectionFencer::wait_for_appliance_failure(std::string appliance) {
  // The failure detector may not have noticed yet that the appliance has returned.
  co_await sleep_for(stream_.runtime, kDeadApplianceTimeout);
  Membership& membership = stream_.appliance.membership;
  while (stream_.appliance.router.is_reachable(appliance)) {
    co_await wait_for_signal(stream_.runtime, membership.get_change_signal(), kDeadApplianceTimeout);
  }
  co_return make_error(ErrorCode::kUnavailable, "appliance={} is unreachable", appliance);
}

Task<Result<bool>> ConnectionFencer::drain_connections(ConnectionGroups::value_type group,
                                                       std::optional<pb::ExportConnection> writer) {
  pb::DrainConnections request;
  if (writer) *request.mutable_writer() = std::move(*writer);
  request.set_incarnation(group.first.second);
  request.set_hold_us(kDrainHold.count());
  std::map<uint64_t, uint64_t> handles;
  for (const uint64_t connection_id : group.second) {
    const auto entry = find_connection(table_, connection_id);
    if (entry) request.add_handles(handles[connection_id] = (*entry)->connection.handle());
  }
  CO_ASSIGN_OR_RETURN(const pb::DrainConnections::Reply reply,
                      co_await stream_.appliance.router.get_any_route(Site::kRecovery, group.first.first)
                          .call(request, kRevocationTimeout));
  const std::set<uint64_t> remaining_handles(reply.remaining_handles().begin(), reply.remaining_handles().end());
  for (const auto& [connection_id, handle] : handles) {
    if (!remaining_handles.contains(handle)) remove_connection(connection_id);
  }
  co_return reply.is_drained();
}

void ConnectionFencer::remove_connection(uint64_t connection_id) {
  pb::ConnectionChange change;
  change.set_connection_id(connection_id);
  change.set_is_removal(true);
  replicator_.change_connections(change);
}

Task<> ConnectionFencer::remove_ended_connections_periodically() {
  while (true) {
    co_await sleep_for(stream_.runtime, kRemovalInterval);
    ConnectionGroups groups;
    for (const auto& [connection_id, entry] : table_.get_entries())
      groups[{entry.connection.appliance(), entry.connection.incarnation()}].push_back(connection_id);
    for (const auto& group : groups) std::ignore = co_await drain_connections(group, std::nullopt);
  }
}

}  // namespace tidemark
