#include "cli/admin_commands.h"
#include "cli/group_check.h"
#include "cli/operation_command.h"
#include "cli/table.h"

namespace tidemark::cli {
namespace {

constexpr const char* kSiteViewDescription = "Show this site's view instead of combining both";

std::vector<Parameter> append_setting_parameters(std::vector<Parameter> parameters) {
  parameters.insert(
      parameters.end(),
      {{"--journal-size", ValueType::kSize, "The most history of every write that each copy keeps"},
       {.name = "--thinned-size",
        .description = "The most storage for kept points of older history: a size, 0 for none, or auto"},
       {"--retention", ValueType::kDuration, "How long history is kept"},
       {"--journal-copies", ValueType::kCount, "Copies of each volume, on different recovery appliances"},
       {"--lag-limit", ValueType::kDuration, "The lag at which the group is flagged"},
       {"--bandwidth-limit", ValueType::kRate, "The group's share of the link; 0 is unlimited"},
       {.name = "--compression", .description = "The codec for the link and the journal", .choices = {"lz4", "zstd"}}});
  return parameters;
}

Parameter create_volume_parameter() {
  return {.name = "VOLUME", .description = "A volume of the group", .is_required = true};
}

Parameter create_new_volumes_parameter() {
  return {.name = "VOLUME",
          .description = "HOST:VOLUME, or HOST for all of its unprotected volumes",
          .is_required = true,
          .is_repeated = true};
}

// The text has what an operator reads at a glance, and --json has everything.
Output create_status_output(const Json& status) {
  const auto format_field = [&status](const char* field) { return format_value(field, status.value(field, Json())); };
  const auto format_with_limit = [&](const char* field, const char* limit_field) {
    return fmt::format("{} (limit {})", format_field(field), format_field(limit_field));
  };
  Json summary = {{"lag_seconds", format_with_limit("lag_seconds", "lag_limit_seconds")},
                  {"window_seconds", format_with_limit("window_seconds", "retention_seconds")},
                  {"journal_bytes", format_with_limit("journal_bytes", "journal_size_bytes")}};
  for (const char* field :
       {"group", "health", "failover_ready", "state", "mode", "lagging", "degraded", "reasons", "warnings",
        "latest_point", "latest_time", "sequencer", "restore", "bandwidth_limit_bytes_per_second"}) {
    if (status.contains(field) && status[field] != 0) summary[field] = status[field];
  }
  const Json thinned = status.value("thinned_history", Json::object());
  if (thinned.value("point_count", 0) != 0) {
    summary["thinned_history"] = fmt::format(
        "{} points since {} in {} (limit {})", thinned["point_count"].dump(), thinned.value("oldest_time", ""),
        format_value("size_bytes", thinned["bytes"]), format_value("size_bytes", thinned["limit_bytes"]));
    summary["needed_for_a_point_per_second_bytes"] = thinned["one_second_spacing_bytes"];
  }
  std::string text = format_result(summary);
  if (!thinned.value("spacing", Json()).empty()) {
    text += "\nkept points:\n" + format_table(thinned["spacing"], {"minimum_age_seconds", "maximum_age_seconds",
                                                                   "point_count", "maximum_spacing_seconds"});
  }
  const auto append_table = [&](const char* field, const std::vector<std::string>& columns) {
    if (!status.value(field, Json()).empty())
      text += fmt::format("\n{}:\n{}", field, format_table(status[field], columns));
  };
  append_table("hosts",
               {"name", "presence", "report_age_seconds", "lag_seconds", "buffered_bytes", "resync_remaining_bytes"});
  append_table("copies", {"appliance", "alive", "stream_count", "in_sync_count", "journal_bytes", "replica_bytes",
                          "disk_available_bytes"});
  append_table("volumes", {"name", "nbd_uri"});
  return {status, text};
}

Output create_group_list_output(const Json& result) {
  const std::string text =
      format_table(result.at("groups"), {"group", "health", "state", "mode", "lag_seconds", "degraded", "latest_time",
                                         "window_seconds", "journal_bytes", "reasons"});
  return {result, text + format_warnings(result)};
}

Output create_verify_output(const Json& result) {
  return {result, format_result(result), result.value("ok", false) ? 0 : 1};
}

Task<Result<std::string>> describe_unblocking_loss(AdminClient& /*client*/, Json& arguments) {
  co_return fmt::format(
      "The hosts of group {} will accept writes again. If the recovery site has failed over, both sites accept writes "
      "until the link returns, and a failback moves those of the hosts to a salvage image.",
      arguments.value("group", ""));
}

Task<Result<std::string>> describe_deletion_loss(AdminClient& /*client*/, Json& arguments) {
  co_return fmt::format(
      "This deletes group {} at the recovery site: its replica, all points, bookmarks, test images and salvage images. "
      "The production "
      "volumes keep their data and are no longer protected.{}",
      arguments.value("group", ""),
      arguments.contains("force") ? " Everything written at the recovery site since a failover is lost." : "");
}

Task<Result<std::string>> describe_volume_removal_loss(AdminClient& /*client*/, Json& arguments) {
  co_return fmt::format(
      "New writes to volume {} will not be protected, and its history ends when the older points are trimmed.",
      arguments.value("volume", ""));
}

Task<Result<std::string>> describe_acceptance_loss(AdminClient& /*client*/, Json& arguments) {
  const std::string volume = arguments["volume"];
  co_return arguments["keep"] == "recovery"
      ? fmt::format(
            "This overwrites the production file of volume {} with the recovery site's copy. What only that file "
            "holds is lost.",
            volume)
      : fmt::format(
            "This replicates the production file of volume {}, which looks older than the recovery site's copy. "
            "The newer data remains only in earlier points, until they are trimmed.",
            volume);
}

std::vector<OperationCommand> list_group_definitions() {
  const Parameter group = create_group_parameter();
  return {
      {.operation = "group.list",
       .parameters = {create_site_parameter(kSiteViewDescription)},
       .examples = {"tidemark group list --watch"},
       .create_output = create_group_list_output},
      {.operation = "group.status",
       .description = "The reasons name everything that limits protection. Either site can answer alone.",
       .parameters = {group, create_site_parameter(kSiteViewDescription)},
       .examples = {"tidemark group status db", "tidemark group status db --site recovery --json"},
       .create_output = create_status_output},
      {.operation = "group.create",
       .description =
           "Its volumes are replicated in one order, so that every point is consistent across them. The "
           "initial copy runs in the background; the group is protected once it offers a point. By default it has 2 "
           "copies of a 100GB journal, 24h of retention, a 30s lag limit, no bandwidth limit and lz4.",
       .parameters = append_setting_parameters({group,
                                                create_new_volumes_parameter(),
                                                {.name = "--mode",
                                                 .description = "Replication mode",
                                                 .default_value = "async",
                                                 .choices = {"async", "sync"}}}),
       .examples = {"tidemark group create db db1:data db2:wal", "tidemark group create web web1 --retention 7d"}},
      {.operation = "group.update",
       .description = "Settings that are not given stay. It asks first if a new limit deletes history.",
       .parameters = append_setting_parameters({group}),
       .examples = {"tidemark group update db --bandwidth-limit 100MB/s --lag-limit 1m"}},
      {.operation = "group.delete",
       .parameters = {group,
                      {"--force", ValueType::kFlag,
                       "Delete it even if it is failed over, is being restored or has salvage images"}},
       .examples = {"tidemark group delete db"},
       .describe_loss = describe_deletion_loss},
      {.operation = "group.pause",
       .description = "Hosts keep writing and track the changed blocks. No new points are offered.",
       .parameters = {group},
       .examples = {"tidemark group pause db"}},
      {.operation = "group.resume",
       .description = "The blocks that changed during the pause are resynced.",
       .parameters = {group},
       .examples = {"tidemark group resume db"}},
      {.operation = "group.set_mode",
       .description = "Returns once the mode is in force. Switching to async works while the link is down.",
       .parameters =
           {group,
            {.name = "MODE", .description = "The new mode", .choices = {"sync", "async"}, .is_required = true},
            {.name = "--stopped-host",
             .type = ValueType::kName,
             .description = "Confirm that this unreachable host is stopped",
             .value_name = "HOST",
             .is_repeated = true},
            {"--timeout", ValueType::kDuration, "How long to wait for the mode"}},
       .examples = {"tidemark group set-mode db sync", "tidemark group set-mode db async --stopped-host db2"},
       .shows_progress = true,
       .create_output = create_status_output},
      {.operation = "group.unblock",
       .description = "Use it while the link is down, after `group status --site recovery` has shown that the group is "
                      "not failed over and the failover has been cancelled.",
       .parameters = {group},
       .examples = {"tidemark group unblock db"},
       .describe_loss = describe_unblocking_loss},
      {.operation = "verify",
       .description = "Works while the volumes are in use. After a mismatch it exits with 1, holds the copies' content "
                      "for 24h as a bookmark, and replaces the differing blocks with production's.",
       .parameters = {group},
       .examples = {"tidemark verify db"},
       .shows_progress = true,
       .create_output = create_verify_output},
  };
}

std::vector<OperationCommand> list_volume_definitions() {
  const Parameter group = create_group_parameter();
  return {
      {.operation = "volume.add",
       .description = "First add the volume to its splitter's configuration and send the splitter SIGHUP.",
       .parameters = {group, create_new_volumes_parameter()},
       .examples = {"tidemark volume add db db1:archive"},
       .shows_progress = true},
      {.operation = "volume.grow",
       .description = "Older points keep the old size. NBD clients see the new size when they reconnect.",
       .parameters = {group,
                      create_volume_parameter(),
                      {.name = "SIZE", .type = ValueType::kSize, .description = "The new size", .is_required = true}},
       .examples = {"tidemark volume grow db data 200GiB"}},
      {.operation = "volume.remove",
       .parameters = {group, create_volume_parameter()},
       .examples = {"tidemark volume remove db archive"},
       .describe_loss = describe_volume_removal_loss},
      {.operation = "volume.accept",
       .description = "A splitter refuses a volume file that looks older than its replica, until you choose one.",
       .parameters = {group,
                      create_volume_parameter(),
                      {.name = "--keep",
                       .description = "The content that wins",
                       .choices = {"production", "recovery"},
                       .is_required = true}},
       .examples = {"tidemark volume accept db data --keep recovery"},
       .describe_loss = describe_acceptance_loss,
       .shows_progress = true},
  };
}

}  // namespace

void add_group_commands(CommandList& commands) {
  commands.push_back(create_check_command());
  std::ranges::transform(list_group_definitions(), std::back_inserter(commands), create_command);
  std::ranges::transform(list_volume_definitions(), std::back_inserter(commands), create_command);
}

}  // namespace tidemark::cli
