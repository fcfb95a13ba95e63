#include "io/files/file_system.h"

#include <array>
#include <bit>
#include <filesystem>

#include "base/checksum.h"

namespace tidemark {
namespace {

using ChecksumBytes = std::array<uint8_t, sizeof(uint32_t)>;

// The initial value keeps a file of zeros from passing the check.
ChecksumBytes compute_trailer(ByteSpan content) { return std::bit_cast<ChecksumBytes>(compute_crc32c(content, 1)); }

}  // namespace

Buffer allocate_aligned_buffer(size_t size) {
  const Buffer storage = Buffer::allocate(size + kDirectIoAlignmentBytes);
  return storage.get_slice(-reinterpret_cast<uintptr_t>(storage.data()) % kDirectIoAlignmentBytes, size);
}

Status replace_file(FileSystem& file_system, const std::string& path, std::span<const ByteSpan> parts,
                    DirectorySync directory_sync) {
  const std::string temporary_path = path + ".tmp";
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(temporary_path, OpenMode::kTruncate));
  RETURN_IF_ERROR(file->write_vector(0, parts));
  RETURN_IF_ERROR(file->sync());
  RETURN_IF_ERROR(file_system.rename_path(temporary_path, path));
  if (directory_sync == DirectorySync::kDeferred) return {};
  return file_system.sync_directory(std::filesystem::path(path).parent_path());
}

Status write_checksummed_file(FileSystem& file_system, const std::string& path, ByteSpan content,
                              DirectorySync directory_sync) {
  const ChecksumBytes trailer = compute_trailer(content);
  return replace_file(file_system, path, std::array<ByteSpan, 2>{content, trailer}, directory_sync);
}

Result<Buffer> read_checksummed_file(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::kExisting));
  ASSIGN_OR_RETURN(const FileAttributes attributes, file->get_attributes());
  if (attributes.size_bytes < sizeof(ChecksumBytes) || attributes.size_bytes > INT32_MAX) {
    return make_error(ErrorCode::kCorruption, "path={} has invalid size_bytes={}", path, attributes.size_bytes);
  }
  const Buffer bytes = Buffer::allocate(attributes.size_bytes);
  RETURN_IF_ERROR(file->read(0, bytes.get_span()));
  Buffer content = bytes.get_slice(0, bytes.size() - sizeof(ChecksumBytes));
  if (!std::ranges::equal(compute_trailer(content.get_span()), bytes.get_span().subspan(content.size()))) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in path={}", path);
  }
  return content;
}

}  // namespace tidemark
