// The wire format of the NBD protocol: https://github.com/NetworkBlockDevice/nbd/blob/master/doc/proto.md
#pragma once

#include <boost/endian/arithmetic.hpp>
#include <cstdint>
#include <string_view>

namespace tidemark::nbd {

using Uint16 = boost::endian::big_uint16_t;
using Uint32 = boost::endian::big_uint32_t;
using Uint64 = boost::endian::big_uint64_t;

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr uint64_t kOptionReplyMagic = 0x0003e889045565a9;
inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kStructuredReplyMagic = 0x668e33ef;

inline constexpr size_t kMaximumStringBytes = 4096;
inline constexpr std::string_view kAllocationContextName = "base:allocation";
inline constexpr uint32_t kAllocationContextId = 1;

enum HandshakeFlag : uint16_t { kFlagFixedNewstyle = 1 << 0, kFlagNoZeroes = 1 << 1 };

enum TransmissionFlag : uint16_t {
  kFlagHasFlags = 1 << 0,
  kFlagSendFlush = 1 << 2,
  kFlagSendFua = 1 << 3,
  kFlagSendTrim = 1 << 5,
  kFlagSendWriteZeroes = 1 << 6,
  kFlagSendDontFragment = 1 << 7,
  kFlagCanMultiConnection = 1 << 8,
};

enum Option : uint32_t {
  kOptionExportName = 1,
  kOptionAbort = 2,
  kOptionList = 3,
  kOptionStartTls = 5,
  kOptionInfo = 6,
  kOptionGo = 7,
  kOptionStructuredReply = 8,
  kOptionListMetaContext = 9,
  kOptionSetMetaContext = 10,
};

enum OptionReplyType : uint32_t {
  kReplyAck = 1,
  kReplyServer = 2,
  kReplyInfo = 3,
  kReplyMetaContext = 4,
  kReplyErrorUnsupported = 0x80000001,
  kReplyErrorPolicy = 0x80000002,
  kReplyErrorInvalid = 0x80000003,
  kReplyErrorTlsRequired = 0x80000005,
  kReplyErrorUnknown = 0x80000006,
  kReplyErrorShutdown = 0x80000007,
};

enum InfoType : uint16_t { kInfoExport = 0, kInfoName = 1, kInfoDescription = 2, kInfoBlockSize = 3 };

enum Command : uint16_t {
  kCommandRead = 0,
  kCommandWrite = 1,
  kCommandDisconnect = 2,
  kCommandFlush = 3,
  kCommandTrim = 4,
  kCommandWriteZeroes = 6,
  kCommandBlockStatus = 7,
};

enum CommandFlag : uint16_t {
  kCommandFlagFua = 1 << 0,
  kCommandFlagNoHole = 1 << 1,
  kCommandFlagDontFragment = 1 << 2,
  kCommandFlagRequestOne = 1 << 3,
};

enum ChunkType : uint16_t { kChunkOffsetData = 1, kChunkBlockStatus = 5, kChunkError = 0x8001 };
inline constexpr uint16_t kChunkFlagDone = 1 << 0;

enum BlockState : uint32_t { kStateHole = 1 << 0, kStateZero = 1 << 1 };

enum ErrorNumber : uint32_t { kErrorPermission = 1, kErrorIo = 5, kErrorInvalid = 22, kErrorNoSpace = 28 };

struct Greeting {
  Uint64 magic = kGreetingMagic;
  Uint64 option_magic = kOptionMagic;
  Uint16 flags = kFlagFixedNewstyle | kFlagNoZeroes;
};

struct OptionHeader {
  Uint64 magic;
  Uint32 option;
  Uint32 length;
};

struct OptionReplyHeader {
  Uint64 magic = kOptionReplyMagic;
  Uint32 option;
  Uint32 type;
  Uint32 length;
};

struct ExportDescription {
  Uint64 size_bytes;
  Uint16 flags;
};

struct Request {
  Uint32 magic;
  Uint16 flags;
  Uint16 command;
  Uint64 cookie;
  Uint64 offset;
  Uint32 length;
};
static_assert(sizeof(Request) == 28);

struct SimpleReply {
  Uint32 magic = kSimpleReplyMagic;
  Uint32 error;
  Uint64 cookie;
};

struct ChunkHeader {
  Uint32 magic = kStructuredReplyMagic;
  Uint16 flags = kChunkFlagDone;
  Uint16 type;
  Uint64 cookie;
  Uint32 length;
};

struct BlockDescriptor {
  Uint32 length;
  Uint32 state;
};

// Strings must be valid UTF-8, so this removes whole code points.
inline std::string_view truncate_string(std::string_view text, size_t maximum_bytes) {
  if (text.size() <= maximum_bytes) return text;
  const auto is_continuation_byte = [](char byte) { return (static_cast<uint8_t>(byte) & 0xc0) == 0x80; };
  while (maximum_bytes > 0 && is_continuation_byte(text[maximum_bytes])) --maximum_bytes;
  return text.substr(0, maximum_bytes);
}

// Appends wire-format structures to a byte container.
template <typename Container, typename... Fields>
void append_fields(Container& bytes, const Fields&... fields) {
  static_assert(((alignof(Fields) == 1) && ...), "fields must have a byte order");
  (bytes.insert(bytes.end(), reinterpret_cast<const char*>(&fields), reinterpret_cast<const char*>(&fields + 1)), ...);
}

}  // namespace tidemark::nbd
