// The keys and queries of a stream's copies that both the copies and their coordinator use.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "control/site.pb.h"
#include "control/store/control_mirror.h"
#include "control/store/keys.h"

namespace tidemark {

inline Versioned<pb::CopySet> get_copy_set(const ControlMirror& mirror, StreamId stream_id) {
  return mirror.get_value<pb::CopySet>(kCopySetPrefix + format_id(stream_id));
}

// With an empty `appliance`, returns the prefix of the stream's keys.
inline std::string get_lost_copy_key(StreamId stream_id, const std::string& appliance) {
  return kLostCopyPrefix + format_id(stream_id) + "/" + appliance;
}

// Likewise.
inline std::string get_holder_key(StreamId stream_id, const std::string& appliance) {
  return kHolderPrefix + format_id(stream_id) + "/" + appliance;
}

// Returns the appliances whose disks may have committed data of the stream: the members of the in-sync set, and then
// the former members that have not deleted their copy, been declared lost or been removed from the site.
std::vector<std::string> list_holders(const ControlMirror& mirror, StreamId stream_id);

bool is_declared_lost(const ControlMirror& mirror, StreamId stream_id, const std::string& appliance);

template <typename Names>
bool contains_name(const Names& names, const std::string& name) {
  return std::find(names.begin(), names.end(), name) != names.end();
}

}  // namespace tidemark
