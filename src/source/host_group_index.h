// Finds a host's groups without examining every group of the site.
#pragma once

#include "control/appliance_context.h"

namespace tidemark {

class HostGroupIndex {
 public:
  struct Group {
    bool is_member = false;  // Otherwise the host has only an attachment.
    size_t host_count = 0;
  };
  using Groups = std::map<std::string, Group>;  // By name.

  explicit HostGroupIndex(const ApplianceContext& context) : context_(context), mirror_(context.mirror) {}

  Groups list_groups(const std::string& host);
  // See has_every_group.
  bool is_complete();

 private:
  const ApplianceContext& context_;
  const ControlMirror& mirror_;
  ControlMirror::PrefixVersion groups_version_;
  ControlMirror::PrefixVersion attachments_version_;
  // Both are by host.
  std::map<std::string, Groups> memberships_;
  std::map<std::string, std::vector<std::string>> attached_groups_;
  std::pair<ControlMirror::PrefixVersion, uint64_t> checked_versions_;  // Of the groups and the remote directory.
  bool is_complete_ = false;
};

}  // namespace tidemark
