#include "archive/key_file.h"
#include "cli/admin_commands.h"
#include "cli/group_check.h"
#include "cli/operation_command.h"
#include "cli/table.h"
#include "io/files/local_files.h"

namespace tidemark::cli {
namespace {

Status replace_key_file_with_keys(Json& arguments) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(arguments.at("key_file").get<std::string>()));
  ASSIGN_OR_RETURN(const auto keys, archive::parse_keys(text, arguments.at("key_file").get<std::string>()));
  arguments.erase("key_file");
  for (const archive::Key& key : keys) arguments[kArchiveKeysArgument].push_back(archive::format_key(key));
  return {};
}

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
       {.name = "--archive",
        .description = "Also store every write at s3://BUCKET/PREFIX or file:///DIRECTORY; none detaches the archive",
        .value_name = "URL"},
       {"--archive-retention", ValueType::kDuration, "How long the archive keeps one point per hour"},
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

bool uses_reverse_direction(const Json& status) {
  return status.contains("standby") || status.value("direction", "") == "reverse";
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
  for (const char* field : {"group", "production_site", "health", "failover_ready", "switchover_ready", "state", "mode",
                            "lagging", "degraded", "reasons", "warnings", "latest_point", "latest_time", "sequencer",
                            "restore", "locked_until", "bandwidth_limit_bytes_per_second"}) {
    if (status.contains(field) && status[field] != 0) summary[field] = status[field];
  }
  for (const char* field : {"write_copy_count", "complete_copy_count", "rebuild_remaining_bytes"}) {
    if (status.value("degraded", Json()) == true && status.contains(field)) summary[field] = status[field];
  }
  if (status.value("state", "") == "failed_over") {
    // The JSON fields describe the journal of the failed-over volumes, and a repeated failover.
    if (status.value("lagging", Json()) == false) summary["lag_seconds"] = "not replicated to a second site";
    if (status.value("failover_ready", Json()) == true && status.contains("volumes"))
      summary["failover_ready"] = "already failed over";
  }
  if (const Json evidence = status.value("evidence", Json()); evidence.is_object()) {
    summary["last_test_writes"] = fmt::format("recovery disks {} ago, recovery etcd {} ago",
                                              format_value("age_seconds", evidence.at("disk_write_age_seconds")),
                                              format_value("age_seconds", evidence.at("etcd_write_age_seconds")));
  }
  if (status.value("commit_witness", Json()) == "etcd")
    summary["commit_witness"] = "etcd, which delays each write: no recovery appliance without a copy answers in time";
  if (const Json verify = status.value("verify", Json()); verify.is_object()) {
    summary["verify"] = fmt::format("running, {} of {} left", format_value("size_bytes", verify["remaining_bytes"]),
                                    format_value("size_bytes", verify["total_bytes"]));
  }
  const Json thinned = status.value("thinned_history", Json::object());
  if (thinned.value("point_count", 0) != 0) {
    summary["thinned_history"] = fmt::format(
        "{} points since {} in {} (limit {})", thinned["point_count"].dump(), thinned.value("oldest_time", ""),
        format_value("size_bytes", thinned["bytes"]), format_value("size_bytes", thinned["limit_bytes"]));
    summary["needed_for_a_point_per_second_bytes"] = thinned["one_second_spacing_bytes"];
  }
  if (const Json archive = status.value("archive", Json()); archive.is_object()) {
    summary["archive"] =
        fmt::format("{}, {}, lag {}, {} gaps", archive.value("url", ""), format_value("size_bytes", archive["bytes"]),
                    format_value("lag_seconds", archive["lag_seconds"]), archive["gaps"].size());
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
  append_table("hosts", {"name", "presence", "report_age_seconds", "lag_seconds", "buffered_bytes", "spilled_bytes",
                         "outage_tolerance_seconds", "resync_remaining_bytes"});
  append_table("copies", {"appliance", "alive", "stream_count", "in_sync_count", "journal_bytes", "replica_bytes",
                          "disk_available_bytes"});
  append_table("volumes", {"name", "nbd_uri"});
  return {status, text};
}

Output create_group_list_output(const Json& result) {
  std::vector<std::string> columns = {"group",    "health",      "state",          "mode",          "lag_seconds",
                                      "degraded", "latest_time", "window_seconds", "journal_bytes", "reasons"};
  if (std::ranges::any_of(result.at("groups"), uses_reverse_direction))
    columns.insert(columns.begin() + 1, "production_site");
  return {result, format_table(result.at("groups"), columns) + format_warnings(result)};
}

Output create_verify_output(const Json& result) {
  return {result, format_result(result), result.value("ok", false) || result.contains("cancelled_hosts") ? 0 : 1};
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
                       "Delete it even if it is failed over, is being restored, has salvage images or has clients of "
                       "test images"}},
       .examples = {"tidemark group delete db"}},
      {.operation = "group.lock",
       .description = "Until then, every command refuses to delete the group, its held bookmarks or its salvage "
                      "images, to lower its limits, or to detach its archive. An S3 bucket, which must have object "
                      "lock, also refuses to delete the archive's objects. The deadline can only be extended.",
       .parameters = {group,
                      {.name = "--for",
                       .type = ValueType::kDuration,
                       .description = "The time from now to the deadline",
                       .is_required = true}},
       .examples = {"tidemark group lock db --for 30d"}},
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
       .examples = {"tidemark group unblock db"}},
      {.operation = "group.discard_backlog",
       .description = "A resync sends an overwritten block only once, so it can reach a current point sooner. The "
                      "points of the discarded writes are never offered, and no point is added until it ends.",
       .parameters = {group},
       .examples = {"tidemark group discard-backlog db"}},
      {.operation = "verify",
       .description = "Works while the volumes are in use, and reads a host's disks for at most half of the time. "
                      "After a mismatch it exits with 1. Only --repair changes anything. If it is interrupted, it "
                      "continues, and `group status` shows its progress and any mismatch.",
       .parameters =
           {group,
            {"--repair", ValueType::kFlag,
             "Hold the copies' content for 24h as a bookmark, and replace the differing blocks with production's"},
            {"--unpaced", ValueType::kFlag, "Read as fast as the disks of both sites allow, which slows their clients"},
            {"--cancel", ValueType::kFlag, "Stop the group's running verify commands"}},
       .examples = {"tidemark verify db", "tidemark verify db --repair"},
       .shows_progress = true,
       .create_output = create_verify_output},
      {.operation = "archive.scrub",
       .description = "A slower scrub also runs by itself. After damage it exits with 1, and the archive stores a new "
                      "base, so that later points restore.",
       .parameters = {group},
       .examples = {"tidemark archive scrub db"},
       .create_output = create_verify_output},
      {.operation = "archive.import",
       .description = "Every recovery appliance must be running, and appends the key to its archive_key_file. The "
                      "archive is only read, until a failover starts a separate history in it.",
       .parameters = {{.name = "URL", .description = "s3://BUCKET/PREFIX or file:///DIRECTORY", .is_required = true},
                      {.name = "--key-file",
                       .type = ValueType::kPath,
                       .description = "The archive's key",
                       .value_name = "FILE",
                       .is_required = true},
                      {.name = "--group",
                       .type = ValueType::kName,
                       .description = "Only this group: its name, or its id from `archive list`",
                       .value_name = "GROUP"},
                      {.name = "--as-of",
                       .description = "Ignore what the store received after this time",
                       .value_name = "TIME"}},
       .examples = {"tidemark archive import s3://backups/tidemark --key-file archive.key"},
       .convert_arguments = replace_key_file_with_keys},
      {.operation = "archive.rotate_key",
       .description =
           "Every recovery appliance must be running, and appends the new key to its archive_key_file. Afterwards, "
           "keep a new copy of that file outside both sites. An earlier copy still opens what the archive held before.",
       .parameters = {{.name = "URL", .description = "s3://BUCKET/PREFIX or file:///DIRECTORY", .is_required = true}},
       .examples = {"tidemark archive rotate-key s3://backups/tidemark"}},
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
       .examples = {"tidemark volume remove db archive"}},
      {.operation = "volume.accept",
       .description = "A splitter refuses a volume file that looks older than its replica, until you choose one.",
       .parameters = {group,
                      create_volume_parameter(),
                      {.name = "--keep",
                       .description = "The content that wins",
                       .choices = {"production", "recovery"},
                       .is_required = true},
                      {"--discard-unreplicated", ValueType::kFlag,
                       "With --keep recovery, overwrite the volume without saving it in a salvage image"},
                      create_forget_clients_parameter()},
       .examples = {"tidemark volume accept db data --keep recovery"},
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
