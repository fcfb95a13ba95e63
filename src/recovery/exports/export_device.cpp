#include "recovery/exports/export_device.h"

#include "base/log.h"
#include "base/object_bytes.h"
#include "nbd/client_identity.h"
#include "protocol/export_generation.h"
#include "recovery/exports/primary_access.h"
#include "recovery/extent_list.h"
#include "recovery/images/image_reads.h"

namespace tidemark {
namespace {

constexpr Duration kExportDeviceRetryDelay = 20ms;
// A client takes the first error as final, so a read of corrupt data waits this long for its repair.
constexpr Duration kRepairTimeout = 5s;
constexpr Duration kRecordRetryDelay = 100ms;
// How long the handshake waits for a primary. After that, the first write registers the connection.
constexpr Duration kRegistrationTimeout = 1s;
// A remote connection cannot be registered later, because nothing would prove that it is still open.
constexpr Duration kRemoteRegistrationTimeout = 10s;
// How long a request waits for a primary before the client gets an I/O error. Production workloads wait longer.
constexpr Duration kImageRequestTimeout = 60s;
constexpr Duration kFailedOverRequestTimeout = 10min;

}  // namespace

ExportDevice::ExportDevice(CopyManager& copies, ConnectionRegistry& registry, UnversionedClients& unversioned_clients,
                           ExportTarget target)
    : copies_(copies),
      context_(copies.get_resources().appliance),
      registry_(registry),
      unversioned_clients_(unversioned_clients),
      target_(std::move(target)),
      read_slots_(copies.get_resources().started_reads.share_semaphore(target_.image_id + format_id(target_.stream_id),
                                                                       kMaximumStartedReadsPerStream)) {}

ExportDevice::~ExportDevice() {  // NOLINT(bugprone-exception-escape): allocates nothing.
  registry_.remove_connection(handle_);
}

Task<> ExportDevice::attach_client(ClientConnection& connection, Attachment attachment) {
  connection_ = &connection;
  attachment_ = attachment;
  if (is_failed_over() && !attachment.has_generation && !connection.get_client_identity().empty())
    unversioned_connection_ = {target_.name, target_.restore_generation, context_.runtime.generate_random(),
                               target_.group_id};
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
  if (has_detached || !has_transferred_data_ || detaches_by_closing(connection_->get_client_identity()))
    co_return co_await unversioned_clients_.remove_connection(unversioned_connection_);
  unversioned_clients_.record_lost_connection(unversioned_connection_);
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
  return register_with(stream_);
}

Task<Status> ExportDevice::register_with(Registration& registration) {
  CO_ASSIGN_OR_RETURN(const Buffer reply, co_await execute(registration, pb::AccessVolume::OPERATION_REGISTER));
  if (reply.size() != sizeof(registration.connection_id)) {
    co_return make_error(ErrorCode::kInternal, "the registration has reply_bytes={}", reply.size());
  }
  std::ranges::copy(reply.get_span(), get_mutable_object_bytes(registration.connection_id).begin());
  co_return Status();
}

pb::ExportConnection ExportDevice::describe_connection() const {
  pb::ExportConnection connection;
  connection.set_export_name(target_.name);
  connection.set_parent_connection_id(stream_.connection_id);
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
  if (stream_.connection_id == 0) {
    CO_RETURN_IF_ERROR(co_await register_connection());
    // A later connection may have written before the primary knew this one.
    if (connection_ != nullptr && (connection_->is_remote() || connection_->is_closed())) {
      stream_.connection_id = 0;
      co_return make_error(ErrorCode::kConflict, "the connection was closed before its registration");
    }
  }
  if (!is_failed_over() && child_.connection_id == 0) {
    CO_RETURN_IF_ERROR(co_await execute(stream_, pb::AccessVolume::OPERATION_CREATE_CHILD));
    CO_RETURN_IF_ERROR(co_await register_with(child_));
  }
  // In this order, a later connection either revokes this one in the parent first, or finds it in the child.
  CO_RETURN_IF_ERROR(co_await execute(stream_, pb::AccessVolume::OPERATION_FENCE));
  if (!is_failed_over()) CO_RETURN_IF_ERROR(co_await execute(child_, pb::AccessVolume::OPERATION_FENCE));
  has_fenced_ = true;
  co_return Status();
}

Task<Status> ExportDevice::execute_write(pb::AccessVolume::Operation operation, CoalescedWrites writes) {
  Status status = registry_.begin_write(handle_);
  if (status && !has_fenced_) status = co_await prepare_first_write();
  if (status && registry_.has_closed_predecessor(handle_)) status = co_await registry_.drain_predecessors(handle_);
  if (status) {
    const Result<Buffer> reply =
        co_await execute(is_failed_over() ? stream_ : child_, operation, {}, std::move(writes));
    if (!reply) status = std::unexpected(reply.error());
  }
  if (has_error_code(status, ErrorCode::kConflict) && connection_ != nullptr) connection_->close();
  co_return status;
}

Task<Result<Buffer>> ExportDevice::read(Extent extent) {
  const MonotonicTime deadline = compute_deadline();
  const Semaphore::Reservation slot = co_await read_slots_->acquire();
  co_return co_await execute_until(deadline, stream_, pb::AccessVolume::OPERATION_READ, extent, {});
}

Task<Status> ExportDevice::write(uint64_t offset, Buffer data, bool /*force_unit_access*/) {
  return coalescer_.write(offset, std::move(data));
}

Task<Status> ExportDevice::write_zeros(Extent extent, bool /*may_deallocate*/, bool /*force_unit_access*/) {
  return execute_write(pb::AccessVolume::OPERATION_WRITE_ZEROS, {.extents = {extent}});
}

Task<Status> ExportDevice::flush() { co_return check_open(); }

Task<Result<std::vector<Extent>>> ExportDevice::list_data_extents(Extent extent) {
  return execute_listing(pb::AccessVolume::OPERATION_LIST_DATA_EXTENTS, extent);
}

Task<Result<std::vector<Extent>>> ExportDevice::list_first_data_extents(Extent extent) {
  return execute_listing(pb::AccessVolume::OPERATION_LIST_FIRST_DATA_EXTENTS, extent);
}

Task<Result<std::vector<Extent>>> ExportDevice::execute_listing(pb::AccessVolume::Operation operation, Extent extent) {
  CO_ASSIGN_OR_RETURN(const Buffer list, co_await execute(stream_, operation, extent));
  co_return decode_extent_list(list);
}

Versioned<pb::GroupSpec> ExportDevice::get_group_spec() const {
  return context_.mirror.get_value<pb::GroupSpec>(kGroupPrefix + target_.group);
}

bool ExportDevice::is_group_lost() const { return copies_.get_catalogs().is_group_lost(target_.group_id); }

Status ExportDevice::check_open() const {
  const Status status = check_export_record();
  return status || is_group_lost() ? Status() : status;
}

Status ExportDevice::check_export_record() const {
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

MonotonicTime ExportDevice::compute_deadline() const {
  return context_.runtime.get_monotonic_time() + (is_failed_over() ? kFailedOverRequestTimeout : kImageRequestTimeout);
}

Task<Result<Buffer>> ExportDevice::execute(Registration registration, pb::AccessVolume::Operation operation,
                                           Extent extent, CoalescedWrites writes) {
  return execute_until(compute_deadline(), registration, operation, extent, std::move(writes));
}

Task<Result<Buffer>> ExportDevice::execute_until(MonotonicTime deadline, Registration registration,
                                                 pb::AccessVolume::Operation operation, Extent extent,
                                                 CoalescedWrites writes) {
  if (operation != pb::AccessVolume::OPERATION_REGISTER && needs_client_record())
    CO_RETURN_IF_ERROR(co_await wait_for_client_record(deadline));
  pb::AccessVolume request;
  request.set_stream_id(registration.stream_id);
  request.set_operation(operation);
  request.set_image_id(target_.image_id);
  request.set_volume_id(target_.volume_id);
  if (writes.extents.empty()) *request.mutable_extent() = to_proto(extent);
  for (const Extent write_extent : writes.extents) *request.add_write_extents() = to_proto(write_extent);
  if (operation == pb::AccessVolume::OPERATION_REGISTER) *request.mutable_connection() = describe_connection();
  has_transferred_data_ |= operation != pb::AccessVolume::OPERATION_REGISTER;
  request.set_connection_id(registration.connection_id);
  request.set_request_id(next_request_id_++);
  const auto entry = pending_request_ids_.insert(request.request_id()).first;
  const ScopeExit finish_request([this, entry] { pending_request_ids_.erase(entry); });

  std::optional<MonotonicTime> repair_deadline;
  while (true) {
    if (const Status status = check_export_record(); !status) {
      if (!is_group_lost() || context_.runtime.get_monotonic_time() > deadline)
        co_return std::unexpected(status.error());
      co_await sleep_for(context_.runtime, kRecordRetryDelay);
      continue;
    }
    request.set_generation(get_group_spec()->generation());
    request.set_lowest_pending_request_id(*pending_request_ids_.begin());
    Result<Buffer> result =
        co_await (is_image_query(request) ? query_image(copies_, target_.group_id, request)
                                          : access_primary(copies_, target_.group_id, request, writes.data));
    if (result || has_error_code(result, ErrorCode::kNoSpace) || has_error_code(result, ErrorCode::kConflict))
      co_return result;
    // A failover has fenced the request, and check_open will tell whether it keeps the content.
    const bool is_fenced = is_failed_over() && has_error_code(result, ErrorCode::kStaleEpoch);
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    const bool is_corrupt = has_error_code(result, ErrorCode::kCorruption);
    if (is_corrupt && !repair_deadline) repair_deadline = now + kRepairTimeout;
    const bool awaits_repair = is_corrupt && now < *repair_deadline;
    if (!(is_fenced || awaits_repair || is_group_lost() || is_retryable(result.error())) || now > deadline) {
      spdlog::warn("export_request_failed export={} offset={} length={} error={}", target_.name, extent.offset,
                   extent.length, result.error().message);
      co_return make_error(ErrorCode::kIoError, "{}", result.error().message);
    }
    TIDEMARK_PROBE("copy_export_request_retried");
    co_await sleep_for(context_.runtime, kExportDeviceRetryDelay);
  }
}

}  // namespace tidemark
