// Finds a responsive appliance by racing TLS handshakes.
#pragma once

#include <memory>
#include <vector>

#include "io/http/http_client.h"

namespace tidemark {

struct RaceCandidate {
  HttpClient* server = nullptr;
  // How long the earlier candidates may take before this one starts too. It starts at once if all of them have failed.
  Duration start_delay{};
};

struct RaceWinner {
  HttpClient* server = nullptr;
  std::unique_ptr<HttpConnection> connection;  // No request has been sent on it.
};

// Returns the first completed handshake, which a dead or suspended process cannot produce. The error lists every
// candidate's failure; it is kPermissionDenied if one of them is a TLS refusal, and otherwise kUnavailable.
Task<Result<RaceWinner>> race_connections(Runtime& runtime, std::vector<RaceCandidate> candidates, Duration timeout);

// Returns the first of `servers` that reports readiness, or nullptr. An appliance that is cut off from its site's etcd
// completes handshakes, but can change nothing.
Task<HttpClient*> find_ready_server(Runtime& runtime, std::vector<RaceCandidate> servers);

// Moves `server` to the front of `candidates`, with a head start. Returns false if it is not among them.
bool prefer_server(const HttpClient* server, std::vector<RaceCandidate>& candidates);

}  // namespace tidemark
