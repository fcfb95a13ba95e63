// The list of a deployment's machines and people. docs/deployment.md describes its TOML form.
#pragma once

#include "base/result.h"
#include "config/node_config.h"

namespace tidemark::deployment {

struct Appliance {
  std::string name;
  Site site = Site::kSource;
  std::string address;         // A DNS name or an IP address, without a port.
  std::string wan_address;     // Defaults to `address`.
  std::string listen_address;  // Defaults to every interface.
  std::string data_directory = "/var/lib/tidemark/appliance";
  bool is_etcd_member = false;
  std::string reverse_data_directory = "/var/lib/tidemark/appliance-reverse";
};

struct Host {
  std::string name;
  std::vector<VolumeConfig> volumes;
  uint64_t buffer_bytes = SplitterConfig().buffer_bytes;
  Direction direction = Direction::kForward;  // kReverse for a host at the recovery site.
};

// The holder of a certificate that names groups.
struct GroupClient {
  std::string name;
  std::vector<std::string> groups;
};

struct Inventory {
  // Returns ADDRESS:PORT for each appliance of `site`, from the given one of its addresses.
  std::vector<std::string> list_endpoints(Site site, std::string Appliance::* address, uint16_t port) const;
  std::vector<Appliance> list_etcd_members(Site site) const;
  // If so, every appliance machine runs one process per direction.
  bool has_both_directions() const;

  std::vector<Appliance> appliances;
  std::vector<Host> hosts;
  std::vector<GroupClient> attachers;  // Machines that attach failed-over volumes and test images.
  std::vector<GroupClient> operators;
  std::vector<std::string> admins;
  std::vector<std::string> viewers;
  bool has_archive = false;
};

std::string format_endpoint(const std::string& address, uint16_t port);

// An error in the content is kInvalidArgument, and names the file, line and key.
Result<Inventory> load_inventory(const std::string& path);

}  // namespace tidemark::deployment
