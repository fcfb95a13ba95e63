#include "cli/device_commands.h"

#include <csignal>
#include <thread>

#include "attach/block_layers.h"
#include "attach/btrfs_conflicts.h"
#include "attach/control_socket.h"
#include "base/release.h"
#include "cli/admin_connection.h"
#include "cli/device_selection.h"
#include "cli/system_service.h"
#include "cli/table.h"
#include "config/backing_device.h"
#include "config/config_file.h"
#include "io/files/json_file.h"

namespace tidemark::cli {
namespace {

constexpr const char* kControlAddress = "unix:/run/tidemark-attach/control.sock";
constexpr const char* kStateDirectory = "/var/lib/tidemark-attach";
constexpr const char* kLinkDirectory = "/dev/tidemark";
constexpr Duration kLinkTimeout = 60s;
constexpr Duration kLinkPollInterval = 50ms;

Parameter create_splitter_config_parameter() {
  return {"--splitter-config", ValueType::kPath, "The local splitter's configuration", "/etc/tidemark/splitter.toml",
          "FILE"};
}

Result<Json> send_request(attach::ControlRequest request) {
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(std::nullopt));
  return runtime->run_until_complete(attach::send_control_request(*runtime, kControlAddress, std::move(request)));
}

// udev creates the links asynchronously.
void wait_for_links(Json& devices) {
  auto deadline = std::chrono::steady_clock::now() + kLinkTimeout;
  for (Json& device : devices) {
    if (!device.contains("device")) continue;
    const Path link = Path(kLinkDirectory) / device.at("name").get<std::string>();
    const auto is_current = [&] {
      std::error_code error;
      return device.at("device") == std::filesystem::canonical(link, error).native();
    };
    while (!is_current() && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(kLinkPollInterval);
    if (is_current()) {
      device["path"] = link;
      deadline = std::chrono::steady_clock::now() + kLinkTimeout;
    } else {
      device.update({{"state", "failed"}, {"reason", "it is attached, but udev has not created " + link.native()}});
    }
  }
}

// Returns the file systems whose copies are on production and an image, or on several images, without the devices that
// are detached or invalidated.
Result<std::vector<attach::BtrfsCopies>> list_btrfs_conflicts() {
  std::vector<attach::BtrfsCopies> conflicts;
  Json states;  // Null until needed, so that a machine without images does not depend on the supervisor.
  const auto is_connected = [&states](const std::string& name) {
    if (states.is_null()) states = send_request({}).value_or(Json::array());
    return std::ranges::any_of(
        states, [&name](const Json& device) { return device.at("name") == name && device.at("state") == "connected"; });
  };
  ASSIGN_OR_RETURN(auto file_systems, attach::list_btrfs_copies(is_connected));
  for (attach::BtrfsCopies& copies : file_systems) {
    ASSIGN_OR_RETURN(const Json devices, send_request({}));
    const std::set<std::string> names = std::exchange(copies.image_names, {});
    std::set<Path> export_prefixes;  // "image/IMAGE"
    for (const Json& device : devices) {
      const std::string name = device.at("name");
      if (!names.contains(name) || device.at("state") == "invalidated") continue;
      copies.image_names.insert(name);
      export_prefixes.insert(Path(device.at("export").get<std::string>()).parent_path());
    }
    if (export_prefixes.size() > (copies.has_production_member ? 0U : 1U)) conflicts.push_back(std::move(copies));
  }
  return conflicts;
}

std::string describe_btrfs_conflict(const attach::BtrfsCopies& conflict, bool is_for_image) {
  std::set<std::string> names = conflict.image_names;
  names.insert(conflict.volume_names.begin(), conflict.volume_names.end());
  const char* const image_remedy = conflict.has_production_member
                                       ? "detach the production volumes first, or use another machine"
                                       : "detach the other image first, or use another machine";
  return fmt::format(
      "Linux would mix the members of a btrfs with those of its test image (devices={}); {}", fmt::join(names, ","),
      is_for_image ? image_remedy : "before you mount it, detach the image, and detach and attach these volumes");
}

// `devices` are the states of `specs`, in their order.
Status refuse_btrfs_conflicts(const std::vector<attach::DeviceSpec>& specs, Json& devices) {
  attach::wait_for_partition_probes();
  ASSIGN_OR_RETURN(const auto conflicts, list_btrfs_conflicts());
  attach::ControlRequest request;
  for (size_t index = 0; index < specs.size(); ++index) {
    const attach::DeviceSpec& spec = specs[index];
    const auto conflict = std::ranges::find_if(conflicts, [&spec](const attach::BtrfsCopies& copies) {
      return (spec.is_test_image ? copies.image_names : copies.volume_names).contains(spec.name);
    });
    if (conflict == conflicts.end()) continue;
    if (spec.is_test_image) request.names_to_detach.push_back(spec.name);
    const std::string reason = describe_btrfs_conflict(*conflict, spec.is_test_image);
    devices.at(index) = {{"name", spec.name}, {"state", "failed"}, {"reason", reason}};
  }
  if (!request.names_to_detach.empty()) RETURN_IF_ERROR(send_request(std::move(request)));
  return {};
}

Result<Output> run_guard_btrfs_member(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto conflicts, list_btrfs_conflicts());
  const std::set<std::string> lower_names = attach::list_lower_images(arguments.get_text("DEVICE"));
  for (const attach::BtrfsCopies& conflict : conflicts) {
    attach::ControlRequest request{
        .detach_options = {.is_forced = true,
                           .invalidation_reason = describe_btrfs_conflict(conflict, /*is_for_image=*/true)}};
    for (const std::string& name : conflict.image_names) {
      if (conflict.has_production_member || lower_names.contains(name)) request.names_to_detach.push_back(name);
    }
    RETURN_IF_ERROR(send_request(std::move(request)));
  }
  return Output();
}

void flag_partly_attached_arrays(Json& devices) {
  for (const attach::PartlyAttachedArray& array : attach::list_partly_attached_arrays()) {
    for (Json& device : devices) {
      if (!array.device_names.contains(device.at("name"))) continue;
      device.emplace("reason", fmt::format("array={} has unprotected_members={}, which a restore leaves unchanged",
                                           array.kernel_name, fmt::join(array.other_member_names, ",")));
    }
  }
}

Output format_devices(const Json& devices) {
  const bool has_failure =
      std::ranges::any_of(devices, [](const Json& device) { return device.at("state") == "failed"; });
  return {
      .json = {{"devices", devices}},
      .text = format_table(devices, {"name", "path", "device", "state", "size_bytes", "export", "server", "reason"}),
      .exit_status = has_failure ? 1 : 0};
}

Result<Output> run_attach(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto specs, select_devices(arguments));
  ASSIGN_OR_RETURN(Json devices,
                   send_request({.specs_to_attach = specs, .is_attach_forced = arguments.is_given("--force")}));
  wait_for_links(devices);
  RETURN_IF_ERROR(refuse_btrfs_conflicts(specs, devices));
  flag_partly_attached_arrays(devices);
  return format_devices(devices);
}

