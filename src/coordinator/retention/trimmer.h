// Advances a group's trim point by size and by age.
#pragma once

#include <optional>

#include "coordinator/group/journaled_group.h"
#include "coordinator/retention/thinner.h"

namespace tidemark::coordinator {

// Acts on every report from the copies, and writes to etcd only when something changes. It does nothing while a
// required stream is unknown, because the newest offered point is then unknown too and could be trimmed.
class Trimmer {
 public:
  explicit Trimmer(JournaledGroup& group);

 private:
  enum class TrimCause : uint8_t { kSize, kAge, kInitialCopy, kUnreadableLog };
  struct TrimTarget {
    Point point;
    TrimCause cause = TrimCause::kSize;
  };

  Task<> trim_continuously();
  std::optional<TrimTarget> choose_target(JournalFootprint footprint);
  std::optional<Point> choose_size_target(JournalFootprint footprint);
  std::optional<Point> find_unreadable_log_end(const JournalFootprint& footprint) const;
  void observe_growth(uint64_t retained_bytes);
  uint64_t predict_growth_bytes(Duration duration) const;
  void apply_target(GroupDraft& draft, const TrimTarget& target);
  void refresh_retention(GroupDraft& draft);
  void sample_age(GroupDraft& draft);

  JournaledGroup& group_;
  Thinner thinner_{group_};
  MonotonicTime next_refresh_time_;
  // The journal's growth, as a sum that decays exponentially.
  double recent_growth_bytes_ = 0;
  double extra_headroom_bytes_ = 0;  // Likewise decays.
  MonotonicTime growth_time_;
  std::optional<uint64_t> previous_retained_bytes_;
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
