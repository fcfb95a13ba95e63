// Decides, from the answers of a stream's copies, which of them may start a view from its disk. It does no I/O.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "control/site.pb.h"
#include "protocol/gsn.h"
#include "recovery/copy.pb.h"

namespace tidemark {

inline auto get_rank(const pb::CopyProgress& progress) {
  return std::tuple(progress.view(), from_proto(progress.position()), progress.overlay_version());
}

class ReconciliationPoll {
 public:
  // It only ascends.
  enum class State : uint8_t {
    kLacksReconciledMember,  // Every polled copy has answered or is declared lost.
    kAwaitsCopy,             // One has not, and may have the only recent disk.
    kHasReconciledMember,    // That member is the primary or takes over.
  };

  explicit ReconciliationPoll(pb::CopySet copy_set) : copy_set_(std::move(copy_set)) {}

  void record_answer(const std::string& name, const pb::GetCopyProgress::Reply& answer);
  void record_missing_answer(const std::string& name);

  State get_state() const { return state_; }
  const std::string& get_awaited_copy() const { return awaited_copy_; }
  bool has_answer(const std::string& name) const { return copies_.contains(name); }
  bool has_data(const std::string& name) const { return copies_.at(name).history_id() != 0; }
  bool has_intact_prefix(const std::string& name) const { return intact_prefixes_.contains(name); }
  // Whether the copy's disk was not in use during the last view that is known to have committed.
  bool precedes_committed_view(const std::string& name, const pb::CopyProgress& checkpoint) const {
    return copies_.at(name).view() < std::max(validate_history(checkpoint).view(), marked_progress_.view());
  }
  std::vector<std::string> list_answering_copies() const;
  // The highest in any copy's CommitMarker.
  uint64_t get_marked_overlay_version() const { return marked_overlay_version_; }

  // These two require kLacksReconciledMember. A member is complete if it can hold everything that was committed.
  std::optional<std::string> find_most_recent_complete_member(const pb::CopyProgress& checkpoint) const;
  // It may be a copy without data, if the intact prefix of its damaged log is longer than the best other log.
  std::string find_most_recent_copy() const;

 private:
  // By appliance. The progress of another history is empty.
  using ProgressMap = std::map<std::string, pb::CopyProgress>;

  pb::CopyProgress validate_history(const pb::CopyProgress& progress) const;
  bool is_complete(const pb::CopyProgress& progress, const pb::CopyProgress& checkpoint) const;
  std::string select_most_recent(const ProgressMap& copies) const;

  pb::CopySet copy_set_;
  State state_ = State::kLacksReconciledMember;
  std::string awaited_copy_;
  ProgressMap copies_;
  ProgressMap intact_prefixes_;
  pb::CopyProgress marked_progress_;
  uint64_t marked_overlay_version_ = 0;
};

}  // namespace tidemark
