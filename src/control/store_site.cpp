#include "control/store_site.h"

#include "control/incarnation.pb.h"
#include "control/keys.h"

namespace tidemark {

Status check_store_site(const ApplianceConfig& config, const StoreSnapshot& snapshot) {
  std::optional<std::string> foreign_key;
  for (const StoreEntry& entry : snapshot.entries) {
    // After an upgrade, a misconfigured source appliance may have registered first.
    if (config.site == Site::kRecovery && entry.key.starts_with(kRetentionPrefix)) return {};
    pb::IncarnationRecord record;
    if (!entry.key.starts_with(kIncarnationPrefix) || !record.ParseFromString(entry.value)) continue;
    if (record.site() == get_site_name(config.site)) return {};
    foreign_key = entry.key;
  }
  if (!foreign_key) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "the etcd_endpoints of {} appliance={} lead to the other site's etcd, which has key={}; correct them",
      get_site_name(config.site), config.name, *foreign_key);
}

}  // namespace tidemark
