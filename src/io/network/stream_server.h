// The accept loop and connection limit that every server shares. Use it on the runtime's thread only.
#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>
#include <memory>
#include <string>

#include "io/execution/system_runtime.h"
#include "io/network/socket.h"

namespace tidemark {

// Runs one task per connection, and cancels them on destruction.
class StreamServer final : public Listener {
 public:
  // Marks, while it exists, a connection that waits for its peer and has no work in progress. The server shuts its
  // stream down after `timeout`, or earlier to admit a new connection, so silent clients cannot lock others out.
  class EvictionGuard
      : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    EvictionGuard(StreamServer& server, ByteStream& stream, Duration timeout);
    EvictionGuard(const EvictionGuard&) = delete;

    void evict_connection();

   private:
    ByteStream& stream_;
    std::unique_ptr<Timer> timer_;
  };

  using Handler = std::function<Task<>(StreamServer&, std::unique_ptr<Socket>)>;

  static Result<std::unique_ptr<StreamServer>> start(SystemRuntime& runtime, const std::string& address,
                                                     size_t connection_limit, Handler handler);

  // Closes the listening socket and evicts every guarded connection.
  void stop_accepting();
  Task<> wait_until_connections_end() { return connections_.wait_until_empty(); }

  // Logs why a connection was refused, at most once a second. A lost connection (kUnavailable) is not logged.
  void log_refusal(const Error& error);

 private:
  StreamServer(SystemRuntime& runtime, std::string address, size_t connection_limit, Handler handler);

  Task<> accept_connections(std::unique_ptr<ListeningSocket> listener);
  Task<> serve_connection(std::unique_ptr<Socket> socket);

  SystemRuntime& runtime_;
  const std::string address_;
  const size_t connection_limit_;
  const Handler handler_;
  size_t connection_count_ = 0;
  MonotonicTime next_log_time_;
  boost::intrusive::list<EvictionGuard, boost::intrusive::constant_time_size<false>> guards_;  // Oldest first.
  TaskScope connections_;
  TaskScope acceptor_;
};

}  // namespace tidemark
