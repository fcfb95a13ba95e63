// The exports that a client with the attacher role may see and open.
#pragma once

#include "nbd/block_device.h"

namespace tidemark {

class AttacherCatalog final : public ExportCatalog {
 public:
  // A device needs only `catalog` to outlive it.
  AttacherCatalog(ExportCatalog& catalog, PeerIdentity attacher) : catalog_(catalog), attacher_(std::move(attacher)) {}

  std::vector<std::string> list_exports() override {
    std::vector<std::string> names = catalog_.list_exports();
    std::erase_if(names, [this](const std::string& name) { return !is_permitted(name); });
    return names;
  }

  // Opening comes first, because it brings the catalog up to date.
  Task<Result<std::unique_ptr<BlockDevice>>> open_export(std::string name) override {
    CO_ASSIGN_OR_RETURN(auto device, co_await catalog_.open_export(name));
    if (is_permitted(name)) co_return device;
    co_return make_error(ErrorCode::kPermissionDenied,
                         "attacher={} may open only the recovery site's exports of groups={}", attacher_.name,
                         fmt::join(attacher_.groups, ","));
  }

 private:
  bool is_permitted(const std::string& name) {
    const std::optional<std::string> group = catalog_.find_export_group(name);
    return group && attacher_.groups.contains(*group);
  }

  ExportCatalog& catalog_;
  const PeerIdentity attacher_;
};

}  // namespace tidemark
