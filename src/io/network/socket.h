// Non-blocking TCP and Unix stream sockets. Use each on the thread of its event loop only.
#pragma once

#include <memory>
#include <string>

#include "base/synchronization.h"
#include "base/time.h"
#include "io/files/file_descriptor.h"
#include "io/network/byte_stream.h"
#include "io/network/socket_reader.h"

namespace tidemark {

class EventLoop;
class PolledDescriptor;

// TCP sockets have TCP_NODELAY and keepalive, and start with cubic where the system permits it.
class Socket final : public ByteStream {
 public:
  // `address` is "unix:PATH" or "HOST:PORT".
  static Task<Result<std::unique_ptr<Socket>>> connect(EventLoop& loop, std::string address);

  Socket(EventLoop& loop, FileDescriptor descriptor, std::string peer_address);
  ~Socket() override;

  // Always waits for the event loop first, so that a busy peer cannot starve the others.
  Task<Result<size_t>> read_some(MutableByteSpan destination) override;
  Task<Status> write_all(std::span<const ByteSpan> parts) override;
  void shut_down() override;

  // The two steps of read_some, for a caller that has no buffer while it waits. try_read returns 0 if no data is ready.
  Signal::Awaiter wait_until_readable();
  Result<size_t> try_read(MutableByteSpan destination);
  // No read may be pending. Destroy the reader before the socket. Returns nullptr if it cannot start.
  std::unique_ptr<SocketReader> start_reader(SocketReader::Threshold threshold);
  // Writes as much of `bytes` as the socket accepts now, and ignores errors. For the last bytes of a connection.
  void try_write(ByteSpan bytes);

  // True if a read would find data, the end of the stream or an error.
  bool is_readable() const;
  // True if the end of the stream or an error has arrived, even behind unread data.
  bool is_closed() const;
  // Returns 0 unless the peer is a process of this PID namespace on a Unix socket.
  int get_peer_process_id() const;
  // Fails the connection when sent data stays unacknowledged, or the peer's window closed, for `timeout`.
  void set_user_timeout(Duration timeout);
  // Has no effect before Linux 6.15, where the minimum is 200 ms.
  void set_minimum_retransmission_timeout(Duration timeout);
  Status set_congestion_control(std::string_view algorithm);
  // No call may be pending.
  void move_to_loop(EventLoop& loop);
  // It stays the same after move_to_loop.
  int get_descriptor() const;
  // No call may be pending, and none may follow.
  FileDescriptor release_descriptor();
  const std::string& get_peer_address() const { return peer_address_; }

 private:
  std::unexpected<Error> make_connection_error(int error_number) const;

  std::unique_ptr<PolledDescriptor> descriptor_;
  std::string peer_address_;
};

// Returns the non-blocking descriptor of a ListeningSocket, for a caller without an event loop.
Result<FileDescriptor> open_listener(const std::string& address);
// Whether `address` accepts a connection. It blocks, so it is meant for local addresses.
bool is_listening(const std::string& address);

class ListeningSocket {
 public:
  // `address` is "unix:PATH" or "HOST:PORT". A Unix socket has mode 0660, replaces a stale one, and is removed on
  // destruction.
  static Result<std::unique_ptr<ListeningSocket>> open(EventLoop& loop, const std::string& address);

  ListeningSocket(EventLoop& loop, FileDescriptor descriptor, std::string address);
  ~ListeningSocket();

  Task<Result<std::unique_ptr<Socket>>> accept();

 private:
  EventLoop& loop_;
  std::unique_ptr<PolledDescriptor> descriptor_;
  std::string address_;
};

}  // namespace tidemark
