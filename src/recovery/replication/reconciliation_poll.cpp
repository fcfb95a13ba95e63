#include "recovery/replication/reconciliation_poll.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "control/copy_sets.h"
#include "protocol/stream_summary.h"

namespace tidemark {

pb::CopyProgress ReconciliationPoll::validate_history(const pb::CopyProgress& progress) const {
  return progress.history_id() == copy_set_.history_id() ? progress : pb::CopyProgress();
}

void ReconciliationPoll::record_answer(const std::string& name, const pb::GetCopyProgress::Reply& answer) {
  if (answer.is_reconciled() && contains_name(copy_set_.in_sync(), name)) state_ = State::kHasReconciledMember;
  copies_[name] = validate_history(answer.progress());
  if (validate_history(answer.intact_progress()).history_id() != 0) intact_prefixes_[name] = answer.intact_progress();
  if (validate_history(answer.suffix_progress()).history_id() != 0) suffix_answers_[name] = answer;
  has_primary_marker_ |=
      name == copy_set_.primary() && validate_history(answer.marked_progress()).view() == copy_set_.view();
  raise_marked_progress(answer.marked_progress());
}

void ReconciliationPoll::record_witness_answer(const pb::CopyProgress& progress) {
  has_empty_witness_ |= validate_history(progress).view() == 0;
  raise_marked_progress(progress);
}

void ReconciliationPoll::raise_marked_progress(const pb::CopyProgress& progress) {
  pb::CopyProgress marked_progress = validate_history(progress);
  if (get_rank(marked_progress) > get_rank(marked_progress_)) marked_progress_ = std::move(marked_progress);
}

void ReconciliationPoll::record_missing_answer(const std::string& name) {
  TIDEMARK_PROBE("copy_waiting_for_member");
  state_ = std::max(state_, State::kAwaitsCopy);
  awaited_copy_ = name;
}

std::vector<std::string> ReconciliationPoll::list_answering_copies() const {
  const auto names = std::views::keys(copies_);
  return {names.begin(), names.end()};
}

bool ReconciliationPoll::is_complete(const pb::CopyProgress& progress, const pb::CopyProgress& checkpoint) const {
  if (progress.view() == 0) return false;
  if (checkpoint.history_id() == progress.history_id() && get_rank(progress) < get_rank(checkpoint)) {
    TIDEMARK_PROBE("copy_behind_checkpoint");
    return false;
  }
  if (get_rank(progress) >= get_rank(marked_progress_)) return true;
  TIDEMARK_PROBE("copy_behind_commit_marker");
  return false;
}

std::optional<std::string> ReconciliationPoll::find_most_recent_complete_member(
    const pb::CopyProgress& checkpoint) const {
  ProgressMap members = copies_;
  std::erase_if(members, [&](const auto& entry) {
    return !contains_name(copy_set_.in_sync(), entry.first) || !is_complete(entry.second, checkpoint);
  });
  return members.empty() ? std::nullopt : std::optional(select_most_recent(members));
}

// The view of a damaged copy says nothing about its prefix, so only the positions are compared.
std::string ReconciliationPoll::find_most_recent_copy() const {
  std::string name = select_most_recent(copies_);
  if (intact_prefixes_.empty()) return name;
  const std::string damaged_name = select_most_recent(intact_prefixes_);
  const bool is_prefix_longer =
      from_proto(intact_prefixes_.at(damaged_name).position()) > from_proto(copies_.at(name).position());
  return is_prefix_longer ? damaged_name : name;
}

std::vector<std::string> ReconciliationPoll::list_extending_suffixes(const std::string& name,
                                                                     const pb::StreamSummary& log,
                                                                     bool includes_archive) const {
  std::vector<std::string> names;
  for (const auto& [suffix_name, answer] : suffix_answers_) {
    if (get_rank(answer.suffix_progress()) > get_rank(copies_.at(name)) &&
        ((has_data(name) && contains_log(log, answer.suffix_start())) ||
         (includes_archive && answer.may_use_archive())))
      names.push_back(suffix_name);
  }
  return names;
}

// Of copies with equal progress, the previous primary wins, and then the highest name.
std::string ReconciliationPoll::select_most_recent(const ProgressMap& copies) const {
  TIDEMARK_CHECK(state_ == State::kLacksReconciledMember && !copies.empty(),
                 "a poll in state={} with copy_count={} elects nobody", std::to_underlying(state_), copies.size());
  const auto get_precedence = [this](const auto& entry) {
    const auto& [name, progress] = entry;
    return std::tuple(get_rank(progress), progress.history_id() != 0, name == copy_set_.primary(), name);
  };
  return std::ranges::max_element(copies, {}, get_precedence)->first;
}

}  // namespace tidemark
