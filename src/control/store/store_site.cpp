#include "control/store/store_site.h"

#include <set>

#include "control/incarnation.pb.h"
#include "control/store/keys.h"

namespace tidemark {

// The keys of groups decide. In a store without groups, one appliance of the other site may itself be the mistake.
Status check_store_site(const ApplianceConfig& config, const StoreSnapshot& snapshot) {
  std::set<Site> group_sites;
  size_t own_count = 0;
  size_t foreign_count = 0;
  for (const StoreEntry& entry : snapshot.entries) {
    if (entry.key.starts_with(kRetentionPrefix) || entry.key.starts_with(kCopySetPrefix))
      group_sites.insert(Site::kRecovery);
    if (entry.key.starts_with(kOrderingPrefix)) group_sites.insert(Site::kSource);
    pb::IncarnationRecord record;
    if (!entry.key.starts_with(kIncarnationPrefix) || !record.ParseFromString(entry.value)) continue;
    ++(record.site() == get_site_name(config.site) ? own_count : foreign_count);
  }
  if (group_sites.empty() ? foreign_count <= own_count + 1 : group_sites.contains(config.site)) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the etcd_endpoints of {} appliance={} lead to the other site's etcd; correct them",
                    get_site_name(config.site), config.name);
}

}  // namespace tidemark
