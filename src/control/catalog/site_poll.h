// The first step of `site recover` at either site: asks every appliance of the roster what its disk has.
#pragma once

#include <map>
#include <set>

#include "control/appliance_context.h"
#include "control/catalog/record_reader.h"
#include "protocol/catalog.pb.h"

namespace tidemark {

inline constexpr Duration kSitePollTimeout = 10s;

struct SitePoll {
  struct Answer {
    pb::ApplianceRecord appliance;
    pb::GetStoredSite::Reply reply;
  };

  std::map<std::string, Answer> answers;  // By name, without `omitted_names`.
  std::set<std::string> omitted_names;    // The operator's.
  pb::SiteRecord next_record;             // Its epoch exceeds every one that etcd or an appliance has.
};

// Reads all of etcd, also if the mirror refuses it as old. Fails if it is the other site's.
Task<Result<StoreSnapshot>> read_site_store(ApplianceContext& context);

// The roster is the union of those in `records` and on the disks, and of the placements of the groups that only the
// source site has. Fails, and names them, if appliances do not answer and `request` does not omit them.
Task<Result<SitePoll>> poll_site(ApplianceContext& context, RecordReader records, const AdminRequest& request);

RpcCaller& get_poll_route(ApplianceContext& context, const pb::ApplianceRecord& appliance);

// Returns the fields that the command's result has at both sites, and records its event.
Json report_site_recovery(ApplianceContext& context, const SitePoll& poll);

}  // namespace tidemark
