#include "attach/proxy.h"

#include <map>

#include "base/log.h"
#include "base/object_bytes.h"
#include "nbd/block_device.h"
#include "nbd/nbd_protocol.h"

namespace tidemark::attach {
namespace {

// Half of the server's limit per connection, so that it always reads a heartbeat.
constexpr uint64_t kMaximumPendingBytes = kMaximumPayloadBytes;
constexpr uint64_t kRequestOverheadBytes = 4096;
constexpr uint64_t kHeartbeatCookie = 0;
constexpr int kChecksPerHeartbeatTimeout = 5;
constexpr int kMaximumTimeoutFactor = 8;

struct PendingRequest {
  nbd::Request header;     // With the proxy's cookie.
  nbd::SimpleReply reply;  // With the client's cookie.
  Buffer request_payload;
  Buffer reply_payload;
  Semaphore::Reservation reservation;
  bool has_failed_before = false;
};

class Proxy {
 public:
  Proxy(Runtime& runtime, std::unique_ptr<ByteStream> client, ProxyTimeouts timeouts)
      : runtime_(runtime), client_(std::move(client)), timeouts_(timeouts) {}

  Task<Status> serve_client() {
    std::ignore = co_await wait_for_first(read_client_requests(), write_client_replies());
    co_return Status();
  }

  Task<Status> forward_requests(std::unique_ptr<ByteStream> server, ServerConnector reconnect) {
    while (true) {
      const uint64_t earlier_completion_count = completion_count_;
      heartbeat_state_ = HeartbeatState::kIdle;
      const Status status = co_await wait_for_first(send_requests(*server),
                                                    wait_for_first(receive_replies(*server), detect_server_failure()));
      spdlog::warn("proxy_connection_lost pending_request_count={} error={:?}", pending_requests_.size(),
                   status.error().message);
      server.reset();
      if (completion_count_ == earlier_completion_count && has_error_code(status, ErrorCode::kTimeout))
        timeout_factor_ = std::min(2 * timeout_factor_, kMaximumTimeoutFactor);
      CO_ASSIGN_OR_RETURN(server, co_await reconnect());
    }
  }

 private:
  enum class HeartbeatState : uint8_t { kIdle, kQueued, kSent };

  Task<Status> read_client_requests() {
    for (uint64_t cookie = kHeartbeatCookie + 1;; ++cookie) {
      PendingRequest request{};
      nbd::Request& header = request.header;
      CO_RETURN_IF_ERROR(co_await read_exactly(*client_, get_mutable_object_bytes(header)));
      const bool has_payload = header.command == nbd::kCommandRead || header.command == nbd::kCommandWrite;
      const uint32_t payload_bytes = has_payload ? header.length.value() : 0;
      if (header.magic != nbd::kRequestMagic || header.command == nbd::kCommandDisconnect ||
          payload_bytes > kMaximumPayloadBytes) {
        co_return Status();
      }
      request.reservation = co_await memory_.acquire(payload_bytes + kRequestOverheadBytes);
      if (header.command == nbd::kCommandWrite) {
        request.request_payload = Buffer::allocate(payload_bytes);
        CO_RETURN_IF_ERROR(co_await read_exactly(*client_, request.request_payload.get_span()));
      }
      request.reply.cookie = std::exchange(header.cookie, cookie);
      pending_requests_.emplace(cookie, std::move(request));
      request_queued_.notify_all();
    }
  }

  Task<Status> write_client_replies() {
    while (true) {
      while (completed_requests_.empty()) co_await request_completed_.wait();
      const std::vector<PendingRequest> requests = std::exchange(completed_requests_, {});
      std::vector<ByteSpan> parts;
      for (const PendingRequest& request : requests)
        parts.insert(parts.end(), {get_object_bytes(request.reply), request.reply_payload.get_span()});
      CO_RETURN_IF_ERROR(co_await client_->write_all(parts));
    }
  }

  Task<Status> send_requests(ByteStream& server) {
    uint64_t last_sent_cookie = kHeartbeatCookie;
    while (true) {
      // A reply can erase its request before the whole batch is written.
      std::vector<std::pair<nbd::Request, Buffer>> batch;
      if (heartbeat_state_ == HeartbeatState::kQueued) {
        // Every completed write is durable, so the server answers a flush without any I/O.
        batch.push_back({{nbd::kRequestMagic, 0, nbd::kCommandFlush, kHeartbeatCookie, 0, 0}, {}});
        heartbeat_state_ = HeartbeatState::kSent;
      }
      for (auto entry = pending_requests_.upper_bound(last_sent_cookie); entry != pending_requests_.end(); ++entry) {
        batch.emplace_back(entry->second.header, entry->second.request_payload);
        last_sent_cookie = entry->first;
      }
      std::vector<ByteSpan> parts;
      for (const auto& [header, payload] : batch)
        parts.insert(parts.end(), {get_object_bytes(header), payload.get_span()});
      if (parts.empty()) {
        co_await request_queued_.wait();
      } else {
        CO_RETURN_IF_ERROR(co_await server.write_all(parts));
      }
    }
  }

