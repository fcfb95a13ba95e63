// The transmission phase of an NBD connection: concurrent requests in bounded memory.
#pragma once

#include "io/execution/runtime.h"
#include "nbd/nbd_negotiation.h"
#include "nbd/nbd_server.h"
#include "nbd/receive_buffer.h"
#include "nbd/slot_table.h"
#include "nbd/stream_connection.h"

namespace tidemark::nbd {

// What the connections of one server share. It must outlive them.
struct TransmissionContext {
  TransmissionContext(Runtime& server_runtime, const NbdServerLimits& server_limits)
      : runtime(server_runtime),
        limits(server_limits),
        total_memory(limits.total_bytes),
        spare_memory(limits.total_bytes),
        reader_slots(limits.reader_count) {}

  Runtime& runtime;
  const NbdServerLimits limits;
  Semaphore total_memory;
  // For one request per export, so that the waiting requests of some exports do not stop the others.
  Semaphore spare_memory;
  SlotTable export_slots;
  // For one request per group outside spare_memory, which the exports of other groups can use up.
  SlotTable group_slots;
  uint64_t shortage_count = 0;  // Of the requests that found no room in total_memory.
  Semaphore reader_slots;
  bool is_draining = false;
  Signal drain_started;
};

// Serves requests until the client disconnects, violates the protocol or the server drains. Every started request has
// finished on return.
Task<Status> serve_requests(TransmissionContext& context, ByteStream& stream, StreamConnection& connection,
                            NegotiatedExport session, SocketReaderFactory start_reader = nullptr);

}  // namespace tidemark::nbd
