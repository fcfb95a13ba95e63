#include "io/network/channel_framing.h"

#include <array>
#include <boost/endian/arithmetic.hpp>

#include "base/object_bytes.h"

namespace tidemark {
namespace {

using Magic = std::array<char, 8>;
using MessageLength = boost::endian::little_uint32_t;

constexpr Magic kMagic = {'T', 'I', 'D', 'E', 'M', 'A', 'R', 'K'};

struct PreamblePrefix {
  Magic magic;
  boost::endian::little_uint16_t cluster_version;
  boost::endian::little_uint16_t channel_class;
};

constexpr uint16_t kFirstVersionWithSuffix = 4;

struct PreambleSuffix {
  boost::endian::little_uint16_t minimum_cluster_version;
  boost::endian::little_uint16_t maximum_cluster_version;
  std::array<char, 32> release;
};

struct EncodedPreamble {
  PreamblePrefix prefix;
  PreambleSuffix suffix;
};
static_assert(sizeof(EncodedPreamble) == 48);

}  // namespace

Task<Status> write_preamble(ByteStream& stream, Preamble preamble) {
  const NodeVersion& version = preamble.version;
  EncodedPreamble encoded{{kMagic, version.cluster_version, std::to_underlying(preamble.channel_class)},
                          {version.minimum_cluster_version, version.maximum_cluster_version, {}}};
  version.release.copy(encoded.suffix.release.data(), encoded.suffix.release.size());
  co_return co_await write_bytes(stream, get_object_bytes(encoded));
}

Task<Result<Preamble>> read_preamble(ByteStream& stream) {
  PreamblePrefix prefix{};
  CO_RETURN_IF_ERROR(co_await read_exactly(stream, get_mutable_object_bytes(prefix)));
  if (prefix.magic != kMagic) {
    co_return make_error(ErrorCode::kIncompatibleVersion,
                         "the peer does not speak the Tidemark node protocol; check the address and port");
  }
  if (prefix.channel_class > std::to_underlying(ChannelClass::kGrant)) {
    co_return make_error(ErrorCode::kIncompatibleVersion, "unknown channel_class={}", prefix.channel_class.value());
  }
  const auto channel_class = static_cast<ChannelClass>(prefix.channel_class.value());
  const uint16_t version = prefix.cluster_version;
  if (version < kFirstVersionWithSuffix)
    co_return Preamble{channel_class, {"0.5.0 or earlier", version, version, version}};
  PreambleSuffix suffix{};
  CO_RETURN_IF_ERROR(co_await read_exactly(stream, get_mutable_object_bytes(suffix)));
  const std::string release(suffix.release.begin(), std::ranges::find(suffix.release, '\0'));
  co_return Preamble{channel_class, {release, suffix.minimum_cluster_version, suffix.maximum_cluster_version, version}};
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
