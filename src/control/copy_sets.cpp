#include "control/copy_sets.h"

#include <google/protobuf/empty.pb.h>

namespace tidemark {

std::vector<std::string> list_holders(const ControlMirror& mirror, StreamId stream_id) {
  const auto copy_set = get_copy_set(mirror, stream_id);
  std::vector<std::string> holders(copy_set->in_sync().begin(), copy_set->in_sync().end());
  const std::string prefix = get_holder_key(stream_id, "");
  for (const std::string& key : mirror.list_keys(prefix)) {
    std::string name = key.substr(prefix.size());
    if (contains_name(holders, name) || mirror.get_key_revision(kAppliancePrefix + name) == 0) continue;
    holders.push_back(std::move(name));
  }
  return holders;
}

bool is_declared_lost(const ControlMirror& mirror, StreamId stream_id, const std::string& appliance) {
  return mirror.get_value<google::protobuf::Empty>(get_lost_copy_key(stream_id, appliance)).exists();
}

}  // namespace tidemark
