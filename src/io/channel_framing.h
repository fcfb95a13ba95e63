// The wire format of a channel, inside TLS. Integers are little-endian.
//
// Each side first sends a preamble: the 8 bytes "TIDEMARK", a 2-byte protocol version and a 2-byte ChannelClass. Its
// layout is the same in every version. Each message follows as a 4-byte length and that many bytes.
#pragma once

#include <vector>

#include "io/byte_stream.h"
#include "io/network.h"

namespace tidemark {

// Increment it when nodes of the previous version could not work with this one.
inline constexpr uint16_t kProtocolVersion = 3;

Task<Status> write_preamble(ByteStream& stream, ChannelClass channel_class);
// kIncompatibleVersion if the peer speaks another protocol or version.
Task<Result<ChannelClass>> read_preamble(ByteStream& stream);

Task<Status> write_messages(ByteStream& stream, std::vector<BufferChain> messages);
// kLimitExceeded for a length above kMaximumMessageBytes.
Task<Result<Buffer>> read_message(ByteStream& stream);

}  // namespace tidemark
