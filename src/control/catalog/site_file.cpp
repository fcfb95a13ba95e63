#include "control/catalog/site_file.h"

#include "control/catalog/catalog_files.h"
#include "control/catalog/site_epoch.h"

namespace tidemark {
namespace {

constexpr Duration kSiteFileRetryDelay = 1s;

}  // namespace

SiteFile::SiteFile(ApplianceContext& context)
    : context_(context), path_(get_catalog_directory(context.config) + "/site") {}

Task<Status> SiteFile::load_file() {
  if (saved_bytes_) co_return Status();
  const auto read_site = [&file_system = context_.runtime.get_file_system(), path = path_]() -> Result<pb::StoredSite> {
    pb::StoredSite site;
    RETURN_IF_ERROR(read_catalog_file(file_system, path, site));
    return site;
  };
  CO_ASSIGN_OR_RETURN(pb::StoredSite site, co_await run_job(context_.runtime, read_site));
  if (saved_bytes_) co_return Status();
  site_ = std::move(site);
  saved_bytes_ = site_.SerializeAsString();
  co_return Status();
}

const pb::StoredSite& SiteFile::refresh_site() {
  const ControlMirror& mirror = context_.mirror;
  if (!mirror.is_loaded()) return site_;
  const std::vector<pb::ApplianceRecord> appliances = context_.membership.list_appliances();
  const bool is_other_store = !site_.store_id().empty() && site_.store_id() != mirror.get_store_id();
  // A new cluster without groups may be temporary, or await `site recover`.
  if (!is_other_store || !mirror.list_keys(kGroupPrefix).empty()) {
    if (is_other_store || get_site_epoch(mirror) >= site_.record().epoch())
      *site_.mutable_record() = *mirror.get_value<pb::SiteRecord>(kSiteRecordKey);
    site_.set_store_id(mirror.get_store_id());
    site_.clear_roster();
    site_.clear_tombstones();
    for (const auto& tombstone : mirror.list_values<pb::GroupSpec>(kDeletedGroupPrefix))
      *site_.add_tombstones() = *tombstone;
    site_.clear_unversioned_clients();
    for (const std::string& key : mirror.list_keys(kUnversionedClientsPrefix)) {
      pb::StoredSite::ExportClients& clients = *site_.add_unversioned_clients();
      clients.set_export_name(key.substr(kUnversionedClientsPrefix.size()));
      clients.set_record(mirror.find_encoded_entry(key).value_or(StoreEntry()).value);
    }
    site_.set_unversioned_clients_revision(mirror.get_prefix_revision(kUnversionedClientsPrefix));
  }
  for (const pb::ApplianceRecord& appliance : appliances) {
    if (std::ranges::count(site_.roster(), appliance.name(), &pb::ApplianceRecord::name) == 0)
      *site_.add_roster() = appliance;
  }
  return site_;
}

Task<> SiteFile::follow_mirror() {
  ControlMirror& mirror = context_.mirror;
  const auto get_versions = [&] {
    return std::array{mirror.get_prefix_version(kAppliancePrefix), mirror.get_prefix_version(kGroupPrefix),
                      mirror.get_prefix_version(kUnversionedClientsPrefix)};
  };
  while (!co_await load_file()) co_await sleep_for(context_.runtime, kSiteFileRetryDelay);
  while (true) {
    const auto versions = get_versions();
    if (std::string bytes = refresh_site().SerializeAsString(); bytes != saved_bytes_) {
      const auto write_site = [&file_system = context_.runtime.get_file_system(), path = path_, site = site_] {
        return write_catalog_file(file_system, path, site);
      };
      if (!co_await run_job(context_.runtime, write_site)) {
        co_await sleep_for(context_.runtime, kSiteFileRetryDelay);
        continue;
      }
      saved_bytes_ = std::move(bytes);
    }
    while (get_versions() == versions) co_await mirror.get_change_signal().wait();
  }
}

}  // namespace tidemark
