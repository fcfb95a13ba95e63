// Converts between a group's records in etcd and its pb::GroupCatalog, and compares catalogs.
#pragma once

#include <map>

#include "control/catalog/record_reader.h"
#include "protocol/catalog.pb.h"

namespace tidemark {

// Only an import needs the bookmarks, which are most of a catalog.
enum class CatalogScope : uint8_t { kComplete, kWithoutBookmarks };

// `spec` is the group's value in `records`.
pb::GroupCatalog export_group_catalog(const RecordReader& records, const pb::GroupSpec& spec,
                                      CatalogScope scope = CatalogScope::kComplete);
// Returns the revision that the exported catalog would have.
int64_t compute_catalog_revision(const RecordReader& records, const pb::GroupSpec& spec);
// Returns the values by key.
std::map<std::string, std::string> encode_catalog_records(const pb::GroupCatalog& catalog);

// Orders the catalogs of one group.
inline std::pair<uint32_t, int64_t> get_catalog_version(const pb::GroupCatalog& catalog) {
  return {catalog.site_epoch(), catalog.revision()};
}

// Orders catalogs of one version. It rises when an image is closed or revoked, or a child's copy set changes.
std::pair<int, int64_t> get_image_progress(const pb::GroupCatalog& catalog);

// Describes a change of `other` that `catalog` lacks. A restored etcd assigns its revisions again, so within one site
// epoch each of two catalogs can lack changes of the other. A later epoch supersedes every change of the earlier ones.
std::optional<std::string> find_missing_change(const pb::GroupCatalog& catalog, const pb::GroupCatalog& other);

}  // namespace tidemark
