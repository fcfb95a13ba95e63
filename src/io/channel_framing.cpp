#include "io/channel_framing.h"

#include <array>
#include <boost/endian/arithmetic.hpp>

#include "base/object_bytes.h"

namespace tidemark {
namespace {

using Magic = std::array<char, 8>;
using MessageLength = boost::endian::little_uint32_t;

constexpr Magic kMagic = {'T', 'I', 'D', 'E', 'M', 'A', 'R', 'K'};

struct Preamble {
  Magic magic;
  boost::endian::little_uint16_t version;
  boost::endian::little_uint16_t channel_class;
};
static_assert(sizeof(Preamble) == 12);

}  // namespace

Task<Status> write_preamble(ByteStream& stream, ChannelClass channel_class) {
  Preamble preamble{kMagic, kProtocolVersion, std::to_underlying(channel_class)};
  co_return co_await write_bytes(stream, get_object_bytes(preamble));
}

Task<Result<ChannelClass>> read_preamble(ByteStream& stream) {
  Preamble preamble{};
  CO_RETURN_IF_ERROR(co_await read_exactly(stream, get_mutable_object_bytes(preamble)));
  if (preamble.magic != kMagic) {
    co_return make_error(ErrorCode::kIncompatibleVersion,
                         "the peer does not speak the Tidemark node protocol; check the address and port");
  }
  if (preamble.version != kProtocolVersion) {
    co_return make_error(ErrorCode::kIncompatibleVersion,
                         "the peer has protocol_version={} and this node has {}; upgrade the older one",
                         preamble.version.value(), kProtocolVersion);
  }
  if (preamble.channel_class > std::to_underlying(ChannelClass::kGrant)) {
    co_return make_error(ErrorCode::kIncompatibleVersion, "unknown channel_class={}", preamble.channel_class.value());
  }
  co_return static_cast<ChannelClass>(preamble.channel_class.value());
}

Task<Status> write_messages(ByteStream& stream, std::vector<BufferChain> messages) {
  std::vector<MessageLength> lengths(messages.size());
  std::vector<ByteSpan> parts;
  for (size_t index = 0; index < messages.size(); ++index) {
    lengths[index] = get_total_size(messages[index]);
    parts.push_back(get_object_bytes(lengths[index]));
    for (const Buffer& buffer : messages[index]) parts.push_back(buffer.get_span());
  }
  co_return co_await stream.write_all(parts);
}

Task<Result<Buffer>> read_message(ByteStream& stream) {
  MessageLength length = 0;
  CO_RETURN_IF_ERROR(co_await read_exactly(stream, get_mutable_object_bytes(length)));
  if (length > kMaximumMessageBytes) {
    co_return make_error(ErrorCode::kLimitExceeded, "message_bytes={} exceeds the limit of {}", length.value(),
                         kMaximumMessageBytes);
  }
  Buffer message = Buffer::allocate(length);
  CO_RETURN_IF_ERROR(co_await read_exactly(stream, message.get_span()));
  co_return message;
}

}  // namespace tidemark
