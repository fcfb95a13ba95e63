// Decides who sent an HTTP request. Use it on the runtime's thread only.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "io/execution/runtime.h"
#include "io/http/http_message.h"

namespace tidemark {

inline constexpr const char* kSessionKeyHeader = "tidemark-session-key";

// A caller is identified by a client certificate or, in a browser, by a session. A certificate holder creates a
// single-use login token, which a browser exchanges for a session. Both are kept only in this process's memory.
//
// A browser sends a cookie to every port of a host. So the session's cookie opens only the dashboard's files, and the
// API also needs the session's key, which the page keeps in the storage of its own origin.
class AccessControl {
 public:
  static constexpr Duration kLoginLifetime = 1h;
  static constexpr Duration kSessionLifetime = 12h;
  // Per role, for tokens and for sessions. A further one replaces the oldest.
  static constexpr size_t kMaximumGrantCount = 256;

  // Takes a certificate in DER form. A token or session ends once the certificate that created it is not trusted.
  using TrustPredicate = std::function<bool(const std::string& certificate)>;

  // Cookies ignore ports, so `appliance_name` separates the sessions of appliances on one machine.
  AccessControl(Runtime& runtime, const std::string& appliance_name, TrustPredicate is_trusted);

  // Returns nullopt if the request has neither a certificate nor a current session.
  std::optional<PeerIdentity> authenticate_request(const HttpRequest& request) const;
  // Whether the request has a certificate, or the key of its cookie's session.
  bool may_use_api(const HttpRequest& request) const;

  struct NewSession {
    std::string cookie_header;
    std::string key;
  };

  std::string create_login_token(PeerIdentity identity, std::string certificate);
  // An unknown, used or expired `login_token` gives nullopt.
  std::optional<NewSession> start_session(const std::string& login_token);
  // Returns the value of a Set-Cookie header.
  std::string end_session(const HttpRequest& request);

 private:
  struct Grant {
    PeerIdentity identity;
    std::string certificate;
    MonotonicTime expiry_time;
    std::string key_digest;  // Of a session.
  };
  // Keyed by the SHA-256 digest of the secret, so that the time of a lookup reveals nothing about a secret.
  using GrantTable = std::map<std::string, Grant>;

  std::string add_grant(GrantTable& table, Grant grant, Duration lifetime);
  const Grant* find_grant(const GrantTable& table, const std::string& secret) const;
  std::string get_session_secret(const HttpRequest& request) const;
  std::string format_cookie(const std::string& secret, Duration lifetime) const;

  Runtime& runtime_;
  std::string cookie_name_;
  TrustPredicate is_trusted_;
  GrantTable logins_;
  GrantTable sessions_;
};

// Refuses a request other than GET that a browser may have sent for another site (cross-site request forgery).
Status check_request_origin(const HttpRequest& request);

// Returns "https://" and the Host header.
std::string get_server_origin(const HttpRequest& request);

}  // namespace tidemark
