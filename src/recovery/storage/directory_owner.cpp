#include "recovery/storage/directory_owner.h"

namespace tidemark {
namespace {

std::string get_owner_path(const ApplianceConfig& config) { return config.data_directory + "/owner"; }

std::string format_owner(const ApplianceConfig& config, uint16_t storage_version) {
  if (storage_version < kVersionedOwnerClusterVersion) return config.name;
  return fmt::format("{} with cluster_version={}", config.name, storage_version);
}

std::string_view get_owner_name(const Buffer& owner) {
  const std::string_view text = to_text(owner.get_span());
  return text.substr(0, text.find(' '));
}

}  // namespace

Status check_directory_owner(FileSystem& file_system, const ApplianceConfig& config) {
  const Result<Buffer> owner = read_checksummed_file(file_system, get_owner_path(config));
  if (has_error_code(owner, ErrorCode::kIoError)) return std::unexpected(owner.error());
  if (!owner || get_owner_name(*owner) == config.name) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "data_directory={0} belongs to appliance={1}, not to appliance={2}; to use its copies, start with "
                    "the name and the certificate of {1}; to start {2} without copies, give it an empty data_directory",
                    config.data_directory, get_owner_name(*owner), config.name);
}

Status record_directory_owner(FileSystem& file_system, const ApplianceConfig& config, uint16_t storage_version) {
  const Result<Buffer> owner = read_checksummed_file(file_system, get_owner_path(config));
  if (has_error_code(owner, ErrorCode::kIoError)) return std::unexpected(owner.error());
  const std::string text = format_owner(config, storage_version);
  if (owner && (get_owner_name(*owner) != config.name || to_text(owner->get_span()) == text)) return {};
  return write_checksummed_file(file_system, get_owner_path(config), to_bytes(text));
}

}  // namespace tidemark
