// Writes catalogs into a recovery site's etcd, and raises its site epoch.
#pragma once

#include "control/catalog/group_catalog.h"

namespace tidemark {

// From begin_import until finish_import, every appliance refuses the store and none of their transactions commits, so
// the import is atomic for them. An interrupted import must be repeated. A later one makes an earlier one fail with
// kConflict.
class CatalogImporter {
 public:
  CatalogImporter(Runtime& runtime, ControlStore& store) : runtime_(runtime), store_(store) {}

  // `snapshot` is from read_identified_store. kConflict if another import has written since.
  Task<Status> begin_import(const StoreSnapshot& snapshot);
  // The content of the store after begin_import.
  RecordReader get_initial_records() const { return RecordReader(initial_snapshot_); }

  // Call at most one of these two per group name. The first replaces any group with the catalog's name.
  Task<Status> import_group(const pb::GroupCatalog& catalog);
  Task<Status> remove_group(const pb::GroupSpec& spec);

  // Commits `writes` in order, in as many transactions as etcd's limits require.
  Task<Status> commit_writes(std::vector<Transaction::Write> writes);
  Task<Status> finish_import(pb::SiteRecord record);

 private:
  // Each transaction replaces the site record, so that a delayed duplicate fails.
  Task<Status> commit_with_record(std::vector<Transaction::Write> writes, pb::SiteRecord record);
  Task<Status> commit_import_step(std::vector<Transaction::Write> writes);

  Runtime& runtime_;
  ControlStore& store_;
  StoreSnapshot initial_snapshot_;
  pb::SiteRecord initial_record_;
  int64_t record_revision_ = 0;
  Transaction::Condition store_guard_;
};

}  // namespace tidemark
