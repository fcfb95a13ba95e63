// Operations on lists of extents.
#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/extent.h"
#include "base/result.h"
#include "journal/index/extents.h"

namespace tidemark {

// Returns the union of `extents` within `bounds`, ascending and without adjacent elements.
std::vector<Extent> merge_extents(const std::vector<Extent>& extents, Extent bounds);

// The encoding is a serialized pb::ExtentList.
Buffer encode_extent_list(const std::vector<Extent>& extents);
Result<std::vector<Extent>> decode_extent_list(const Buffer& bytes);
// `bytes` is a serialized pb::ListChangedExtents::Reply.
Result<journal::ExtentListing> decode_extent_listing(const Buffer& bytes);

}  // namespace tidemark
