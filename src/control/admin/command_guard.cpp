#include "control/admin/command_guard.h"

#include <fmt/ranges.h>

#include <set>

#include "base/check.h"

namespace tidemark {
namespace {

constexpr size_t kMaximumListedClientCount = 8;

// Returns why the command needs `force`, or an empty string.
std::string describe_client_refusal(const AdminRequest& request, const Result<ClientList>& clients) {
  if (!clients) return clients.error().message;
  if (clients->empty()) return "";
  return fmt::format(
      "operation={} would make the requests of connected clients fail: {}; nothing was changed, so disconnect them "
      "first, or pass --force",
      request.operation, format_clients(*clients));
}

}  // namespace

std::string format_clients(const ClientList& clients) {
  std::set<std::string> unique_names;
  for (const pb::ConnectedClient& client : clients)
    unique_names.insert(fmt::format("{} on {} at {}", client.description(), client.export_name(), client.node()));
  std::vector<std::string> names(unique_names.begin(), unique_names.end());
  if (names.size() > kMaximumListedClientCount) {
    names.resize(kMaximumListedClientCount);
    names.push_back(fmt::format("{} more", unique_names.size() - kMaximumListedClientCount));
  }
  return fmt::format("{} (client_count={})", fmt::join(names, ", "), clients.size());
}

Task<Result<Json>> describe_plan(const CommandGuard& guard, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const CommandPlan plan, co_await guard.compute_plan(request));
  Json result{{kConsequencesField, plan.consequences},
              {"warnings", plan.warnings},
              {"needs_confirmation", plan.needs_confirmation},
              {"target", plan.target},
              {"clients", Json::array()},
              {"force_reason", nullptr}};
  if (!guard.list_clients) co_return result;
  const Result<ClientList> clients = co_await guard.list_clients(request);
  if (!has_error_code(clients, ErrorCode::kFailedPrecondition)) CO_RETURN_IF_ERROR(clients);
  for (const pb::ConnectedClient& client : clients.value_or(ClientList())) {
    result["clients"].push_back(
        {{"client", client.description()}, {"export", client.export_name()}, {"node", client.node()}});
  }
  if (clients && !clients->empty())
    result["warnings"].push_back(
        fmt::format("The requests of these connected clients will fail: {}.", format_clients(*clients)));
  if (const std::string refusal = describe_client_refusal(request, clients); !refusal.empty())
    result["force_reason"] = refusal;
  co_return result;
}

Task<Result<Json>> run_guarded_handler(const CommandGuard& guard,
                                       std::function<Task<Result<Json>>(AdminRequest)> handler, AdminRequest request) {
  if (guard.list_clients && !request.has_flag(kForceArgument)) {
    CO_ASSIGN_OR_RETURN(const ClientList clients, co_await guard.list_clients(request));
    if (!clients.empty()) {
      TIDEMARK_PROBE("admin_command_refused_for_clients");
      co_return std::unexpected(Error{ErrorCode::kFailedPrecondition, describe_client_refusal(request, clients)});
    }
  }
  if (!find_admin_operation(request.operation)->arguments.contains(kYesArgument))
    co_return co_await handler(std::move(request));
  CO_ASSIGN_OR_RETURN(const CommandPlan plan, co_await guard.compute_plan(request));
  if (plan.needs_confirmation && (!request.has_flag(kYesArgument) || request.has_flag(kKeepHistoryArgument))) {
    co_return make_error(ErrorCode::kUnsavedContent, "{} Nothing was changed; add --yes to confirm.",
                         fmt::join(plan.consequences, " "));
  }
  CO_ASSIGN_OR_RETURN(Json result, co_await handler(std::move(request)));
  if (plan.needs_confirmation) result[kConsequencesField] = plan.consequences;
  co_return result;
}

}  // namespace tidemark
