// The offered points of an interval, numbered consecutively across gaps.
#pragma once

#include <vector>

#include "control/admin/admin_request.h"
#include "protocol/gsn.h"

namespace tidemark::cli {

class PointSequence {
 public:
  // `point_list` is the result of point.list. `first` and `last` are offered, and `first` precedes `last`.
  static Result<PointSequence> create(const Json& point_list, Gsn first, Gsn last);

  uint64_t get_size() const;
  Gsn get_point(uint64_t index) const;

 private:
  struct Range {
    uint64_t get_size() const { return last.index - first.index + 1; }

    Gsn first;
    Gsn last;
  };

  std::vector<Range> ranges_;
};

}  // namespace tidemark::cli
