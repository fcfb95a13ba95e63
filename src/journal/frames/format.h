// The format version, and the encoding of metadata files and fixed-layout structs.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/object_bytes.h"
#include "io/files/file_system.h"

namespace tidemark::journal {

// Of every file and message except segments, and those that hold a manifest.
inline constexpr uint16_t kFormatVersion = 1;
inline constexpr uint16_t kLayersVersion = 3;
inline constexpr uint16_t kNewestMetadataVersion = 5;
inline constexpr uint64_t kBlockBytes = 4096;
inline constexpr Extent kWholeVolume{0, uint64_t{1} << 63};

template <FixedLayout T>
std::string encode_array(const std::vector<T>& elements) {
  return std::string(to_text({reinterpret_cast<const uint8_t*>(elements.data()), elements.size() * sizeof(T)}));
}

template <FixedLayout T>
std::vector<T> decode_array(std::string_view bytes) {
  std::vector<T> elements(bytes.size() / sizeof(T));
  std::copy_n(bytes.begin(), elements.size() * sizeof(T), reinterpret_cast<char*>(elements.data()));
  return elements;
}

// The CRC32C of `owner_id`, `location` and `bytes`, so that valid bytes in the wrong location fail the check.
uint32_t compute_located_checksum(uint64_t owner_id, uint64_t location, ByteSpan bytes);

// Returns kIncompatibleVersion for an unknown version. The checksum over `version` must have been verified.
Status check_format_version(uint16_t version, std::string_view source, uint16_t highest_version = kFormatVersion);

// A message between copies: checksum, format version, then the protobuf encoding.
Buffer encode_message(const google::protobuf::MessageLite& message, uint16_t version = kFormatVersion);
Status decode_message(ByteSpan bytes, std::string_view source, google::protobuf::MessageLite& message);

// Replaces the file atomically and durably.
Status write_metadata_file(FileSystem& file_system, const std::string& path,
                           const google::protobuf::MessageLite& message, uint16_t version = kFormatVersion,
                           DirectorySync directory_sync = DirectorySync::kImmediate);
// For these two, a missing file is kCorruption. The first verifies only the checksum, and omits it from its result.
Result<Buffer> read_metadata_content(FileSystem& file_system, const std::string& path);
Status read_metadata_file(FileSystem& file_system, const std::string& path, google::protobuf::MessageLite& message);

// Returns "<prefix><number>", with the number padded so that names sort numerically.
std::string format_numbered_name(std::string_view prefix, uint64_t number);
std::optional<uint64_t> parse_numbered_name(std::string_view prefix, std::string_view name);

}  // namespace tidemark::journal
