#include "recovery/exports/primary_access.h"

#include "rpc/channel_selection.h"

namespace tidemark {
namespace {

// Charged for each forwarded request besides its payload, which also bounds their number.
constexpr uint64_t kForwardingOverheadBytes = 8 * kKibibyte;
// See select_channel_class.
constexpr uint64_t kSmallForwardedReadBytes = 16 * kKibibyte;
// Small requests have their own connection, so that no ping or commit queues behind them.
constexpr uint32_t kForwardingConnectionIndex = 1;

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

Task<Result<IncomingMessage>> forward_request(CopyResources& resources, uint64_t group_id, std::string primary,
                                              const pb::AccessVolume& request, BufferChain data) {
  const bool is_read = request.operation() == pb::AccessVolume::OPERATION_READ;
  const uint64_t bytes = kForwardingOverheadBytes + (is_read ? request.extent().length() : get_total_size(data));
  Semaphore& memory = resources.peers[primary].forwarding_memory;
  const std::string slot_key = fmt::format("{} {}", primary, group_id);
  const ForwardingReservation reservation = co_await wait_for_first(
      reserve_group_slot(resources.forwarding_slots, slot_key, memory, bytes), reserve_memory(memory, bytes));
  const bool is_small = is_read ? request.extent().length() <= kSmallForwardedReadBytes
                                : select_channel_class(data) == ChannelClass::kControl && !request.has_extent();
  RpcCaller& route = is_small ? resources.appliance.router.get_any_route(
                                    Site::kRecovery, primary, ChannelClass::kControl, kForwardingConnectionIndex)
                              : get_bulk_route(resources.appliance, primary, request.stream_id());
  OutgoingMessage message{serialize_message(request), std::move(data)};
  co_return co_await route.call_raw(get_method_id<pb::AccessVolume>(), std::move(message), kCopyCallTimeout);
}

Task<Result<IncomingMessage>> wait_for_view_change(ControlMirror& mirror, StreamId stream_id, uint64_t view) {
  while (get_copy_set(mirror, stream_id)->view() == view) co_await mirror.get_change_signal().wait();
  co_return make_error(ErrorCode::kWrongNode, "view={} has ended", view);
}

}  // namespace

Task<Result<Buffer>> access_primary(CopyManager& copies, uint64_t group_id, pb::AccessVolume request,
                                    BufferChain data) {
  ApplianceContext& context = copies.get_resources().appliance;
  const auto copy_set = get_copy_set(context.mirror, request.stream_id());
  if (!copy_set.exists())
    co_return make_error(ErrorCode::kUnavailable, "stream={} is being created", format_id(request.stream_id()));
  request.set_view(copy_set->view());
  if (copy_set->primary() == context.config.name)
    co_return co_await copies.access_volume(std::move(request), std::move(data));

  CO_ASSIGN_OR_RETURN(
      IncomingMessage reply,
      co_await wait_for_first(
          forward_request(copies.get_resources(), group_id, copy_set->primary(), request, std::move(data)),
          wait_for_view_change(context.mirror, request.stream_id(), copy_set->view())));
  co_return std::move(reply.payload);
}

}  // namespace tidemark
