#include "api/connection_race.h"

namespace tidemark {
namespace {

struct RaceState {
  std::optional<RaceWinner> winner;
  std::vector<std::string> failures;
  ErrorCode error_code = ErrorCode::kUnavailable;
  Signal changed;
};

// `timeout` excludes the lookup, which takes 5 s longer for each lost name server.
Task<Result<std::unique_ptr<HttpConnection>>> connect_server(Runtime& runtime, HttpClient& server, Duration timeout) {
  CO_RETURN_IF_ERROR(co_await server.resolve_server_name());
  co_return co_await run_with_timeout(runtime, timeout, server.acquire_connection());
}

Task<> connect_candidate(Runtime& runtime, HttpClient& server, Duration timeout, RaceState& state) {
  auto connection = co_await connect_server(runtime, server, timeout);
  if (!connection) {
    const Error& error = connection.error();
    if (error.code == ErrorCode::kPermissionDenied) state.error_code = error.code;
    const bool names_address = error.message.contains(server.get_address());
    state.failures.push_back(names_address ? error.message : server.get_address() + ": " + error.message);
  } else if (!state.winner) {
    state.winner = RaceWinner{&server, std::move(*connection)};
  }
  state.changed.notify_all();
}

constexpr Duration kConnectionRaceReadinessTimeout = 2s;
constexpr Duration kReadyServerHeadStart = 1s;

struct ReadinessRace {
  HttpClient* winner = nullptr;
  size_t failure_count = 0;
  Signal changed;
};

Task<> probe_readiness(Runtime& runtime, HttpClient& server, Duration start_delay, ReadinessRace& race) {
  co_await sleep_for(runtime, start_delay);
  const Result<HttpResponse> response = co_await server.send_request({.target = "/readyz"});
  if (!response || response->status != 200) {
    ++race.failure_count;
  } else if (race.winner == nullptr) {
    race.winner = &server;
  }
  race.changed.notify_all();
}

}  // namespace

Task<Result<RaceWinner>> race_connections(Runtime& runtime, std::vector<RaceCandidate> candidates, Duration timeout) {
  RaceState state;
  size_t started_count = 0;
  const auto is_settled = [&] { return state.winner || state.failures.size() == started_count; };
  TaskScope attempts;
  for (const RaceCandidate& candidate : candidates) {
    co_await wait_until(runtime, state.changed, candidate.start_delay, is_settled);
    if (state.winner) break;
    ++started_count;
    attempts.spawn(connect_candidate(runtime, *candidate.server, timeout, state));
  }
  while (!is_settled()) co_await state.changed.wait();
  if (state.winner) co_return std::move(*state.winner);
  co_return make_error(state.error_code, "no appliance accepted a connection: {}", fmt::join(state.failures, "; "));
}

Task<HttpClient*> find_ready_server(Runtime& runtime, std::vector<RaceCandidate> servers) {
  if (servers.size() < 2) co_return nullptr;
  ReadinessRace race;
  TaskScope probes;
  Duration start_delay{};
  for (const RaceCandidate& server : servers) {
    probes.spawn(probe_readiness(runtime, *server.server, start_delay, race));
    start_delay += server.start_delay;
  }
  co_await wait_until(runtime, race.changed, kConnectionRaceReadinessTimeout,
                      [&] { return race.winner != nullptr || race.failure_count == servers.size(); });
  co_return race.winner;
}

bool prefer_server(const HttpClient* server, std::vector<RaceCandidate>& candidates) {
  const auto winner = std::ranges::find(candidates, server, &RaceCandidate::server);
  if (winner == candidates.end()) return false;
  std::rotate(candidates.begin(), winner, winner + 1);
  candidates[1].start_delay = kReadyServerHeadStart;
  return true;
}

}  // namespace tidemark
