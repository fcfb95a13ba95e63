#include "control/copy_sets.h"

#include <google/protobuf/empty.pb.h>

namespace tidemark {

bool is_declared_lost(const ControlMirror& mirror, StreamId stream_id, const std::string& appliance) {
  return mirror.get_value<google::protobuf::Empty>(get_lost_copy_key(stream_id, appliance)).exists();
}

}  // namespace tidemark
