// Keeps a primary's trimming from passing a backup that is catching up, unless that delays replication for too long.
#pragma once

#include <optional>

#include "recovery/copy_store.h"
#include "recovery/delay_budget.h"

namespace tidemark {

// The log limit still applies, so a hold turns into delayed appends and never into a larger journal. The arguments
// must outlive it.
class TrimHold {
 public:
  TrimHold(CopyContext& context, CopyStore& store);
  TrimHold(const TrimHold&) = delete;
  ~TrimHold();

  // Retains the batches after `position`. nullopt retains nothing.
  void set_position(std::optional<StreamPosition> position);
  // Restores the whole budget.
  void renew_budget();
  // Call this regularly. While the group lacks log space and trimming waits for the hold, its budget is spent.
  void record_log_pressure(bool lacks_log_space);

  // False without a position, and while the budget is exhausted.
  bool is_effective() const { return effective_position_.has_value(); }
  // Whether trimming waits for this hold.
  bool is_blocking() const;

 private:
  void update_store();

  CopyContext& context_;
  CopyStore& store_;
  DelayBudget budget_;
  std::optional<StreamPosition> position_;
  std::optional<StreamPosition> effective_position_;  // Registered with the store.
};

}  // namespace tidemark
