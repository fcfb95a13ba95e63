#include "recovery/export_device.h"

#include "base/log.h"
#include "base/object_bytes.h"
#include "recovery/extent_list.h"

namespace tidemark {
namespace {

constexpr Duration kRetryDelay = 20ms;
// How long a request waits for a primary before the client gets an I/O error. Production workloads wait longer.
constexpr Duration kImageRequestTimeout = 60s;
constexpr Duration kFailedOverRequestTimeout = 10min;

}  // namespace

ExportDevice::ExportDevice(CopyManager& copies, PendingRequests& pending_requests, ExportTarget target)
    : copies_(copies),
      context_(copies.get_resources().appliance),
      pending_requests_(pending_requests),
      target_(std::move(target)) {
  add_to_client_count(1);
}

ExportDevice::~ExportDevice() { add_to_client_count(-1); }  // NOLINT(bugprone-exception-escape): allocates nothing.

void ExportDevice::add_to_client_count(int change) {
  if (!is_failed_over()) return;
  GroupReportState& report_state = copies_.get_resources().reports[target_.group];
  report_state.volume_client_count += change;
  report_state.mark_changed();
}

Task<Result<Buffer>> ExportDevice::read(Extent extent) { return execute(pb::AccessVolume::OPERATION_READ, extent); }

Task<Status> ExportDevice::write(uint64_t offset, Buffer data, bool /*force_unit_access*/) {
  const Extent extent{offset, data.size()};
  CO_RETURN_IF_ERROR(co_await execute(pb::AccessVolume::OPERATION_WRITE, extent, std::move(data)));
  co_return Status();
}

Task<Status> ExportDevice::write_zeros(Extent extent, bool /*may_deallocate*/, bool /*force_unit_access*/) {
  CO_RETURN_IF_ERROR(co_await execute(pb::AccessVolume::OPERATION_WRITE_ZEROS, extent));
  co_return Status();
}

Task<Status> ExportDevice::flush() { co_return check_open(); }

Task<Result<std::vector<Extent>>> ExportDevice::list_data_extents(Extent extent) {
  CO_ASSIGN_OR_RETURN(const Buffer list, co_await execute(pb::AccessVolume::OPERATION_LIST_DATA_EXTENTS, extent));
  co_return decode_extent_list(list);
}

Status ExportDevice::check_open() const {
  if (is_failed_over()) {
    const auto spec = context_.mirror.get_value<pb::GroupSpec>(kGroupPrefix + target_.group);
    const bool is_same_generation = spec->id() == target_.group_id && spec->generation() == target_.generation;
    if (is_same_generation && is_served_at_recovery_site(*spec, target_.stream_id)) return {};
    return make_error(ErrorCode::kIoError, "generation={} of group={} has ended", target_.generation, target_.group);
  }
  if (is_image_open(context_.mirror.get_value<pb::ImageRecord>(kImagePrefix + target_.image_id))) return {};
  return make_error(ErrorCode::kIoError, "image={} is closed or revoked", target_.image_id);
}

Versioned<pb::CopySet> ExportDevice::get_copy_set() const {
  return tidemark::get_copy_set(context_.mirror, target_.stream_id);
}

Task<Result<Buffer>> ExportDevice::execute(pb::AccessVolume::Operation operation, Extent extent, Buffer data) {
  pb::AccessVolume request;
  request.set_stream_id(target_.stream_id);
  request.set_operation(operation);
  request.set_image_id(target_.image_id);
  request.set_generation(target_.generation);
  request.set_volume_id(target_.volume_id);
  *request.mutable_extent() = to_proto(extent);
  request.set_client_id(context_.membership.get_incarnation());
  request.set_request_id(pending_requests_.next_request_id++);
  const auto entry = pending_requests_.request_ids.insert(request.request_id()).first;
  const ScopeExit finish_request([this, entry] { pending_requests_.request_ids.erase(entry); });

  const MonotonicTime deadline =
      context_.runtime.get_monotonic_time() + (is_failed_over() ? kFailedOverRequestTimeout : kImageRequestTimeout);
  while (true) {
    CO_RETURN_IF_ERROR(check_open());
    Result<Buffer> result = co_await send_with_write_token(request, data);
    if (result || has_error_code(result, ErrorCode::kNoSpace)) co_return result;
    if (has_error_code(result, ErrorCode::kConflict)) continue;
    if (!is_retryable(result.error()) || context_.runtime.get_monotonic_time() > deadline) {
      spdlog::warn("export_request_failed export={} offset={} length={} error={}", target_.name, extent.offset,
                   extent.length, result.error().message);
      co_return make_error(ErrorCode::kIoError, "{}", result.error().message);
    }
    TIDEMARK_PROBE("copy_export_request_retried");
    co_await sleep_for(context_.runtime, kRetryDelay);
  }
}

Task<Result<Buffer>> ExportDevice::send_with_write_token(pb::AccessVolume& request, Buffer data) {
  while (!has_write_token()) CO_RETURN_IF_ERROR(co_await update_write_token());
  request.set_write_token(write_token_.value_or(0));
  Result<Buffer> result = co_await send_request(request, std::move(data));
  if (has_error_code(result, ErrorCode::kConflict) && write_token_ == request.write_token()) write_token_.reset();
  co_return result;
}

Task<Status> ExportDevice::update_write_token() {
  const Semaphore::Reservation lock = co_await write_token_mutex_.acquire();
  if (has_write_token()) co_return Status();
  pb::AccessVolume request;
  request.set_stream_id(target_.stream_id);
  request.set_operation(write_token_view_ == get_copy_set()->view() ? pb::AccessVolume::OPERATION_GET_WRITE_TOKEN
                                                                    : pb::AccessVolume::OPERATION_REPLACE_WRITE_TOKEN);
  const Result<Buffer> reply = co_await send_request(request, {});
  // A primary of version 0.2.0 does not know the operation.
  if (!reply && reply.error().code != ErrorCode::kIncompatibleVersion) co_return std::unexpected(reply.error());
  uint64_t token = 0;
  if (reply && reply->size() == sizeof token)
    std::ranges::copy(reply->get_span(), get_mutable_object_bytes(token).begin());
  write_token_ = token;
  write_token_view_ = request.view();
  co_return Status();
}

Task<Result<Buffer>> ExportDevice::send_request(pb::AccessVolume& request, Buffer data) {
  const auto copy_set = get_copy_set();
  request.set_view(copy_set->view());
  request.set_lowest_pending_request_id(*pending_requests_.request_ids.begin());
  if (copy_set->primary() == context_.config.name) co_return co_await copies_.access_volume(request, std::move(data));

  OutgoingMessage message{serialize_message(request), {}};
  if (!data.empty()) message.payload.push_back(std::move(data));
  RpcCaller& route = get_bulk_route(context_, copy_set->primary(), target_.stream_id);
  CO_ASSIGN_OR_RETURN(
      IncomingMessage reply,
      co_await wait_for_first(route.call_raw(get_method_id<pb::AccessVolume>(), std::move(message), kCopyCallTimeout),
                              wait_for_view_change(copy_set->view())));
  co_return std::move(reply.payload);
}

Task<Result<IncomingMessage>> ExportDevice::wait_for_view_change(uint64_t view) {
  while (get_copy_set()->view() == view) co_await context_.mirror.get_change_signal().wait();
  co_return make_error(ErrorCode::kWrongNode, "view={} has ended", view);
}

}  // namespace tidemark
