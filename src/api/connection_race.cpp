#include "api/connection_race.h"

namespace tidemark {
namespace {

struct RaceState {
  std::optional<RaceWinner> winner;
  std::vector<std::string> failures;
  ErrorCode error_code = ErrorCode::kUnavailable;
  Signal changed;
};

Task<> connect_candidate(Runtime& runtime, HttpClient& server, Duration timeout, RaceState& state) {
  auto connection = co_await run_with_timeout(runtime, timeout, server.acquire_connection());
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

}  // namespace tidemark
