#include "api/api_server.h"

#include <filesystem>

#include "api/directions/direction_router.h"
#include "api/directions/locations.h"
#include "api/failover_batch.h"
#include "api/metrics.h"
#include "api/openapi.h"
#include "api/permissions.h"
#include "api/status_merge.h"
#include "api/web_assets.h"
#include "api/write_listing.h"
#include "base/log.h"
#include "base/release.h"
#include "base/units.h"
#include "control/admin/command_order.h"
#include "control/admin/listing_limits.h"
#include "control/admin/relative_time.h"
#include "io/tls/tls_credentials.h"

namespace tidemark {
namespace {

constexpr Duration kApiServerReadinessTimeout = 3s;
constexpr Duration kMetricsTimeout = 8s;  // Below Prometheus's default scrape timeout.

const HttpHeaders kSecurityHeaders = {
    {"cache-control", "no-store"},
    {"content-security-policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"},
    {"referrer-policy", "same-origin"},
    {"x-content-type-options", "nosniff"},
};

const std::map<std::string, std::string> kContentTypes = {
    {".css", "text/css; charset=utf-8"},
    {".html", "text/html; charset=utf-8"},
    {".js", "text/javascript; charset=utf-8"},
    {".svg", "image/svg+xml"},
};

std::string get_asset_name(const std::string& path) { return path == "/" ? "index.html" : path.substr(1); }

std::optional<HttpResponse> find_asset_response(const std::string& path, int status = 200) {
  const std::string file_name = get_asset_name(path);
  const std::optional<std::string_view> content = find_web_asset(file_name);
  const auto content_type = kContentTypes.find(std::filesystem::path(file_name).extension());
  if (!content || content_type == kContentTypes.end()) return std::nullopt;
  return HttpResponse{status, {{"content-type", content_type->second}}, std::string(*content)};
}

HttpResponse make_login_page() { return *find_asset_response("/login.html", 401); }

// The login page needs these before there is a session.
bool is_public_asset(const std::string& path) { return path == "/style.css" || path == "/icon.svg"; }

HttpResponse refuse_method(const HttpRequest& request, const std::vector<const AdminOperation*>& operations) {
  std::vector<std::string_view> methods;
  methods.reserve(operations.size());
  for (const AdminOperation* operation : operations) methods.push_back(operation->http_method);
  const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
  HttpResponse response = encode_error(
      {ErrorCode::kInvalidArgument, fmt::format("this path accepts {}, not {}", allowed, request.method)}, 405);
  response.headers["allow"] = allowed;
  return response;
}

HttpResponse refuse_caller(const PeerIdentity& identity, const RequestTarget& target, const Error& error) {
  spdlog::warn("api_request_refused principal={} role={} path={}", identity.name, get_role_name(identity.role),
               target.path);
  return encode_result(std::unexpected(error));
}

// The limit counts only the events that `identity` may see.
Task<Result<Json>> list_permitted_events(std::function<Task<Result<Json>>(AdminRequest)> execute, PeerIdentity identity,
                                         AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const AdminOperation* operation, validate_admin_request(request));
  CO_ASSIGN_OR_RETURN(const uint64_t limit,
                      parse_count(request.find_argument("limit").value_or(std::to_string(kDefaultEventLimit))));
  request.arguments["limit"] = std::to_string(UINT32_MAX);
  CO_ASSIGN_OR_RETURN(Json list, co_await execute(std::move(request)));
  remove_foreign_groups(identity, *operation, list);
  keep_newest_events(list, limit);
  co_return list;
}

// A large site's list takes milliseconds to format and free, for which no grant should wait. At the recovery site, a
// job could instead wait behind a stalled disk.
template <typename Formatter>
Task<std::invoke_result_t<Formatter&>> run_formatter(Runtime& runtime, Site site, Formatter format) {
  if (site == Site::kRecovery) co_return format();
  co_return co_await run_job(runtime, std::move(format));
}

}  // namespace

