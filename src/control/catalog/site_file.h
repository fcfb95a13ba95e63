// Keeps the site's epoch, roster and tombstones on an appliance's disk.
#pragma once

#include "control/appliance_context.h"
#include "protocol/catalog.pb.h"

namespace tidemark {

class SiteFile {
 public:
  explicit SiteFile(ApplianceContext& context);

  // Reads the file, unless an earlier call has succeeded.
  Task<Status> load_file();
  // Returns the loaded value with the mirror's changes.
  const pb::StoredSite& refresh_site();
  // Saves each change. Never returns.
  Task<> follow_mirror();

 private:
  ApplianceContext& context_;
  const std::string path_;
  pb::StoredSite site_;
  std::optional<std::string> saved_bytes_;  // Present once the file is loaded.
};

}  // namespace tidemark
