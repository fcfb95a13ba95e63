// The encoding of one RPC request or reply in a channel message: a FrameHeader, the body, then the payload.
#pragma once

#include "rpc/message.h"

namespace tidemark {

enum class FrameKind : uint16_t {
  kRequest = 1,
  kReply = 2,
  kError = 3,  // The body is the error message.
};

struct FrameHeader {
  uint64_t call_id = 0;
  MethodId method_id = 0;  // Requests only.
  uint32_t body_bytes = 0;
  FrameKind kind = FrameKind::kRequest;
  uint16_t error_code = 0;
  uint16_t cluster_version = 0;  // The sender's; see versioned_channel.h.
  uint16_t reserved = 0;
};
static_assert(sizeof(FrameHeader) == 24);

// The body of a request with kConfirmationMethodId. See RpcConnection::confirm_call.
struct CallConfirmation {
  uint64_t call_id = 0;
  uint64_t has_progress = 0;
};
inline constexpr MethodId kConfirmationMethodId = 0;

struct Frame {
  FrameHeader header;
  IncomingMessage message;
};

BufferChain encode_frame(FrameHeader header, OutgoingMessage message);
Result<Frame> parse_frame(const Buffer& bytes);

}  // namespace tidemark