  Task<Status> receive_replies(ByteStream& server) {
    while (true) {
      nbd::SimpleReply reply{};
      CO_RETURN_IF_ERROR(co_await read_exactly(server, get_mutable_object_bytes(reply)));
      const auto entry = pending_requests_.find(reply.cookie);
      if (reply.magic != nbd::kSimpleReplyMagic ||
          (entry == pending_requests_.end() && reply.cookie != kHeartbeatCookie)) {
        co_return make_error(ErrorCode::kUnavailable, "unexpected NBD reply with magic={:#x} cookie={}",
                             reply.magic.value(), reply.cookie.value());
      }
      ++reply_count_;
      if (reply.cookie == kHeartbeatCookie) {
        if (reply.error != 0) co_return make_error(ErrorCode::kIoError, "the server has failed a heartbeat");
        heartbeat_state_ = HeartbeatState::kIdle;
        continue;
      }
      PendingRequest& request = entry->second;
      // Another server may succeed, and its handshake tells whether the export has ended.
      if (reply.error == nbd::kErrorIo && !std::exchange(request.has_failed_before, true))
        co_return make_error(ErrorCode::kIoError, "the request at offset={} has failed", request.header.offset.value());
      if (request.header.command == nbd::kCommandRead && reply.error == 0) {
        const Buffer payload = Buffer::allocate(request.header.length);
        CO_RETURN_IF_ERROR(co_await read_exactly(server, payload.get_span()));
        request.reply_payload = payload;
      }
      request.reply.error = reply.error;
      completed_requests_.push_back(std::move(request));
      pending_requests_.erase(entry);
      ++completion_count_;
      timeout_factor_ = 1;
      request_completed_.notify_all();
    }
  }

  // It counts intervals instead of reading the clock, so that a pause of this process is not blamed on the server.
  Task<Status> detect_server_failure() {
    const Duration interval = timeouts_.heartbeat_timeout / kChecksPerHeartbeatTimeout;
    Duration time_since_reply{};
    Duration time_since_completion{};
    while (time_since_reply < timeout_factor_ * timeouts_.heartbeat_timeout &&
           time_since_completion < timeout_factor_ * timeouts_.request_timeout) {
      const uint64_t earlier_reply_count = reply_count_;
      const uint64_t earlier_completion_count = completion_count_;
      // An idle device must also notice that its export has ended, or its server has failed.
      if (heartbeat_state_ == HeartbeatState::kIdle) {
        co_await wait_until(runtime_, request_queued_, timeouts_.heartbeat_timeout,
                            [this] { return !pending_requests_.empty(); });
      }
      co_await sleep_for(runtime_, interval);
      time_since_reply = reply_count_ == earlier_reply_count ? time_since_reply + interval : 0s;
      const bool is_stalled = completion_count_ == earlier_completion_count && !pending_requests_.empty();
      time_since_completion = is_stalled ? time_since_completion + interval : 0s;
      if (time_since_reply > 0s && heartbeat_state_ == HeartbeatState::kIdle) {
        heartbeat_state_ = HeartbeatState::kQueued;
        request_queued_.notify_all();
      }
    }
    co_return make_error(ErrorCode::kTimeout, "the server has completed no request for duration_ms={}",
                         time_since_completion / 1ms);
  }

  Runtime& runtime_;
  const std::unique_ptr<ByteStream> client_;
  const ProxyTimeouts timeouts_;
  Semaphore memory_{kMaximumPendingBytes};
  std::map<uint64_t, PendingRequest> pending_requests_;  // By the proxy's cookie, which ascends.
  std::vector<PendingRequest> completed_requests_;
  Signal request_queued_;
  Signal request_completed_;
  HeartbeatState heartbeat_state_ = HeartbeatState::kIdle;
  uint64_t reply_count_ = 0;  // Includes heartbeats.
  uint64_t completion_count_ = 0;
  int timeout_factor_ = 1;
};

}  // namespace

Task<Status> run_proxy(Runtime& runtime, std::unique_ptr<ByteStream> client, std::unique_ptr<ByteStream> server,
                       ServerConnector reconnect, ProxyTimeouts timeouts) {
  Proxy proxy(runtime, std::move(client), timeouts);
  co_return co_await wait_for_first(proxy.serve_client(),
                                    proxy.forward_requests(std::move(server), std::move(reconnect)));
}

}  // namespace tidemark::attach
