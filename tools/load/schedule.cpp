#include "load/schedule.h"

#include <algorithm>

#include "common/system.h"

namespace tools {

ArrivalSchedule::ArrivalSchedule(const LoadOptions& options, double share)
    : phases_(options.phases),
      share_(share),
      batch_interval_ns_(std::max<int64_t>(1, options.batch_interval_us * int64_t{1000})) {
  advance_by(0);
}

int64_t ArrivalSchedule::get_next_arrival_ns() const {
  if (phase_index_ == phases_.size()) return kNever;
  const int64_t exact_ns = convert_to_nanoseconds(phase_begin_seconds_ + seconds_into_phase_);
  return (exact_ns + batch_interval_ns_ - 1) / batch_interval_ns_ * batch_interval_ns_;
}

void ArrivalSchedule::advance_by(double operation_count) {
  for (; phase_index_ < phases_.size(); ++phase_index_) {
    const Phase& phase = phases_[phase_index_];
    const double rate = phase.operations_per_second * share_;
    const double remaining_count = (phase.seconds - seconds_into_phase_) * rate;
    if (operation_count < remaining_count) {
      seconds_into_phase_ += operation_count / rate;
      return;
    }
    operation_count -= remaining_count;
    phase_begin_seconds_ += phase.seconds;
    seconds_into_phase_ = 0;
  }
}

}  // namespace tools
