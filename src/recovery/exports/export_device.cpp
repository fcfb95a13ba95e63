#include "recovery/exports/export_device.h"

#include "base/log.h"
#include "base/object_bytes.h"
#include "protocol/export_generation.h"
#include "recovery/extent_list.h"

namespace tidemark {
namespace {

constexpr Duration kRetryDelay = 20ms;
constexpr Duration kRecordRetryDelay = 100ms;
// Charged for each forwarded request besides its payload, which also bounds their number.
constexpr uint64_t kForwardingOverheadBytes = 8 * kKibibyte;
// How long the handshake waits for a primary. After that, the first write registers the connection.
constexpr Duration kRegistrationTimeout = 1s;
// A remote connection cannot be registered later, because nothing would prove that it is still open.
constexpr Duration kRemoteRegistrationTimeout = 10s;
// How long a request waits for a primary before the client gets an I/O error. Production workloads wait longer.
constexpr Duration kImageRequestTimeout = 60s;
constexpr Duration kFailedOverRequestTimeout = 10min;

struct ForwardingReservation {
  Semaphore::Reservation memory;
  SlotTable::Slot slot;
};

Task<ForwardingReservation> reserve_memory(Semaphore& memory, uint64_t bytes) {
  co_return ForwardingReservation{.memory = co_await memory.acquire(bytes)};
}

// One request of each group proceeds even if the waiting requests of other groups hold all of `memory`.
Task<ForwardingReservation> reserve_group_slot(SlotTable& slots, std::string key, Semaphore& memory, uint64_t bytes) {
  SlotTable::Slot slot = co_await slots.acquire_slot(std::move(key));
  co_return ForwardingReservation{memory.try_acquire(bytes).value_or(Semaphore::Reservation()), std::move(slot)};
}

}  // namespace

ExportDevice::ExportDevice(CopyManager& copies, ConnectionRegistry& registry, UnversionedClients& unversioned_clients,
                           SlotTable& forwarding_slots, ExportTarget target)
    : copies_(copies),
      context_(copies.get_resources().appliance),
      registry_(registry),
      unversioned_clients_(unversioned_clients),
      forwarding_slots_(forwarding_slots),
      target_(std::move(target)) {
  add_to_client_count(1);
}

ExportDevice::~ExportDevice() {  // NOLINT(bugprone-exception-escape): allocates nothing.
  add_to_client_count(-1);
  registry_.remove_connection(handle_);
}

Task<> ExportDevice::attach_client(ClientConnection& connection, Attachment attachment) {
  connection_ = &connection;
  attachment_ = attachment;
  if (is_failed_over() && !attachment.has_generation && !connection.get_client_identity().empty())
    unversioned_connection_ = {target_.name, target_.restore_generation, context_.runtime.generate_random()};
  if (unversioned_connection_.id != 0 && !target_.may_be_outdated) {
    if (const Status status = co_await record_unversioned_client(); !status)
      spdlog::warn("unversioned_client_not_recorded error={:?}", status.error().message);
  }
  const Duration timeout = connection.is_remote() ? kRemoteRegistrationTimeout : kRegistrationTimeout;
  std::ignore = co_await run_with_timeout(context_.runtime, timeout, register_connection());
}

Task<> ExportDevice::detach_client() {
  registry_.remove_connection(handle_);
  if (unversioned_connection_.id == 0 || !refusal_) co_return;
  // Some clients react to the end of their generation by detaching, and reconnecting with their cache.
  const bool has_detached = connection_->get_end() == ConnectionEnd::kDetached && check_open();
  if (has_detached || !has_transferred_data_)
    co_return co_await unversioned_clients_.remove_connection(unversioned_connection_);
  unversioned_clients_.record_lost_connection(unversioned_connection_, connection_->get_client_identity());
}

Task<Status> ExportDevice::record_unversioned_client() {
  const Status status =
      co_await unversioned_clients_.add_connection(unversioned_connection_, attachment_.forgets_clients);
  is_recorded_ = is_recorded_ || status.has_value();
  if (has_error_code(status, ErrorCode::kPermissionDenied)) refusal_ = status;
  co_return status;
}

// A client that only reads has a cache too, and only etcd keeps its record through the loss of this appliance.
Task<Status> ExportDevice::wait_for_client_record(MonotonicTime deadline) {
  const Semaphore::Reservation lock = co_await record_mutex_.acquire();
  for (bool is_retry = false; needs_client_record(); is_retry = true) {
    if (is_retry) co_await sleep_for(context_.runtime, kRecordRetryDelay);
    CO_RETURN_IF_ERROR(check_open());
    if (connection_->is_closed() || context_.runtime.get_monotonic_time() > deadline)
      co_return make_error(ErrorCode::kIoError, "etcd has not recorded the client of export={}", target_.name);
    std::ignore = co_await record_unversioned_client();
  }
  co_return Status();
}

Task<Status> ExportDevice::register_connection() {
  if (handle_ == 0) handle_ = registry_.add_connection(connection_, attachment_, target_.name);
  CO_ASSIGN_OR_RETURN(const Buffer reply, co_await execute(pb::AccessVolume::OPERATION_REGISTER, {}));
  if (reply.size() != sizeof(connection_id_)) {
    co_return make_error(ErrorCode::kInternal, "the registration has reply_bytes={}", reply.size());
  }
  std::ranges::copy(reply.get_span(), get_mutable_object_bytes(connection_id_).begin());
  co_return Status();
}

pb::ExportConnection ExportDevice::describe_connection() const {
  pb::ExportConnection connection;
  connection.set_export_name(target_.name);
  connection.set_is_image(!is_failed_over());
  connection.set_appliance(context_.config.name);
  connection.set_incarnation(context_.membership.get_incarnation());
  connection.set_handle(handle_);
  connection.set_attachment_id(attachment_.id);
  connection.set_attachment_sequence(attachment_.sequence);
  return connection;
}

Task<Status> ExportDevice::prepare_first_write() {
  const Semaphore::Reservation lock = co_await fence_mutex_.acquire();
  if (has_fenced_) co_return Status();
  CO_RETURN_IF_ERROR(refusal_);
  if (unversioned_connection_.id != 0 && !is_recorded_) CO_RETURN_IF_ERROR(co_await record_unversioned_client());
  if (connection_id_ == 0) {
    CO_RETURN_IF_ERROR(co_await register_connection());
    // A later connection may have written before the primary knew this one.
    if (connection_ != nullptr && (connection_->is_remote() || connection_->is_closed())) {
      connection_id_ = 0;
      co_return make_error(ErrorCode::kConflict, "the connection was closed before its registration");
    }
  }
  CO_RETURN_IF_ERROR(co_await execute(pb::AccessVolume::OPERATION_FENCE, {}));
  has_fenced_ = true;
  co_return Status();
}

Task<Status> ExportDevice::execute_write(pb::AccessVolume::Operation operation, Extent extent, Buffer data) {
  Status status = registry_.begin_write(handle_);
  if (status && !has_fenced_) status = co_await prepare_first_write();
  if (status && registry_.has_closed_predecessor(handle_)) status = co_await registry_.drain_predecessors(handle_);
  if (status) {
    const Result<Buffer> reply = co_await execute(operation, extent, std::move(data));
    if (!reply) status = std::unexpected(reply.error());
  }
  if (has_error_code(status, ErrorCode::kConflict) && connection_ != nullptr) connection_->close();
  co_return status;
}

void ExportDevice::add_to_client_count(int change) {
  if (!is_failed_over()) return;
  GroupReportState& report_state = copies_.get_resources().reports[target_.group];
  report_state.volume_client_count += change;
  report_state.mark_changed();
}

Task<Result<Buffer>> ExportDevice::read(Extent extent) { return execute(pb::AccessVolume::OPERATION_READ, extent); }

Task<Status> ExportDevice::write(uint64_t offset, Buffer data, bool /*force_unit_access*/) {
  const Extent extent{offset, data.size()};
  return execute_write(pb::AccessVolume::OPERATION_WRITE, extent, std::move(data));
}

Task<Status> ExportDevice::write_zeros(Extent extent, bool /*may_deallocate*/, bool /*force_unit_access*/) {
  return execute_write(pb::AccessVolume::OPERATION_WRITE_ZEROS, extent, {});
}

Task<Status> ExportDevice::flush() { co_return check_open(); }

Task<Result<std::vector<Extent>>> ExportDevice::list_data_extents(Extent extent) {
  return execute_listing(pb::AccessVolume::OPERATION_LIST_DATA_EXTENTS, extent);
}

Task<Result<std::vector<Extent>>> ExportDevice::list_first_data_extents(Extent extent) {
  return execute_listing(pb::AccessVolume::OPERATION_LIST_FIRST_DATA_EXTENTS, extent);
}

Task<Result<std::vector<Extent>>> ExportDevice::execute_listing(pb::AccessVolume::Operation operation, Extent extent) {
  CO_ASSIGN_OR_RETURN(const Buffer list, co_await execute(operation, extent));
  co_return decode_extent_list(list);
}

Versioned<pb::GroupSpec> ExportDevice::get_group_spec() const {
  return context_.mirror.get_value<pb::GroupSpec>(kGroupPrefix + target_.group);
}

Status ExportDevice::check_open() const {
  if (is_failed_over()) {
    const auto spec = get_group_spec();
    const pb::StreamSpec* stream = spec->id() == target_.group_id ? find_stream(*spec, target_.stream_id) : nullptr;
    if (stream != nullptr && get_export_generation(*spec, *stream) == target_.restore_generation) return {};
    return make_error(ErrorCode::kIoError, "generation={} of export={} has ended", target_.restore_generation,
                      target_.name);
  }
  if (is_image_open(context_.mirror.get_value<pb::ImageRecord>(kImagePrefix + target_.image_id))) return {};
  return make_error(ErrorCode::kIoError, "image={} is closed or revoked", target_.image_id);
}

Versioned<pb::CopySet> ExportDevice::get_copy_set() const {
  return tidemark::get_copy_set(context_.mirror, target_.stream_id);
}

Task<Result<Buffer>> ExportDevice::execute(pb::AccessVolume::Operation operation, Extent extent, Buffer data) {
  const MonotonicTime deadline =
      context_.runtime.get_monotonic_time() + (is_failed_over() ? kFailedOverRequestTimeout : kImageRequestTimeout);
  if (operation != pb::AccessVolume::OPERATION_REGISTER && needs_client_record())
    CO_RETURN_IF_ERROR(co_await wait_for_client_record(deadline));
  pb::AccessVolume request;
  request.set_stream_id(target_.stream_id);
  request.set_operation(operation);
  request.set_image_id(target_.image_id);
  request.set_volume_id(target_.volume_id);
  *request.mutable_extent() = to_proto(extent);
  if (operation == pb::AccessVolume::OPERATION_REGISTER) *request.mutable_connection() = describe_connection();
  has_transferred_data_ |= operation != pb::AccessVolume::OPERATION_REGISTER;
  request.set_connection_id(connection_id_);
  request.set_request_id(next_request_id_++);
  const auto entry = pending_request_ids_.insert(request.request_id()).first;
  const ScopeExit finish_request([this, entry] { pending_request_ids_.erase(entry); });

  while (true) {
    CO_RETURN_IF_ERROR(check_open());
    request.set_generation(get_group_spec()->generation());
    Result<Buffer> result = co_await send_request(request, data);
    if (result || has_error_code(result, ErrorCode::kNoSpace) || has_error_code(result, ErrorCode::kConflict))
      co_return result;
    // A failover has fenced the request, and check_open will tell whether it keeps the content.
    const bool is_fenced = is_failed_over() && has_error_code(result, ErrorCode::kStaleEpoch);
    if (!(is_fenced || is_retryable(result.error())) || context_.runtime.get_monotonic_time() > deadline) {
      spdlog::warn("export_request_failed export={} offset={} length={} error={}", target_.name, extent.offset,
                   extent.length, result.error().message);
      co_return make_error(ErrorCode::kIoError, "{}", result.error().message);
    }
    TIDEMARK_PROBE("copy_export_request_retried");
    co_await sleep_for(context_.runtime, kRetryDelay);
  }
}

Task<Result<Buffer>> ExportDevice::send_request(pb::AccessVolume& request, Buffer data) {
  const auto copy_set = get_copy_set();
  request.set_view(copy_set->view());
  request.set_lowest_pending_request_id(*pending_request_ids_.begin());
  if (copy_set->primary() == context_.config.name) co_return co_await copies_.access_volume(request, std::move(data));

  CO_ASSIGN_OR_RETURN(IncomingMessage reply,
                      co_await wait_for_first(forward_request(copy_set->primary(), request, std::move(data)),
                                              wait_for_view_change(copy_set->view())));
  co_return std::move(reply.payload);
}

Task<Result<IncomingMessage>> ExportDevice::forward_request(std::string primary, const pb::AccessVolume& request,
                                                            Buffer data) {
  const bool is_read = request.operation() == pb::AccessVolume::OPERATION_READ;
  const uint64_t bytes = kForwardingOverheadBytes + (is_read ? request.extent().length() : data.size());
  Semaphore& memory = copies_.get_resources().peers[primary].forwarding_memory;
  const std::string slot_key = fmt::format("{} {}", primary, target_.group_id);
  const ForwardingReservation reservation = co_await wait_for_first(
      reserve_group_slot(forwarding_slots_, slot_key, memory, bytes), reserve_memory(memory, bytes));
  OutgoingMessage message{serialize_message(request), {}};
  if (!data.empty()) message.payload.push_back(std::move(data));
  RpcCaller& route = get_bulk_route(context_, primary, target_.stream_id);
  co_return co_await route.call_raw(get_method_id<pb::AccessVolume>(), std::move(message), kCopyCallTimeout);
}

Task<Result<IncomingMessage>> ExportDevice::wait_for_view_change(uint64_t view) {
  while (get_copy_set()->view() == view) co_await context_.mirror.get_change_signal().wait();
  co_return make_error(ErrorCode::kWrongNode, "view={} has ended", view);
}

}  // namespace tidemark
