#include "api/api_server.h"

#include <filesystem>

#include "api/metrics.h"
#include "api/openapi.h"
#include "api/web_assets.h"
#include "api/write_listing.h"
#include "base/log.h"
#include "io/tls_credentials.h"

namespace tidemark {
namespace {

constexpr Duration kReadinessTimeout = 3s;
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

std::optional<HttpResponse> find_asset_response(const std::string& path, int status = 200) {
  const std::string file_name = path == "/" ? "index.html" : path.substr(1);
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
      access_control_(runtime, appliance_name_, backend_.is_certificate_trusted) {}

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
  if (!identity) {
    co_return encode_error({ErrorCode::kPermissionDenied,
                            "present an admin or viewer certificate, or open a link from `tidemark dashboard`"},
                           401);
  }
  if (identity->role == Role::kAttacher) co_return co_await serve_operation(std::move(request), *target, *identity);
  for (const Status& status : {check_role(*identity, Role::kViewer), check_request_origin(request)}) {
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
  if (request.method == "GET") {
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
  const Json group = arguments ? arguments->value("group", Json()) : Json();
  if (const Status status = check_operation(identity, operation, group.is_string() ? group.get<std::string>() : "");
      !status) {
    co_return refuse_caller(identity, target, status.error());
  }
  if (!arguments) co_return encode_result(arguments);
  const Result<int64_t> base_revision = decode_base_revision(request);
  if (!base_revision) co_return encode_result(std::unexpected(base_revision.error()));
  AdminRequest admin_request{std::string(operation.name), std::move(*arguments), identity.name, *base_revision};
  if (operation.name == "point.writes") {
    co_return co_await list_writes_in_pages(backend_.execute_operation, std::move(admin_request));
  }
  Result<Json> result = co_await backend_.execute_operation(std::move(admin_request));
  if (result && has_status_warnings(operation)) {
    add_node_expiry_warnings(*result, backend_.list_appliance_expiry_times(), runtime_.get_wall_time());
  }
  co_return co_await run_formatter(runtime_, site_, [result = std::move(result)] { return encode_result(result); });
}

Task<HttpResponse> ApiServer::serve_readiness() {
  const auto check_in_turn = [](ApiServer& server) -> Task<Status> {
    const Semaphore::Reservation reservation = co_await server.readiness_mutex_.acquire();
    co_return co_await server.backend_.check_readiness();
  };
  if (co_await run_with_timeout(runtime_, kReadinessTimeout, check_in_turn(*this))) {
    co_return encode_result(Json{{"ok", true}});
  }
  co_return encode_result(make_error(ErrorCode::kUnavailable, "this site's etcd does not answer"));
}

Task<HttpResponse> ApiServer::serve_metrics(PeerIdentity identity) {
  std::vector<Task<Result<Json>>> queries;
  for (const char* operation : {"group.list", "appliance.list"}) {
    queries.push_back(run_with_timeout(runtime_, kMetricsTimeout,
                                       backend_.execute_operation({operation, Json::object(), identity.name})));
  }
  std::vector<Result<Json>> results = co_await wait_for_all(std::move(queries));
  if (results[0])
    add_node_expiry_warnings(*results[0], backend_.list_appliance_expiry_times(), runtime_.get_wall_time());
  MetricsInput input{appliance_name_, site_, backend_.list_appliance_expiry_times(), std::move(results[0]),
                     std::move(results[1])};
  std::string body =
      co_await run_formatter(runtime_, site_, [input = std::move(input)] { return format_metrics(input); });
  co_return HttpResponse{.headers = {{"content-type", "text/plain; version=0.0.4; charset=utf-8"}},
                         .body = std::move(body)};
}

HttpResponse ApiServer::serve_login(const HttpRequest& request, const RequestTarget& target) {
  HttpResponse response{.status = 303, .headers = {{"location", "/"}}};
  const bool has_token = target.parameters.size() == 1 && target.parameters.front().first == "token";
  if (const auto cookie = has_token ? access_control_.start_session(target.parameters.front().second) : std::nullopt) {
    response.headers["set-cookie"] = *cookie;
  } else if (!access_control_.authenticate_request(request)) {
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
  PeerIdentity identity = *request.peer;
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
  return {{"principal", identity.name},
          {"role", get_role_name(identity.role)},
          {"appliance", appliance_name_},
          {"site", get_site_name(site_)},
          {"version", TIDEMARK_VERSION}};
}

}  // namespace tidemark
