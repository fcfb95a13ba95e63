// The state of one NBD client's connection, shared by its transmission phase and its block device.
#pragma once

#include <optional>

#include "io/network/byte_stream.h"
#include "nbd/client_connection.h"

namespace tidemark {
class Socket;
}

namespace tidemark::nbd {

class StreamConnection final : public ClientConnection {
 public:
  // `socket` carries `stream`, or is null if no socket does.
  StreamConnection(ByteStream& stream, const Socket* socket) : stream_(stream), socket_(socket) {}

  bool is_closed() const override;
  void note_waiting_connection() override { is_awaited_ = true; }
  void close() override;
  bool is_remote() const override;
  ConnectionEnd get_end() const override { return end_.value_or(ConnectionEnd::kLost); }
  std::string get_client_identity() const override;

  bool is_open() const { return !end_; }
  bool is_awaited() const { return is_awaited_; }
  // Records that no further request is read. Only the first call has an effect.
  void end_input(ConnectionEnd end);

 private:
  ByteStream& stream_;
  const Socket* socket_;
  std::optional<ConnectionEnd> end_;
  mutable std::string identity_;  // Determined at its first use.
  bool is_awaited_ = false;
};

}  // namespace tidemark::nbd
