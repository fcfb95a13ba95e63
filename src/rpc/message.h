// The content of RPC requests and replies.
//
// A request is a protobuf message with a nested `Reply` type, plus an optional payload that is never copied. Its method
// is derived from the message's full name, so renaming a request changes the wire protocol.
#pragma once

#include <google/protobuf/message.h>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/result.h"

namespace tidemark {

using MethodId = uint32_t;

template <typename Request>
MethodId get_method_id() {
  static const MethodId method_id = compute_crc32c(to_bytes(Request::descriptor()->full_name()));
  return method_id;
}

template <typename Request>
using ReplyResult = Result<typename Request::Reply>;

struct OutgoingMessage {
  Buffer body;
  BufferChain payload;
};

struct IncomingMessage {
  Buffer body;
  Buffer payload;
};

template <typename Reply>
struct ReplyWithPayload {
  Reply reply;
  Buffer payload;
};

Buffer serialize_message(const google::protobuf::Message& message);

template <typename Message>
Result<Message> parse_message(ByteSpan bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kInvalidArgument, "malformed message of type={}", message.GetTypeName());
  }
  return message;
}

}  // namespace tidemark
