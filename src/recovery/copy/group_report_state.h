// The state behind one group's WatchCopies replies.
#pragma once

#include <cstdint>

#include "base/synchronization.h"

namespace tidemark {

struct GroupReportState {
  void mark_changed() {
    ++change_count;
    changed.notify_all();
  }

  uint64_t change_count = 0;
  Signal changed;
};

}  // namespace tidemark
