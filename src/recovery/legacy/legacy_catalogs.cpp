// Converts the files `etcd-progress` and `specifications` into catalogs.
#include "journal/frames/format.h"
#include "recovery/legacy/conversions.h"

namespace tidemark {
namespace {

constexpr const char* kProgressName = "/etcd-progress";
constexpr const char* kSpecificationsName = "/specifications";
// Of two entries for one group, release 0.5.0 uses the first, and release 0.6.0 the last.
constexpr std::array<uint64_t, 2> kBarrierRevisions{UINT64_MAX, 0};

// A missing or corrupt file records nothing.
template <typename Message>
Result<Message> read_legacy_file(FileSystem& file_system, const std::string& path) {
  Message message;
  const Status status = journal::read_metadata_file(file_system, path, message);
  if (has_error_code(status, ErrorCode::kCorruption)) return Message();
  RETURN_IF_ERROR(status);
  return message;
}

}  // namespace

Result<std::map<uint64_t, pb::StoredCatalog>> read_legacy_catalogs(FileSystem& file_system,
                                                                   const std::string& data_directory) {
  ASSIGN_OR_RETURN(const auto progress,
                   read_legacy_file<pb::EtcdProgress>(file_system, data_directory + kProgressName));
  ASSIGN_OR_RETURN(const auto archive,
                   read_legacy_file<pb::ArchivedSpecs>(file_system, data_directory + kSpecificationsName));
  std::map<uint64_t, pb::StoredCatalog> catalogs;
  for (const pb::EtcdProgress::Group& group : progress.groups()) {
    if (std::ranges::count(kBarrierRevisions, group.spec_revision()) != 0 && group.retention_revision() == 0) continue;
    pb::GroupCatalog& catalog = *catalogs[group.id()].mutable_catalog();
    catalog.mutable_spec()->set_name(group.name());
    catalog.mutable_spec()->set_id(group.id());
    catalog.mutable_spec()->set_revision(group.spec_revision());
    catalog.set_retention_revision(group.retention_revision());
    for (const auto& [stream_id, revision] : group.copy_set_revisions()) {
      pb::GroupCatalog::Stream& stream = *catalog.add_streams();
      stream.set_id(stream_id);
      stream.set_copy_set_revision(revision);
    }
  }
  std::map<std::string, uint64_t> latest_group_ids;  // Of the groups with one name, the file has the latest one last.
  for (const pb::GroupSpec& spec : archive.specs()) {
    pb::GroupSpec& converted = *catalogs[spec.id()].mutable_catalog()->mutable_spec();
    if (spec.revision() >= converted.revision()) converted = spec;
    if (const uint64_t previous_id = std::exchange(latest_group_ids[spec.name()], spec.id()); previous_id != 0)
      catalogs[previous_id].set_is_replaced(true);
  }
  for (auto& [group_id, stored] : catalogs) stored.set_is_partial(true);
  return catalogs;
}

Status replace_legacy_catalogs(FileSystem& file_system, const std::string& data_directory,
                               const std::map<uint64_t, std::string>& group_names) {
  RETURN_IF_ERROR(file_system.remove_path(data_directory + kSpecificationsName));
  if (group_names.empty()) return file_system.remove_path(data_directory + kProgressName);
  pb::EtcdProgress progress;
  for (const auto& [group_id, name] : group_names) {
    for (const uint64_t revision : kBarrierRevisions) {
      pb::EtcdProgress::Group& group = *progress.add_groups();
      group.set_name(name);
      group.set_id(group_id);
      group.set_spec_revision(revision);
    }
  }
  return journal::write_metadata_file(file_system, data_directory + kProgressName, progress);
}

}  // namespace tidemark
