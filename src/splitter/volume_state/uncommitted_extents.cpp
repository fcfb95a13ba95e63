#include "splitter/volume_state/uncommitted_extents.h"

#include "base/object_bytes.h"

namespace tidemark::splitter {
namespace {

// The position of the next entry precedes the entries.
uint64_t get_entry_offset(uint64_t sequence) {
  return sizeof(UncommittedExtents::Position) + sequence % UncommittedExtents::kEntryCount * sizeof(Extent);
}

}  // namespace

std::optional<ExtentSet> UncommittedExtents::list_extents(Position first) const {
  if (!file_ || first.run_id == 0) return std::nullopt;
  Position end;
  file_->read(0, get_mutable_object_bytes(end));
  // An interrupted append may have overwritten one more entry.
  if (end.run_id != first.run_id || end.sequence - first.sequence >= kEntryCount) return std::nullopt;
  ExtentSet extents;
  for (uint64_t sequence = first.sequence; sequence < end.sequence; ++sequence) {
    Extent extent;
    file_->read(get_entry_offset(sequence), get_mutable_object_bytes(extent));
    extents.add(extent);
  }
  return extents;
}

void UncommittedExtents::restart(uint64_t run_id) {
  if (!file_) return;
  position_ = {.run_id = run_id};
  file_->write(0, get_object_bytes(position_));
}

void UncommittedExtents::append_extent(Extent extent) {
  if (position_.run_id == 0) return;
  file_->write(get_entry_offset(position_.sequence++), get_object_bytes(extent));
  file_->write(0, get_object_bytes(position_));
}

}  // namespace tidemark::splitter
