#include "cli/apply/volume_assignment.h"

namespace tidemark::cli {
namespace {

std::string get_host_name(const std::string& selector) { return selector.substr(0, selector.find(':')); }

class VolumeAssigner {
 public:
  explicit VolumeAssigner(const SiteState& site) : groups_(site.groups), known_volumes_(site.host_volumes) {
    for (const auto& [name, group] : site.groups) {
      group_sites_[name] = {group.production_site};
      for (const std::string& volume : group.volumes) {
        known_volumes_[volume] = {.sites = {group.production_site}};
        if (const auto pair = group.paired_hosts.find(get_host_name(volume)); pair != group.paired_hosts.end())
          known_volumes_[pair->second + ':' + get_volume_name(volume)].problem =
              "it is a standby volume of group=" + name;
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
    for (auto entry = known_volumes_.lower_bound(prefix);
         entry != known_volumes_.end() && entry->first.starts_with(prefix); ++entry)
      names.push_back(entry->first);
    return names;
  }

  Status add_volume(const std::string& group, const std::string& volume) {
    const auto entry = known_volumes_.find(volume);
    if (entry == known_volumes_.end()) {
      const std::string host = get_host_name(volume);
      if (list_host_volumes(host).empty()) return make_unknown_host_error(host);
      return make_error(ErrorCode::kInvalidArgument, "host={} has no volume={}; add it to the splitter's configuration",
                        host, get_volume_name(volume));
    }
    const HostVolume& known = entry->second;
    if (!known.problem.empty())
      return make_error(ErrorCode::kInvalidArgument, "{} cannot be protected: {}", volume, known.problem);
    std::set<std::string>& sites = group_sites_.emplace(group, known.sites).first->second;
    if (std::erase_if(sites, [&](const std::string& site) { return !known.sites.contains(site); }) > 0 &&
        sites.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "{} is at the {} site, but the other volumes of group={} are not",
                        volume, fmt::join(known.sites, ""), group);
    }
    const auto [other, is_new] = assigned_volumes_.emplace(std::pair(group, get_volume_name(volume)), volume);
    if (is_new) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "{} and {} have the same name; volume names must be unique in a group", other->second, volume);
  }

  const ExistingGroups& groups_;
  std::map<std::string, HostVolume> known_volumes_;
  std::map<std::string, std::set<std::string>> group_sites_;  // The sites that have all volumes of a group.
  std::map<std::string, std::string> locations_;              // By selector.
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
