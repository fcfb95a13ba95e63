#include "deployment/etcd_records.h"

#include <algorithm>

namespace tidemark::deployment {
namespace {

constexpr const char* kRecordDirectoryName = "etcd-members";

Result<std::vector<Path>> list_entries_of_nonmembers(const Path& directory, const Inventory& inventory) {
  std::vector<Path> paths;
  if (!is_existing_path(directory)) return paths;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, PosixFileSystem().list_directory(directory));
  for (const std::string& name : names) {
    const auto is_member = [&](const Appliance& appliance) {
      return appliance.is_etcd_member && appliance.name == name;
    };
    if (std::ranges::none_of(inventory.appliances, is_member)) paths.push_back(directory / name);
  }
  return paths;
}

}  // namespace

std::string read_etcd_record(const Path& output_directory, const std::string& member_name) {
  return read_text_file(output_directory / "machines" / member_name / kEtcdSettingsName)
      .value_or(read_text_file(output_directory / kRecordDirectoryName / member_name).value_or(""));
}

Status write_etcd_record(const Path& output_directory, const std::string& member_name, const std::string& settings) {
  RETURN_IF_ERROR(create_private_directory(output_directory / kRecordDirectoryName));
  return write_text_file(output_directory / kRecordDirectoryName / member_name, settings);
}

Status delete_former_etcd_records(const Path& output_directory, const Inventory& inventory, bool is_cluster_new) {
  ASSIGN_OR_RETURN(const auto records, list_entries_of_nonmembers(output_directory / kRecordDirectoryName, inventory));
  for (const Path& record : records) RETURN_IF_ERROR(remove_tree(record));
  if (!is_cluster_new) return {};
  ASSIGN_OR_RETURN(const auto machines, list_entries_of_nonmembers(output_directory / "machines", inventory));
  for (const Path& machine : machines) {
    if (const Path path = machine / kEtcdSettingsName; is_existing_path(path)) RETURN_IF_ERROR(remove_tree(path));
  }
  return {};
}

}  // namespace tidemark::deployment
