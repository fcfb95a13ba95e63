#include "cli/cluster_commands.h"

#include <boost/algorithm/string.hpp>

#include "cli/table.h"
#include "cluster/etcd_member.h"
#include "cluster/launcher.h"
#include "cluster/node_control.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/commands/arguments.h"

namespace tidemark::cli {
namespace {

Parameter create_directory_parameter() {
  return {.name = "--dir",
          .type = ValueType::kPath,
          .description = "The directory that holds the whole deployment",
          .value_name = "DIR",
          .is_required = true};
}

Parameter create_node_parameter() {
  return {.name = "NAME", .type = ValueType::kName, .description = "A node of `cluster status`", .is_required = true};
}

Path get_directory(const Arguments& arguments) {
  std::error_code ignored_error;  // Using the path reports the consequence.
  const Path path = std::filesystem::absolute(arguments.get_text("--dir"), ignored_error).lexically_normal();
  return path.has_filename() ? path : path.parent_path();
}

std::string quote_for_shell(const std::string& text) {
  if (boost::all(text, boost::is_alnum() || boost::is_any_of("/._-"))) return text;
  return '\'' + boost::replace_all_copy(text, "'", R"('\'')") + '\'';
}

Result<Output> create_status_output(const Result<Json>& status) {
  RETURN_IF_ERROR(status);
  std::string text = format_table(status->at("nodes"), {"name", "role", "site", "pid", "running", "log"}) + '\n';
  for (const char* field : {"volumes", "standby_volumes"}) {
    if (status->contains(field))
      text += format_table(status->at(field), {"name", "group", "host", "size_bytes", "nbd_uri"}) + '\n';
  }
  text += fmt::format("export TIDEMARK_CONFIG={}\n", quote_for_shell(status->value("config", "")));
  if (status->contains("dashboard")) text += fmt::format("Dashboard: {}\n", status->value("dashboard", ""));
  return Output{*status, text};
}

Result<Output> create_object_output(const Result<Json>& result) {
  RETURN_IF_ERROR(result);
  return Output{*result, format_object(*result)};
}

Result<Json> create_group_settings(const Arguments& arguments) {
  const uint64_t appliance_count = arguments.get_count("--appliances");
  uint64_t copy_count = arguments.get_count("--journal-copies");
  if (!arguments.is_given("--journal-copies")) {
    copy_count = std::min(copy_count, appliance_count);
  } else if (copy_count == 0 || copy_count > appliance_count) {
    return make_error(ErrorCode::kInvalidArgument, "--journal-copies {} is not between 1 and --appliances {}",
                      copy_count, appliance_count);
  }
  Json settings{{"mode", arguments.get_text("--mode")},
                {"journal_size", arguments.get_text("--journal-size")},
                {"retention", arguments.get_text("--retention")},
                {"journal_copies", std::to_string(copy_count)},
                {"lag_limit", arguments.get_text("--lag-limit")}};
  if (arguments.is_given("--archive")) settings["archive"] = arguments.get_text("--archive");
  return settings;
}

// The coordinator would refuse these too, but only after every node has started.
Status validate_groups(const cluster::StartOptions& options) {
  const cluster::Manifest& manifest = options.provisioning.manifest;
  if (manifest.volume_size_bytes > coordinator::kMaximumVolumeBytes) {
    return make_error(ErrorCode::kInvalidArgument, "--volume-size {} exceeds {}", manifest.volume_size_bytes,
                      format_size(coordinator::kMaximumVolumeBytes));
  }
  const uint64_t hosts_per_group = (manifest.host_count + manifest.group_count - 1) / manifest.group_count;
  if (const uint64_t count = hosts_per_group * manifest.volumes_per_host; count > coordinator::kMaximumVolumeCount) {
    return make_error(ErrorCode::kInvalidArgument, "a group would have {} volumes, and the limit is {}; raise --groups",
                      count, coordinator::kMaximumVolumeCount);
  }
  RETURN_IF_ERROR(coordinator::parse_settings({.arguments = options.group_settings}, {}));
  return {};
}

// A buffer is reduced so that a short test overflows it, which a spill would prevent.
Result<std::optional<uint64_t>> parse_spill_size(const Arguments& arguments) {
  if (!arguments.is_given("--splitter-spill")) {
    if (arguments.get_size("--splitter-buffer") < SplitterConfig().buffer_bytes) return 0;
    return std::nullopt;
  }
  const std::string text = arguments.get_text("--splitter-spill");
  if (text == "auto") return std::nullopt;
  if (const Result<uint64_t> size_bytes = parse_size(text)) return *size_bytes;
  return make_error(ErrorCode::kInvalidArgument, "--splitter-spill {:?} is neither a size nor auto", text);
}

Result<Output> run_up(const Arguments& arguments) {
  cluster::StartOptions options{
      .provisioning = {.manifest = {.host_count = arguments.get_count("--hosts"),
                                    .volumes_per_host = arguments.get_count("--volumes-per-host"),
                                    .volume_size_bytes = arguments.get_size("--volume-size"),
                                    .group_count = arguments.get_count("--groups"),
                                    .appliance_count = arguments.get_count("--appliances"),
                                    .has_standbys = arguments.is_given("--standby")},
                       .round_trip = arguments.get_duration("--rtt"),
                       .link_bytes_per_second = arguments.get_rate("--bandwidth"),
                       .splitter_buffer_bytes = arguments.get_size("--splitter-buffer"),
                       .grant_timeout = arguments.get_duration("--grant-timeout")},
      .timeout = arguments.get_duration("--timeout")};
  ASSIGN_OR_RETURN(options.provisioning.splitter_spill_bytes, parse_spill_size(arguments));
  ASSIGN_OR_RETURN(options.group_settings, create_group_settings(arguments));
  RETURN_IF_ERROR(cluster::validate_provisioning_options(options.provisioning));
  RETURN_IF_ERROR(validate_groups(options));
  return create_status_output(cluster::start_cluster(get_directory(arguments), options));
}

Result<Output> run_link(const Arguments& arguments) {
  if (arguments.is_given("--down") && arguments.is_given("--up")) {
    return make_error(ErrorCode::kInvalidArgument, "--down and --up exclude each other");
  }
  cluster::LinkChange change;
  if (arguments.is_given("--down") || arguments.is_given("--up")) change.is_up = arguments.is_given("--up");
  if (arguments.is_given("--rtt")) change.round_trip = arguments.get_duration("--rtt");
  if (arguments.is_given("--bandwidth")) change.bytes_per_second = arguments.get_rate("--bandwidth");
  return create_object_output(cluster::change_link(get_directory(arguments), change));
}

Result<Output> run_down(const Arguments& arguments) {
  const Path directory = get_directory(arguments);
  ASSIGN_OR_RETURN(const Json status, cluster::stop_cluster(directory));
  return Output{status, fmt::format("All nodes are stopped. Their data stays in {}.\n", directory.native())};
}

Result<Output> run_etcd_process(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const cluster::Layout layout, cluster::Layout::load_layout(get_directory(arguments)));
  ASSIGN_OR_RETURN(const cluster::Node member, layout.find_node(arguments.get_text("NAME")));
  return std::unexpected(cluster::run_etcd_member(layout, member).error());
}

Result<Output> run_link_process(const Arguments& arguments) {
  RETURN_IF_ERROR(cluster::run_link_node(arguments.get_text("FILE")));
  return Output();
}

Command create_up_command() {
  return {
      .name = "cluster up",
      .summary = "Start a whole deployment on this machine",
      .description =
          "Starts splitters, appliances, three etcd members per site and a shaped link, and returns once every group "
          "offers a point. On an existing DIR it restarts what is stopped, and keeps all data and settings.",
      .parameters = {create_directory_parameter(),
                     {"--hosts", ValueType::kCount, "Hosts, each with one splitter", "2"},
                     {"--volumes-per-host", ValueType::kCount, "Volumes of each host", "2"},
                     {"--volume-size", ValueType::kSize, "Size of each volume", "256MiB"},
                     {"--groups", ValueType::kCount, "Groups; host i joins group i mod this number", "1"},
                     {"--appliances", ValueType::kCount, "Appliances per site", "2"},
                     {"--mode", ValueType::kText, "Replication mode", "async", "MODE", {"async", "sync"}},
                     {"--rtt", ValueType::kDuration, "Round trip between the sites", "40ms"},
                     {"--bandwidth", ValueType::kRate, "Total between the sites, in each direction", "2GB/s"},
                     {"--journal-size", ValueType::kSize, "Journal limit of each group, per copy", "100GB"},
                     {"--retention", ValueType::kDuration, "How long history is kept", "24h"},
                     {"--journal-copies", ValueType::kCount, "Copies of each volume at the recovery site", "2"},
                     {"--splitter-buffer", ValueType::kSize, "Memory for each host's unreplicated writes", "256MiB"},
                     {.name = "--splitter-spill",
                      .description = "Disk space for each host's writes beyond that memory, or auto (default: auto, or "
                                     "0 with a smaller buffer)",
                      .value_name = "SIZE"},
                     {"--grant-timeout", ValueType::kDuration, "Each splitter's grant_timeout",
                      format_duration(SplitterConfig().grant_timeout)},
                     {"--lag-limit", ValueType::kDuration, "Lag at which a group is flagged", "30s"},
                     {.name = "--archive",
                      .description = "Each group's archive: s3://BUCKET/PREFIX or file:///DIRECTORY",
                      .value_name = "URL"},
                     {"--standby", ValueType::kFlag, "Give each host a standby host, and replicate in both directions"},
                     {"--timeout", ValueType::kDuration, "How long to wait for the groups", "5m"}},
      .examples = {"tidemark cluster up --dir /tmp/demo",
                   "tidemark cluster up --dir /tmp/site --hosts 40 --volumes-per-host 15 --appliances 8"},
      .run = run_up};
}

Command create_status_command() {
  return {.name = "cluster status",
          .summary = "List the nodes and volumes of a deployment on this machine",
          .description = "Contacts no node. A suspended process counts as running.",
          .parameters = {create_directory_parameter()},
          .examples = {"tidemark cluster status --dir /tmp/demo --json"},
          .run = [](const Arguments& arguments) {
            return create_status_output(cluster::get_cluster_status(get_directory(arguments)));
          }};
}

Command create_start_node_command() {
  return {
      .name = "cluster start-node",
      .summary = "Start one stopped node",
      .description =
          "Also works after the node's data directory was emptied or replaced by an older copy. Such an etcd member "
          "is removed from its cluster and added again, as soon as the other two members run.",
      .parameters = {create_directory_parameter(),
                     create_node_parameter(),
                     {"--timeout", ValueType::kDuration, "How long to wait until the node accepts connections", "2m"}},
      .examples = {"tidemark cluster start-node --dir /tmp/demo recovery0"},
      .run = [](const Arguments& arguments) {
        return create_object_output(cluster::start_node(get_directory(arguments), arguments.get_text("NAME"),
                                                        arguments.get_duration("--timeout")));
      }};
}

Command create_link_command() {
  return {.name = "cluster link",
          .summary = "Cut, restore, delay or limit the link between the sites",
          .description = "Settings that are not given stay, also across restarts. The change is in force on return.",
          .parameters = {create_directory_parameter(),
                         {"--down", ValueType::kFlag, "Deliver nothing, without resetting connections"},
                         {"--up", ValueType::kFlag, "Deliver again"},
                         {"--rtt", ValueType::kDuration, "Round trip"},
                         {"--bandwidth", ValueType::kRate, "Total in each direction"}},
          .examples = {"tidemark cluster link --dir /tmp/demo --down",
                       "tidemark cluster link --dir /tmp/demo --up --rtt 800ms --bandwidth 1MB/s"},
          .run = run_link};
}

}  // namespace

void add_cluster_commands(CommandList& commands) {
  commands.insert(commands.end(),
                  {create_up_command(), create_status_command(), create_start_node_command(), create_link_command()});
  commands.push_back({.name = "cluster down",
                      .summary = "Stop a deployment on this machine",
                      .description = "Stops every node, suspended ones included, and keeps all data.",
                      .parameters = {create_directory_parameter()},
                      .examples = {"tidemark cluster down --dir /tmp/demo"},
                      .run = run_down});
  commands.push_back({.name = fmt::format("cluster {}", cluster::kRunEtcdCommand),
                      .summary = "Become an etcd member",
                      .parameters = {create_directory_parameter(), create_node_parameter()},
                      .run = run_etcd_process,
                      .is_hidden = true});
  commands.push_back({.name = fmt::format("cluster {}", cluster::kRunLinkCommand),
                      .summary = "Run the link shaper",
                      .parameters = {{.name = "FILE", .type = ValueType::kPath, .is_required = true}},
                      .run = run_link_process,
                      .is_hidden = true});
}

}  // namespace tidemark::cli
