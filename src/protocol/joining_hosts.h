// The hosts that no point needs yet.
#pragma once

#include "protocol/group_spec.h"

namespace tidemark {

// Whether the host has active streams, and all of them are joining.
inline bool is_joining_host(const pb::GroupSpec& spec, const std::string& host) {
  bool has_stream = false;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (stream.host() != host || !is_active(stream)) continue;
    if (!stream.is_joining()) return false;
    has_stream = true;
  }
  return has_stream;
}

inline std::set<std::string> list_joining_hosts(const pb::GroupSpec& spec) {
  std::set<std::string> hosts;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (stream.is_joining() && is_joining_host(spec, stream.host())) hosts.insert(stream.host());
  }
  return hosts;
}

}  // namespace tidemark