ApiServer::ApiServer(Runtime& runtime, std::string appliance_name, Site site, ApiBackend backend)
    : runtime_(runtime),
      appliance_name_(std::move(appliance_name)),
      site_(site),
      backend_(std::move(backend)),
      access_control_(runtime, appliance_name_, backend_.is_certificate_trusted),
      summaries_(runtime, [this](std::string operation) {
        return execute_request("", {std::move(operation), Json::object(), appliance_name_});
      }) {}

Task<HttpResponse> ApiServer::handle_request(HttpRequest request) {
  HttpResponse response = co_await route_request(std::move(request));
  response.headers.insert(kSecurityHeaders.begin(), kSecurityHeaders.end());
  co_return response;
}

Task<HttpResponse> ApiServer::route_request(HttpRequest request) {
  const Result<RequestTarget> target = parse_request_target(request.target);
  if (!target) co_return encode_result(std::unexpected(target.error()));
  const std::string route = request.method + ' ' + target->path;
  if (route == "GET /healthz") co_return encode_result(Json{{"ok", true}});
  if (route == "GET /readyz") co_return co_await serve_readiness();
  if (route == "GET /login") co_return serve_login(request, *target);
  if (request.method == "GET" && is_public_asset(target->path)) co_return *find_asset_response(target->path);

  const std::optional<PeerIdentity> identity = access_control_.authenticate_request(request);
  if (!identity && route == "GET /") co_return make_login_page();
  const bool is_asset = request.method == "GET" && find_web_asset(get_asset_name(target->path));
  if (!identity || (!is_asset && !access_control_.may_use_api(request))) {
    co_return encode_error(
        {ErrorCode::kPermissionDenied,
         "present an admin, operator or viewer certificate, or open a link from `tidemark dashboard`"},
        401);
  }
  if (identity->role == Role::kAttacher) co_return co_await serve_operation(std::move(request), *target, *identity);
  for (const Status& status : {check_personal_role(*identity), check_request_origin(request)}) {
    if (!status) co_return refuse_caller(*identity, *target, status.error());
  }
  co_return co_await route_authenticated_request(std::move(request), *target, *identity);
}

Task<HttpResponse> ApiServer::route_authenticated_request(HttpRequest request, RequestTarget target,
                                                          PeerIdentity identity) {
  const std::string route = request.method + ' ' + target.path;
  if (route == "GET /metrics") co_return co_await serve_metrics(identity);
  if (route == "GET /v1/openapi.json") co_return encode_result(build_openapi_document());
  if (route == "POST /v1/login-links") co_return encode_result(create_login_link(request, target));
  if (route == "GET /v1/session") co_return encode_result(describe_session(identity));
  if (route == "DELETE /v1/session") {
    HttpResponse response = encode_result(Json::object());
    response.headers["set-cookie"] = access_control_.end_session(request);
    co_return response;
  }
  if (route == "POST /v1/failovers") {
    const auto serve_failover = [this, identity](HttpRequest part, RequestTarget part_target) {
      return serve_operation(std::move(part), std::move(part_target), identity);
    };
    if (const Status status = check_operation(identity, *find_admin_operation("failover"), Json()); !status)
      co_return refuse_caller(identity, target, status.error());
    co_return encode_result(
        co_await serve_failover_batch(serve_failover, std::move(request), std::move(target), runtime_.get_wall_time()));
  }
  if (request.method == "GET") {
    if (const ListSummary* summary = find_list_summary(target.path))
      co_return co_await serve_summary(*summary, std::move(target), std::move(identity));
    if (std::optional<HttpResponse> asset = find_asset_response(target.path)) co_return std::move(*asset);
  }
  co_return co_await serve_operation(std::move(request), std::move(target), std::move(identity));
}