Result<Output> run_detach(const Arguments& arguments) {
  std::vector<std::string> names = arguments.get_list("NAME");
  if (names.empty() != arguments.is_given("--all"))
    return make_error(ErrorCode::kInvalidArgument, "either name the devices or pass --all");
  if (names.empty()) {
    ASSIGN_OR_RETURN(const Json devices, send_request({}));
    for (const Json& device : devices) names.push_back(device.at("name"));
  }
  const attach::DetachOptions options{.is_forced = arguments.is_given("--force"),
                                      .is_temporary = arguments.is_given("--temporary")};
  ASSIGN_OR_RETURN(const Json devices, send_request({.names_to_detach = std::move(names), .detach_options = options}));
  return format_devices(devices);
}

Result<Output> run_device_list(const Arguments& /*arguments*/) {
  ASSIGN_OR_RETURN(Json devices, send_request({}));
  flag_partly_attached_arrays(devices);
  return format_devices(devices);
}

Result<Output> run_supervisor(const Arguments& /*arguments*/) {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  configure_io_flusher();
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(std::nullopt));
  ASSIGN_OR_RETURN(const auto driver, attach::open_netlink_driver(*runtime));
  attach::Supervisor supervisor(*runtime, *driver, kStateDirectory);
  // The socket also excludes a second supervisor.
  ASSIGN_OR_RETURN(const auto server, attach::start_control_server(*runtime, kControlAddress, supervisor));
  RETURN_IF_ERROR(supervisor.resume_devices());
  spdlog::info("supervisor_started version={}", get_release().name);
  notify_readiness();
  // A signal ends the process at once. It has nothing to save, and its worker threads may be waiting for its proxy.
  return runtime->run_until_complete(Promise<Output>().wait_for_value());
}

Result<Output> run_is_backing_device(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const SplitterConfig config, load_splitter_config(arguments.get_text("--splitter-config")));
  return Output{.exit_status =
                    is_backing_device(config, arguments.get_text("DEVICE"), arguments.get_list("LINK")) ? 0 : 1};
}

