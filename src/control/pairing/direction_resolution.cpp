#include "control/pairing/direction_resolution.h"

#include <regex>

#include "base/units.h"
#include "protocol/pair_epoch.h"

namespace tidemark {
namespace {

using DirectionAnswers = std::vector<Result<DirectionPoint>>;

struct Neighbour {
  Gsn gsn;
  std::string text;
};

// The parts of the message of coordinator::make_not_offered_error, or of ArchivedPoints::make_not_offered_error.
struct NotOfferedMessage {
  std::string subject;
  std::string group;
  Neighbour before;
  Neighbour after;
};

std::optional<NotOfferedMessage> parse_not_offered_message(const Error& error) {
  static const std::regex pattern(
      "(.*) is not (?:offered in|in the archive of) group=([^:;]*).*; "
      "nearest offered point before: (([^ ;]*)[^;]*); "
      "nearest offered point after: (([^ ;]*)[^;]*).*");
  std::smatch match;
  if (error.code != ErrorCode::kPointNotOffered || !std::regex_match(error.message, match, pattern))
    return std::nullopt;
  return NotOfferedMessage{match[1],
                           match[2],
                           {parse_gsn(match.str(4)).value_or(Gsn{}), match[3]},
                           {parse_gsn(match.str(6)).value_or(kMaximumGsn), match[5]}};
}

Error merge_answer_errors(const DirectionAnswers& answers) {
  Error error = answers.front().error();
  for (size_t index = 1; index < answers.size(); ++index)
    error = merge_resolution_errors(error, answers[index].error());
  return error;
}

std::unexpected<Error> make_unconfirmed_point_error(const std::string& when, Gsn gsn, const Error& cause) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "at={0} is point={1} in one direction, but the other direction can have a newer point for it, and "
                    "was not searched: {2}; to use point={1}, pass `--at {1}`",
                    when, gsn, cause.message);
}

// Two directions have a bookmark of one name if the later one was created while the other direction was unavailable.
// The later one hides the earlier one even if it is pending, failed or trimmed.
Task<Result<size_t>> select_bookmark_history(const std::vector<DirectionHistory>& histories,
                                             const DirectionAnswers& answers, std::string name) {
  if (std::ranges::none_of(answers, [](const auto& answer) { return answer.has_value(); }))
    co_return std::unexpected(merge_answer_errors(answers));
  size_t selected_index = 0;
  Gsn selected_gsn;
  std::optional<Error> search_error;
  for (size_t index = 0; index < answers.size(); ++index) {
    Result<Gsn> gsn = answers[index] ? Result<Gsn>(answers[index]->gsn) : std::unexpected(answers[index].error());
    if (!gsn && gsn.error().code != ErrorCode::kNotFound && !is_retryable(gsn.error()))
      gsn = co_await histories[index].find_bookmark_gsn(name);
    if (!gsn && gsn.error().code != ErrorCode::kNotFound) search_error = gsn.error();
    if (gsn && *gsn > selected_gsn) std::tie(selected_index, selected_gsn) = std::pair(index, *gsn);
  }
  CO_RETURN_IF_ERROR(answers[selected_index]);
  if (search_error) co_return make_unconfirmed_point_error(name, selected_gsn, *search_error);
  co_return selected_index;
}

// `history` has rounded the time `when` down to `gsn`, and another direction has answered with `other_error`.
Task<Status> check_rounding_skips_no_point(const DirectionHistory& history, std::string when, Gsn gsn,
                                           Error other_error) {
  if (other_error.code == ErrorCode::kNotFound) co_return Status();
  const std::optional<NotOfferedMessage> other = parse_not_offered_message(other_error);
  if (!other) co_return make_unconfirmed_point_error(when, gsn, other_error);
  if (other->before.gsn <= gsn) co_return Status();
  // The error for the other direction's point has this direction's nearest point after the time.
  const Result<DirectionPoint> own = co_await history.resolve_point(format_gsn(other->before.gsn));
  if (own || !parse_not_offered_message(own.error())) co_return std::unexpected(other_error);
  co_return std::unexpected(merge_resolution_errors(other_error, own.error()));
}

}  // namespace

Task<Result<size_t>> select_direction_history(std::vector<DirectionHistory> histories, std::string when,
                                              uint32_t newest_pair_epoch) {
  const bool is_gsn = parse_gsn(when).has_value();
  const bool is_bookmark = !is_gsn && when != "latest" && validate_name("bookmark", when).has_value();
  DirectionAnswers answers;
  std::optional<size_t> selected_index;
  for (const DirectionHistory& history : histories) {
    if (selected_index && !is_bookmark && !answers[*selected_index]->is_rounded_down && !history.is_reachable) break;
    const size_t index = answers.size();
    answers.push_back(co_await history.resolve_point(when));
    const Result<DirectionPoint>& answer = answers.back();
    if (!selected_index && has_error_code(answer, ErrorCode::kInvalidArgument))
      co_return std::unexpected(answer.error());
    if (!answer) continue;
    if (is_gsn || get_pair_epoch(get_generation(answer->gsn.term)) >= newest_pair_epoch) co_return index;
    if (!selected_index || answer->gsn > answers[*selected_index]->gsn) selected_index = index;
  }
  if (is_bookmark) co_return co_await select_bookmark_history(histories, answers, when);
  if (!selected_index) co_return std::unexpected(merge_answer_errors(answers));
  const DirectionPoint selected = *answers[*selected_index];
  for (const Result<DirectionPoint>& answer : answers) {
    if (answer || !selected.is_rounded_down) continue;
    CO_RETURN_IF_ERROR(
        co_await check_rounding_skips_no_point(histories[*selected_index], when, selected.gsn, answer.error()));
  }
  co_return *selected_index;
}

Error merge_resolution_errors(const Error& active_error, const Error& passive_error) {
  if (passive_error.code == ErrorCode::kNotFound) return active_error;
  if (is_retryable(passive_error)) {
    return {passive_error.code, fmt::format("{}; the other direction's history was not searched: {}",
                                            active_error.message, passive_error.message)};
  }
  if (is_retryable(active_error)) return active_error;
  const std::optional<NotOfferedMessage> active = parse_not_offered_message(active_error);
  const std::optional<NotOfferedMessage> passive = parse_not_offered_message(passive_error);
  if (!passive || active_error.code == ErrorCode::kNotFound) return passive_error;
  if (!active) return active_error;
  const bool is_before_active = active->before.gsn >= passive->before.gsn;
  const bool is_after_active = active->after.gsn <= passive->after.gsn;
  if (is_before_active && is_after_active) return active_error;
  if (passive->before.gsn >= active->before.gsn && passive->after.gsn <= active->after.gsn) return passive_error;
  return {ErrorCode::kPointNotOffered,
          fmt::format("{} is not offered in group={}: it is in a gap ({}); nearest offered point before: {}; "
                      "nearest offered point after: {}",
                      active->subject, active->group, kSwitchoverGapReason,
                      (is_before_active ? active : passive)->before.text,
                      (is_after_active ? active : passive)->after.text)};
}

}  // namespace tidemark
