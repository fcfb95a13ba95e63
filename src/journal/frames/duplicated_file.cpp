#include "journal/frames/duplicated_file.h"

#include <algorithm>

#include "base/check.h"

namespace tidemark::journal {

Status write_duplicated_file(FileSystem& file_system, const std::string& path,
                             const google::protobuf::MessageLite& message, uint16_t version) {
  RETURN_IF_ERROR(
      write_metadata_file(file_system, path + kDuplicateSuffix, message, version, DirectorySync::kDeferred));
  return write_metadata_file(file_system, path, message, version);
}

Status read_duplicated_file(FileSystem& file_system, const std::string& path, google::protobuf::MessageLite& message) {
  Status status = read_metadata_file(file_system, path, message);
  if (!has_error_code(status, ErrorCode::kCorruption) && !has_error_code(status, ErrorCode::kIoError)) return status;
  Status duplicate_status = read_metadata_file(file_system, path + kDuplicateSuffix, message);
  return has_error_code(duplicate_status, ErrorCode::kCorruption) ? status : duplicate_status;
}

Status restore_duplicated_file(FileSystem& file_system, const std::string& path) {
  const std::string duplicate_path = path + kDuplicateSuffix;
  const Result<Buffer> content = read_metadata_content(file_system, path);
  const Result<Buffer> duplicate = read_metadata_content(file_system, duplicate_path);
  if (!content && !duplicate) {
    return std::unexpected((has_error_code(duplicate, ErrorCode::kCorruption) ? content : duplicate).error());
  }
  if (content && duplicate && std::ranges::equal(content->get_span(), duplicate->get_span())) return {};
  TIDEMARK_PROBE("journal_metadata_restored");
  const std::string& replaced_path = content ? duplicate_path : path;
  RETURN_IF_ERROR(file_system.remove_path(replaced_path));
  const Status status = write_checksummed_file(file_system, replaced_path, (content ? content : duplicate)->get_span());
  return has_error_code(status, ErrorCode::kNoSpace) ? Status() : status;
}

Status remove_duplicated_file(FileSystem& file_system, const std::string& path) {
  RETURN_IF_ERROR(file_system.remove_path(path + kDuplicateSuffix));
  return file_system.remove_path(path);
}

}  // namespace tidemark::journal
