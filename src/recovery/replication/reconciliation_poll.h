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
  return std::tuple(progress.view(), from_proto(progress.position()));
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
  void record_witness_answer(const pb::CopyProgress& progress);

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
  // False if the primary's commit marker has every acknowledged position, because its machine has not restarted.
  bool needs_witnesses() const { return !has_primary_marker_; }
  // Whether a witness has answered without a record, so that its disk is not the one that it has synced.
  bool has_empty_witness() const { return has_empty_witness_; }
  // The highest in any copy's CommitMarker, or on any witness.
  StreamPosition get_marked_position() const { return from_proto(marked_progress_.position()); }

  // These two require kLacksReconciledMember. A member is complete if it can hold everything that was committed.
  std::optional<std::string> find_most_recent_complete_member(const pb::CopyProgress& checkpoint) const;
  // It may be a copy without data, if the intact prefix of its damaged log is longer than the best other log.
  std::string find_most_recent_copy() const;
  // Returns the appliances whose suffix would extend the copy of `name`, which has `log`. With `includes_archive`, also
  // those with a more recent suffix that the archive may complete.
  std::vector<std::string> list_extending_suffixes(const std::string& name, const pb::StreamSummary& log,
                                                   bool includes_archive) const;

 private:
  // By appliance. The progress of another history is empty.
  using ProgressMap = std::map<std::string, pb::CopyProgress>;

  pb::CopyProgress validate_history(const pb::CopyProgress& progress) const;
  void raise_marked_progress(const pb::CopyProgress& progress);
  bool is_complete(const pb::CopyProgress& progress, const pb::CopyProgress& checkpoint) const;
  std::string select_most_recent(const ProgressMap& copies) const;

  pb::CopySet copy_set_;
  State state_ = State::kLacksReconciledMember;
  std::string awaited_copy_;
  ProgressMap copies_;
  ProgressMap intact_prefixes_;
  std::map<std::string, pb::GetCopyProgress::Reply> suffix_answers_;
  pb::CopyProgress marked_progress_;
  bool has_primary_marker_ = false;
  bool has_empty_witness_ = false;
};

}  // namespace tidemark
