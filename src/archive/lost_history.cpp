#include "archive/lost_history.h"

#include <map>
#include <set>

#include "protocol/stream_summary.h"

namespace tidemark::archive {
namespace {

using TermIds = std::map<uint64_t, std::set<uint64_t>>;  // By term.

TermIds list_term_ids(const pb::StreamSummary& summary) {
  TermIds term_ids;
  for (const pb::CoverageRange& range : summary.ranges())
    term_ids[get_range_first_gsn(range).term].insert(range.term_id());
  return term_ids;
}

// Returns the GSN after which the journal's `range` has other images than `view`, or nullopt.
std::optional<Gsn> find_divergence(const StreamView& view, const TermIds& archived_term_ids,
                                   const pb::CoverageRange& range, bool is_last_range, bool is_log_prefix) {
  const auto& archived_ranges = view.stream.summary().ranges();
  const Gsn first_gsn = get_range_first_gsn(range);
  const Gsn last_gsn = get_range_last_gsn(range);
  Gsn shared_gsn = get_previous_gsn(first_gsn);
  if (first_gsn > view.get_highest_gsn()) return std::nullopt;
  if (first_gsn.term == view.get_highest_gsn().term && range.term_id() != view.stream.summary().term_id())
    return shared_gsn;
  const auto term_ids = archived_term_ids.find(first_gsn.term);
  if (term_ids != archived_term_ids.end() && term_ids->second != std::set{range.term_id()}) return shared_gsn;
  // The point that begins a generation has term_id=0, so its time identifies it.
  const auto counterpart = std::ranges::lower_bound(archived_ranges, first_gsn, {}, get_range_first_gsn);
  if (range.term_id() == 0 && counterpart != archived_ranges.end() && get_range_first_gsn(*counterpart) == first_gsn &&
      counterpart->first().time_us() != range.first().time_us())
    return shared_gsn;
  const auto end = std::ranges::upper_bound(archived_ranges, last_gsn, {}, get_range_first_gsn);
  if (end != archived_ranges.begin()) shared_gsn = std::max(shared_gsn, get_range_last_gsn(*std::prev(end)));
  if (is_log_prefix || shared_gsn >= last_gsn || last_gsn.term >= view.get_highest_gsn().term) return std::nullopt;
  // The archived log has passed into a later term without these points, unless they have expired or are in a gap. Even
  // then, the journal's last range cannot reach a later generation.
  const bool is_skipped =
      (!archived_ranges.empty() && get_range_first_gsn(archived_ranges[0]) < last_gsn &&
       view.graph.is_readable(last_gsn)) ||
      (is_last_range && get_generation(last_gsn.term) < get_generation(view.get_highest_gsn().term));
  return is_skipped ? std::optional(shared_gsn) : std::nullopt;
}

}  // namespace

const pb::LostHistory* find_final_lost_history(const pb::ArchivedStream& stream) {
  if (stream.lost_histories().empty()) return nullptr;
  const pb::LostHistory& history = *stream.lost_histories().rbegin();
  return from_proto(history.last().gsn()) == from_proto(stream.summary().highest_gsn()) ? &history : nullptr;
}

bool has_shared_range(const StreamView& view, const pb::StreamSummary& journal_summary) {
  if (journal_summary.ranges().empty()) return false;
  const Gsn first_gsn = get_range_first_gsn(journal_summary.ranges(0));
  return first_gsn <= view.get_highest_gsn() && !view.graph.may_differ_from_journal(first_gsn);
}

bool has_last_term(const pb::StreamSummary& summary, const pb::StreamSummary& prefix) {
  const uint64_t term = prefix.highest_gsn().term();
  if (summary.highest_gsn().term() == term) return summary.term_id() == prefix.term_id();
  return std::ranges::any_of(summary.ranges(), [&](const pb::CoverageRange& range) {
    return get_range_first_gsn(range).term == term && range.term_id() == prefix.term_id();
  });
}

bool may_have_last_point(const StreamView& view, const pb::StreamSummary& journal_summary) {
  if (journal_summary.ranges().empty()) return true;
  const pb::CoverageRange& last_range = *journal_summary.ranges().rbegin();
  const Gsn gsn = get_range_last_gsn(last_range);
  const auto& archived_ranges = view.stream.summary().ranges();
  const auto archived = std::ranges::lower_bound(archived_ranges, gsn, {}, get_range_last_gsn);
  if (archived == archived_ranges.end()) return false;
  if (get_range_first_gsn(*archived) > gsn) return archived == archived_ranges.begin();
  return archived->term_id() == last_range.term_id() &&
         (last_range.term_id() != 0 || archived->first().time_us() == last_range.first().time_us());
}

std::optional<pb::LostHistory> detect_lost_history(const StreamView& view, const pb::StreamSummary& journal_summary,
                                                   bool is_log_prefix) {
  const pb::LostHistory* final_history = find_final_lost_history(view.stream);
  // A journal that has continued the archived log since a lost history can still have the ranges that revealed it.
  Gsn recorded_gsn;
  if (is_log_prefix && final_history == nullptr && !view.stream.lost_histories().empty())
    recorded_gsn = from_proto(view.stream.lost_histories().rbegin()->last().gsn());

  const TermIds term_ids = list_term_ids(view.stream.summary());
  std::optional<Gsn> after_gsn;
  Gsn last_reused_gsn;
  for (const pb::CoverageRange& range : journal_summary.ranges()) {
    if (get_range_first_gsn(range) <= recorded_gsn || get_range_first_gsn(range) > view.get_highest_gsn()) continue;
    const bool is_last_range = &range == &*journal_summary.ranges().rbegin();
    if (!after_gsn)
      after_gsn = find_divergence(view, term_ids, range, is_last_range, is_log_prefix && final_history == nullptr);
    last_reused_gsn = get_range_last_gsn(range);
  }
  if (!after_gsn) return std::nullopt;
  // The journal can still assign every GSN of its current term.
  if (last_reused_gsn.term == journal_summary.highest_gsn().term()) last_reused_gsn = {last_reused_gsn.term + 1, 0};
  if (final_history != nullptr) after_gsn = std::min(*after_gsn, from_proto(final_history->after_gsn()));

  pb::LostHistory history;
  *history.mutable_after_gsn() = to_proto(*after_gsn);
  *history.mutable_last() = to_proto(get_highest_point(view.stream.summary()));
  *history.mutable_last_reused_gsn() = to_proto(std::min(last_reused_gsn, view.get_highest_gsn()));
  return history;
}

}  // namespace tidemark::archive
