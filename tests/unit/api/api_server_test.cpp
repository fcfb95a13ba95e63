#include "api/api_server.h"

#include <gmock/gmock.h>

#include "support/simulated_runtime.h"

namespace tidemark {
namespace {

using testing::HasSubstr;
using testing::Not;

const PeerIdentity kAdmin{Role::kAdmin, "alice"};
const PeerIdentity kViewer{Role::kViewer, "prometheus"};
const std::string kOrigin = "https://recovery0:7443";

// Returns valid arguments with characters that need escaping.
Json create_arguments(const AdminOperation& operation) {
  Json arguments = Json::object();
  for (const auto& [name, spec] : list_argument_specs(operation)) {
    const std::string value = name + " a/b?c=d&e+f%20#\"é";
    arguments[name] = spec.is_list ? Json::array({value, "second"}) : Json(value);
  }
  return arguments;
}

class ApiServerTest : public testing::Test {
 protected:
  Task<Result<Json>> record_request(AdminRequest request) {
    requests.push_back(std::move(request));
    co_return next_result;
  }
  Task<Status> check_readiness() {
    co_await sleep_for(runtime, etcd_delay);
    co_return Status();
  }

  HttpResponse send_request(HttpRequest request) {
    request.headers["host"] = "recovery0:7443";
    return world.scheduler.run_until_complete(server.handle_request(std::move(request)));
  }
  int get_status_code(const AdminOperation& operation, std::optional<PeerIdentity> peer) {
    HttpRequest request = encode_admin_request(operation, create_arguments(operation)).value();
    request.peer = std::move(peer);
    return send_request(request).status;
  }
  std::string create_login_target(const PeerIdentity& peer, std::string body = "") {
    const HttpResponse response = send_request({"POST", "/v1/login-links", {}, std::move(body), peer});
    return decode_result(response).value().at("url").get<std::string>().substr(kOrigin.size());
  }
  // Returns the headers of a browser.
  HttpHeaders start_session(const PeerIdentity& peer, std::string body = "", std::string origin = kOrigin) {
    const HttpHeaders headers = send_request({.target = create_login_target(peer, body)}).headers;
    const std::string& cookie = headers.at("set-cookie");
    const std::string& location = headers.at("location");
    return {{"cookie", "other=1; " + cookie.substr(0, cookie.find(';'))},
            {kSessionKeyHeader, location.substr(location.find('=') + 1)},
            {"origin", origin}};
  }
  int pause_group(HttpHeaders headers, std::optional<PeerIdentity> peer = std::nullopt) {
    return send_request({"POST", "/v1/groups/db/pause", std::move(headers), "", std::move(peer)}).status;
  }

  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime runtime{world, disk};
  std::vector<AdminRequest> requests;
  Result<Json> next_result = Json::object();
  Duration etcd_delay = 1ms;
  WallTime expiry_time = SimulatedRuntime::kInitialWallTime + 24h * 365;
  ApiServer server{runtime,
                   "recovery0",
                   Site::kRecovery,
                   {.execute_operation = std::bind_front(&ApiServerTest::record_request, this),
                    .check_readiness = [this] { return check_readiness(); },
                    .list_appliance_expiry_times = [this] { return ExpiryTimes{{"recovery0", expiry_time}}; },
                    .is_certificate_trusted = [](const std::string&) { return true; }}};
};

TEST_F(ApiServerTest, EveryOperationReceivesItsArgumentsUnchanged) {
  for (const AdminOperation& operation : list_admin_operations()) {
    ASSERT_EQ(get_status_code(operation, kAdmin), 200) << operation.name;
    EXPECT_EQ(requests.back().operation, operation.name);
    EXPECT_EQ(requests.back().arguments, create_arguments(operation));
    EXPECT_EQ(requests.back().principal, "alice");
  }
}

TEST_F(ApiServerTest, CallersShareASummaryOrItsErrorUntilItExpires) {
  const auto get_summary = [&](const PeerIdentity& peer) {
    return decode_result(send_request({"GET", "/v1/summaries/groups", {}, "", peer}));
  };
  next_result = Json::parse(R"({"groups": [{"group": "db", "state": "paused", "copies": []}]})");
  const Json summary = get_summary(kAdmin).value().at("groups").at(0);
  EXPECT_EQ(summary.at("state"), "paused");
  EXPECT_FALSE(summary.contains("copies"));

  next_result = make_error(ErrorCode::kUnavailable, "etcd is down");
  world.scheduler.run_until_complete(sleep_for(runtime, 1s));
  EXPECT_NEAR(get_summary(kViewer).value().at("age_seconds").get<double>(), 1, 0.1);
  world.scheduler.run_until_complete(sleep_for(runtime, kListSummaryLifetime));
  EXPECT_FALSE(get_summary(kViewer));
  EXPECT_FALSE(get_summary(kAdmin));
  EXPECT_EQ(requests.size(), 2);
}

TEST_F(ApiServerTest, AFailoverBatchPassesOnTheCallerTheRevisionAndTheArgumentsOfEachGroup) {
  const std::string body = R"({"groups": [{"group": "db", "at": "3.10"}, {"group": "web", "at": 3.10}]})";
  const HttpHeaders headers = {{kBaseRevisionHeader, "41"}};
  const Json result =
      decode_result(send_request({"POST", "/v1/failovers?dry_run=true", headers, body, kAdmin})).value();
  EXPECT_EQ(result.at("failed_groups"), Json::array({"web"}));
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(requests[0].operation, "failover");
  EXPECT_EQ(requests[0].arguments, (Json{{"group", "db"}, {"at", "3.10"}, {"dry_run", "true"}}));
  EXPECT_EQ(requests[0].principal, "alice");
  EXPECT_EQ(requests[0].base_revision, 41);
}

TEST_F(ApiServerTest, AnInvalidOrUnauthorizedFailoverBatchRunsNothing) {
  for (const char* body :
       {"", "{}", R"({"groups": ["db"]})", R"({"groups": [{"group": "db"}, {"group": 1}]})",
        R"({"groups": [{"group": "db"}, {"group": "db"}]})", R"({"groups": [{"group": "db"}], "dry_run": true})"}) {
    EXPECT_EQ(send_request({"POST", "/v1/failovers", {}, body, kAdmin}).status, 400) << body;
  }
  EXPECT_EQ(send_request({"POST", "/v1/failovers", {}, R"({"groups": [{"group": "db"}]})", kViewer}).status, 403);
  EXPECT_TRUE(requests.empty());
}

TEST_F(ApiServerTest, AMalformedRequestOfAnyRoleIsRefused) {
  for (const Role role : {Role::kAdmin, Role::kOperator, Role::kViewer, Role::kAttacher}) {
    const int status = send_request({"POST", "/v1/groups/db/bookmarks", {}, "{", PeerIdentity{role, "olga"}}).status;
    EXPECT_THAT(status, testing::AnyOf(400, 403));
  }
  EXPECT_TRUE(requests.empty());
}

TEST_F(ApiServerTest, AnUnquotedPointIsRefused) {
  EXPECT_EQ(send_request({"POST", "/v1/groups/db/rollback", {}, R"({"at": 3.1840})", kAdmin}).status, 400);
  EXPECT_TRUE(requests.empty());
  ASSERT_EQ(send_request({"POST", "/v1/groups/db/rollback", {}, R"({"at": "3.1840"})", kAdmin}).status, 200);
  EXPECT_EQ(requests.back().arguments.at("at"), "3.1840");
}

TEST_F(ApiServerTest, ALoginLinkTakesItsFlagLikeOtherOperations) {
  const auto create_link = [&](const std::string& query, const std::string& body) {
    return decode_result(send_request({"POST", "/v1/login-links" + query, {}, body, kAdmin}));
  };
  EXPECT_EQ(create_link("?read_only=true", "").value().at("role"), "viewer");
  EXPECT_EQ(create_link("", R"({"read_only": "true"})").value().at("role"), "viewer");
  EXPECT_EQ(create_link("?read_only=false", "").value().at("role"), "admin");
  EXPECT_FALSE(create_link("?readonly=true", ""));
  EXPECT_FALSE(create_link("?read_only=yes", ""));
}

TEST_F(ApiServerTest, TheBaseRevisionHeaderIsValidatedAndPassedOn) {
  ASSERT_EQ(pause_group({{kBaseRevisionHeader, "41"}}, kAdmin), 200);
  EXPECT_EQ(requests.back().base_revision, 41);
  for (const char* value : {"", "-1", "latest", "9223372036854775808"}) {
    EXPECT_EQ(pause_group({{kBaseRevisionHeader, value}}, kAdmin), 400) << value;
  }
}

TEST_F(ApiServerTest, NodesAndAnonymousCallersCanRunNothing) {
  for (const AdminOperation& operation : list_admin_operations()) {
    EXPECT_EQ(get_status_code(operation, std::nullopt), 401);
    EXPECT_EQ(get_status_code(operation, PeerIdentity{Role::kSplitter, "db1"}), 403);
    EXPECT_EQ(get_status_code(operation, PeerIdentity{Role::kAppliance, "source0"}), 403);
  }
  for (const char* target : {"/", "/main.js", "/metrics", "/v1/openapi.json", "/v1/session", "/login?token=0"}) {
    EXPECT_EQ(send_request({.target = target}).status, 401) << target;
  }
  EXPECT_TRUE(requests.empty());
}

TEST_F(ApiServerTest, ViewersCanOnlyRead) {
  for (const AdminOperation& operation : list_admin_operations()) {
    EXPECT_EQ(get_status_code(operation, kViewer), operation.http_method == "GET" ? 200 : 403) << operation.name;
  }
}

TEST_F(ApiServerTest, ErrorsKeepTheirCodeAndMessage) {
  for (const ErrorCode code : list_error_codes()) {
    next_result = make_error(code, "cause");
    const HttpResponse response = send_request({.target = "/v1/hosts", .peer = kAdmin});
    EXPECT_GE(response.status, 400);
    EXPECT_EQ(decode_result(response).error().code, code);
    EXPECT_EQ(decode_result(response).error().message, "cause");
  }
}

TEST_F(ApiServerTest, RefusesMalformedRequests) {
  for (const auto& [request, expected_status] : std::vector<std::pair<HttpRequest, int>>{
           {{"GET", "/v1/groups/%zz"}, 400},
           {{"GET", "v1"}, 400},
           {{"GET", "/v1/groups/db?site=source&site=recovery"}, 400},
           {{"GET", "/v1/groups/db?group=other"}, 400},
           {{"POST", "/v1/groups/db/pause", {}, R"({"group": "other"})"}, 400},
           {{"POST", "/v1/groups", {}, "[1]"}, 400},
           {{"POST", "/v1/groups", {}, std::string(100'000, '[')}, 400},
           {{"POST", "/v1/login-links", {}, R"({"role": "admin"})"}, 400},
           {{"GET", "/v2/groups"}, 404},
           {{"GET", "/../CMakeLists.txt"}, 404},
           {{"GET", "/v1/groups/db/pause"}, 405},
       }) {
    HttpRequest authenticated_request = request;
    authenticated_request.peer = kAdmin;
    EXPECT_EQ(send_request(authenticated_request).status, expected_status) << request.target;
  }
  EXPECT_TRUE(requests.empty());
}

TEST_F(ApiServerTest, LoginLinkWorksOnceAndExpires) {
  const std::string target = create_login_target(kAdmin);
  EXPECT_EQ(send_request({.target = target}).status, 303);
  EXPECT_EQ(send_request({.target = target}).status, 401);
  const std::string late_target = create_login_target(kAdmin);
  world.scheduler.run_for(AccessControl::kLoginLifetime);
  EXPECT_EQ(send_request({.target = late_target}).status, 401);
}

TEST_F(ApiServerTest, SessionEndsOnSignOutAndOnExpiry) {
  const HttpHeaders first = start_session(kAdmin);
  const HttpHeaders second = start_session(kAdmin);
  EXPECT_EQ(send_request({"POST", "/v1/login-links", first}).status, 403);
  EXPECT_EQ(send_request({"DELETE", "/v1/session", first}).status, 200);
  EXPECT_EQ(pause_group(first), 401);
  EXPECT_EQ(pause_group(second), 200);
  world.scheduler.run_for(AccessControl::kSessionLifetime);
  EXPECT_EQ(pause_group(second), 401);
}

TEST_F(ApiServerTest, SessionHasAtMostItsCreatorsRole) {
  EXPECT_EQ(pause_group(start_session(kViewer, R"({"read_only": false})")), 403);
  EXPECT_EQ(pause_group(start_session(kAdmin, R"({"read_only": true})")), 403);
}

TEST_F(ApiServerTest, ViewerSessionsAreBoundedAndDoNotDisplaceAdmins) {
  const HttpHeaders admin_session = start_session(kAdmin);
  const HttpHeaders viewer_session = start_session(kViewer);
  world.scheduler.run_for(1s);
  for (size_t index = 0; index < AccessControl::kMaximumGrantCount; ++index) start_session(kViewer);
  EXPECT_EQ(send_request({"GET", "/v1/session", viewer_session}).status, 401);
  EXPECT_EQ(send_request({"GET", "/v1/session", admin_session}).status, 200);
}

TEST_F(ApiServerTest, CookieWithoutItsKeyOpensOnlyTheDashboardFiles) {
  HttpHeaders headers = start_session(kAdmin);
  for (const std::string& key : {std::string(), start_session(kAdmin).at(kSessionKeyHeader)}) {
    headers[kSessionKeyHeader] = key;
    EXPECT_EQ(pause_group(headers), 401);
    for (const char* target : {"/v1/groups", "/metrics", "/login"})
      EXPECT_EQ(send_request({"GET", target, headers}).status, 401) << target;
    EXPECT_EQ(send_request({"GET", "/main.js", headers}).status, 200);
  }
  EXPECT_TRUE(requests.empty());
}

TEST_F(ApiServerTest, RefusesRequestsFromOtherOrigins) {
  HttpHeaders headers = start_session(kAdmin, "", "https://recovery0:8443");
  EXPECT_EQ(pause_group(headers), 403);
  headers.erase("origin");
  EXPECT_EQ(pause_group(headers), 403);
  EXPECT_EQ(pause_group({{"origin", "null"}}, kAdmin), 403);
  EXPECT_TRUE(requests.empty());
}

TEST_F(ApiServerTest, ReadinessFollowsEtcdAndLivenessDoesNot) {
  EXPECT_EQ(send_request({.target = "/readyz"}).status, 200);
  etcd_delay = 1h;
  EXPECT_EQ(send_request({.target = "/readyz"}).status, 503);
  EXPECT_EQ(send_request({.target = "/healthz"}).status, 200);
}

TEST_F(ApiServerTest, StatusWarnsBeforeTheCertificateExpires) {
  const HttpRequest request{.target = "/v1/groups/db", .peer = kViewer};
  EXPECT_EQ(decode_result(send_request(request)).value().at("warnings"), Json::array());
  expiry_time = runtime.get_wall_time() + 24h * 29;
  EXPECT_THAT(send_request(request).body, HasSubstr("recovery0 or its authority expires at 2030-01-30"));
  next_result = Json::parse(R"({"hosts": [{"name": "db1", "certificate_expiry_time": "2030-01-02T00:00:00Z"}]})");
  EXPECT_THAT(send_request(request).body, HasSubstr("db1 or its authority expires at 2030-01-02"));
}

TEST_F(ApiServerTest, MetricsOmitUnknownValues) {
  next_result = Json::parse(R"({"groups": [
      {"group": "db", "state": "tracking", "mode": "async", "lagging": true, "lag_seconds": null},
      {"group": "web", "state": "unknown", "lagging": true}]})");
  const std::string text = send_request({.target = "/metrics", .peer = kViewer}).body;
  EXPECT_THAT(text, HasSubstr(R"(tidemark_group_lagging{group="db",site="recovery"} 1)"));
  EXPECT_THAT(text, HasSubstr(R"(tidemark_group_status_known{group="web",site="recovery"} 0)"));
  EXPECT_THAT(text, Not(HasSubstr("tidemark_group_lag_seconds")));
}

}  // namespace
}  // namespace tidemark
