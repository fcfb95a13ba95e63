#include "deployment/etcd_settings.h"

namespace tidemark::deployment {
namespace {

constexpr uint16_t kEtcdPeerPort = 2380;

std::string format_url(const std::string& address, uint16_t port) {
  return "https://" + format_endpoint(address, port);
}

}  // namespace

std::string format_etcd_settings(const Appliance& member, const std::vector<Appliance>& members, bool is_joining) {
  std::vector<std::string> peers;
  peers.reserve(members.size());
  for (const Appliance& peer : members) peers.push_back(peer.name + "=" + format_url(peer.address, kEtcdPeerPort));
  std::string text;
  const auto add_setting = [&text](std::string_view name, std::string_view value) {
    text += fmt::format("ETCD_{}={}\n", name, value);
  };
  add_setting("NAME", member.name);
  // Debian starts an instance on its default directory when the package is installed.
  add_setting("DATA_DIR", "/var/lib/etcd/tidemark");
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
