// The part of AdminClient that chooses among the appliances of one direction.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "api/connection_race.h"
#include "api/status_merge.h"
#include "config/node_config.h"
#include "control/admin/admin_request.h"
#include "io/http/http_client.h"

namespace tidemark {

// Sends an operation through whichever appliance answers, preferring the operation's site.
class DirectionClient {
 public:
  DirectionClient(SystemRuntime& runtime, const ClientConfig& config, Direction direction);

  // `direction_header` is the value of kDirectionHeader, and must outlive the call.
  Task<Result<Json>> execute(const AdminOperation& operation, Json arguments, std::string_view direction_header);
  // Returns GET /v1/session of an appliance, preferably one whose role is `site`.
  Task<Result<Json>> fetch_session(Site site);
  Task<Result<Json>> create_dashboard_link(Site location, bool is_read_only);

 private:
  struct Endpoint {
    Site site;  // Its role, as in the functions below.
    std::unique_ptr<HttpClient> server;
  };
  // The requests of a batch of groups share one search. Each would otherwise connect to every busy appliance.
  struct ReadinessSearch {
    Semaphore mutex;
    HttpClient* ready_server = nullptr;
    MonotonicTime expiry_time;
  };
  enum class SiteSelection : uint8_t { kPreferred, kOnly };

  Task<Result<Json>> send_command(const AdminOperation& operation, HttpRequest request, Site site);
  Task<Result<Json>> query_both_sites(AnswerMerger merge, HttpRequest request);
  Task<Result<Json>> send_request(HttpRequest request, Site site, SiteSelection selection, bool is_repeatable);
  Task<Result<Json>> send_to_any_appliance(HttpRequest request, Site site, SiteSelection selection, bool is_repeatable,
                                           bool prefers_ready_appliance);
  Task<HttpClient*> find_recently_ready_server(Site site);
  // Moves a ready appliance of `site` to the front of `candidates`. Returns false if it finds none among them.
  Task<bool> prefer_ready_server(Site site, std::vector<RaceCandidate>& candidates);
  std::vector<RaceCandidate> list_candidates(Site site, SiteSelection selection) const;
  bool has_endpoints(Site site) const;

  SystemRuntime& runtime_;
  Direction direction_;
  std::vector<Endpoint> endpoints_;
  std::map<Site, ReadinessSearch> readiness_searches_;
};

}  // namespace tidemark
