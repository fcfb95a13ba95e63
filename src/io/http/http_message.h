// HTTP requests and responses.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "io/network/network.h"

namespace tidemark {

// Names are in lower case. Host, Content-Length and Connection are set on sending.
using HttpHeaders = std::map<std::string, std::string>;

struct HttpRequest {
  std::string method = "GET";
  std::string target;  // Path and query, percent-encoded.
  HttpHeaders headers;
  std::string body;
  std::optional<PeerIdentity> peer;  // Set by the server if the client presented a certificate, which was verified.
  std::string peer_certificate;      // That certificate, in DER form.
  std::function<bool()> is_client_connected;  // Set by the server.
};

struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  std::string body;
};

}  // namespace tidemark
