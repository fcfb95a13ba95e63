#include "cli/apply/volume_assignment.h"

namespace tidemark::cli {
namespace {

std::string get_host_name(const std::string& selector) { return selector.substr(0, selector.find(':')); }

class VolumeAssigner {
 public:
  explicit VolumeAssigner(const SiteState& site) : groups_(site.groups), problems_(site.host_volumes) {
    for (const auto& [name, group] : site.groups) {
      for (const std::string& volume : group.volumes) {
        problems_[volume].clear();
        if (const auto pair = group.paired_hosts.find(get_host_name(volume)); pair != group.paired_hosts.end())
          problems_[pair->second + ':' + get_volume_name(volume)] = "it is a standby volume of group=" + name;
      }
    }
  }

  Status add_selector(const std::string& group, const DeclaredGroup::Selector& selector) {
    const std::string text = replace_standby_host(group, selector.text);
    if (const auto [entry, is_new] = locations_.emplace(text, selector.location); !is_new)
      return make_error(ErrorCode::kInvalidArgument, "{} is also listed at {}", text, entry->second);
    if (text.contains(':')) return add_volume(group, text);
    const std::vector<std::string> host_volumes = list_host_volumes(text);
    if (host_volumes.empty()) return make_unknown_host_error(text);
    for (const std::string& volume : host_volumes) {
      if (!locations_.contains(volume)) RETURN_IF_ERROR(add_volume(group, volume));
    }
    return {};
  }

  VolumeAssignment get_assignment() const {
    VolumeAssignment assignment;
    for (const auto& [key, volume] : assigned_volumes_) assignment[key.first].insert(volume);
    return assignment;
  }

 private:
  static Status make_unknown_host_error(const std::string& host) {
    return make_error(ErrorCode::kInvalidArgument,
                      "host={} has registered no volume; start its splitter and see `host list`", host);
  }

  std::string replace_standby_host(const std::string& group, const std::string& text) const {
    if (!groups_.contains(group)) return text;
    for (const auto& [host, standby_host] : groups_.at(group).paired_hosts) {
      if (get_host_name(text) == standby_host) return host + text.substr(standby_host.size());
    }
    return text;
  }

  std::vector<std::string> list_host_volumes(const std::string& host) const {
    std::vector<std::string> names;
    const std::string prefix = host + ':';
    for (auto entry = problems_.lower_bound(prefix); entry != problems_.end() && entry->first.starts_with(prefix);
         ++entry)
      names.push_back(entry->first);
    return names;
  }

  Status add_volume(const std::string& group, const std::string& volume) {
    const auto entry = problems_.find(volume);
    if (entry == problems_.end()) {
      const std::string host = get_host_name(volume);
      if (list_host_volumes(host).empty()) return make_unknown_host_error(host);
      return make_error(ErrorCode::kInvalidArgument, "host={} has no volume={}; add it to the splitter's configuration",
                        host, get_volume_name(volume));
    }
    if (!entry->second.empty())
      return make_error(ErrorCode::kInvalidArgument, "{} cannot be protected: {}", volume, entry->second);
    const auto [other, is_new] = assigned_volumes_.emplace(std::pair(group, get_volume_name(volume)), volume);
    if (is_new) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "{} and {} have the same name; volume names must be unique in a group", other->second, volume);
  }

  const ExistingGroups& groups_;
  std::map<std::string, std::string> problems_;   // Of every known volume; empty if it is usable.
  std::map<std::string, std::string> locations_;  // By selector.
  std::map<std::pair<std::string, std::string>, std::string> assigned_volumes_;  // By group and volume name.
};

}  // namespace

Result<VolumeAssignment> assign_volumes(const std::vector<DeclaredGroup>& declared_groups, const SiteState& site) {
  VolumeAssigner assigner(site);
  for (const bool names_volume : {true, false}) {
    for (const DeclaredGroup& group : declared_groups) {
      for (const DeclaredGroup::Selector& selector : group.selectors) {
        if (selector.text.contains(':') != names_volume) continue;
        if (const Status status = assigner.add_selector(group.name, selector); !status)
          return make_error(ErrorCode::kInvalidArgument, "{}: group.volumes: {}", selector.location,
                            status.error().message);
      }
    }
  }
  VolumeAssignment assignment = assigner.get_assignment();
  for (const DeclaredGroup& group : declared_groups) {
    if (assignment.contains(group.name)) continue;
    return make_error(ErrorCode::kInvalidArgument, "{}: other groups list every volume of the hosts of group={}",
                      group.location, group.name);
  }
  return assignment;
}

}  // namespace tidemark::cli
