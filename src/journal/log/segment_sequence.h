// The indexed segments of a log. Each change of the manifest copies them, so copies share blocks of 1,024 segments.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "journal/log/segment.h"

namespace tidemark::journal {

using SegmentList = std::vector<std::shared_ptr<const Segment>>;

class SegmentSequence {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  const Segment& operator[](size_t index) const { return *get_pointer(index); }
  const Segment& get_last() const { return (*this)[size_ - 1]; }
  SegmentList list_segments(size_t first_index, size_t end_index) const;

  void append_segment(Segment segment);
  void remove_prefix(size_t count);
  // Keeps at most the first `count` segments.
  void keep_prefix(size_t count);

 private:
  const std::shared_ptr<const Segment>& get_pointer(size_t index) const;

  std::vector<std::shared_ptr<SegmentList>> blocks_;  // A shared block is immutable. All but the last are full.
  size_t first_index_ = 0;                            // In the first block.
  size_t size_ = 0;
};

}  // namespace tidemark::journal
