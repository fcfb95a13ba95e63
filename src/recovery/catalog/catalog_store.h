// Keeps every group's catalog on a recovery appliance's disk, and refuses an etcd that lacks changes of them.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "control/catalog/site_file.h"
#include "recovery/catalog/peer_check.h"

namespace tidemark {

// It is the mirror's StoreCheck. A stored catalog is replaced only by one that has all its changes, or by one of a
// later site epoch. A new etcd cluster passes, because the copies of a group that etcd lacks stay untouched.
class CatalogStore {
 public:
  explicit CatalogStore(ApplianceContext& context);
  CatalogStore(const CatalogStore&) = delete;
  ~CatalogStore();

  // Call this once the data directory is locked.
  Task<> start_saving();

  // Whether `spec` lacks stored changes, which is possible if the disk could not be read when etcd was checked.
  bool is_outdated(const pb::GroupSpec& spec) const;
  // See control/catalog/lost_groups.h.
  std::vector<pb::CatalogLabel> list_lost_groups() const;
  bool is_group_lost(uint64_t group_id) const;

  // Whether the group's file has a checkpoint of `stream_id`, so that `site recover` counts it as served.
  bool has_saved_checkpoint(uint64_t group_id, StreamId stream_id) const;

  // These two include what is not saved yet.
  Task<ReplyResult<pb::GetStoredSite>> describe_site(pb::GetStoredSite request);
  Task<Result<std::optional<pb::StoredCatalog>>> read_catalog(uint64_t group_id);

 private:
  struct Entry {
    pb::StoredCatalog summary;                         // Without the bookmarks.
    std::shared_ptr<const pb::StoredCatalog> unsaved;  // Null if the file is current.
    std::string quarantine_suffix;                     // If not empty, the next save keeps the file under it.
    std::set<StreamId> saved_checkpoint_ids;
  };

  std::string get_path(uint64_t group_id) const;
  // Returns nullopt if the catalog is from the etcd cluster `store_id`, or `site recover` would not restore it.
  std::optional<pb::CatalogLabel> find_foreign_label(const Entry& entry, const std::string& store_id) const;
  std::pair<std::string, uint32_t> get_store_identity() const;
  Task<Status> load_files();
  Task<Status> check_store(const StoreSnapshot& snapshot);
  std::optional<std::string> find_lost_change(const StoreSnapshot& snapshot);
  // See pb::GetStoreVerdict. A diverged catalog does not count, so that it cannot stop a site that has continued.
  std::string find_outdated_group(const StoreSnapshot& snapshot) const;
  Task<ReplyResult<pb::GetStoreVerdict>> get_verdict();
  // Adopts the mirror's catalog of the group if it has changed.
  void refresh_entry(const pb::GroupSpec& spec);
  void refresh_entries();
  Task<> follow_mirror();
  Task<Status> save_changes();
  Task<Status> update_legacy_files();
  Task<Status> save_entry(uint64_t group_id);
  // For a group that the mirror lacks.
  Task<Status> retire_entry(uint64_t group_id);

  ApplianceContext& context_;
  SiteFile site_file_{context_};
  // The identifier and the site epoch of the first etcd that this process has accepted.
  std::optional<std::pair<std::string, uint32_t>> first_store_;
  bool has_refused_store_ = false;  // After that.
  bool has_first_store_groups_ = false;
  bool is_loaded_ = false;
  bool has_legacy_files_ = false;
  std::map<uint64_t, std::string> barrier_group_names_;  // Of the last replace_legacy_catalogs.
  std::string outdated_group_;                           // Of the last check.
  uint64_t check_count_ = 0;
  Signal store_checked_;
  // A peer's refusal lasts while etcd has this revision, also if the peer stops.
  int64_t refused_revision_ = 0;
  Status peer_status_;
  std::map<uint64_t, Entry> entries_;  // By group id. Only follow_mirror erases one.
  TaskScope tasks_;
};

}  // namespace tidemark
