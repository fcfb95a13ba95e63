#include "api/admin_client.h"

#include "api/directions/direction_router.h"
#include "api/http_mapping.h"

namespace tidemark {
namespace {

constexpr Duration kBarrierTimeout = 3s;

}  // namespace

Result<std::unique_ptr<AdminClient>> AdminClient::create(const ClientConfig& config,
                                                         std::optional<Direction> direction) {
  std::unique_ptr<AdminClient> client(new AdminClient);
  ASSIGN_OR_RETURN(client->runtime_, SystemRuntime::create(config.tls));
  for (const Direction each : kDirections) client->clients_.try_emplace(each, *client->runtime_, config, each);
  client->selected_direction_ = direction;
  client->has_both_directions_ = !config.reverse_source_endpoints.empty() || !config.reverse_recovery_endpoints.empty();
  return client;
}

Task<Result<Json>> AdminClient::execute(std::string operation_name, Json arguments) {
  const AdminOperation* operation = find_admin_operation(operation_name);
  TIDEMARK_CHECK(operation != nullptr, "unknown operation={}", operation_name);
  if (arguments.is_null()) arguments = Json::object();
  add_operation_id(*operation, arguments, runtime_->generate_random());
  const AdminRequest request{operation_name, arguments};
  if (selected_direction_) {
    if (has_both_directions_ && operation_name == "bookmark.hold") {
      // A delayed deletion without a direction is ordered by the active one, which may be silent.
      const AdminRequest barrier{kBarrierOperation, {{"group", request.get_argument("group")}}};
      std::ignore = co_await run_with_timeout(*runtime_, kBarrierTimeout,
                                              execute_in_direction(get_opposite(*selected_direction_), barrier));
    }
    co_return co_await execute_in_direction(*selected_direction_, request);
  }
  if (!has_both_directions_) {
    Result<Json> result = co_await clients_.at(Direction::kForward).execute(*operation, arguments, kOnlyDirection);
    if (!is_direction_required(result)) co_return result;
    // The configuration predates the reverse direction, so the forward direction's appliances relay its requests.
    has_both_directions_ = true;
  }
  co_return co_await route_across_directions(*runtime_, std::bind_front(&AdminClient::execute_in_direction, this),
                                             request);
}

Task<Result<std::optional<WallTime>>> AdminClient::fetch_site_time(MonotonicTime moment) {
  CO_ASSIGN_OR_RETURN(
      const Json session,
      co_await clients_.at(selected_direction_.value_or(Direction::kForward)).fetch_session(Site::kRecovery));
  if (!session.contains("time")) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const WallTime time, parse_time(session.value("time", "")));
  co_return time - (runtime_->get_monotonic_time() - moment);
}

Task<Result<Json>> AdminClient::execute_in_direction(Direction direction, AdminRequest request) {
  return clients_.at(direction).execute(*find_admin_operation(request.operation), std::move(request.arguments),
                                        get_direction_name(direction));
}

}  // namespace tidemark
