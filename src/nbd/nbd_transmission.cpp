#include "nbd/nbd_transmission.h"

#include "base/object_bytes.h"
#include "nbd/nbd_commands.h"

namespace tidemark::nbd {
namespace {

// Charged for each request besides its payload, which also bounds their number.
constexpr uint64_t kRequestOverheadBytes = 4 * kKibibyte;
// A connection has this much outside the server's total, so that small requests proceed whatever other clients hold.
constexpr uint64_t kPrivateMemoryBytes = 256 * kKibibyte;

uint64_t get_reserved_bytes(const Request& request) { return get_payload_bytes(request) + kRequestOverheadBytes; }

// While it exists, the connection holds memory and waits for its client. It is closed if that takes longer than
// transfer_timeout while other connections wait for memory or for its end. Otherwise a paused client keeps its
// connection.
class StallGuard {
 public:
  StallGuard(TransmissionContext& context, StreamConnection& connection) : context_(context), connection_(connection) {
    restart_timer();
  }
  StallGuard(const StallGuard&) = delete;

 private:
  void restart_timer() {
    timer_ = context_.runtime.start_timer(
        context_.limits.transfer_timeout, [this, shortage_count = context_.shortage_count] {
          const bool has_waiters = context_.shortage_count != shortage_count || !context_.total_memory.try_acquire(0);
          if (has_waiters || connection_.is_awaited()) connection_.close();
          restart_timer();
        });
  }

  TransmissionContext& context_;
  StreamConnection& connection_;
  std::unique_ptr<Timer> timer_;
};

class Transmission {
 public:
  Transmission(TransmissionContext& context, ByteStream& stream, StreamConnection& connection, NegotiatedExport session,
               SocketReaderFactory start_reader)
      : context_(context),
        stream_(stream),
        connection_(connection),
        session_(std::move(session)),
        input_(context.runtime, stream, std::move(start_reader), context.reader_slots) {}

  Task<Status> run() {
    sender_.spawn(send_replies());
    const Status status = co_await wait_for_first(wait_for_drain(), receive_requests());
    const bool is_closed_by_client =
        !context_.is_draining && has_error_code(status, ErrorCode::kUnavailable) && !connection_.is_remote();
    connection_.end_input(is_closed_by_client ? ConnectionEnd::kClosed : ConnectionEnd::kLost);
    co_await requests_.wait_until_empty();
    co_await session_.device->detach_client();
    session_.device.reset();
    if (!co_await wait_until(context_.runtime, replies_sent_, context_.limits.transfer_timeout,
                             [this] { return queued_replies_.empty() && replies_in_flight_.empty(); })) {
      co_return make_error(ErrorCode::kTimeout, "the NBD client did not read its last replies");
    }
    co_return status;
  }

 private:
  // Held from before a request's payload is read until its reply is sent.
  struct MemoryReservation {
    Semaphore::Reservation connection_share;
    Semaphore::Reservation server_share;
    SlotTable::Slot export_slot;
    SlotTable::Slot group_slot;
  };

  struct PendingReply {
    Reply reply;
    MemoryReservation memory;
  };

  Task<Status> wait_for_drain() {
    while (!context_.is_draining) co_await context_.drain_started.wait();
    co_return {};
  }

  Task<Status> receive_requests() {
    while (send_status_) {
      Request request{};
      if (input_.get_available_bytes() < sizeof(request)) CO_RETURN_IF_ERROR(co_await input_.fill(sizeof(request)));
      input_.copy_to(get_mutable_object_bytes(request));
      if (request.magic != kRequestMagic) {
        co_return make_error(ErrorCode::kInvalidArgument, "invalid NBD request magic={:#x}", request.magic.value());
      }
      if (request.command == kCommandDisconnect) {
        connection_.end_input(ConnectionEnd::kDetached);
        co_return {};
      }
      if (const Status validity = validate_request(request, session_); !validity) {
        CO_RETURN_IF_ERROR(co_await refuse_request(request, validity.error()));
        continue;
      }
      // A request that waits for nothing here needs no coroutine frame to start.
      std::optional<MemoryReservation> memory = try_reserve_memory(get_reserved_bytes(request));
      if (!memory) memory = co_await reserve_memory(get_reserved_bytes(request));
      if (request.command == kCommandWrite && input_.get_available_bytes() < request.length) {
        const StallGuard guard(context_, connection_);
        CO_RETURN_IF_ERROR(co_await input_.fill(request.length));
      }
      if (!connection_.is_open()) co_return make_error(ErrorCode::kUnavailable, "the server has closed the connection");
      requests_.spawn(is_query(request) ? complete_query(request, std::move(*memory))
                                        : complete_modification(request, take_payload(request), std::move(*memory)));
    }
    co_return send_status_;
  }

  Buffer take_payload(const Request& request) {
    return request.command == kCommandWrite ? input_.take_slice(request.length) : Buffer();
  }

  Task<Status> refuse_request(Request request, Error error) {
    if (request.command == kCommandWrite) CO_RETURN_IF_ERROR(co_await input_.discard(request.length));
    queue_reply(create_error_reply(request, error, session_), co_await reserve_memory(kRequestOverheadBytes));
    co_return {};
  }

  std::optional<MemoryReservation> try_reserve_memory(uint64_t bytes) {
    if (bytes <= kPrivateMemoryBytes) {
      if (auto reservation = private_memory_.try_acquire(bytes)) return MemoryReservation{std::move(*reservation)};
    }
    auto connection_share = connection_memory_.try_acquire(bytes);
    auto server_share = context_.total_memory.try_acquire(bytes);
    if (!connection_share || !server_share) return std::nullopt;
    return MemoryReservation{std::move(*connection_share), std::move(*server_share)};
  }

