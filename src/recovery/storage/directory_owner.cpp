#include "recovery/storage/directory_owner.h"

namespace tidemark {
namespace {

std::string get_owner_path(const ApplianceConfig& config) { return config.data_directory + "/owner"; }

}  // namespace

Status check_directory_owner(FileSystem& file_system, const ApplianceConfig& config) {
  const Result<Buffer> owner = read_checksummed_file(file_system, get_owner_path(config));
  if (has_error_code(owner, ErrorCode::kIoError)) return std::unexpected(owner.error());
  if (!owner || to_text(owner->get_span()) == config.name) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "data_directory={0} belongs to appliance={1}, not to appliance={2}; to use its copies, start with "
                    "the name and the certificate of {1}; to start {2} without copies, give it an empty data_directory",
                    config.data_directory, to_text(owner->get_span()), config.name);
}

Status record_directory_owner(FileSystem& file_system, const ApplianceConfig& config) {
  const Result<Buffer> owner = read_checksummed_file(file_system, get_owner_path(config));
  if (owner) return {};
  if (owner.error().code == ErrorCode::kIoError) return std::unexpected(owner.error());
  return write_checksummed_file(file_system, get_owner_path(config), to_bytes(config.name));
}

}  // namespace tidemark
