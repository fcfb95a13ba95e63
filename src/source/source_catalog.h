// Keeps each group's specification and ordering record on a source appliance's disk. Without them, a site that has lost
// its etcd cannot run `group takeover` while the other site is unreachable.
#pragma once

#include <map>

#include "control/appliance_context.h"
#include "protocol/catalog.pb.h"

namespace tidemark {

class SourceCatalog {
 public:
  explicit SourceCatalog(ApplianceContext& context);

  // Returns the last records that etcd had of each group that is not known to be deleted.
  Task<pb::SourceCatalog> read_groups();

 private:
  // Reads the file, unless an earlier call has succeeded.
  Task<Status> load_file();
  void refresh_groups();
  pb::SourceCatalog encode_groups() const;
  // It is separate from save_changes, so that it misses no record that etcd loses during a write of the file.
  Task<> follow_mirror();
  Task<> save_changes();

  ApplianceContext& context_;
  const std::string path_;
  std::map<std::string, pb::SourceCatalog::Group> groups_;  // By name.
  bool is_loaded_ = false;
  bool has_unsaved_change_ = false;
  Signal changed_;
  TaskScope tasks_;
};

}  // namespace tidemark
