#include "api/access_control.h"

#include <fmt/ranges.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <array>

namespace tidemark {
namespace {

std::string get_header(const HttpRequest& request, const std::string& name) {
  const auto header = request.headers.find(name);
  return header == request.headers.end() ? "" : header->second;
}

std::string generate_secret() {
  std::array<uint8_t, 24> bytes{};
  TIDEMARK_CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1, "the system's random generator failed");
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

std::string compute_digest(const std::string& secret) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(to_bytes(secret).data(), secret.size(), digest.data());
  return std::string(to_text(digest));
}

}  // namespace

AccessControl::AccessControl(Runtime& runtime, const std::string& appliance_name, TrustPredicate is_trusted)
    : runtime_(runtime), cookie_name_("__Host-tidemark-" + appliance_name), is_trusted_(std::move(is_trusted)) {}

std::optional<PeerIdentity> AccessControl::authenticate_request(const HttpRequest& request) const {
  if (std::optional<PeerIdentity> identity = request.peer) {
    // The O fields of the other roles are not groups.
    if (identity->role != Role::kAttacher && identity->role != Role::kOperator) identity->groups.clear();
    return identity;
  }
  const Grant* session = find_grant(sessions_, get_session_secret(request));
  return session == nullptr ? std::nullopt : std::optional(session->identity);
}

bool AccessControl::may_use_api(const HttpRequest& request) const {
  if (request.peer) return true;
  const Grant* session = find_grant(sessions_, get_session_secret(request));
  return session != nullptr && session->key_digest == compute_digest(get_header(request, kSessionKeyHeader));
}

std::string AccessControl::create_login_token(PeerIdentity identity, std::string certificate) {
  return add_grant(logins_, {std::move(identity), std::move(certificate)}, kLoginLifetime);
}

std::optional<AccessControl::NewSession> AccessControl::start_session(const std::string& login_token) {
  const Grant* login = find_grant(logins_, login_token);
  if (login == nullptr) return std::nullopt;
  const std::string key = generate_secret();
  Grant session = *login;
  session.key_digest = compute_digest(key);
  const std::string secret = add_grant(sessions_, std::move(session), kSessionLifetime);
  logins_.erase(compute_digest(login_token));
  return NewSession{format_cookie(secret, kSessionLifetime), key};
}

std::string AccessControl::end_session(const HttpRequest& request) {
  sessions_.erase(compute_digest(get_session_secret(request)));
  return format_cookie("", 0s);
}

std::string AccessControl::add_grant(GrantTable& table, Grant grant, Duration lifetime) {
  size_t grant_count = 0;
  auto oldest = table.end();
  for (auto entry = table.begin(); entry != table.end(); ++entry) {
    if (entry->second.identity.role != grant.identity.role) continue;
    if (grant_count++ == 0 || entry->second.expiry_time < oldest->second.expiry_time) oldest = entry;
  }
  if (grant_count >= kMaximumGrantCount) table.erase(oldest);
  std::string secret = generate_secret();
  grant.expiry_time = runtime_.get_monotonic_time() + lifetime;
  table[compute_digest(secret)] = std::move(grant);
  return secret;
}

const AccessControl::Grant* AccessControl::find_grant(const GrantTable& table, const std::string& secret) const {
  const auto entry = table.find(compute_digest(secret));
  if (entry == table.end() || entry->second.expiry_time <= runtime_.get_monotonic_time()) return nullptr;
  return is_trusted_(entry->second.certificate) ? &entry->second : nullptr;
}

std::string AccessControl::get_session_secret(const HttpRequest& request) const {
  const std::string cookies = "; " + get_header(request, "cookie");
  const std::string prefix = fmt::format("; {}=", cookie_name_);
  const size_t prefix_offset = cookies.find(prefix);
  if (prefix_offset == std::string::npos) return "";
  const size_t start = prefix_offset + prefix.size();
  return cookies.substr(start, cookies.find(';', start) - start);
}

std::string AccessControl::format_cookie(const std::string& secret, Duration lifetime) const {
  return fmt::format("{}={}; Max-Age={}; Path=/; Secure; HttpOnly; SameSite=Lax", cookie_name_, secret, lifetime / 1s);
}

Status check_request_origin(const HttpRequest& request) {
  // Browsers send Origin with every request other than GET. Programs, which have a certificate, need not.
  const bool is_from_program = request.peer && !request.headers.contains("origin");
  if (request.method == "GET" || is_from_program || get_header(request, "origin") == get_server_origin(request)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "the Origin header must be {}", get_server_origin(request));
}

std::string get_server_origin(const HttpRequest& request) { return "https://" + get_header(request, "host"); }

}  // namespace tidemark
