#include "journal/frames/format.h"

#include <array>
#include <charconv>

#include "base/checksum.h"

namespace tidemark::journal {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint32_t);

// Leaves the first `prefix_bytes` of the result for the caller.
Buffer encode_versioned(const google::protobuf::MessageLite& message, uint16_t version, size_t prefix_bytes) {
  Buffer bytes = Buffer::allocate(prefix_bytes + sizeof(version) + message.ByteSizeLong());
  std::memcpy(bytes.data() + prefix_bytes, &version, sizeof(version));
  message.SerializeWithCachedSizesToArray(bytes.data() + prefix_bytes + sizeof(version));
  return bytes;
}

Status decode_versioned(ByteSpan bytes, std::string_view source, google::protobuf::MessageLite& message) {
  uint16_t version = 0;
  if (bytes.size() >= sizeof(version)) {
    std::memcpy(&version, bytes.data(), sizeof(version));
    RETURN_IF_ERROR(check_format_version(version, source, kNewestMetadataVersion));
    const ByteSpan body = bytes.subspan(sizeof(version));
    if (message.ParseFromArray(body.data(), static_cast<int>(body.size()))) return {};
  }
  return make_error(ErrorCode::kCorruption, "{} is not a valid {}", source, message.GetTypeName());
}

}  // namespace

uint32_t compute_located_checksum(uint64_t owner_id, uint64_t location, ByteSpan bytes) {
  const std::array<uint64_t, 2> prefix{owner_id, location};
  return compute_crc32c(bytes, compute_crc32c(get_object_bytes(prefix)));
}

Status check_format_version(uint16_t version, std::string_view source, uint16_t highest_version) {
  if (version >= 1 && version <= highest_version) return {};
  return make_error(
      ErrorCode::kIncompatibleVersion,
      "{} has format_version={}, but this program reads up to format_version={}; run the release that wrote it", source,
      version, highest_version);
}

Buffer encode_message(const google::protobuf::MessageLite& message, uint16_t version) {
  Buffer bytes = encode_versioned(message, version, kChecksumBytes);
  const uint32_t checksum = compute_crc32c(bytes.get_span().subspan(kChecksumBytes));
  std::memcpy(bytes.data(), &checksum, kChecksumBytes);
  return bytes;
}

Status decode_message(ByteSpan bytes, std::string_view source, google::protobuf::MessageLite& message) {
  if (bytes.size() >= kChecksumBytes) {
    const ByteSpan content = bytes.subspan(kChecksumBytes);
    const uint32_t checksum = compute_crc32c(content);
    if (std::memcmp(bytes.data(), &checksum, kChecksumBytes) == 0) return decode_versioned(content, source, message);
  }
  return make_error(ErrorCode::kCorruption, "checksum mismatch in {} of size_bytes={}", source, bytes.size());
}

Status write_metadata_file(FileSystem& file_system, const std::string& path,
                           const google::protobuf::MessageLite& message, uint16_t version,
                           DirectorySync directory_sync) {
  return write_checksummed_file(file_system, path, encode_versioned(message, version, 0).get_span(), directory_sync);
}

Result<Buffer> read_metadata_content(FileSystem& file_system, const std::string& path) {
  Result<Buffer> content = read_checksummed_file(file_system, path);
  if (!has_error_code(content, ErrorCode::kNotFound)) return content;
  return make_error(ErrorCode::kCorruption, "path={} is missing", path);
}

Status read_metadata_file(FileSystem& file_system, const std::string& path, google::protobuf::MessageLite& message) {
  ASSIGN_OR_RETURN(const Buffer content, read_metadata_content(file_system, path));
  return decode_versioned(content.get_span(), path, message);
}

std::string format_numbered_name(std::string_view prefix, uint64_t number) {
  return fmt::format("{}{:010}", prefix, number);
}

std::optional<uint64_t> parse_numbered_name(std::string_view prefix, std::string_view name) {
  if (!name.starts_with(prefix)) return std::nullopt;
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(name.begin() + prefix.size(), name.end(), number);
  if (error != std::errc() || end != name.end()) return std::nullopt;
  return number;
}

}  // namespace tidemark::journal
