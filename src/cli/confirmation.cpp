#include "cli/confirmation.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <iostream>

#include "api/status_warnings.h"
#include "cli/table.h"

namespace tidemark::cli {
namespace {

std::string format_plan(const Json& plan) {
  std::vector<std::string> sentences = plan.at("consequences");
  for (const Json& warning : plan.at("warnings")) sentences.push_back("warning: " + warning.get<std::string>());
  return fmt::to_string(fmt::join(sentences, " "));
}

}  // namespace

Task<Result<std::string>> PlannedRequest::fetch_question() {
  if (!find_admin_operation(operation_)->has_plan()) co_return "";
  Json query = arguments_;
  query[kDryRunArgument] = "true";
  CO_ASSIGN_OR_RETURN(const Json plan, co_await client_.execute(operation_, std::move(query)));
  if (plan.at("force_reason").is_string() && !arguments_.contains(kForceArgument))
    co_return std::unexpected(Error{ErrorCode::kFailedPrecondition, plan.at("force_reason")});
  if (plan.at("target").is_object()) {
    target_ = plan.at("target");
    arguments_["at"] = target_.at("point");
  }
  co_return plan.at("needs_confirmation") == true ? format_plan(plan) : "";
}

Task<Result<Json>> PlannedRequest::execute_request(bool is_confirmed) {
  if (is_confirmed && find_admin_operation(operation_)->arguments.contains(kYesArgument))
    arguments_[kYesArgument] = "true";
  Task<Result<Json>> call =
      send_request_ ? send_request_(client_, arguments_) : client_.execute(operation_, arguments_);
  CO_ASSIGN_OR_RETURN(Json result, co_await std::move(call));
  for (const Json& warning : target_.value("warnings", Json())) add_warning(result, warning);
  if (target_.contains("earlier_by_seconds")) result["earlier_by_seconds"] = target_["earlier_by_seconds"];
  co_return result;
}

std::string format_dry_run(const Json& plan) {
  std::string text = format_value("", format_plan(plan)) + '\n';
  if (plan.at("force_reason").is_string())
    text += "Without --force: " + format_value("", plan.at("force_reason")) + '\n';
  return text;
}

Status ask_for_confirmation(const std::string& question) {
  if (isatty(STDIN_FILENO) == 0) {
    return make_error(ErrorCode::kFailedPrecondition, "{} Nothing was changed; add --yes to confirm.", question);
  }
  std::cerr << replace_control_characters(question) << "\nContinue? [y/N] " << std::flush;
  std::string answer;
  std::getline(std::cin, answer);
  boost::trim(answer);
  if (boost::iequals(answer, "y") || boost::iequals(answer, "yes")) return {};
  return make_error(ErrorCode::kFailedPrecondition, "not confirmed; nothing was changed");
}

}  // namespace tidemark::cli
