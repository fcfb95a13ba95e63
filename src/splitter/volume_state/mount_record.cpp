#include "splitter/volume_state/mount_record.h"

#include <filesystem>

namespace tidemark::splitter {

Status check_mount(FileSystem& file_system, const std::string& path, const std::string& record_path) {
  ASSIGN_OR_RETURN(const std::string mount_point, file_system.find_mount_point(path));
  const std::string prefix = path + '\n';
  const Buffer record = read_checksummed_file(file_system, record_path).value_or(Buffer());
  const std::string_view text = to_text(record.get_span());
  const std::string_view recorded_mount_point = text.starts_with(prefix) ? text.substr(prefix.size()) : "/";
  if (recorded_mount_point == mount_point) return {};
  if (recorded_mount_point.size() > mount_point.size() &&
      has_error_code(file_system.open_file(path, OpenMode::kExisting), ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kUnavailable,
                      "path={} is missing, and no file system is mounted at {}; mount it, or delete {} if the file "
                      "belongs on another file system now",
                      path, recorded_mount_point, record_path);
  }
  if (file_system.create_directories(std::filesystem::path(record_path).parent_path())) {
    std::ignore = write_checksummed_file(file_system, record_path, to_bytes(prefix + mount_point));
  }
  return {};
}

}  // namespace tidemark::splitter
