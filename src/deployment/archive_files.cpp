#include "deployment/archive_files.h"

#include "archive/key_file.h"
#include "config/s3_settings_file.h"

namespace tidemark::deployment {
namespace {

constexpr const char* kS3SettingsTemplate =
    R"(# The S3 settings of every recovery appliance. An archive in a directory needs none.
# endpoint = "https://s3.example.com"
# region = "us-east-1"
# access_key_id = ""
# secret_access_key = ""
)";

Status check_no_machine_has_key(const Path& root, const Path& key_path) {
  const auto names = PosixFileSystem().list_directory(root / "machines").value_or(std::vector<std::string>());
  for (const std::string& name : names) {
    if (const Path path = root / "machines" / name / "archive" / kArchiveKeyName; is_existing_path(path)) {
      return make_error(ErrorCode::kFailedPrecondition, "key_file={} is missing; put it back, for example from {}",
                        key_path.native(), path.native());
    }
  }
  return {};
}

}  // namespace

Result<std::map<std::string, std::string>> ensure_archive_files(const Path& root,
                                                                std::vector<std::string>& manual_steps) {
  const Path key_path = root / "archive" / kArchiveKeyName;
  const Path settings_path = root / "archive" / kS3SettingsName;
  if (!is_existing_path(key_path)) {
    RETURN_IF_ERROR(check_no_machine_has_key(root, key_path));
    RETURN_IF_ERROR(create_private_directory(key_path.parent_path()));
    RETURN_IF_ERROR(archive::create_key_file(key_path));
    manual_steps.push_back(
        fmt::format("Keep a copy of {} outside both sites: nothing else opens the archive.", key_path.native()));
  }
  if (!is_existing_path(settings_path)) {
    RETURN_IF_ERROR(write_text_file(settings_path, kS3SettingsTemplate));
    manual_steps.push_back(fmt::format("For an archive in S3, edit {} and generate again.", settings_path.native()));
  }
  PosixFileSystem file_system;
  RETURN_IF_ERROR(archive::read_key_file(file_system, key_path));
  RETURN_IF_ERROR(load_s3_settings(settings_path));
  std::map<std::string, std::string> files;
  ASSIGN_OR_RETURN(files[kArchiveKeyName], read_text_file(key_path));
  ASSIGN_OR_RETURN(files[kS3SettingsName], read_text_file(settings_path));
  return files;
}

}  // namespace tidemark::deployment
