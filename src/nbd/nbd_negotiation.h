// The handshake phase of an NBD connection.
#pragma once

#include <memory>
#include <optional>

#include "io/network/byte_stream.h"
#include "nbd/block_device.h"

namespace tidemark::nbd {

enum class TlsPolicy : uint8_t { kUnsupported, kOptional, kRequired, kEstablished };

struct NegotiatedExport {
  std::unique_ptr<BlockDevice> device;
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  std::string name;  // Without a generation or options.
};

// Sends the greeting and returns the client's handshake flags.
Task<Result<uint32_t>> exchange_greeting(ByteStream& stream);

// Answers options until the client selects an export. Returns nullopt after accepting STARTTLS; the caller then
// establishes TLS and calls it again. It reads no byte beyond the last option. After an error, close the connection.
// The selected device is attached to `connection` before the client receives the reply.
Task<Result<std::optional<NegotiatedExport>>> negotiate_options(ByteStream& stream, ClientConnection& connection,
                                                                ExportCatalog& catalog, uint32_t client_flags,
                                                                TlsPolicy tls_policy);

}  // namespace tidemark::nbd
