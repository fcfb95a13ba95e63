#include "recovery/trim_hold.h"

namespace tidemark {

void TrimHold::set_position(std::optional<StreamPosition> position) {
  store_.move_trim_hold(std::exchange(position_, position), position);
}

bool TrimHold::is_blocking() const {
  if (!position_ || !store_.is_ready()) return false;
  const JournalUsage usage = store_.get_files().get_journal().get_usage();
  if (usage.candidates.empty()) return false;
  const TrimCandidate& oldest = usage.candidates.front();
  return oldest.last_gsn <= store_.get_trim_point() && oldest.last_position > *position_;
}

}  // namespace tidemark