  Task<MemoryReservation> reserve_memory(uint64_t bytes) {
    if (auto memory = try_reserve_memory(bytes)) co_return std::move(*memory);
    // Waiting for the connection's own requests is faster than queueing behind other clients.
    if (bytes <= kPrivateMemoryBytes && !context_.total_memory.try_acquire(bytes)) {
      co_return MemoryReservation{co_await private_memory_.acquire(bytes)};
    }
    Semaphore::Reservation connection_share = co_await connection_memory_.acquire(bytes);
    MemoryReservation memory =
        co_await wait_for_first(reserve_from(context_.total_memory, bytes), reserve_spare_memory(bytes));
    memory.connection_share = std::move(connection_share);
    co_return memory;
  }

  static Task<MemoryReservation> reserve_from(Semaphore& budget, uint64_t bytes) {
    co_return MemoryReservation{.server_share = co_await budget.acquire(bytes)};
  }

  Task<MemoryReservation> reserve_spare_memory(uint64_t bytes) {
    ++context_.shortage_count;
    SlotTable::Slot export_slot = co_await context_.export_slots.acquire_slot(session_.name);
    MemoryReservation memory =
        co_await wait_for_first(reserve_from(context_.spare_memory, bytes), reserve_group_slot());
    memory.export_slot = std::move(export_slot);
    co_return memory;
  }

  Task<MemoryReservation> reserve_group_slot() {
    const std::string key = std::to_string(session_.device->get_group_id());
    co_return MemoryReservation{.group_slot = co_await context_.group_slots.acquire_slot(key)};
  }

  Task<> complete_query(Request request, MemoryReservation memory) {
    Reply reply = co_await execute_query(request, session_);
    queue_reply(std::move(reply), std::move(memory));
  }

  Task<> complete_modification(Request request, Buffer payload, MemoryReservation memory) {
    const Status status = co_await execute_modification(request, std::move(payload), *session_.device);
    queue_reply(create_modification_reply(request, status, session_), std::move(memory));
  }

  void queue_reply(Reply reply, MemoryReservation memory) {
    queued_replies_.push_back({std::move(reply), std::move(memory)});
    reply_queued_.notify_all();
  }

  // Consecutive headers form one part, because the kernel copies each part separately.
  std::span<const ByteSpan> gather_replies() {
    reply_headers_.clear();
    reply_headers_.reserve(replies_in_flight_.size() * decltype(Reply::header)::static_capacity);
    reply_parts_.clear();
    size_t gathered_bytes = 0;
    for (const auto& [reply, memory] : replies_in_flight_) {
      reply_headers_.insert(reply_headers_.end(), reply.header.begin(), reply.header.end());
      if (reply.payload.empty()) continue;
      reply_parts_.push_back(ByteSpan(reply_headers_).subspan(std::exchange(gathered_bytes, reply_headers_.size())));
      reply_parts_.push_back(reply.payload.get_span());
    }
    reply_parts_.push_back(ByteSpan(reply_headers_).subspan(gathered_bytes));
    return reply_parts_;
  }

  // Waking the client costs more than the handoff to a reader, which rarely sleeps.
  Task<Status> write_replies() {
    const std::span<const ByteSpan> parts = gather_replies();
    SocketReader* const reader = input_.get_reader();
    return reader == nullptr || parts.size() > 1 ? stream_.write_all(parts)
                                                 : write_through_reader(*reader, parts.front());
  }

  Task<Status> write_through_reader(SocketReader& reader, ByteSpan bytes) {
    const size_t sent_bytes = co_await reader.try_send(Buffer::copy_from(bytes));
    co_return co_await write_bytes(stream_, bytes.subspan(sent_bytes));
  }

  // After a failure, it drops the replies.
  Task<> send_replies() {
    while (true) {
      while (queued_replies_.empty()) co_await reply_queued_.wait();
      replies_in_flight_.swap(queued_replies_);
      if (send_status_) {
        const StallGuard guard(context_, connection_);
        send_status_ = co_await write_replies();
        if (!send_status_) stream_.shut_down();
      }
      context_.runtime.record_client_replies(replies_in_flight_.size());
      replies_in_flight_.clear();
      context_.runtime.expect_event(ExpectedEvent::kClientRequest);
      replies_sent_.notify_all();
    }
  }

  TransmissionContext& context_;
  ByteStream& stream_;
  StreamConnection& connection_;
  NegotiatedExport session_;
  ReceiveBuffer input_;
  Semaphore private_memory_{kPrivateMemoryBytes};
  Semaphore connection_memory_{context_.limits.connection_bytes};
  std::vector<PendingReply> queued_replies_;
  std::vector<PendingReply> replies_in_flight_;
  std::vector<uint8_t> reply_headers_;
  std::vector<ByteSpan> reply_parts_;
  Status send_status_;
  Signal reply_queued_;
  Signal replies_sent_;
  TaskScope requests_;
  TaskScope sender_;
};

}  // namespace

Task<Status> serve_requests(TransmissionContext& context, ByteStream& stream, StreamConnection& connection,
                            NegotiatedExport session, SocketReaderFactory start_reader) {
  Transmission transmission(context, stream, connection, std::move(session), std::move(start_reader));
  co_return co_await transmission.run();
}

}  // namespace tidemark::nbd
