#include "cli/device_selection.h"

#include <random>

#include "cli/admin_connection.h"
#include "config/config_file.h"
#include "control/store/keys.h"
#include "io/files/local_files.h"
#include "io/network/address.h"

namespace tidemark::cli {
namespace {

using attach::DeviceSpec;
using DeviceSpecs = std::vector<DeviceSpec>;

Result<SplitterConfig> read_splitter_config(const Arguments& arguments) {
  ASSIGN_OR_RETURN(SplitterConfig config, load_splitter_config(arguments.get_text("--splitter-config")));
  if (is_local_address(config.nbd_address)) return config;
  return make_error(ErrorCode::kFailedPrecondition,
                    "the splitter's nbd_address={} requires TLS, which the kernel lacks; configure a unix: address",
                    config.nbd_address);
}

DeviceSpec describe_local_volume(const SplitterConfig& config, const std::string& name) {
  return {.name = name, .export_name = name, .addresses = {config.nbd_address}};
}

Result<DeviceSpecs> list_local_volumes(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const SplitterConfig config, read_splitter_config(arguments));
  DeviceSpecs specs;
  for (const VolumeConfig& volume : config.volumes) specs.push_back(describe_local_volume(config, volume.name));
  return specs;
}

bool is_alive(const Json& appliance) { return appliance.at("alive") == true; }

class GroupVolumeLister {
 public:
  GroupVolumeLister(const Arguments& arguments, AdminClient& client, TlsFiles tls)
      : arguments_(arguments), client_(client), tls_(std::move(tls)) {}

  Result<DeviceSpecs> list_volumes() {
    ASSIGN_OR_RETURN(const std::set<std::string> groups, list_groups());
    for (const std::string& group : groups)
      RETURN_IF_ERROR(arguments_.is_given("--image") ? add_image_volumes(group) : add_group_volumes(group));
    return specs_;
  }

 private:
  Result<std::set<std::string>> list_groups() {
    const std::vector<std::string> given_groups = arguments_.get_list("--group");
    if (!given_groups.empty()) return std::set(given_groups.begin(), given_groups.end());
    ASSIGN_OR_RETURN(const PeerIdentity identity, client_.get_runtime().get_credentials().get_identity());
    if (identity.role == Role::kAttacher) return identity.groups;
    ASSIGN_OR_RETURN(const Json result, client_.execute_blocking("group.list", {}));
    std::set<std::string> groups;
    for (const Json& group : result.at("groups")) groups.insert(group.at("group").get<std::string>());
    return groups;
  }

  // `owner` is a status or an image. The appliances with its direction's journal serve its volumes.
  Status load_appliances(const Json& owner) {
    const std::string direction = owner.value("direction", "forward");
    if (std::exchange(loaded_direction_, direction) == direction) return {};
    ASSIGN_OR_RETURN(
        const Json result,
        client_.execute_blocking("appliance.list", {{"site", direction == "forward" ? "recovery" : "source"}}));
    appliances_ = result.at("appliances").get<std::vector<Json>>();
    std::erase_if(appliances_, [&](const Json& entry) { return entry.value("direction", "forward") != direction; });
    std::ranges::partition(appliances_, is_alive);
    return {};
  }

  // A certificate can name a group that does not exist.
  Result<Json> query_group(const std::string& operation, const Json& operation_arguments) {
    Result<Json> result = client_.execute_blocking(operation, operation_arguments);
    return has_error_code(result, ErrorCode::kNotFound) && !arguments_.is_given("--group") ? Json::object() : result;
  }

  Status add_image_volumes(const std::string& group) {
    const std::string image_id = arguments_.get_text("--image");
    ASSIGN_OR_RETURN(const Json result, query_group("image.list", {{"group", group}}));
    for (const Json& image : result.value("images", Json::array())) {
      if (image.at("image") != image_id) continue;
      RETURN_IF_ERROR(load_appliances(image));
      for (const Json& volume : image.value("volumes", Json::array()))
        add_remote_volume(group, volume, get_image_export_name(image_id, volume.at("name")));
    }
    return {};
  }

  Status add_group_volumes(const std::string& group) {
    ASSIGN_OR_RETURN(const Json status, query_group("group.status", {{"group", group}}));
    if (!status.contains("volumes")) return arguments_.is_given("--group") ? add_production_volumes(group) : Status();
    RETURN_IF_ERROR(load_appliances(status));
    for (const Json& volume : status.at("volumes"))
      add_remote_volume(group, volume, get_failover_export_name(group, volume.at("name")));
    return {};
  }

