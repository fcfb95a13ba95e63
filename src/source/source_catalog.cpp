#include "source/source_catalog.h"

#include "control/catalog/catalog_files.h"
#include "io/network/cluster_version.h"
#include "source/source.pb.h"
#include "source/source_keys.h"

namespace tidemark {
namespace {

// The file has every group, so this bounds the cost of changes to many groups.
constexpr Duration kSourceCatalogWriteInterval = 1s;
constexpr Duration kSourceCatalogRefreshInterval = 50ms;
// An earlier release would leave the file outdated.
constexpr uint16_t kSourceCatalogClusterVersion = 5;

}  // namespace

SourceCatalog::SourceCatalog(ApplianceContext& context)
    : context_(context), path_(get_catalog_directory(context.config) + "/source-groups") {
  tasks_.spawn(follow_mirror());
  tasks_.spawn(save_changes());
}

Task<Status> SourceCatalog::load_file() {
  if (is_loaded_) co_return Status();
  const auto read_catalog = [&file_system = context_.runtime.get_file_system(),
                             path = path_]() -> Result<pb::SourceCatalog> {
    pb::SourceCatalog catalog;
    RETURN_IF_ERROR(read_catalog_file(file_system, path, catalog));
    return catalog;
  };
  CO_ASSIGN_OR_RETURN(const pb::SourceCatalog catalog, co_await run_job(context_.runtime, read_catalog));
  if (std::exchange(is_loaded_, true)) co_return Status();
  for (const pb::SourceCatalog::Group& group : catalog.groups()) groups_.try_emplace(group.spec().name(), group);
  refresh_groups();
  co_return Status();
}

void SourceCatalog::refresh_groups() {
  const ControlMirror& mirror = context_.mirror;
  for (const auto& spec : mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    const auto ordering = mirror.get_value<pb::OrderingRecord>(kOrderingPrefix + spec->name());
    if (!ordering.exists()) continue;
    pb::SourceCatalog::Group& group = groups_[spec->name()];
    if (group.spec().id() == spec->id() && group.spec().revision() == spec->revision() &&
        group.ordering_revision() == ordering.revision)
      continue;
    has_unsaved_change_ = true;
    *group.mutable_spec() = *spec;
    group.set_ordering(ordering->SerializeAsString());
    group.set_ordering_revision(ordering.revision);
  }
  has_unsaved_change_ |=
      0 < std::erase_if(groups_, [&](const auto& entry) {
        return mirror.get_key_revision(kDeletedGroupPrefix + format_id(entry.second.spec().id())) != 0;
      });
}

pb::SourceCatalog SourceCatalog::encode_groups() const {
  pb::SourceCatalog catalog;
  for (const auto& [name, group] : groups_) *catalog.add_groups() = group;
  return catalog;
}

Task<pb::SourceCatalog> SourceCatalog::read_groups() {
  // A source appliance works without its disk.
  std::ignore = co_await load_file();
  co_return encode_groups();
}

Task<> SourceCatalog::follow_mirror() {
  ControlMirror& mirror = context_.mirror;
  const auto get_versions = [&] {
    return std::array{mirror.get_prefix_version(kGroupPrefix), mirror.get_prefix_version(kOrderingPrefix)};
  };
  while (true) {
    const auto versions = get_versions();
    refresh_groups();
    changed_.notify_all();
    co_await sleep_for(context_.runtime, kSourceCatalogRefreshInterval);
    while (get_versions() == versions) co_await mirror.get_change_signal().wait();
  }
}

Task<> SourceCatalog::save_changes() {
  while (!co_await load_file()) co_await sleep_for(context_.runtime, kSourceCatalogWriteInterval);
  ClusterVersion& version = context_.runtime.get_cluster_version();
  while (version.get_storage_version() < kSourceCatalogClusterVersion) co_await version.get_change_signal().wait();
  while (true) {
    while (!std::exchange(has_unsaved_change_, false)) co_await changed_.wait();
    const auto write_catalog = [&file_system = context_.runtime.get_file_system(), path = path_,
                                catalog = encode_groups()] { return write_catalog_file(file_system, path, catalog); };
    if (!co_await run_job(context_.runtime, write_catalog)) has_unsaved_change_ = true;
    co_await sleep_for(context_.runtime, kSourceCatalogWriteInterval);
  }
}

}  // namespace tidemark
