// Sets of host names.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "protocol/group.pb.h"
#include "protocol/gsn.h"

namespace tidemark::coordinator {

using HostSet = std::set<std::string>;

template <typename Names>
HostSet to_host_set(const Names& names) {
  return {names.begin(), names.end()};
}

// Returns the hosts of the streams in `stream_ids`.
HostSet list_stream_hosts(const pb::GroupSpec& spec, const std::vector<StreamId>& stream_ids);

// Includes the hosts of retired streams.
HostSet list_other_hosts(const pb::GroupSpec& spec, const std::string& host);

// Returns the names of the group's current volumes that are neither in `stream_ids` nor on `excluded_hosts`.
std::set<std::string> list_omitted_volumes(const pb::GroupSpec& spec, const std::vector<StreamId>& stream_ids,
                                           const HostSet& excluded_hosts = {});

// Joins the first few names and counts the others.
std::string format_names(const std::set<std::string>& names);

// Returns "--exclude-host A --exclude-host B".
std::string format_exclusion_options(const HostSet& hosts);

}  // namespace tidemark::coordinator
