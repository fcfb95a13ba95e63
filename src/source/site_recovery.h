// `site recover` at the source site. The groups return from the recovery site and the hosts without it, but only the
// operator knows of a restore that has lost the attachment of a host which is now dead. If the recovery site is
// unreachable, it restores the groups from the appliances' catalogs.
#pragma once

#include "control/catalog/site_file.h"
#include "source/source_catalog.h"

namespace tidemark {

class SourceSiteRecovery {
 public:
  explicit SourceSiteRecovery(ApplianceContext& context);

 private:
  Task<ReplyResult<pb::GetStoredSite>> describe_site();

  SiteFile site_file_;
  SourceCatalog catalog_;
  TaskScope tasks_;
};

}  // namespace tidemark
