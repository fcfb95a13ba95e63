#include "rpc/frame.h"

#include <cstring>

namespace tidemark {

BufferChain encode_frame(FrameHeader header, OutgoingMessage message) {
  header.body_bytes = static_cast<uint32_t>(message.body.size());
  Buffer prefix = Buffer::allocate(sizeof header + message.body.size());
  std::memcpy(prefix.data(), &header, sizeof header);
  std::ranges::copy(message.body.get_span(), prefix.data() + sizeof header);
  message.payload.insert(message.payload.begin(), std::move(prefix));
  return std::move(message.payload);
}

Result<Frame> parse_frame(const Buffer& bytes) {
  FrameHeader header;
  if (bytes.size() < sizeof header) {
    return make_error(ErrorCode::kInvalidArgument, "frame of size_bytes={} has no header", bytes.size());
  }
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.kind < FrameKind::kRequest || header.kind > FrameKind::kError ||
      header.body_bytes > bytes.size() - sizeof header) {
    return make_error(ErrorCode::kInvalidArgument, "invalid frame: kind={} body_bytes={} size_bytes={}",
                      std::to_underlying(header.kind), header.body_bytes, bytes.size());
  }
  return Frame{
      header, {bytes.get_slice(sizeof header, header.body_bytes), bytes.get_suffix(sizeof header + header.body_bytes)}};
}

}  // namespace tidemark
