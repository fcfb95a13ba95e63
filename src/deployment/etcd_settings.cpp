#include "deployment/etcd_settings.h"

#include <boost/algorithm/string/replace.hpp>
#include <ranges>
#include <regex>
#include <set>

namespace tidemark::deployment {
namespace {

constexpr uint16_t kEtcdPeerPort = 2380;

std::string format_url(const std::string& address, uint16_t port) {
  return "https://" + format_endpoint(address, port);
}

std::set<std::string> list_peers(const std::vector<Appliance>& members) {
  std::set<std::string> peers;
  for (const Appliance& peer : members) peers.insert(peer.name + "=" + format_url(peer.address, kEtcdPeerPort));
  return peers;
}

}  // namespace

std::string prevent_outdated_bootstrap(std::string settings, const std::vector<Appliance>& members) {
  constexpr std::string_view kPrefix = "ETCD_INITIAL_CLUSTER=";
  std::set<std::string> initial_peers;
  for (const auto characters : std::views::split(settings, '\n')) {
    const std::string_view line(characters);
    if (!line.starts_with(kPrefix)) continue;
    for (const auto peer : std::views::split(line.substr(kPrefix.size()), ','))
      initial_peers.emplace(peer.begin(), peer.end());
  }
  if (initial_peers != list_peers(members))
    boost::replace_first(settings, "CLUSTER_STATE=new", "CLUSTER_STATE=existing");
  return settings;
}

std::string update_listen_urls(std::string settings, const Appliance& member) {
  for (const auto& [name, port] : {std::pair("PEER", kEtcdPeerPort), std::pair("CLIENT", kEtcdClientPort)}) {
    const std::string key = fmt::format("ETCD_LISTEN_{}_URLS=", name);
    const std::string line = key + format_url(member.listen_address, port);
    const std::regex pattern(key + ".*");
    settings = std::regex_replace(settings, pattern, line);
  }
  return settings;
}

std::string format_etcd_settings(const Appliance& member, const std::vector<Appliance>& members, bool is_joining,
                                 const std::string& cluster_token) {
  const std::set<std::string> peers = list_peers(members);
  std::string text;
  const auto add_setting = [&text](std::string_view name, std::string_view value) {
    text += fmt::format("ETCD_{}={}\n", name, value);
  };
  add_setting("NAME", member.name);
  // Debian starts an instance on its default directory when the package is installed.
  add_setting("DATA_DIR", "/var/lib/etcd/" + (cluster_token.empty() ? "tidemark" : cluster_token));
  if (!cluster_token.empty()) add_setting("INITIAL_CLUSTER_TOKEN", cluster_token);
  add_setting("INITIAL_CLUSTER", fmt::to_string(fmt::join(peers, ",")));
  add_setting("INITIAL_CLUSTER_STATE", is_joining ? "existing" : "new");
  add_setting("INITIAL_ADVERTISE_PEER_URLS", format_url(member.address, kEtcdPeerPort));
  add_setting("ADVERTISE_CLIENT_URLS", format_url(member.address, kEtcdClientPort));
  add_setting("LISTEN_PEER_URLS", format_url(member.listen_address, kEtcdPeerPort));
  add_setting("LISTEN_CLIENT_URLS", format_url(member.listen_address, kEtcdClientPort));
  for (const std::string prefix : {"", "PEER_"}) {
    add_setting(prefix + "CLIENT_CERT_AUTH", "true");
    add_setting(prefix + "TRUSTED_CA_FILE", "/etc/etcd/tls/etcd-authority.crt");
    add_setting(prefix + "CERT_FILE", fmt::format("/etc/etcd/tls/{}.crt", member.name));
    add_setting(prefix + "KEY_FILE", fmt::format("/etc/etcd/tls/{}.key", member.name));
  }
  // Without compaction, etcd fills its quota and stops accepting writes.
  add_setting("AUTO_COMPACTION_MODE", "periodic");
  add_setting("AUTO_COMPACTION_RETENTION", "5m");
  add_setting("PRE_VOTE", "true");
  return text;
}

std::string format_member_add_command(const Appliance& member, const Appliance& existing_member) {
  return fmt::format(
      "etcdctl --endpoints {0} --cacert /etc/etcd/tls/etcd-authority.crt --cert /etc/etcd/tls/{1}.crt --key "
      "/etc/etcd/tls/{1}.key member add {2} --peer-urls {3}",
      format_url(existing_member.address, kEtcdClientPort), existing_member.name, member.name,
      format_url(member.address, kEtcdPeerPort));
}

}  // namespace tidemark::deployment
