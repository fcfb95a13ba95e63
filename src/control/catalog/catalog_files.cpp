#include "control/catalog/catalog_files.h"

namespace tidemark {

Result<bool> read_catalog_file(FileSystem& file_system, const std::string& path, google::protobuf::Message& message) {
  const Result<Buffer> content = read_checksummed_file(file_system, path);
  if (has_error_code(content, ErrorCode::kNotFound) || has_error_code(content, ErrorCode::kCorruption)) return false;
  RETURN_IF_ERROR(content);
  return message.ParseFromString(std::string(to_text(content->get_span())));
}

Status write_catalog_file(FileSystem& file_system, const std::string& path, const google::protobuf::Message& message) {
  const std::string content = message.SerializeAsString();
  if (Status status = write_checksummed_file(file_system, path, to_bytes(content));
      !has_error_code(status, ErrorCode::kNotFound)) {
    return status;
  }
  RETURN_IF_ERROR(file_system.create_directories(path.substr(0, path.rfind('/'))));
  return write_checksummed_file(file_system, path, to_bytes(content));
}

}  // namespace tidemark
