// Decides, from the appliances' answers, what `site recover` imports for one group. It does no I/O.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/result.h"
#include "protocol/catalog.pb.h"

namespace tidemark {

using GroupAnswers = std::map<std::string, pb::GetStoredGroup::Reply>;  // By appliance.

// Returns the newest stored catalog, or nullopt if `etcd_catalog` has all their changes or the group must stay absent.
// Fails if none has the changes of all the others, because only the operator can choose between them.
Result<std::optional<pb::GroupCatalog>> select_catalog(const std::optional<pb::GroupCatalog>& etcd_catalog,
                                                       const GroupAnswers& answers);

// Gives each copy set of `catalog` the view base of `record.epoch`. If a disk has a later view than the catalog, the
// disks with that view become the members. `omitted_names` leave every set that has another member.
void rebase_copy_sets(pb::GroupCatalog& catalog, const GroupAnswers& answers, const pb::SiteRecord& record,
                      const std::set<std::string>& omitted_names);

}  // namespace tidemark