Task<HttpResponse> ApiServer::serve_operation(HttpRequest request, RequestTarget target, PeerIdentity identity) {
  const std::vector<const AdminOperation*> candidates = match_admin_operations(target);
  if (candidates.empty()) {
    co_return encode_result(make_error(ErrorCode::kNotFound, "no such path; /v1/openapi.json lists the operations"));
  }
  const auto match = std::ranges::find(candidates, request.method, &AdminOperation::http_method);
  if (match == candidates.end()) co_return refuse_method(request, candidates);
  const AdminOperation& operation = **match;
  Result<Json> arguments = decode_admin_arguments(operation, target, request.body);
  if (const Status status = check_operation(identity, operation, arguments.value_or(Json{{"group", ""}})); !status) {
    co_return refuse_caller(identity, target, status.error());
  }
  if (!arguments) co_return encode_result(arguments);
  const Result<int64_t> base_revision = decode_base_revision(request);
  if (!base_revision) co_return encode_result(std::unexpected(base_revision.error()));
  AdminRequest admin_request{std::string(operation.name), std::move(*arguments), identity.name, *base_revision};
  admin_request.is_operator = identity.role == Role::kOperator;
  admin_request.is_caller_connected = request.is_client_connected;
  const auto execute = std::bind_front(&ApiServer::execute_request, this, request.headers[kDirectionHeader]);
  if (operation.name == "point.writes") {
    co_return co_await list_writes_in_pages(execute, std::move(admin_request));
  }
  if (operation.name == "event.list" && !may_access_all_groups(identity))
    co_return encode_result(co_await list_permitted_events(execute, identity, std::move(admin_request)));
  co_return co_await encode_operation_result(identity, operation, co_await execute(std::move(admin_request)));
}

Task<HttpResponse> ApiServer::encode_operation_result(PeerIdentity identity, const AdminOperation& operation,
                                                      Result<Json> result) {
  if (result) remove_foreign_groups(identity, operation, *result);
  if (result && has_status_warnings(operation)) {
    add_node_expiry_warnings(*result, backend_.list_appliance_expiry_times(), runtime_.get_wall_time());
  }
  co_return co_await run_formatter(runtime_, site_, [result = std::move(result)] { return encode_result(result); });
}

Task<HttpResponse> ApiServer::serve_summary(const ListSummary& summary, RequestTarget target, PeerIdentity identity) {
  const AdminOperation& operation = *find_admin_operation(summary.operation);
  if (const Status status = check_operation(identity, operation, Json()); !status)
    co_return refuse_caller(identity, target, status.error());
  if (!target.parameters.empty())
    co_return encode_result(make_error(ErrorCode::kInvalidArgument, "path={} takes no arguments", target.path));
  co_return co_await encode_operation_result(identity, operation, co_await summaries_.get_summary(summary));
}

Task<Result<Json>> ApiServer::execute_request(std::string direction_header, AdminRequest request) {
  Direction direction = backend_.direction;
  if (!direction_header.empty() && direction_header != kOnlyDirection) {
    CO_ASSIGN_OR_RETURN(direction, parse_direction(direction_header));
  } else if (backend_.execute_paired_operation) {
    if (!direction_header.empty())
      co_return make_error(ErrorCode::kFailedPrecondition, "{}", kDirectionRequiredMessage);
    // Finding the active direction can take seconds.
    resolve_relative_time(request.arguments, runtime_.get_wall_time());
    co_return co_await route_across_directions(runtime_, std::bind_front(&ApiServer::execute_in_direction, this),
                                               std::move(request));
  }
  co_return co_await execute_in_direction(direction, std::move(request));
}

Task<Result<Json>> ApiServer::execute_in_direction(Direction direction, AdminRequest request) {
  const auto& execute =
      direction == backend_.direction ? backend_.execute_operation : backend_.execute_paired_operation;
  if (!execute) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "appliance={} has no paired_appliances, so it cannot reach the {} direction", appliance_name_,
                         get_direction_name(direction));
  }
  convert_to_roles(direction, request.arguments);
  // A group's commands run at its journal.
  if (request.operation == kRevisionOperation && request.arguments.contains("group"))
    request.arguments.emplace("site", get_site_name(Site::kRecovery));
  const std::string operation = request.operation;
  // The other direction's process cannot see the caller's connection.
  const bool reads_revision = direction != backend_.direction && request.is_caller_connected &&
                              request.base_revision == 0 && !request.is_dry_run() &&
                              find_admin_operation(operation)->needs_base_revision();
  co_return convert_to_locations(
      direction, operation,
      co_await (reads_revision ? execute_at_current_revision(runtime_, execute, std::move(request))
                               : execute(std::move(request))));
}

