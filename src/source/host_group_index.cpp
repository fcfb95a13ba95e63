#include "source/host_group_index.h"

#include "protocol/group_spec.h"
#include "source/group_discovery.h"
#include "source/source_keys.h"

namespace tidemark {

HostGroupIndex::Groups HostGroupIndex::list_groups(const std::string& host) {
  const auto update_version = [this](ControlMirror::PrefixVersion& version, const std::string& prefix) {
    const ControlMirror::PrefixVersion current_version = mirror_.get_prefix_version(prefix);
    return std::exchange(version, current_version) != current_version;
  };
  if (update_version(groups_version_, kGroupPrefix)) {
    memberships_.clear();
    for (const auto& spec : mirror_.list_values<pb::GroupSpec>(kGroupPrefix)) {
      const std::set<std::string> members = list_active_hosts(*spec);
      for (const std::string& member : members) memberships_[member][spec->name()] = {true, members.size()};
    }
  }
  if (update_version(attachments_version_, kAttachmentPrefix)) {
    attached_groups_.clear();
    for (const std::string& key : mirror_.list_keys(kAttachmentPrefix)) {
      const size_t separator = key.rfind('/');
      attached_groups_[key.substr(separator + 1)].push_back(
          key.substr(kAttachmentPrefix.size(), separator - kAttachmentPrefix.size()));
    }
  }
  Groups groups = memberships_[host];
  for (const std::string& group : attached_groups_[host]) groups.try_emplace(group);
  return groups;
}

bool HostGroupIndex::is_complete() {
  if (!mirror_.is_current()) return false;
  const std::pair versions(mirror_.get_prefix_version(kGroupPrefix), context_.router.get_remote_directory().version());
  if (std::exchange(checked_versions_, versions) != versions) is_complete_ = has_every_group(context_);
  return is_complete_;
}

}  // namespace tidemark
