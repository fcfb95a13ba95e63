#include "coordinator/placement/redundancy.h"

#include <algorithm>

#include "coordinator/placement/copy_space.h"

namespace tidemark::coordinator {
namespace {

size_t count_partial_copies(const JournaledGroup& group, StreamId stream_id) {
  return std::ranges::count_if(group.store.get_copy_set(stream_id)->partial_members(), [&](const std::string& name) {
    const CopyReport* copy = group.copies.find_copy(stream_id, name);
    return copy != nullptr && copy->is_partial();
  });
}

}  // namespace

Json describe_redundancy(const JournaledGroup& group) {
  const auto spec = group.store.get_spec();
  size_t write_copy_count = spec->settings().journal_copies();
  size_t complete_copy_count = write_copy_count;
  uint64_t remaining_bytes = 0;
  for (const pb::StreamSpec& stream : spec->streams()) {
    const size_t healthy_count = group.copies.count_healthy_copies(stream.id());
    complete_copy_count = std::min(complete_copy_count, healthy_count);
    // Nothing commits without a complete copy.
    write_copy_count =
        std::min(write_copy_count, healthy_count == 0 ? 0 : healthy_count + count_partial_copies(group, stream.id()));
    for (const std::string& name : stream.appliances()) {
      const CopyReport* copy = group.copies.find_copy(stream.id(), name);
      if (copy == nullptr || !copy->is_in_sync())
        remaining_bytes += compute_missing_size(group, stream.id(), name).stored_bytes;
    }
  }
  return {{"write_copy_count", write_copy_count},
          {"complete_copy_count", complete_copy_count},
          {"rebuild_remaining_bytes", remaining_bytes}};
}

}  // namespace tidemark::coordinator