Result<Output> run_list_volume_paths(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const SplitterConfig config, load_splitter_config(arguments.get_text("--splitter-config")));
  std::optional<attach::DeviceSpec> spec;
  if (arguments.is_given("NAME")) {
    // A device that was detached by force has no file, and matches no volume.
    spec = read_json_file<attach::DeviceSpec>(Path(kStateDirectory) / (arguments.get_text("NAME") + ".json"))
               .value_or(attach::DeviceSpec());
  }
  std::vector<std::string> paths;
  for (const VolumeConfig& volume : config.volumes) {
    if (!spec || spec->export_name == volume.name) paths.push_back(volume.path);
  }
  return Output{{{"paths", paths}}, fmt::format("{}\n", fmt::join(paths, "\n"))};
}

Command create_attach_command() {
  return {.name = "attach",
          .summary = "Attach volumes as block devices in /dev/tidemark",
          .description =
              "Without --group, --host and --image, the volumes are those of this machine's splitter. A device's "
              "I/O waits while its server is unavailable, and it returns after a reboot until it is detached. "
              "Needs root and the service tidemark-attach.",
          .parameters =
              {{.name = "VOLUME", .type = ValueType::kName, .description = "Only these volumes", .is_repeated = true},
               {"--all", ValueType::kFlag, "Every volume of this machine's splitter"},
               {.name = "--group",
                .type = ValueType::kName,
                .description = "This group's failed-over volumes, or else its volumes on this machine",
                .value_name = "GROUP",
                .is_repeated = true},
               {"--host", ValueType::kName, "Only this host's volumes; alone, its failed-over volumes in all groups",
                "", "HOST"},
               {"--image", ValueType::kName, "The volumes of this open test image", "", "IMAGE"},
               {"--prefix", ValueType::kName, "Start each device's name with this text", "", "TEXT"},
               {"--force", ValueType::kFlag, "Attach a test image although another image of its volume is attached"},
               create_splitter_config_parameter(),
               create_config_parameter()},
          .examples = {"tidemark attach data wal", "tidemark attach --group db --host db1",
                       "tidemark attach --image 5f3a9c0e12b47d68 --prefix test-"},
          .run = run_attach};
}

}  // namespace

void add_device_commands(CommandList& commands) {
  commands.push_back(create_attach_command());
  commands.push_back(
      {.name = "detach",
       .summary = "Flush and remove attached block devices",
       .description = "A device that is mounted or open, or that cannot be flushed, stays attached.",
       .parameters =
           {{.name = "NAME", .type = ValueType::kName, .description = "A name in /dev/tidemark", .is_repeated = true},
            {"--all", ValueType::kFlag, "Every device of this machine"},
            {"--force", ValueType::kFlag, "Detach it anyway, which fails its pending and later I/O"},
            {"--temporary", ValueType::kFlag, "Attach it again when the supervisor next starts"}},
       .examples = {"tidemark detach data wal", "tidemark detach --all"},
       .run = run_detach});
  commands.push_back({.name = "device list",
                      .summary = "List this machine's attached block devices",
                      .examples = {"tidemark device list"},
                      .run = run_device_list});
  commands.push_back({.name = "supervisor",
                      .summary = "Run the daemon that keeps attached block devices connected",
                      .description =
                          "The service tidemark-attach runs it. Devices remain while it is stopped: those of "
                          "a running local splitter keep working, and the I/O of the others waits.",
                      .examples = {"tidemark supervisor"},
                      .run = run_supervisor});
  commands.push_back({.name = "is-backing-device",
                      .summary = "Fail unless a device backs one of the local splitter's volumes",
                      .parameters = {{.name = "DEVICE", .description = "The kernel's name", .is_required = true},
                                     {.name = "LINK", .description = "A link, relative to /dev", .is_repeated = true},
                                     create_splitter_config_parameter()},
                      .run = run_is_backing_device,
                      .is_hidden = true});
  commands.push_back({.name = "guard-btrfs-member",
                      .summary = "Invalidate the test images that Linux would mix with a new member of a btrfs",
                      .parameters = {{.name = "DEVICE", .description = "The kernel's name", .is_required = true}},
                      .run = run_guard_btrfs_member,
                      .is_hidden = true});
  commands.push_back({.name = "list-volume-paths",
                      .summary = "Print the path of each of the local splitter's volumes",
                      .parameters = {{.name = "NAME", .description = "Only the volume of this device in /dev/tidemark"},
                                     create_splitter_config_parameter()},
                      .run = run_list_volume_paths,
                      .is_hidden = true});
}

}  // namespace tidemark::cli
