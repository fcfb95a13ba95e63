#include "recovery/images/image_reads.h"

#include "base/extent_set.h"
#include "control/image_record.h"
#include "recovery/exports/primary_access.h"
#include "recovery/extent_list.h"
#include "recovery/images/child_range.h"

namespace tidemark {
namespace {

// Returns `request` for each stream of the image, the topmost first and the parent last.
std::vector<pb::AccessVolume> list_stream_requests(const ControlMirror& mirror, pb::AccessVolume request) {
  std::vector<pb::AccessVolume> requests;
  for (ChildStream child{request.stream_id(), request.image_id()}; !child.image_id.empty();
       child.image_id = get_underlying_salvage_id(child.image_id)) {
    if (!has_child_stream(mirror, child)) continue;
    if (child.image_id == request.image_id()) request.set_has_read_child(true);
    requests.emplace_back(request).set_stream_id(child.compute_id());
  }
  requests.push_back(std::move(request));
  return requests;
}

Task<Result<Buffer>> read_streams(CopyManager& copies, uint64_t group_id, std::vector<pb::AccessVolume> requests) {
  const Extent range = from_proto(requests.front().extent());
  ExtentSet missing(range);
  Buffer result;
  for (pb::AccessVolume& request : requests) {
    if (missing.is_empty()) break;
    const Extent bounds = missing.get_bounds();
    *request.mutable_extent() = to_proto(bounds);
    CO_ASSIGN_OR_RETURN(const Buffer reply, co_await access_primary(copies, group_id, request));
    ChildRange content{{bounds}, reply};
    if (&request != &requests.back()) {
      CO_ASSIGN_OR_RETURN(content, decode_child_range(reply, bounds));
    }
    // The first reply with data spans the whole range.
    const bool is_first = result.empty();
    if (is_first) result = content.data;
    for (const Extent extent : content.written_extents) {
      missing.remove(extent, [&](Extent part) {
        if (is_first) return;
        std::ranges::copy(content.data.get_slice(part.offset - bounds.offset, part.length).get_span(),
                          result.data() + (part.offset - range.offset));
      });
    }
  }
  co_return result;
}

Task<Result<Buffer>> list_data_extents(CopyManager& copies, uint64_t group_id, std::vector<pb::AccessVolume> requests) {
  std::vector<Extent> extents;
  for (const pb::AccessVolume& request : requests) {
    CO_ASSIGN_OR_RETURN(const Buffer reply, co_await access_primary(copies, group_id, request));
    CO_ASSIGN_OR_RETURN(const std::vector<Extent> listed_extents, decode_extent_list(reply));
    extents.insert(extents.end(), listed_extents.begin(), listed_extents.end());
  }
  co_return encode_extent_list(merge_extents(extents, from_proto(requests.front().extent())));
}

}  // namespace

bool is_image_query(const pb::AccessVolume& request) {
  return !request.image_id().empty() && (request.operation() == pb::AccessVolume::OPERATION_READ ||
                                         request.operation() == pb::AccessVolume::OPERATION_LIST_DATA_EXTENTS ||
                                         request.operation() == pb::AccessVolume::OPERATION_LIST_FIRST_DATA_EXTENTS);
}

Task<Result<Buffer>> query_image(CopyManager& copies, uint64_t group_id, pb::AccessVolume request) {
  const auto query = request.operation() == pb::AccessVolume::OPERATION_READ ? read_streams : list_data_extents;
  return query(copies, group_id, list_stream_requests(copies.get_resources().appliance.mirror, std::move(request)));
}

}  // namespace tidemark
