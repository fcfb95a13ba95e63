// The client's side of the NBD handshake.
#pragma once

#include "io/execution/system_runtime.h"
#include "io/network/socket.h"
#include "nbd/export_request.h"

namespace tidemark::attach {

struct ExportInfo {
  uint64_t size_bytes = 0;
  uint16_t transmission_flags = 0;
  uint64_t restore_generation = 0;
  uint32_t sector_bytes = kDefaultSectorBytes;  // Only a splitter states it in the handshake.
};

// Returns a connection that is ready for options, without TLS.
Task<Result<std::unique_ptr<Socket>>> connect_to_server(SystemRuntime& runtime, std::string address);

// The server's certificate must have the appliance role.
Task<Result<std::unique_ptr<ByteStream>>> start_tls(Runtime& runtime, std::unique_ptr<Socket> socket,
                                                    TlsCredentials credentials);

// A refusal is kPermissionDenied for the server's policy, kNotFound for an export that it does not serve, and otherwise
// kUnavailable. After select_export the connection is in the transmission phase, with simple replies.
Task<Result<ExportInfo>> query_export(ByteStream& stream, ExportRequest request);
Task<Result<ExportInfo>> select_export(ByteStream& stream, ExportRequest request);

}  // namespace tidemark::attach
