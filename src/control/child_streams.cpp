#include "control/child_streams.h"

#include <bit>

#include "base/checksum.h"
#include "control/site.pb.h"

namespace tidemark {

StreamId ChildStream::compute_id() const {
  return std::bit_cast<std::array<uint64_t, 2>>(compute_content_hash(to_bytes(get_key()))).front();
}

bool is_child_needed(const ControlMirror& mirror, const ChildStream& child) {
  const auto image = mirror.get_value<pb::ImageRecord>(kImagePrefix + child.image_id);
  return !image->is_revoked() && std::ranges::count(image->stream_ids(), child.parent_id) != 0;
}

std::vector<ChildStream> list_child_streams(const ControlMirror& mirror, StreamId parent_id) {
  const std::string prefix = ChildStream{parent_id}.get_key();
  std::vector<ChildStream> children;
  for (const std::string& key : mirror.list_keys(prefix)) {
    ChildStream child{parent_id, key.substr(prefix.size())};
    if (is_child_needed(mirror, child)) children.push_back(std::move(child));
  }
  return children;
}

}  // namespace tidemark
