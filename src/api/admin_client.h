// The client of the admin API. Use it on the thread that created it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "api/connection_race.h"
#include "api/status_merge.h"
#include "config/node_config.h"
#include "control/admin_request.h"
#include "io/http_client.h"

namespace tidemark {

// Runs the operations of control/admin_operations.cpp through whichever appliance answers, preferring the operation's
// site. `arguments` holds strings and arrays of strings, path placeholders included:
//   client->execute_blocking("group.create", {{"group", "db"}, {"volumes", Json::array({"host0"})}});
// If an appliance is lost during an operation that is not repeatable, the error is kUnavailable and says that the
// outcome is unknown. The operation then takes effect before the next successful command, or never.
class AdminClient {
 public:
  // Creates this thread's SystemRuntime, which starts no threads unless an endpoint is a DNS name.
  static Result<std::unique_ptr<AdminClient>> create(const ClientConfig& config);

  // Takes as long as the operation. Without a `site` argument, group.status, group.list and event.list
  // combine both sites' answers.
  Task<Result<Json>> execute(std::string operation, Json arguments);
  Result<Json> execute_blocking(std::string operation, Json arguments) {
    return runtime_->run_until_complete(execute(std::move(operation), std::move(arguments)));
  }

  // Returns a single-use URL that opens the dashboard of an appliance of `site` with this client's role.
  Task<Result<Json>> create_dashboard_link(Site site, bool is_read_only);

  SystemRuntime& get_runtime() { return *runtime_; }

 private:
  struct Endpoint {
    Site site;
    std::unique_ptr<HttpClient> server;
  };
  enum class SiteSelection : uint8_t { kPreferred, kOnly };

  AdminClient() = default;

  Task<Result<Json>> send_command(const AdminOperation& operation, HttpRequest request, Site site);
  Task<Result<Json>> query_both_sites(AnswerMerger merge, HttpRequest request);
  Task<Result<Json>> send_request(HttpRequest request, Site site, SiteSelection selection, bool is_repeatable);
  Task<Result<Json>> send_to_any_appliance(HttpRequest request, Site site, SiteSelection selection, bool is_repeatable,
                                           bool prefers_ready_appliance);
  std::vector<RaceCandidate> list_candidates(Site site, SiteSelection selection) const;
  bool has_endpoints(Site site) const;

  std::unique_ptr<SystemRuntime> runtime_;
  std::vector<Endpoint> endpoints_;
};

}  // namespace tidemark
