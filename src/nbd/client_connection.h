// What a block device may ask of its client's connection.
#pragma once

#include <cstdint>
#include <string>

namespace tidemark {

// A client's own name for its successive connections. An `id` of 0 means that it has presented none.
struct Attachment {
  bool supersedes(Attachment other) const { return id != 0 && id == other.id && sequence > other.sequence; }
  bool is_parallel_to(Attachment other) const { return id != 0 && id == other.id && sequence == other.sequence; }

  uint64_t id = 0;
  uint64_t sequence = 0;
  bool has_generation = false;   // The client has presented the export's restore generation.
  bool forgets_clients = false;  // The operator confirms that every client without a connection has stopped.
};

// In ascending order of the certainty that the client will not reconnect with its cache.
enum class ConnectionEnd : uint8_t {
  kLost,      // Also while it is open.
  kClosed,    // By a client on this machine, without NBD_CMD_DISC.
  kDetached,  // With NBD_CMD_DISC.
};

class ClientConnection {
 public:
  virtual ~ClientConnection() = default;

  // Also true if the client's close has arrived behind requests that the server has not read yet.
  virtual bool is_closed() const = 0;
  // Another connection waits for this one's end, so its client must not delay that without a limit.
  virtual void note_waiting_connection() {}
  // Starts no further request and sends no further reply, so that a reconnecting client resends its requests.
  virtual void close() = 0;
  // Whether a network or a forwarder may delay its writes, and hide that the client has closed it.
  virtual bool is_remote() const = 0;
  virtual ConnectionEnd get_end() const = 0;
  // See client_identity.h. It is empty if the client ends with its connection.
  virtual std::string get_client_identity() const = 0;
};

}  // namespace tidemark
