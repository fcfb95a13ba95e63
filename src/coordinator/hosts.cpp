#include "coordinator/hosts.h"

#include <fmt/format.h>

#include <iterator>

#include "protocol/group_spec.h"

namespace tidemark::coordinator {

HostSet list_stream_hosts(const pb::GroupSpec& spec, const std::vector<StreamId>& stream_ids) {
  const std::set<StreamId> selected_ids(stream_ids.begin(), stream_ids.end());
  HostSet hosts;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (selected_ids.contains(stream.id())) hosts.insert(stream.host());
  }
  return hosts;
}

HostSet list_other_hosts(const pb::GroupSpec& spec, const std::string& host) {
  HostSet hosts;
  for (const pb::StreamSpec& stream : spec.streams()) hosts.insert(stream.host());
  hosts.erase(host);
  return hosts;
}

std::set<std::string> list_omitted_volumes(const pb::GroupSpec& spec, const std::vector<StreamId>& stream_ids,
                                           const HostSet& excluded_hosts) {
  const std::set<StreamId> included_ids(stream_ids.begin(), stream_ids.end());
  std::set<std::string> names;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (included_ids.contains(stream.id()) || excluded_hosts.contains(stream.host())) continue;
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (is_active(volume)) names.insert(volume.name());
    }
  }
  return names;
}

std::string format_names(const std::set<std::string>& names) {
  constexpr size_t kMaximumListedNames = 8;
  if (names.size() <= kMaximumListedNames) return fmt::to_string(fmt::join(names, ","));
  return fmt::format("{} and {} more", fmt::join(names.begin(), std::next(names.begin(), kMaximumListedNames), ","),
                     names.size() - kMaximumListedNames);
}

std::string format_exclusion_options(const HostSet& hosts) {
  return fmt::format("--exclude-host {}", fmt::join(hosts, " --exclude-host "));
}

}  // namespace tidemark::coordinator
