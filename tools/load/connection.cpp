#include "load/connection.h"

#include <endian.h>
#include <sys/socket.h>

#include <cstdlib>
#include <cstring>
#include <utility>

namespace tools {
namespace {

constexpr size_t kBatchBytes = 256 << 10;
constexpr size_t kMaximumInFlight = 8192;
constexpr int kSocketBufferBytes = 4 << 20;
constexpr std::string_view kGenerationParameter = "@generation=";
constexpr std::string_view kGenerationDescriptionPrefix = "restore_generation=";

// Transmission-phase messages of the NBD protocol, big-endian.
constexpr uint32_t kRequestMagic = 0x25609513;
constexpr uint32_t kSimpleReplyMagic = 0x67446698;
constexpr uint16_t kFlagFua = 1;
constexpr uint16_t kCommandRead = 0;
constexpr uint16_t kCommandWrite = 1;
constexpr uint16_t kCommandFlush = 3;
constexpr uint16_t kCommandTrim = 4;
constexpr uint16_t kCommandWriteZeroes = 6;

struct [[gnu::packed]] Request {
  uint32_t magic;
  uint16_t flags;
  uint16_t command;
  uint64_t cookie;
  uint64_t offset;
  uint32_t length;
};

struct SimpleReply {
  uint32_t magic;
  uint32_t error;
  uint64_t cookie;
};

uint16_t get_command(OperationKind kind) {
  switch (kind) {
    case OperationKind::kDataWrite:
    case OperationKind::kLogWrite:
      return kCommandWrite;
    case OperationKind::kRead:
      return kCommandRead;
    case OperationKind::kFlush:
      return kCommandFlush;
    case OperationKind::kTrim:
      return kCommandTrim;
    case OperationKind::kWriteZeroes:
      return kCommandWriteZeroes;
  }
  std::unreachable();
}

bool is_transient_error() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

Connection::Connection(std::string uri, OperationHandler& handler) : uri_(std::move(uri)), handler_(handler) {}

size_t Connection::get_scratch_size(uint32_t largest_write_bytes) {
  return kBatchBytes + sizeof(Request) + largest_write_bytes;
}

bool Connection::advance_handshake() {
  int result = 0;
  if (!handle_) {
    handle_ = create_nbd_handle();
    nbd_set_request_structured_replies(handle_.get(), false);
    nbd_set_uri_allow_tls(handle_.get(), LIBNBD_TLS_DISABLE);
    option_count_ = 0;
    nbd_set_full_info(handle_.get(), true);
    nbd_set_opt_mode(handle_.get(), !uri_.contains(kGenerationParameter));
    result = nbd_aio_connect_uri(handle_.get(), uri_.c_str());
  }
  while (result >= 0) {
    if (nbd_aio_is_negotiating(handle_.get()) != 0) {
      result = send_next_option();
    } else if (nbd_aio_is_connecting(handle_.get()) != 0) {
      result = nbd_poll(handle_.get(), 0);
      if (result == 0) return false;
    } else {
      break;
    }
  }
  if (nbd_aio_is_ready(handle_.get()) == 0) {
    if (result < 0) handshake_error_ = nbd_get_error() != nullptr ? nbd_get_error() : "the server refused the export";
    handle_.reset();
    return false;
  }
  socket_ = nbd_aio_get_fd(handle_.get());
  export_size_ = nbd_get_size(handle_.get());
  setsockopt(socket_, SOL_SOCKET, SO_SNDBUF, &kSocketBufferBytes, sizeof(kSocketBufferBytes));
  return true;
}

// The load caches nothing, so it presents the export's current restore generation; see docs/nbd.md.
int Connection::send_next_option() {
  ++option_count_;
  // NOLINTNEXTLINE(readability-non-const-parameter): libnbd declares the type.
  const auto store_failure = [](void* has_failed, int* error) {
    *static_cast<bool*>(has_failed) = *error != 0;
    return 1;
  };
  if (option_count_ == 1) return nbd_aio_opt_info(handle_.get(), {store_failure, &has_option_failed_, nullptr});
  if (option_count_ > 2 || has_option_failed_) return -1;
  using OwnedText = std::unique_ptr<char, decltype(&std::free)>;
  const OwnedText description(nbd_get_export_description(handle_.get()), std::free);
  const OwnedText name(nbd_get_export_name(handle_.get()), std::free);
  if (description && name && std::string_view(description.get()).starts_with(kGenerationDescriptionPrefix)) {
    const std::string generation = description.get() + kGenerationDescriptionPrefix.size();
    nbd_set_export_name(handle_.get(), (name.get() + std::string(kGenerationParameter) + generation).c_str());
  }
  return nbd_aio_opt_go(handle_.get(), {});
}

bool Connection::send_requests(std::span<std::byte> scratch) {
  if (is_send_blocked()) {
    const ssize_t sent_bytes = send_bytes(std::span(unsent_).subspan(unsent_offset_));
    if (sent_bytes < 0) return false;
    unsent_offset_ += sent_bytes;
    if (unsent_offset_ < unsent_.size()) return true;
    unsent_.clear();
    unsent_offset_ = 0;
  }
  while (!is_send_blocked()) {
    const auto batch = scratch.first(encode_batch(scratch));
    if (batch.empty()) break;
    const ssize_t sent_bytes = send_bytes(batch);
    if (sent_bytes < 0) return false;
    unsent_.assign(batch.begin() + sent_bytes, batch.end());
  }
  return true;
}

size_t Connection::encode_batch(std::span<std::byte> scratch) {
  size_t size = 0;
  while (has_backlog() && size < kBatchBytes && in_flight_.size() - free_cookies_.size() < kMaximumInFlight) {
    if (free_cookies_.empty()) {
      free_cookies_.push_back(in_flight_.size());
      in_flight_.emplace_back();
    }
    const uint32_t cookie = free_cookies_.back();
    free_cookies_.pop_back();
    Operation& operation = in_flight_[cookie].emplace(backlog_.front());
    backlog_.pop_front();
    const Request request{.magic = htobe32(kRequestMagic),
                          .flags = htobe16(operation.is_fua ? kFlagFua : 0),
                          .command = htobe16(get_command(operation.kind)),
                          .cookie = cookie,
                          .offset = htobe64(operation.offset),
                          .length = htobe32(operation.length)};
    std::memcpy(&scratch[size], &request, sizeof(request));
    size += sizeof(request);
    if (operation.kind == OperationKind::kRead) continue;
    const auto payload = scratch.subspan(size, operation.has_payload() ? operation.length : 0);
    handler_.prepare_request(operation, payload);
    size += payload.size();
  }
  return size;
}

ssize_t Connection::send_bytes(std::span<const std::byte> bytes) const {
  const ssize_t result = send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  return result < 0 && is_transient_error() ? 0 : result;
}

bool Connection::receive_replies(std::span<std::byte> scratch) {
  const ssize_t received_bytes = recv(socket_, scratch.data(), scratch.size(), MSG_DONTWAIT);
  if (received_bytes <= 0) return received_bytes < 0 && is_transient_error();
  std::span<const std::byte> bytes = scratch.first(received_bytes);
  const bool is_continuation = !partial_reply_.empty();
  if (is_continuation) {
    partial_reply_.insert(partial_reply_.end(), bytes.begin(), bytes.end());
    bytes = partial_reply_;
  }
  const ssize_t consumed_bytes = parse_replies(bytes);
  if (consumed_bytes < 0) return false;
  if (is_continuation) {
    partial_reply_.erase(partial_reply_.begin(), partial_reply_.begin() + consumed_bytes);
  } else {
    partial_reply_.assign(bytes.begin() + consumed_bytes, bytes.end());
  }
  return true;
}

ssize_t Connection::parse_replies(std::span<const std::byte> bytes) {
  size_t position = 0;
  while (bytes.size() - position >= sizeof(SimpleReply)) {
    SimpleReply reply{};
    std::memcpy(&reply, &bytes[position], sizeof(reply));
    if (be32toh(reply.magic) != kSimpleReplyMagic || reply.cookie >= in_flight_.size() || !in_flight_[reply.cookie]) {
      return -1;
    }
    const Operation operation = *in_flight_[reply.cookie];
    const size_t data_bytes = operation.kind == OperationKind::kRead && reply.error == 0 ? operation.length : 0;
    if (bytes.size() - position < sizeof(reply) + data_bytes) break;
    in_flight_[reply.cookie].reset();
    free_cookies_.push_back(reply.cookie);
    handler_.finish_operation(operation, reply.error == 0 ? Outcome::kSucceeded : Outcome::kErrorReply,
                              bytes.subspan(position + sizeof(reply), data_bytes));
    position += sizeof(reply) + data_bytes;
  }
  return static_cast<ssize_t>(position);
}

void Connection::disconnect() {
  handle_.reset();
  socket_ = -1;
  for (const auto& operation : std::exchange(in_flight_, {})) {
    if (operation) handler_.finish_operation(*operation, Outcome::kUnanswered, {});
  }
  for (const Operation& operation : std::exchange(backlog_, {})) {
    handler_.finish_operation(operation, Outcome::kNotIssued, {});
  }
  free_cookies_.clear();
  unsent_.clear();
  unsent_offset_ = 0;
  partial_reply_.clear();
}

}  // namespace tools
