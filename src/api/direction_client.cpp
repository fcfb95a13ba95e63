#include "api/direction_client.h"

#include "api/directions/locations.h"
#include "api/http_mapping.h"
#include "api/status_warnings.h"
#include "base/release.h"
#include "control/admin/command_order.h"
#include "control/admin/operation_call.h"
#include "control/pairing/paired_request.h"
#include "io/system/process_status.h"

namespace tidemark {
namespace {

constexpr Duration kNextEndpointDelay = 100ms;
constexpr Duration kOtherSiteDelay = 1s;
constexpr Duration kConnectTimeout = 8s;
constexpr Duration kSecondSiteTimeout = 1s;
constexpr Duration kSecondSiteTimeoutPerGroup = 2ms;
constexpr Duration kReadinessLifetime = 1s;
// Leaves another appliance time to answer within kSecondSiteTimeout.
constexpr Duration kReadinessCheckDelay = 250ms;
constexpr Duration kProbeInterval = 1s;
// A change is given longer, because only a repeatable one can move to another appliance after a failed probe.
constexpr Duration kReadProbeTimeout = 3s;
constexpr Duration kWriteProbeTimeout = 20s;

// Operations have no time limit, so a second connection tells a slow operation from a suspended or cut-off appliance.
Task<Result<HttpResponse>> wait_for_server_failure(Runtime& runtime, HttpClient& server, Duration probe_timeout) {
  while (true) {
    co_await sleep_for(runtime, kProbeInterval);
    const auto probe = co_await run_with_timeout(runtime, probe_timeout, server.send_request({.target = "/healthz"}));
    if (has_error_code(probe, ErrorCode::kTimeout)) {
      co_return make_error(ErrorCode::kUnavailable, "no answer to a health check in {}",
                           format_duration(probe_timeout));
    }
  }
}

// Returns only with kWrongNode, once it has put a ready one of `site_servers` before `server` in `candidates`. An
// isolated appliance needs seconds to find that it cannot answer a read.
Task<Result<HttpResponse>> wait_for_other_ready_server(Runtime& runtime, HttpClient& server,
                                                       std::vector<RaceCandidate> site_servers,
                                                       std::vector<RaceCandidate>& candidates) {
  co_await sleep_for(runtime, kReadinessCheckDelay);
  std::ranges::rotate(site_servers, std::ranges::find(site_servers, &server, &RaceCandidate::server));
  const bool has_ready_server = prefer_server(co_await find_ready_server(runtime, std::move(site_servers)), candidates);
  if (!has_ready_server || candidates.front().server == &server) {
    Signal never_notified;
    co_await never_notified.wait();
  }
  co_return make_error(ErrorCode::kWrongNode, "the appliance at {} is not ready", server.get_address());
}

struct SiteAnswers {
  std::optional<Result<Json>> source;
  std::optional<Result<Json>> recovery;
  Signal changed;
};

Task<> store_answer(Task<Result<Json>> query, std::optional<Result<Json>>& answer, Signal& changed) {
  answer = co_await std::move(query);
  changed.notify_all();
}

bool is_success(const std::optional<Result<Json>>& answer) { return answer && answer->has_value(); }

// The recovery site owns the definition of groups, unless it is empty and awaits that of the source site.
bool is_unknown_group(const SiteAnswers& answers) {
  if (!answers.recovery || !has_error_code(*answers.recovery, ErrorCode::kNotFound)) return false;
  return !is_success(answers.source) || !serialize_json(**answers.source).contains(kUnrestoredGroupReason);
}

bool is_conclusive(const SiteAnswers& answers) {
  return (answers.source && answers.recovery) ||
         (is_success(answers.recovery) && is_recovery_status_authoritative(**answers.recovery));
}

bool is_unconfirmed(const Result<Json>& result) {
  if (!result) return result.error().code == ErrorCode::kWrongNode;
  return result->contains(kUnconfirmedCoordinatorField) || result->contains(kUnconfirmedListField);
}

// Whether the appliance has given up because it does not reach etcd or the coordinator.
bool is_cut_off(const Result<Json>& result) {
  return !result && (result.error().code == ErrorCode::kWrongNode || result.error().message.contains(kCutOffPhrase));
}

// Returns an empty function if one site's answer is the result.
AnswerMerger find_answer_merger(std::string_view operation, const Json& arguments) {
  if (arguments.contains("site")) return {};
  if (operation == "group.status") return merge_group_status;
  if (operation == "group.list") return merge_group_lists;
  if (operation != "event.list") return {};
  const uint64_t limit = parse_count(arguments.value("limit", "")).value_or(UINT64_MAX);
  return [limit](const Json& source, const Json& recovery) { return merge_event_lists(source, recovery, limit); };
}

Result<Json> combine_answers(const AnswerMerger& merge, const SiteAnswers& answers, Direction direction) {
  if (is_unknown_group(answers)) return *answers.recovery;
  if (answers.source && is_direction_required(*answers.source)) return *answers.source;
  if (answers.recovery && is_direction_required(*answers.recovery)) return *answers.recovery;
  const bool has_source = is_success(answers.source);
  if (has_source && is_success(answers.recovery)) return merge(**answers.source, **answers.recovery);
  Result<Json> result = has_source ? *answers.source : *answers.recovery;
  if (result && !is_recovery_status_authoritative(*result)) {
    add_shared_warning(
        *result, fmt::format("the {} site did not answer; this is the other site's view",
                             get_site_name(get_location(direction, has_source ? Site::kRecovery : Site::kSource))));
    if (const auto& failure = has_source ? answers.recovery : answers.source)
      add_shared_warning(*result, failure->error().message);
  }
  return result;
}

}  // namespace

DirectionClient::DirectionClient(SystemRuntime& runtime, const ClientConfig& config, Direction direction)
    : runtime_(runtime), direction_(direction) {
  const auto add_endpoints = [&](Site location, const auto& forward_addresses, const auto& reverse_addresses) {
    const bool uses_forward = direction == Direction::kForward || reverse_addresses.empty();
    for (const std::string& address : uses_forward ? forward_addresses : reverse_addresses)
      endpoints_.push_back({get_site_role(direction, location), std::make_unique<HttpClient>(runtime, address)});
  };
  add_endpoints(Site::kSource, config.source_endpoints, config.reverse_source_endpoints);
  add_endpoints(Site::kRecovery, config.recovery_endpoints, config.reverse_recovery_endpoints);
}

Task<Result<Json>> DirectionClient::execute(const AdminOperation& operation, Json arguments,
                                            std::string_view direction_header) {
  const Site requested_site = arguments.contains("site")
                                  ? get_site_role(direction_, parse_site_name(arguments.value("site", "")))
                                  : Site::kRecovery;
  const Site site = operation.site.value_or(requested_site);
  const AnswerMerger merge = find_answer_merger(operation.name, arguments);
  const bool asks_both_sites = merge && has_endpoints(Site::kSource) && has_endpoints(Site::kRecovery);
  if (operation.arguments.contains(kCallerProcessesArgument))
    arguments[kCallerProcessesArgument] = list_ancestor_process_keys();
  const bool is_dry_run = arguments.value(kDryRunArgument, "") == "true";
  CO_ASSIGN_OR_RETURN(HttpRequest request, encode_admin_request(operation, std::move(arguments)));
  request.headers[kDirectionHeader] = direction_header;
  // It needs no etcd, and an application may be frozen, so it does not wait for a ready appliance.
  if (operation.name == kReservationOperation) {
    co_return co_await send_to_any_appliance(std::move(request), site, SiteSelection::kPreferred,
                                             /*is_repeatable=*/true, /*prefers_ready_appliance=*/false);
  }
  Result<Json> result =
      co_await (operation.needs_base_revision() && !is_dry_run ? send_command(operation, std::move(request), site)
                : asks_both_sites                              ? query_both_sites(merge, std::move(request))
                                  : send_request(std::move(request), site, SiteSelection::kPreferred,
                                                 operation.is_repeatable() || is_dry_run));
  if (has_error_code(result, ErrorCode::kInvalidArgument)) {
    // The client adds arguments of its own, which another version may not know.
    const Result<Json> session = co_await fetch_session(site);
    if (session && session->value("version", std::string(get_release().name)) != get_release().name) {
      result.error().message +=
          fmt::format("; this client has version={} and the appliance has version={}, so use that version's client",
                      get_release().name, session->value("version", ""));
    }
  }
  if (result && has_status_warnings(operation)) {
    add_expiry_warnings(*result, {{"this client", runtime_.get_credentials().get_expiry_time()}},
                        runtime_.get_wall_time());
  }
  co_return result;
}

Task<Result<Json>> DirectionClient::fetch_session(Site site) {
  return send_request({.target = "/v1/session"}, site, SiteSelection::kPreferred, /*is_repeatable=*/true);
}

Task<Result<Json>> DirectionClient::create_dashboard_link(Site location, bool is_read_only) {
  return send_request(
      {.method = "POST", .target = "/v1/login-links", .body = serialize_json({{"read_only", is_read_only}})},
      get_site_role(direction_, location), SiteSelection::kPreferred, /*is_repeatable=*/true);
}

Task<Result<Json>> DirectionClient::send_command(const AdminOperation& operation, HttpRequest request, Site site) {
  CO_ASSIGN_OR_RETURN(HttpRequest query,
                      encode_admin_request(*find_admin_operation(kRevisionOperation),
                                           {{"site", get_site_name(get_location(direction_, site))}}));
  query.headers[kDirectionHeader] = request.headers[kDirectionHeader];
  CommandAttempts attempts;
  attempts.read_revision = [&] {
    return send_to_any_appliance(query, site, SiteSelection::kPreferred, /*is_repeatable=*/true,
                                 /*prefers_ready_appliance=*/true);
  };
  attempts.send_command = [&](int64_t base_revision) {
    request.headers[kBaseRevisionHeader] = std::to_string(base_revision);
    return send_request(request, site, SiteSelection::kPreferred, operation.is_repeatable());
  };
  co_return co_await send_at_current_revision(std::move(attempts));
}

Task<Result<Json>> DirectionClient::query_both_sites(AnswerMerger merge, HttpRequest request) {
  SiteAnswers answers;
  TaskScope queries;
  queries.spawn(
      store_answer(send_request(request, Site::kSource, SiteSelection::kOnly, true), answers.source, answers.changed));
  queries.spawn(store_answer(send_request(request, Site::kRecovery, SiteSelection::kOnly, true), answers.recovery,
                             answers.changed));
  while (!is_conclusive(answers) && !is_unknown_group(answers) && !is_success(answers.source) &&
         !is_success(answers.recovery)) {
    co_await answers.changed.wait();
  }
  Duration timeout = kSecondSiteTimeout;
  if (const auto& first = is_success(answers.source) ? answers.source : answers.recovery;
      is_success(first) && (*first)->contains("groups"))
    timeout += kSecondSiteTimeoutPerGroup * std::ssize((*first)->at("groups"));
  co_await wait_until(runtime_, answers.changed, timeout, [&answers] { return is_conclusive(answers); });
  co_return combine_answers(merge, answers, direction_);
}

// Looking for an appliance that reaches etcd costs a round trip, so a read does that only if its answer is late or
// doubtful.
Task<Result<Json>> DirectionClient::send_request(HttpRequest request, Site site, SiteSelection selection,
                                                 bool is_repeatable) {
  const bool is_read_only = request.method == "GET";
  Result<Json> result = co_await send_to_any_appliance(request, site, selection, is_repeatable, !is_read_only);
  if (!is_unconfirmed(result)) co_return result;
  co_return co_await send_to_any_appliance(std::move(request), site, selection, is_repeatable, true);
}

Task<Result<Json>> DirectionClient::send_to_any_appliance(HttpRequest request, Site site, SiteSelection selection,
                                                          bool is_repeatable, bool prefers_ready_appliance) {
  const bool is_read_only = request.method == "GET";
  std::vector<RaceCandidate> candidates = list_candidates(site, selection);
  bool is_server_ready = false;
  if (prefers_ready_appliance) is_server_ready = prefer_server(co_await find_recently_ready_server(site), candidates);
  bool may_move_read = is_read_only && !prefers_ready_appliance;
  std::optional<Error> loss_error;  // Of the previous attempt, which may have taken effect.
  while (true) {
    Result<RaceWinner> winner = co_await race_connections(runtime_, candidates, kConnectTimeout);
    if (!winner) co_return std::unexpected(loss_error.value_or(winner.error()));
    std::vector<RaceCandidate> alternatives;
    if (std::exchange(may_move_read, false)) alternatives = list_candidates(site, SiteSelection::kOnly);
    const Result<HttpResponse> response = co_await wait_for_first(
        winner->connection->send_request(request),
        wait_for_first(
            wait_for_server_failure(runtime_, *winner->server, is_read_only ? kReadProbeTimeout : kWriteProbeTimeout),
            wait_for_other_ready_server(runtime_, *winner->server, std::move(alternatives), candidates)));
    if (has_error_code(response, ErrorCode::kWrongNode)) continue;
    const auto is_winner = [&winner](const RaceCandidate& candidate) { return candidate.server == winner->server; };
    if (response) {
      if (is_server_ready) winner->server->release_connection(std::move(winner->connection));
      Result<Json> result = decode_result(*response);
      // Later requests then do not wait for a silent appliance that is listed earlier.
      if (result && !is_unconfirmed(result)) {
        const auto endpoint =
            std::ranges::find(endpoints_, winner->server, [](const Endpoint& entry) { return entry.server.get(); });
        std::rotate(endpoints_.begin(), endpoint, endpoint + 1);
      }
      if (is_unconfirmed(result)) readiness_searches_[site].expiry_time = {};
      if (is_server_ready && is_cut_off(result) && candidates.size() > 1) {
        readiness_searches_[site].expiry_time = {};
        if (result.error().message.ends_with(kUnknownOutcomeAdvice)) loss_error = result.error();
        std::erase_if(candidates, is_winner);
        is_server_ready = co_await prefer_ready_server(site, candidates);
        continue;
      }
      if (loss_error && (has_error_code(result, ErrorCode::kUnavailable) || (!is_read_only && is_cut_off(result))))
        co_return std::unexpected(*loss_error);
      co_return result;
    }
    readiness_searches_[site].expiry_time = {};
    // In TLS 1.3, the refusal of a client certificate arrives after the handshake, in place of the response.
    if (response.error().code != ErrorCode::kUnavailable) co_return std::unexpected(response.error());
    loss_error = Error{ErrorCode::kUnavailable, fmt::format("the appliance at {} was lost during the request ({}){}",
                                                            winner->server->get_address(), response.error().message,
                                                            is_read_only ? "" : kUnknownOutcomeAdvice)};
    std::erase_if(candidates, is_winner);
    if (!is_repeatable || candidates.empty()) co_return std::unexpected(*loss_error);
  }
}

Task<HttpClient*> DirectionClient::find_recently_ready_server(Site site) {
  ReadinessSearch& search = readiness_searches_[site];
  const Semaphore::Reservation lock = co_await search.mutex.acquire();
  if (runtime_.get_monotonic_time() >= search.expiry_time) {
    search.ready_server = co_await find_ready_server(runtime_, list_candidates(site, SiteSelection::kOnly));
    search.expiry_time = runtime_.get_monotonic_time() + kReadinessLifetime;
  }
  co_return search.ready_server;
}

Task<bool> DirectionClient::prefer_ready_server(Site site, std::vector<RaceCandidate>& candidates) {
  std::vector<RaceCandidate> site_servers = list_candidates(site, SiteSelection::kOnly);
  std::erase_if(site_servers, [&](const RaceCandidate& entry) {
    return std::ranges::count(candidates, entry.server, &RaceCandidate::server) == 0;
  });
  co_return prefer_server(co_await find_ready_server(runtime_, std::move(site_servers)), candidates);
}

std::vector<RaceCandidate> DirectionClient::list_candidates(Site site, SiteSelection selection) const {
  std::vector<RaceCandidate> candidates;
  for (const Endpoint& endpoint : endpoints_) {
    if (endpoint.site == site) candidates.push_back({endpoint.server.get(), kNextEndpointDelay});
  }
  if (selection == SiteSelection::kOnly) return candidates;
  Duration start_delay = kOtherSiteDelay;
  for (const Endpoint& endpoint : endpoints_) {
    if (endpoint.site != site)
      candidates.push_back({endpoint.server.get(), std::exchange(start_delay, kNextEndpointDelay)});
  }
  return candidates;
}

bool DirectionClient::has_endpoints(Site site) const { return !list_candidates(site, SiteSelection::kOnly).empty(); }

}  // namespace tidemark
