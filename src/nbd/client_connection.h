// What a block device may ask of its client's connection.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "base/task.h"

namespace tidemark {

// A client's own name for its successive connections. An `id` of 0 means that it has presented none.
struct Attachment {
  bool supersedes(Attachment other) const { return id != 0 && id == other.id && sequence > other.sequence; }

  uint64_t id = 0;
  uint64_t sequence = 0;
  bool has_generation = false;  // The client has presented the export's restore generation.
};

class ClientConnection {
 public:
  virtual ~ClientConnection() = default;

  // Succeeds if the client had not closed the connection at the time of the call, even if the server has not read that
  // far. The connection may be destroyed during the call. Await the result at once.
  virtual Task<Status> confirm_open() = 0;
  // Starts no further request and sends no further reply, so that a reconnecting client resends its requests.
  virtual void close() = 0;
  // Whether the client has ended the connection before the server did.
  virtual bool has_client_disconnected() const = 0;
  // See client_identity.h. It is empty if the client ends with its connection.
  virtual std::string get_client_identity() const = 0;
};

}  // namespace tidemark
