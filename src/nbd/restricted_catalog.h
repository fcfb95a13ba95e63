// The exports that a client with the attacher or operator role may see and open.
#pragma once

#include "nbd/block_device.h"

namespace tidemark {

inline bool is_restricted_role(Role role) { return role == Role::kAttacher || role == Role::kOperator; }

class RestrictedCatalog final : public ExportCatalog {
 public:
  // A device needs only `catalog` to outlive it.
  RestrictedCatalog(ExportCatalog& catalog, PeerIdentity client) : catalog_(catalog), client_(std::move(client)) {}

  std::vector<std::string> list_exports() override {
    std::vector<std::string> names = catalog_.list_exports();
    std::erase_if(names, [this](const std::string& name) { return !is_permitted(name); });
    return names;
  }

  // Opening comes first, because it brings the catalog up to date.
  Task<Result<std::unique_ptr<BlockDevice>>> open_export(std::string name) override {
    CO_ASSIGN_OR_RETURN(auto device, co_await catalog_.open_export(name));
    if (is_permitted(name)) co_return device;
    if (client_.role == Role::kOperator) {
      co_return make_error(ErrorCode::kPermissionDenied, "operator={} may use only the test images that it has opened",
                           client_.name);
    }
    co_return make_error(ErrorCode::kPermissionDenied,
                         "attacher={} may open only the recovery site's exports of groups={}", client_.name,
                         fmt::join(client_.groups, ","));
  }

 private:
  bool is_permitted(const std::string& name) {
    const std::optional<ExportOwner> owner = catalog_.find_export_owner(name);
    if (!owner) return false;
    if (client_.role == Role::kAttacher) return client_.groups.contains(owner->group);
    return owner->operator_name == client_.name && (client_.groups.empty() || client_.groups.contains(owner->group));
  }

  ExportCatalog& catalog_;
  const PeerIdentity client_;
};

}  // namespace tidemark