  Status add_production_volumes(const std::string& group) {
    if (!is_existing_path(arguments_.get_text("--splitter-config"))) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "group={} is not failed over, and this machine has no splitter; run `tidemark failover`, or pass --image",
          group);
    }
    ASSIGN_OR_RETURN(const SplitterConfig config, read_splitter_config(arguments_));
    ASSIGN_OR_RETURN(const Json result, client_.execute_blocking("host.list", {}));
    for (const Json& host : result.at("hosts")) {
      if (host.at("name") != config.name || !is_selected_host(config.name)) continue;
      for (const Json& volume : host.at("volumes")) {
        if (volume.value("group", Json()) == group) specs_.push_back(describe_local_volume(config, volume.at("name")));
      }
    }
    return {};
  }

  // Every appliance serves every export, and the primary does so without a further hop.
  void add_remote_volume(const std::string& group, const Json& volume, std::string export_name) {
    if (!is_selected_host(volume.at("host"))) return;
    DeviceSpec spec{.name = volume.at("name"),
                    .export_name = std::move(export_name),
                    .is_proxied = true,
                    .is_test_image = arguments_.is_given("--image"),
                    .tls = tls_,
                    .group = group,
                    .sector_bytes = volume.value("sector_bytes", kDefaultSectorBytes)};
    for (const Json& appliance : appliances_) {
      const bool is_primary = appliance.at("name") == volume.at("appliance");
      spec.addresses.insert(is_primary ? spec.addresses.begin() : spec.addresses.end(),
                            appliance.at("nbd_address").get<std::string>());
    }
    specs_.push_back(std::move(spec));
    // The devices of a failed appliance must not all move to the same one.
    const auto dead_appliances = std::ranges::partition(appliances_, is_alive);
    std::ranges::shuffle(appliances_.begin(), dead_appliances.begin(), random_);
  }

  bool is_selected_host(const std::string& host) const {
    return !arguments_.is_given("--host") || arguments_.get_text("--host") == host;
  }

  const Arguments& arguments_;
  AdminClient& client_;
  const TlsFiles tls_;
  std::vector<Json> appliances_;  // The live ones first.
  std::string loaded_direction_;
  DeviceSpecs specs_;
  std::mt19937_64 random_{client_.get_runtime().generate_random()};
};

Result<DeviceSpecs> list_candidate_volumes(const Arguments& arguments) {
  if (arguments.is_given("--group") || arguments.is_given("--image") || arguments.is_given("--host")) {
    ASSIGN_OR_RETURN(const ClientConfig config, read_client_config(arguments));
    ASSIGN_OR_RETURN(const auto client, AdminClient::create(config));
    return GroupVolumeLister(arguments, *client, config.tls).list_volumes();
  }
  if (arguments.is_given("VOLUME") != arguments.is_given("--all")) return list_local_volumes(arguments);
  return make_error(ErrorCode::kInvalidArgument, "name the volumes, or pass one of --all, --group, --host and --image");
}

}  // namespace

Result<DeviceSpecs> select_devices(const Arguments& arguments) {
  ASSIGN_OR_RETURN(DeviceSpecs specs, list_candidate_volumes(arguments));
  const std::vector<std::string> volumes = arguments.get_list("VOLUME");
  std::erase_if(
      specs, [&](const DeviceSpec& spec) { return !volumes.empty() && std::ranges::count(volumes, spec.name) == 0; });
  std::set<std::string> selected_volumes;
  for (DeviceSpec& spec : specs) {
    if (!selected_volumes.insert(spec.name).second) {
      return make_error(ErrorCode::kInvalidArgument,
                        "several groups have volume={}; attach each with --group and its own --prefix", spec.name);
    }
    spec.name = arguments.get_text("--prefix") + spec.name;
  }
  for (const std::string& volume : volumes) {
    if (!selected_volumes.contains(volume))
      return make_error(ErrorCode::kNotFound, "the selected splitter, groups or image have no volume={}", volume);
  }
  if (!specs.empty()) return specs;
  return make_error(ErrorCode::kNotFound, "no volume matches; see `tidemark group status` and `tidemark image list`");
}

}  // namespace tidemark::cli
