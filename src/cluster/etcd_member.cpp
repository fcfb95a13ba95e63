#include "cluster/etcd_member.h"

#include <sys/stat.h>

#include <algorithm>
#include <random>
#include <thread>

#include "base/log.h"
#include "certificates/authority.h"
#include "cluster/process.h"
#include "io/http/http_client.h"
#include "io/system/child_process.h"

namespace tidemark::cluster {
namespace {

using Json = nlohmann::json;

constexpr Duration kEtcdMemberRequestTimeout = 3s;
constexpr Duration kRetryDelay = 500ms;

// Stored in the member's configuration file.
struct MemberState {
  std::string cluster_token;
  std::string initial_cluster_state = "new";
  std::string marker_identity;  // Empty until the first start.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberState, cluster_token, initial_cluster_state, marker_identity)

enum class DataCondition : uint8_t { kTrusted, kReplaced, kEmpty };

Path get_marker_path(const Layout& layout, const Node& member) { return layout.get_data_directory(member) / "marker"; }
Path get_store_directory(const Layout& layout, const Node& member) {
  return layout.get_data_directory(member) / "etcd";
}
std::string format_url(const std::string& address) { return "https://" + address; }

std::string read_marker_identity(const Path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return "missing";
  return fmt::format("{}:{}.{}", status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

Result<DataCondition> get_data_condition(const Layout& layout, const Node& member) {
  ASSIGN_OR_RETURN(const auto state, read_json_file<MemberState>(layout.get_config_path(member)));
  if (state.marker_identity.empty() || state.marker_identity == read_marker_identity(get_marker_path(layout, member))) {
    return DataCondition::kTrusted;
  }
  return is_existing_path(get_store_directory(layout, member)) ? DataCondition::kReplaced : DataCondition::kEmpty;
}

// Marks the current content of the data directory as the member's own.
Result<MemberState> renew_marker(const Layout& layout, const Node& member, bool has_rejoined) {
  ASSIGN_OR_RETURN(auto state, read_json_file<MemberState>(layout.get_config_path(member)));
  RETURN_IF_ERROR(create_private_directory(layout.get_data_directory(member)));
  RETURN_IF_ERROR(write_text_file(get_marker_path(layout, member), ""));
  state.marker_identity = read_marker_identity(get_marker_path(layout, member));
  if (has_rejoined) state.initial_cluster_state = "existing";
  RETURN_IF_ERROR(write_json_file(layout.get_config_path(member), state));
  return state;
}

// Handles the cases in which no member of `site` is left to join.
Status recover_site(const Layout& layout, Site site) {
  std::vector<Node> replaced_members;
  for (const Node& member : layout.select_nodes(NodeRole::kEtcd, site)) {
    ASSIGN_OR_RETURN(const DataCondition condition, get_data_condition(layout, member));
    if (condition == DataCondition::kTrusted) return {};
    if (condition == DataCondition::kReplaced) replaced_members.push_back(member);
  }
  if (replaced_members.empty()) return initialize_etcd_site(layout, site);
  if (replaced_members.size() == 1) return {};
  for (const Node& member : replaced_members) RETURN_IF_ERROR(renew_marker(layout, member, /*has_rejoined=*/false));
  return {};
}

// Calls the JSON gateway of `server`.
Result<Json> call_etcd(const Layout& layout, const Node& server, const std::string& target, const Json& request) {
  ASSIGN_OR_RETURN(const auto runtime,
                   SystemRuntime::create(get_certificate_paths(layout.get_credentials_directory(), server.name)));
  HttpClient client(*runtime, server.api_address, ServerVerification::kHostName);
  ASSIGN_OR_RETURN(const HttpResponse response,
                   runtime->run_until_complete(run_with_timeout(
                       *runtime, kEtcdMemberRequestTimeout,
                       client.send_request({.method = "POST", .target = target, .body = request.dump()}))));
  Json result = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (response.status != 200 || !result.is_object()) {
    return make_error(ErrorCode::kUnavailable, "{} answered {} with: {}", server.name, target, response.body);
  }
  return result;
}

// Gives `member` a new identity in the cluster, through `server`.
Status replace_membership(const Layout& layout, const Node& member, const Node& server) {
  RETURN_IF_ERROR(check_etcd_member(layout, server));  // The member list is a local read.
  const Json peer_urls = Json::array({format_url(member.peer_address)});
  ASSIGN_OR_RETURN(const Json list, call_etcd(layout, server, "/v3/cluster/member/list", Json::object()));
  for (const Json& entry : list.value("members", Json::array())) {
    if (entry.value("peerURLs", Json()) != peer_urls) continue;
    RETURN_IF_ERROR(call_etcd(layout, server, "/v3/cluster/member/remove", {{"ID", entry.value("ID", "")}}));
  }
  RETURN_IF_ERROR(call_etcd(layout, server, "/v3/cluster/member/add", {{"peerURLs", peer_urls}}));
  return {};
}

// Returns kUnavailable while the member has to wait for the others.
Result<MemberState> prepare_member(const Layout& layout, const Node& member) {
  ASSIGN_OR_RETURN(FileDescriptor lock,
                   lock_file(layout.get_run_path(fmt::format("{}-etcd.lock", get_site_name(member.site)))));
  RETURN_IF_ERROR(recover_site(layout, member.site));
  ASSIGN_OR_RETURN(const DataCondition condition, get_data_condition(layout, member));
  if (condition == DataCondition::kTrusted) return renew_marker(layout, member, /*has_rejoined=*/false);
  lock = FileDescriptor();  // The other members need it in order to start.
  std::vector<std::string> failures;
  for (const Node& server : layout.select_nodes(NodeRole::kEtcd, member.site)) {
    if (server.name == member.name) continue;
    if (const Status status = replace_membership(layout, member, server); !status) {
      failures.push_back(status.error().message);
      continue;
    }
    spdlog::info("etcd_member_replaced member={} through={}", member.name, server.name);
    RETURN_IF_ERROR(remove_tree(get_store_directory(layout, member)));
    return renew_marker(layout, member, /*has_rejoined=*/true);
  }
  return make_error(ErrorCode::kUnavailable, "its data was replaced, so the other two members must run: {}",
                    fmt::join(failures, "; "));
}

Command create_etcd_command(const Layout& layout, const Node& member, const MemberState& state) {
  std::vector<std::string> peers;
  for (const Node& peer : layout.select_nodes(NodeRole::kEtcd, member.site)) {
    peers.push_back(peer.name + "=" + format_url(peer.peer_address));
  }
  Command command = {"etcd",
                     "--name=" + member.name,
                     "--data-dir=" + get_store_directory(layout, member).native(),
                     "--listen-client-urls=" + format_url(member.api_address),
                     "--advertise-client-urls=" + format_url(member.api_address),
                     "--listen-peer-urls=" + format_url(member.peer_address),
                     "--initial-advertise-peer-urls=" + format_url(member.peer_address),
                     fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
                     "--initial-cluster-token=" + state.cluster_token,
                     "--initial-cluster-state=" + state.initial_cluster_state,
                     "--auto-compaction-mode=periodic",
                     "--auto-compaction-retention=5m",
                     "--snapshot-count=10000",
                     "--pre-vote",  // A member that resumes after a suspension does not depose the leader.
                     "--strict-reconfig-check=false",  // It refuses changes for 5 s after any reconnection.
                     "--logger=zap"};
  const TlsFiles tls = get_certificate_paths(layout.get_credentials_directory(), member.name);
  const TlsFiles authority = get_certificate_paths(layout.get_credentials_directory(), kEtcdAuthorityName);
  for (const std::string prefix : {"--", "--peer-"}) {
    command.insert(command.end(),
                   {prefix + "client-cert-auth", prefix + "trusted-ca-file=" + authority.certificate_path,
                    prefix + "cert-file=" + tls.certificate_path, prefix + "key-file=" + tls.key_path});
  }
  return command;
}

}  // namespace

Status initialize_etcd_site(const Layout& layout, Site site) {
  const MemberState state{.cluster_token = fmt::format("{}-{:08x}", get_site_name(site), std::random_device()())};
  for (const Node& member : layout.select_nodes(NodeRole::kEtcd, site)) {
    RETURN_IF_ERROR(write_json_file(layout.get_config_path(member), state));
  }
  return {};
}

Status run_etcd_member(const Layout& layout, const Node& member) {
  Result<MemberState> state;
  std::string logged_reason;
  while (has_error_code(state = prepare_member(layout, member), ErrorCode::kUnavailable)) {
    if (std::exchange(logged_reason, state.error().message) != state.error().message) {
      spdlog::warn("etcd_member_waiting member={} reason=\"{}\"", member.name, logged_reason);
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
  RETURN_IF_ERROR(state);
  // With one scheduler thread per core, the six members waste CPU on a large machine.
  setenv("GOMAXPROCS", "2", /*overwrite=*/0);
  return std::unexpected(execute_command(create_etcd_command(layout, member, *state)));
}

Status check_etcd_member(const Layout& layout, const Node& member) {
  RETURN_IF_ERROR(call_etcd(layout, member, "/v3/kv/range", {{"key", "AA=="}}));  // Any key, in base64.
  return {};
}

}  // namespace tidemark::cluster
