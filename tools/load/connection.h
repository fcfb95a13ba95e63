// One non-blocking NBD connection. libnbd parses the URI and negotiates; the transmission phase is implemented here,
// because libnbd makes several system calls per command where this makes one per batch. TLS is not supported.
#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/system.h"
#include "load/operation.h"

namespace tools {

enum class Outcome : uint8_t { kSucceeded, kErrorReply, kUnanswered, kNotIssued };

class OperationHandler {
 public:
  virtual ~OperationHandler() = default;

  // Called just before any request but a read is sent. Assigns its write_id and fills `payload`, which may be empty.
  virtual void prepare_request(Operation& operation, std::span<std::byte> payload) = 0;

  // Called exactly once per queued operation. `data` holds the result of a successful read.
  virtual void finish_operation(const Operation& operation, Outcome outcome, std::span<const std::byte> data) = 0;
};

// Used by one thread. `scratch` arguments are buffers of get_scratch_size() bytes that the connections of a thread
// share, which keeps them in its cache.
class Connection {
 public:
  Connection(std::string uri, OperationHandler& handler);

  static size_t get_scratch_size(uint32_t largest_write_bytes);

  // Starts or continues the handshake without blocking; a failed one starts again. Returns is_ready().
  bool advance_handshake();
  bool is_ready() const { return socket_ >= 0; }
  int get_socket() const { return socket_; }
  uint64_t get_export_size() const { return export_size_; }
  const std::string& get_handshake_error() const { return handshake_error_; }

  // Requires is_ready().
  void queue_operation(const Operation& operation) { backlog_.push_back(operation); }
  bool has_backlog() const { return !backlog_.empty(); }
  bool is_send_blocked() const { return !unsent_.empty(); }

  // These return false when the connection has failed; the caller then calls disconnect().
  bool send_requests(std::span<std::byte> scratch);
  bool receive_replies(std::span<std::byte> scratch);

  // Closes the socket and finishes every outstanding operation.
  void disconnect();

 private:
  // Returns -1 if it fails, or if the server has refused the previous one.
  int send_next_option();
  size_t encode_batch(std::span<std::byte> scratch);
  // Returns the number of bytes that the socket accepted, or -1 on failure.
  ssize_t send_bytes(std::span<const std::byte> bytes) const;
  // Returns the number of bytes consumed, or -1 on a protocol violation.
  ssize_t parse_replies(std::span<const std::byte> bytes);

  std::string uri_;
  OperationHandler& handler_;
  int option_count_ = 0;  // Of the current handshake.
  bool has_option_failed_ = false;
  NbdHandle handle_;
  int socket_ = -1;  // Owned by handle_.
  uint64_t export_size_ = 0;
  std::string handshake_error_ = "the server did not complete the handshake";
  std::deque<Operation> backlog_;
  std::vector<std::optional<Operation>> in_flight_;  // Indexed by NBD cookie.
  std::vector<uint32_t> free_cookies_;
  std::vector<std::byte> unsent_;
  size_t unsent_offset_ = 0;
  std::vector<std::byte> partial_reply_;
};

}  // namespace tools
