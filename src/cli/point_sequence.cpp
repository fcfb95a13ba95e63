#include "cli/point_sequence.h"

#include "base/check.h"

namespace tidemark::cli {

Result<PointSequence> PointSequence::create(const Json& point_list, Gsn first, Gsn last) {
  // The ends are added separately, since a pinned point may be offered outside the listed ranges.
  PointSequence sequence;
  sequence.ranges_.push_back({first, first});
  for (const Json& range : point_list.at("ranges")) {
    ASSIGN_OR_RETURN(Gsn range_first, parse_gsn(range.value("first", "")));
    ASSIGN_OR_RETURN(Gsn range_last, parse_gsn(range.value("last", "")));
    if (range_last <= first || range_first >= last) continue;
    if (range_first <= first) range_first = {first.term, first.index + 1};
    if (range_last >= last) range_last = {last.term, last.index - 1};
    if (range_first <= range_last) sequence.ranges_.push_back({range_first, range_last});
  }
  sequence.ranges_.push_back({last, last});
  return sequence;
}

uint64_t PointSequence::get_size() const {
  uint64_t size = 0;
  for (const Range& range : ranges_) size += range.get_size();
  return size;
}

Gsn PointSequence::get_point(uint64_t index) const {
  TIDEMARK_CHECK(index < get_size(), "index={} size={}", index, get_size());
  auto range = ranges_.begin();
  for (; index >= range->get_size(); ++range) index -= range->get_size();
  return {range->first.term, range->first.index + index};
}

}  // namespace tidemark::cli
