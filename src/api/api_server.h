// An appliance's HTTPS interface: the admin API, metrics, health checks and the dashboard. docs/api.md describes it.
#pragma once

#include <functional>

#include "api/access_control.h"
#include "api/http_mapping.h"
#include "api/list_summaries.h"
#include "api/status_warnings.h"

namespace tidemark {

// What the server needs from its appliance.
struct ApiBackend {
  std::function<Task<Result<Json>>(AdminRequest)> execute_operation;
  // Succeeds if the site's etcd answers a linearizable read.
  std::function<Task<Status>()> check_readiness;
  std::function<ExpiryTimes()> list_appliance_expiry_times;
  AccessControl::TrustPredicate is_certificate_trusted;
  Direction direction = Direction::kForward;
  std::function<Task<Result<Json>>(AdminRequest)> execute_paired_operation;  // Empty with one direction.
};

// The handler for start_http_server. Use it on the runtime's thread only; it must outlive its calls.
class ApiServer {
 public:
  ApiServer(Runtime& runtime, std::string appliance_name, Site site, ApiBackend backend);

  Task<HttpResponse> handle_request(HttpRequest request);

 private:
  Task<HttpResponse> route_request(HttpRequest request);
  Task<HttpResponse> route_authenticated_request(HttpRequest request, RequestTarget target, PeerIdentity identity);
  Task<HttpResponse> serve_operation(HttpRequest request, RequestTarget target, PeerIdentity identity);
  Task<HttpResponse> serve_summary(const ListSummary& summary, RequestTarget target, PeerIdentity identity);
  // Removes what `identity` may not see from `result`, and adds this appliance's warnings.
  Task<HttpResponse> encode_operation_result(PeerIdentity identity, const AdminOperation& operation,
                                             Result<Json> result);
  Task<Result<Json>> execute_request(std::string direction_header, AdminRequest request);
  Task<Result<Json>> execute_in_direction(Direction direction, AdminRequest request);
  Task<HttpResponse> serve_readiness();
  Task<HttpResponse> serve_metrics(PeerIdentity identity);
  HttpResponse serve_login(const HttpRequest& request, const RequestTarget& target);
  Result<Json> create_login_link(const HttpRequest& request, const RequestTarget& target);
  Json describe_session(const PeerIdentity& identity) const;

  Runtime& runtime_;
  std::string appliance_name_;
  Site site_;
  ApiBackend backend_;
  AccessControl access_control_;
  ListSummaryCache summaries_;
  // Concurrent /readyz requests, which anyone can send, use etcd one at a time.
  Semaphore readiness_mutex_;
};

}  // namespace tidemark
