#include "recovery/extent_list.h"

#include "base/extent_set.h"
#include "protocol/gsn.h"
#include "recovery/copy.pb.h"
#include "rpc/message.h"

namespace tidemark {

std::vector<Extent> merge_extents(const std::vector<Extent>& extents, Extent bounds) {
  ExtentSet merged;
  for (const Extent extent : extents) merged.add(extent);
  merged.clip(bounds);
  return merged.list_extents();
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

Result<journal::ExtentListing> decode_extent_listing(const Buffer& bytes) {
  ASSIGN_OR_RETURN(const auto reply, parse_message<pb::ListChangedExtents::Reply>(bytes.get_span()));
  journal::ExtentListing listing{.next_offset = reply.next_offset()};
  for (const pb::Extent& extent : reply.extents()) listing.extents.push_back(from_proto(extent));
  return listing;
}

}  // namespace tidemark
