#include "deployment/inventory.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <regex>

#include "config/common_keys.h"
#include "config/config_file.h"
#include "io/network/address.h"

namespace tidemark::deployment {
namespace {

constexpr size_t kMaximumAddressBytes = 253;

bool is_ip_address(const std::string& address) {
  in6_addr parsed{};
  return inet_pton(AF_INET, address.c_str(), &parsed) == 1 || inet_pton(AF_INET6, address.c_str(), &parsed) == 1;
}

// etcd binds only to an IP address.
Result<std::string> convert_listen_address(const std::string& address) {
  if (is_ip_address(address)) return address;
  return make_error(ErrorCode::kInvalidArgument, "expected an IP address without a port, got {:?}", address);
}

bool is_within(const std::string& path, const std::filesystem::path& directory) {
  return (path + '/').starts_with((directory / "").native());
}

void read_data_directory(TableReader& table, std::string_view key, std::string& directory) {
  table.read_path(key, directory, kOptional);
  if (std::ranges::any_of(std::array{"/home", "/root", "/run/user", "/tmp", "/var/tmp"},
                          [&](const char* hidden_directory) { return is_within(directory, hidden_directory); })) {
    table.add_error(key,
                    "the appliance's systemd unit hides /home, /root, /run/user, /tmp and /var/tmp; choose another "
                    "directory, such as one below /srv");
  }
}

Result<std::string> convert_address(const std::string& address) {
  // RFC 1123, section 2.1: a DNS name is never all digits and dots.
  static const std::regex name_pattern("(?![0-9.]*$)[A-Za-z0-9][A-Za-z0-9._-]*");
  if (address.size() <= kMaximumAddressBytes && (is_ip_address(address) || std::regex_match(address, name_pattern)) &&
      !is_wildcard_address(format_endpoint(address, 1))) {
    return address;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "expected one machine's DNS name or IP address without a port, got {:?}", address);
}

void read_appliance(TableReader& table, const TextConverter& convert_name, Appliance& appliance) {
  table.read_text("name", appliance.name, kRequired, convert_name);
  read_site(table, appliance.site);
  table.read_text("address", appliance.address, kRequired, convert_address);
  appliance.wan_address = appliance.address;
  table.read_text("wan_address", appliance.wan_address, kOptional, convert_address);
  appliance.listen_address = appliance.address.contains(':') ? "::" : "0.0.0.0";
  table.read_text("listen_address", appliance.listen_address, kOptional, convert_listen_address);
  read_data_directory(table, "data_directory", appliance.data_directory);
  read_data_directory(table, "reverse_data_directory", appliance.reverse_data_directory);
  table.read_flag("etcd", appliance.is_etcd_member);
}

void read_host(TableReader& table, const TextConverter& convert_name, Host& host) {
  table.read_text("name", host.name, kRequired, convert_name);
  Site location = Site::kSource;
  read_site(table, location, kOptional);
  host.direction = location == Site::kSource ? Direction::kForward : Direction::kReverse;
  table.read_size("buffer_size", host.buffer_bytes, {kMinimumMemoryBytes, kMaximumMemoryBytes});
  read_volumes(table, host.volumes);
  for (const VolumeConfig& volume : host.volumes) {
    if (volume.state_path.starts_with("/dev/") && !volume.state_path.starts_with("/dev/shm/")) {
      table.add_error("volume", fmt::format("the device of volume={} needs a state_path outside /dev", volume.name));
    }
  }
}

void read_inventory(TableReader& reader, Inventory& inventory) {
  std::set<std::string> used_names;
  std::set<std::pair<Site, std::string>> used_addresses;
  const TextConverter convert_name = [&used_names](const std::string& name) -> Result<std::string> {
    RETURN_IF_ERROR(validate_name("machine or person", name));
    if (used_names.insert(name).second) return name;
    return make_error(ErrorCode::kInvalidArgument, "another machine or person is named {:?}", name);
  };
  reader.read_list("admins", inventory.admins, kRequired, convert_name);
  reader.read_list("viewers", inventory.viewers, kOptional, convert_name);
  reader.read_flag("archive", inventory.has_archive);
  reader.read_table_array("appliance", [&](TableReader& table) {
    Appliance& appliance = inventory.appliances.emplace_back();
    read_appliance(table, convert_name, appliance);
    if (!appliance.address.empty() && !used_addresses.emplace(appliance.site, appliance.address).second)
      table.add_error("address", "another appliance of this site has this address");
  });
  reader.read_table_array("host",
                          [&](TableReader& table) { read_host(table, convert_name, inventory.hosts.emplace_back()); });
  reader.read_table_array("operator", [&](TableReader& table) {
    GroupClient& person = inventory.operators.emplace_back();
    table.read_text("name", person.name, kRequired, convert_name);
    table.read_list("groups", person.groups, kRequired, [](const std::string& name) {
      return name == "*" ? Result<std::string>(name) : make_name_converter("group")(name);
    });
    if (std::ranges::count(person.groups, "*") != 0) person.groups.clear();
  });
  reader.read_table_array("attacher", [&](TableReader& table) {
    GroupClient& attacher = inventory.attachers.emplace_back();
    table.read_text("name", attacher.name, kRequired, convert_name);
    table.read_list("groups", attacher.groups, kRequired, make_name_converter("group"));
  });
  for (const Appliance& appliance : inventory.appliances) {
    if (!inventory.has_both_directions()) break;
    if (is_within(appliance.reverse_data_directory, appliance.data_directory) ||
        is_within(appliance.data_directory, appliance.reverse_data_directory)) {
      reader.add_error(
          "appliance",
          fmt::format(
              "the reverse_data_directory of {} overlaps data_directory; each direction needs its own directory",
              appliance.name));
    }
    const std::string name = appliance.name + get_name_suffix(Direction::kReverse);
    if (const auto converted = convert_name(name); !converted)
      reader.add_error("appliance", "the reverse direction's process needs a name: " + converted.error().message);
  }
  for (const Site site : {Site::kSource, Site::kRecovery}) {
    if (inventory.list_etcd_members(site).empty()) {
      reader.add_error("appliance", fmt::format("site={} has no appliance with etcd = true", get_site_name(site)));
    }
  }
}

}  // namespace

std::vector<std::string> Inventory::list_endpoints(Site site, std::string Appliance::* address, uint16_t port) const {
  std::vector<std::string> endpoints;
  for (const Appliance& appliance : appliances) {
    if (appliance.site == site) endpoints.push_back(format_endpoint(appliance.*address, port));
  }
  return endpoints;
}

std::vector<Appliance> Inventory::list_etcd_members(Site site) const {
  std::vector<Appliance> members = appliances;
  std::erase_if(members, [site](const Appliance& entry) { return entry.site != site || !entry.is_etcd_member; });
  return members;
}

bool Inventory::has_both_directions() const {
  return std::ranges::count(hosts, Direction::kReverse, &Host::direction) != 0;
}

std::string format_endpoint(const std::string& address, uint16_t port) {
  return address.contains(':') ? fmt::format("[{}]:{}", address, port) : fmt::format("{}:{}", address, port);
}

Result<Inventory> load_inventory(const std::string& path) {
  Inventory inventory;
  RETURN_IF_ERROR(TableReader::read_file(path, [&](TableReader& reader) { read_inventory(reader, inventory); }));
  return inventory;
}

}  // namespace tidemark::deployment
