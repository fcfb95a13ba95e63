#include "recovery/extent_list.h"

#include <algorithm>

#include "protocol/gsn.h"
#include "recovery/copy.pb.h"
#include "rpc/message.h"

namespace tidemark {

std::vector<Extent> merge_extents(std::vector<Extent> extents, Extent bounds) {
  std::ranges::sort(extents);
  std::vector<Extent> merged;
  for (const Extent extent : extents) {
    const uint64_t offset = std::max(extent.offset, bounds.offset);
    const uint64_t end = std::min(extent.get_end(), bounds.get_end());
    if (offset >= end) continue;
    if (merged.empty() || merged.back().get_end() < offset) {
      merged.push_back({offset, end - offset});
    } else {
      merged.back().length = std::max(merged.back().get_end(), end) - merged.back().offset;
    }
  }
  return merged;
}

Buffer encode_extent_list(const std::vector<Extent>& extents) {
  pb::ExtentList list;
  for (const Extent extent : extents) *list.add_extents() = to_proto(extent);
  return serialize_message(list);
}

Result<std::vector<Extent>> decode_extent_list(const Buffer& bytes) {
  ASSIGN_OR_RETURN(const auto list, parse_message<pb::ExtentList>(bytes.get_span()));
  std::vector<Extent> extents;
  for (const pb::Extent& extent : list.extents()) extents.push_back(from_proto(extent));
  return extents;
}

}  // namespace tidemark
