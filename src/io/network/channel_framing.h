// The wire format of a channel, inside TLS. Integers are little-endian.
//
// Each side first sends a preamble, whose layout is the same in every release: the 8 bytes "TIDEMARK", then 2 bytes
// each for its cluster version, the ChannelClass, and the lowest and highest cluster version that it supports, and then
// its release's name, padded with zeros to 32 bytes. Up to version 3, it ended after the ChannelClass. Each message
// follows as a 4-byte length and that many bytes.
#pragma once

#include <vector>

#include "io/network/byte_stream.h"
#include "io/network/network.h"

namespace tidemark {

struct Preamble {
  ChannelClass channel_class = ChannelClass::kControl;
  NodeVersion version;
};

Task<Status> write_preamble(ByteStream& stream, Preamble preamble);
// kIncompatibleVersion if the peer speaks another protocol. The caller checks the version.
Task<Result<Preamble>> read_preamble(ByteStream& stream);

Task<Status> write_messages(ByteStream& stream, std::vector<BufferChain> messages);
// kLimitExceeded for a length above kMaximumMessageBytes.
Task<Result<Buffer>> read_message(ByteStream& stream);

}  // namespace tidemark
