#include "recovery/storage/copy_directory.h"

#include "base/check.h"
#include "recovery/storage/copy_state_file.h"

namespace tidemark {
namespace {

Status sync_parent_directory(FileSystem& file_system, const std::string& path) {
  return file_system.sync_directory(path.substr(0, path.rfind('/')));
}

}  // namespace

Status replace_copy_directory(FileSystem& file_system, const std::string& source, const std::string& destination) {
  RETURN_IF_ERROR(remove_copy_directory(file_system, destination));
  RETURN_IF_ERROR(file_system.rename_path(source, destination));
  return sync_parent_directory(file_system, destination);
}

Status invalidate_copy_directory(FileSystem& file_system, const std::string& directory) {
  RETURN_IF_ERROR(file_system.remove_path(get_state_path(directory)));
  return file_system.sync_directory(directory);
}

Status remove_copy_directory(FileSystem& file_system, const std::string& directory) {
  const Status invalidated = invalidate_copy_directory(file_system, directory);
  if (has_error_code(invalidated, ErrorCode::kNotFound)) return {};
  RETURN_IF_ERROR(invalidated);
  RETURN_IF_ERROR(file_system.remove_path(directory));
  return sync_parent_directory(file_system, directory);
}

Status remove_copy(FileSystem& file_system, const std::string& directory) {
  RETURN_IF_ERROR(remove_copy_directory(file_system, directory + kPreviousCopySuffix));
  return remove_copy_directory(file_system, directory);
}

std::string generate_abandoned_suffix(Runtime& runtime) {
  return fmt::format(".abandoned-{:016x}", runtime.generate_random());
}

Status append_copy_suffix(FileSystem& file_system, const std::string& directory, const std::string& suffix) {
  for (const std::string& path : {directory + kPreviousCopySuffix, directory}) {
    const Status status = file_system.rename_path(path, path + suffix);
    if (!has_error_code(status, ErrorCode::kNotFound)) RETURN_IF_ERROR(status);
  }
  return sync_parent_directory(file_system, directory);
}

Status rename_to_previous(FileSystem& file_system, const std::string& directory) {
  return replace_copy_directory(file_system, directory, directory + kPreviousCopySuffix);
}

Status restore_previous_copy(FileSystem& file_system, const std::string& directory) {
  const std::string previous_directory = directory + kPreviousCopySuffix;
  if (const auto state = read_copy_state(file_system, previous_directory); !state) {
    // It stays until the copy is deleted or rebuilt again.
    if (state.error().code == ErrorCode::kCorruption) return {};
    if (state.error().code != ErrorCode::kNotFound) return std::unexpected(state.error());
    return remove_copy_directory(file_system, previous_directory);
  }
  TIDEMARK_PROBE("copy_previous_restored");
  return replace_copy_directory(file_system, previous_directory, directory);
}

}  // namespace tidemark