Task<HttpResponse> ApiServer::serve_readiness() {
  const auto check_in_turn = [](ApiServer& server) -> Task<Status> {
    const Semaphore::Reservation reservation = co_await server.readiness_mutex_.acquire();
    co_return co_await server.backend_.check_readiness();
  };
  if (co_await run_with_timeout(runtime_, kApiServerReadinessTimeout, check_in_turn(*this))) {
    co_return encode_result(Json{{"ok", true}});
  }
  co_return encode_result(make_error(ErrorCode::kUnavailable, "this site's etcd does not answer"));
}

Task<HttpResponse> ApiServer::serve_metrics(PeerIdentity identity) {
  if (const Status status = check_access_to_all_groups(identity); !status)
    co_return encode_result(std::unexpected(status.error()));
  std::vector<Task<Result<Json>>> queries;
  std::vector<const char*> operations = {"group.list", "appliance.list"};
  if (backend_.execute_paired_operation) operations.push_back(kDirectionListOperation);
  queries.reserve(operations.size());
  for (const char* operation : operations) {
    queries.push_back(run_with_timeout(runtime_, kMetricsTimeout,
                                       backend_.execute_operation({operation, Json::object(), identity.name})));
  }
  std::vector<Result<Json>> results = co_await wait_for_all(std::move(queries));
  if (results[0])
    add_node_expiry_warnings(*results[0], backend_.list_appliance_expiry_times(), runtime_.get_wall_time());
  MetricsInput input{appliance_name_, site_, backend_.list_appliance_expiry_times(), std::move(results[0]),
                     std::move(results[1])};
  if (backend_.execute_paired_operation) {
    input.direction = backend_.direction;
    input.direction_list = std::move(results[2]);
  }
  std::string body =
      co_await run_formatter(runtime_, site_, [input = std::move(input)] { return format_metrics(input); });
  co_return HttpResponse{.headers = {{"content-type", "text/plain; version=0.0.4; charset=utf-8"}},
                         .body = std::move(body)};
}

HttpResponse ApiServer::serve_login(const HttpRequest& request, const RequestTarget& target) {
  HttpResponse response{.status = 303, .headers = {{"location", "/"}}};
  const bool has_token = target.parameters.size() == 1 && target.parameters.front().first == "token";
  if (const auto session = has_token ? access_control_.start_session(target.parameters.front().second) : std::nullopt) {
    response.headers["set-cookie"] = session->cookie_header;
    response.headers["location"] = "/?key=" + session->key;
  } else if (!access_control_.authenticate_request(request) || (!has_token && !request.peer)) {
    return make_login_page();
  } else if (has_token) {
    response.headers["location"] = "/?link=invalid";
  }
  return response;
}

Result<Json> ApiServer::create_login_link(const HttpRequest& request, const RequestTarget& target) {
  // A session must not be able to extend itself.
  if (!request.peer) return make_error(ErrorCode::kPermissionDenied, "a login link needs a client certificate");
  ASSIGN_OR_RETURN(const Json options, decode_admin_arguments({}, target, request.body));
  PeerIdentity identity = access_control_.authenticate_request(request).value();
  if (options == Json{{"read_only", "true"}}) {
    identity.role = Role::kViewer;
  } else if (!options.empty() && options != Json{{"read_only", "false"}}) {
    return make_error(ErrorCode::kInvalidArgument, "the only argument is \"read_only\", which is true or false");
  }
  spdlog::info("login_link_created principal={} role={}", identity.name, get_role_name(identity.role));
  return Json{{"url", get_server_origin(request) +
                          "/login?token=" + access_control_.create_login_token(identity, request.peer_certificate)},
              {"role", get_role_name(identity.role)},
              {"expiry_time", format_time(runtime_.get_wall_time() + AccessControl::kLoginLifetime)}};
}

Json ApiServer::describe_session(const PeerIdentity& identity) const {
  Json session{{"principal", identity.name},    {"role", get_role_name(identity.role)},
               {"appliance", appliance_name_},  {"site", get_site_name(get_location(backend_.direction, site_))},
               {"version", get_release().name}, {"time", format_time(runtime_.get_wall_time())}};
  session.update(describe_permissions(identity));
  return session;
}

}  // namespace tidemark
