#include "recovery/trim_hold.h"

namespace tidemark {
namespace {

// Covers the end of a snapshot: the last changes, a flush and the opening of the journal.
constexpr Duration kMaximumDelay = 2s;

}  // namespace

TrimHold::TrimHold(CopyContext& context, CopyStore& store) : context_(context), store_(store), budget_(kMaximumDelay) {}

TrimHold::~TrimHold() { store_.move_trim_hold(effective_position_, std::nullopt); }

void TrimHold::set_position(std::optional<StreamPosition> position) {
  position_ = position;
  budget_.update_state(context_.get_time(), position && budget_.is_delaying());
  update_store();
}

void TrimHold::renew_budget() {
  budget_ = DelayBudget(kMaximumDelay);
  update_store();
}

void TrimHold::record_log_pressure(bool lacks_log_space) {
  budget_.update_state(context_.get_time(), lacks_log_space && is_blocking());
  update_store();
}

bool TrimHold::is_blocking() const {
  if (!effective_position_ || !store_.is_ready()) return false;
  const JournalUsage usage = store_.get_files().get_journal().get_usage();
  if (usage.candidates.empty()) return false;
  const TrimCandidate& oldest = usage.candidates.front();
  return oldest.last_gsn <= store_.get_trim_point() && oldest.last_position > *effective_position_;
}

void TrimHold::update_store() {
  if (effective_position_ && budget_.is_exhausted()) TIDEMARK_PROBE("copy_trim_hold_suspended");
  const std::optional<StreamPosition> position = budget_.is_exhausted() ? std::nullopt : position_;
  store_.move_trim_hold(std::exchange(effective_position_, position), position);
}

}  // namespace tidemark
