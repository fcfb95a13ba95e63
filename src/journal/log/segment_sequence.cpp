#include "journal/log/segment_sequence.h"

#include "base/check.h"

namespace tidemark::journal {
namespace {

constexpr size_t kSegmentsPerBlock = 1024;

SegmentList& unshare_block(std::shared_ptr<SegmentList>& block) {
  if (block.use_count() > 1) block = std::make_shared<SegmentList>(*block);
  return *block;
}

}  // namespace

const std::shared_ptr<const Segment>& SegmentSequence::get_pointer(size_t index) const {
  TIDEMARK_CHECK(index < size_, "index={} segment_count={}", index, size_);
  index += first_index_;
  return (*blocks_[index / kSegmentsPerBlock])[index % kSegmentsPerBlock];
}

SegmentList SegmentSequence::list_segments(size_t first_index, size_t end_index) const {
  SegmentList segments;
  segments.reserve(end_index - first_index);
  for (size_t index = first_index; index < end_index; ++index) segments.push_back(get_pointer(index));
  return segments;
}

void SegmentSequence::append_segment(Segment segment) {
  if (blocks_.empty() || blocks_.back()->size() == kSegmentsPerBlock)
    blocks_.push_back(std::make_shared<SegmentList>());
  unshare_block(blocks_.back()).push_back(std::make_shared<const Segment>(std::move(segment)));
  ++size_;
}

void SegmentSequence::remove_prefix(size_t count) {
  TIDEMARK_CHECK(count <= size_, "count={} segment_count={}", count, size_);
  size_ -= count;
  first_index_ += count;
  blocks_.erase(blocks_.begin(), blocks_.begin() + static_cast<ptrdiff_t>(first_index_ / kSegmentsPerBlock));
  first_index_ %= kSegmentsPerBlock;
  // A segment keeps its file open, which would keep a deleted file's space allocated.
  if (first_index_ != 0) std::fill_n(unshare_block(blocks_.front()).begin(), first_index_, nullptr);
}

void SegmentSequence::keep_prefix(size_t count) {
  size_ = std::min(size_, count);
  const size_t end_index = first_index_ + size_;
  blocks_.resize((end_index + kSegmentsPerBlock - 1) / kSegmentsPerBlock);
  if (end_index % kSegmentsPerBlock != 0) unshare_block(blocks_.back()).resize(end_index % kSegmentsPerBlock);
}

}  // namespace tidemark::journal
