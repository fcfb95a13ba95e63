// `site recover` at the source site. The groups return from the recovery site and the hosts without it, but only the
// operator knows of a restore that has lost the attachment of a host which is now dead.
#pragma once

#include "control/catalog/site_file.h"

namespace tidemark {

class SourceSiteRecovery {
 public:
  explicit SourceSiteRecovery(ApplianceContext& context);

 private:
  Task<ReplyResult<pb::GetStoredSite>> describe_site();

  SiteFile site_file_;
  TaskScope tasks_;
};

}  // namespace tidemark
