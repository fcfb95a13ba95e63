#include "splitter/volume_state/intent_bitmap.h"

#include <algorithm>

#include "base/check.h"

namespace tidemark::splitter {
namespace {

constexpr size_t kByteBits = 8;

uint64_t choose_region_bytes(uint64_t size_bytes) {
  uint64_t region_bytes = IntentBitmap::kMinimumRegionBytes;
  while (region_bytes < (size_bytes + IntentBitmap::kMaximumRegionCount - 1) / IntentBitmap::kMaximumRegionCount) {
    region_bytes *= 2;
  }
  return region_bytes;
}

}  // namespace

void IntentBitmap::load(const pb::VolumeState& state) {
  *this = IntentBitmap();
  resize(state.size_bytes());
  const std::string& bytes = state.marked_regions();
  if (state.region_bytes() != region_bytes_ || bytes.size() * kByteBits != kMaximumRegionCount) {
    mark({0, size_bytes_});
    return;
  }
  for (size_t region = 0; region < kMaximumRegionCount; ++region) {
    marked_[region] = (static_cast<uint8_t>(bytes[region / kByteBits]) >> (region % kByteBits) & 1) != 0;
  }
  durable_ = current_ = marked_;
}

void IntentBitmap::save(pb::VolumeState& state) {
  if (saved_ == marked_ && is_encoded_) return;
  is_encoded_ = true;
  std::string bytes(kMaximumRegionCount / kByteBits, '\0');
  for (size_t region = 0; region * region_bytes_ < size_bytes_; ++region) {
    if (marked_[region]) bytes[region / kByteBits] |= static_cast<char>(1 << (region % kByteBits));
  }
  state.set_region_bytes(region_bytes_);
  state.set_marked_regions(std::move(bytes));
  saved_ = marked_;
}

void IntentBitmap::resize(uint64_t size_bytes) {
  const ExtentSet marked_extents = get_marked_extents();
  size_bytes_ = size_bytes;
  is_encoded_ = false;
  if (choose_region_bytes(size_bytes) == region_bytes_) return;
  region_bytes_ = choose_region_bytes(size_bytes);
  marked_ = saved_ = durable_ = current_ = Regions();
  for (const Extent extent : marked_extents.list_extents()) mark(extent);
}

void IntentBitmap::mark(Extent extent) {
  TIDEMARK_CHECK(extent.get_end() <= size_bytes_, "end={} size_bytes={}", extent.get_end(), size_bytes_);
  for (size_t region = extent.offset / region_bytes_; region * region_bytes_ < extent.get_end(); ++region) {
    marked_[region] = true;
    current_[region] = true;
  }
}

bool IntentBitmap::contains_extent(const Regions& regions, Extent extent) const {
  for (size_t region = extent.offset / region_bytes_; region * region_bytes_ < extent.get_end(); ++region) {
    if (!regions[region]) return false;
  }
  return true;
}

void IntentBitmap::retire_previous_intervals() {
  marked_ = current_;
  durable_ &= marked_;
}

ExtentSet IntentBitmap::get_marked_extents() const {
  ExtentSet extents;
  for (uint64_t offset = 0; offset < size_bytes_; offset += region_bytes_) {
    if (marked_[offset / region_bytes_]) extents.add(Extent{offset, std::min(region_bytes_, size_bytes_ - offset)});
  }
  return extents;
}

}  // namespace tidemark::splitter
