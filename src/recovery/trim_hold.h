// Keeps a primary's trimming from passing a backup that is catching up.
#pragma once

#include <optional>

#include "recovery/copy_store.h"

namespace tidemark {

// The log limit still applies, so a hold turns into delayed appends and never into a larger journal. `store` must
// outlive it.
class TrimHold {
 public:
  explicit TrimHold(CopyStore& store) : store_(store) {}
  TrimHold(const TrimHold&) = delete;
  ~TrimHold() { set_position(std::nullopt); }

  // Retains the batches after `position`. nullopt retains nothing.
  void set_position(std::optional<StreamPosition> position);
  bool has_position() const { return position_.has_value(); }
  // Whether trimming waits for this hold.
  bool is_blocking() const;

 private:
  CopyStore& store_;
  std::optional<StreamPosition> position_;
};

}  // namespace tidemark
