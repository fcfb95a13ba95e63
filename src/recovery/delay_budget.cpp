#include "recovery/delay_budget.h"

#include <algorithm>
#include <utility>

namespace tidemark {
namespace {

// The time without delay that earns one unit of delay.
constexpr int kRefillDivisor = 3;

}  // namespace

void DelayBudget::update_state(MonotonicTime now, bool requests_delay) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  remaining_ += is_delaying_ ? -elapsed : elapsed / kRefillDivisor;
  remaining_ = std::clamp(remaining_, Duration::zero(), capacity_);
  is_exhausted_ = is_exhausted_ ? remaining_ < capacity_ : remaining_ == Duration::zero();
  is_delaying_ = requests_delay && !is_exhausted_;
}

}  // namespace tidemark
