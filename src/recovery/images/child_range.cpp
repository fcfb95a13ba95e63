#include "recovery/images/child_range.h"

#include "base/object_bytes.h"
#include "recovery/extent_list.h"

namespace tidemark {

Result<Buffer> read_child_range(StreamJournal& journal, VolumeId volume_id, Gsn at, Extent range) {
  std::vector<Extent> extents;
  for (uint64_t offset = range.offset; offset < range.get_end();) {
    ASSIGN_OR_RETURN(const auto page,
                     journal.list_written_extents(volume_id, {}, at, {offset, range.get_end() - offset}));
    for (const pb::Extent& extent : page.extents()) extents.push_back(from_proto(extent));
    offset = page.next_offset();
  }
  const Buffer list = encode_extent_list(extents);
  const uint64_t list_bytes = list.size();
  const uint64_t data_offset = sizeof(list_bytes) + list_bytes;
  Buffer bytes = Buffer::allocate(data_offset + (extents.empty() ? 0 : range.length));
  std::ranges::copy(list.get_span(), std::ranges::copy(get_object_bytes(list_bytes), bytes.data()).out);
  if (!extents.empty())
    RETURN_IF_ERROR(journal.read(volume_id, at, range.offset, bytes.get_span().subspan(data_offset)));
  return bytes;
}

Result<ChildRange> decode_child_range(const Buffer& bytes, Extent range) {
  uint64_t list_bytes = 0;
  std::copy_n(bytes.data(), std::min(bytes.size(), sizeof(list_bytes)), get_mutable_object_bytes(list_bytes).begin());
  if (bytes.size() >= sizeof(list_bytes) && list_bytes <= bytes.size() - sizeof(list_bytes)) {
    ASSIGN_OR_RETURN(auto extents, decode_extent_list(bytes.get_slice(sizeof(list_bytes), list_bytes)));
    Buffer data = bytes.get_suffix(sizeof(list_bytes) + list_bytes);
    if (data.size() == (extents.empty() ? 0 : range.length)) return ChildRange{std::move(extents), std::move(data)};
  }
  return make_error(ErrorCode::kInternal, "a read of length={} from a child stream has reply_bytes={}", range.length,
                    bytes.size());
}

}  // namespace tidemark
