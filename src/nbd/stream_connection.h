// The state of one NBD client's connection, shared by its transmission phase and its block device.
#pragma once

#include "io/byte_stream.h"
#include "io/runtime.h"
#include "nbd/client_connection.h"

namespace tidemark {
class Socket;
}

namespace tidemark::nbd {

class StreamConnection final : public ClientConnection {
 public:
  // `socket` carries `stream`, or is null if no socket does.
  StreamConnection(Runtime& runtime, ByteStream& stream, const Socket* socket)
      : runtime_(runtime), stream_(stream), socket_(socket) {}

  Task<Status> confirm_open() override { return run_in_scope(tasks_, poll_socket()); }
  void close() override;
  bool has_client_disconnected() const override { return state_ == State::kEndedByClient; }
  std::string get_client_identity() const override;

  bool is_open() const { return state_ == State::kOpen; }
  // Records that no further request is read. Only the first call has an effect.
  void end_input(bool is_ended_by_client);
  // Call these around each write of replies.
  void begin_sending() { ++started_send_count_; }
  void finish_sending() { ++finished_send_count_; }

 private:
  enum class State : uint8_t { kOpen, kEndedByClient, kEndedByServer };

  Task<Status> poll_socket();

  Runtime& runtime_;
  ByteStream& stream_;
  const Socket* socket_;
  State state_ = State::kOpen;
  uint64_t started_send_count_ = 0;
  uint64_t finished_send_count_ = 0;
  TaskScope tasks_;
};

}  // namespace tidemark::nbd
