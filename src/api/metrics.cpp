#include "api/metrics.h"

#include <prometheus/gauge.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <array>
#include <set>

#include "api/status_merge.h"
#include "base/release.h"
#include "control/monitoring/group_health.h"

namespace tidemark {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

// Exports one numeric or boolean JSON field. A name that ends with _total is a counter.
struct FieldMetric {
  const char* field;
  const char* name;
  const char* help;
};

constexpr auto kGroupMetrics = std::to_array<FieldMetric>({
    {"failover_ready", "group_failover_ready", "1 if a failover would work now."},
    {"switchover_ready", "group_switchover_ready", "1 if the standby hosts could take over production now."},
    {"lagging", "group_lagging", "1 if the lag is unknown or above the limit."},
    {"lag_seconds", "group_lag_seconds", "Age of the oldest acknowledged write that no offered point contains."},
    {"lag_limit_seconds", "group_lag_limit_seconds", "The configured lag limit."},
    {"degraded", "group_degraded", "1 if a journal copy is missing."},
    {"write_copy_count", "group_write_copies", "The fewest copies that store a stream's new writes."},
    {"complete_copy_count", "group_complete_copies",
     "The fewest copies that have a stream's replica and whole history."},
    {"rebuild_remaining_bytes", "group_rebuild_remaining_bytes", "Bytes that missing and moving copies still lack."},
    {"journal_bytes", "group_journal_bytes", "Size of one copy of the journal."},
    {"journal_size_bytes", "group_journal_limit_bytes", "The configured journal size."},
    {"window_seconds", "group_window_seconds", "Time from the oldest to the newest offered point."},
    {"retention_seconds", "group_retention_seconds", "The configured retention."},
    {"retention_shortfall", "group_retention_shortfall", "1 if the journal size limits the window."},
    {"write_count_total", "group_writes_total", "Writes committed at the recovery site."},
    {"replicated_bytes_total", "group_replicated_bytes_total", "Bytes committed at the recovery site."},
    {"resync_bytes_total", "group_resync_bytes_total", "Bytes sent by resyncs."},
    {"resync_remaining_bytes", "group_resync_remaining_bytes", "Bytes that are dirty or still to be compared."},
});

constexpr auto kArchiveMetrics = std::to_array<FieldMetric>({
    {"lag_seconds", "archive_lag_seconds", "Time from the newest archived point to the newest offered one."},
    {"bytes", "archive_bytes", "Size of the archived objects that are needed."},
    {"undeletable_bytes", "archive_undeletable_bytes", "Size of the expired objects that the store keeps."},
    {"damage_count", "archive_damaged_spans", "Needed logs and snapshots that have a missing or damaged object."},
    {"failing", "archive_failing", "1 if requests to the archive's store fail."},
});

constexpr auto kBulkOverwriteMetrics = std::to_array<FieldMetric>({
    {"age_seconds", "group_bulk_overwrite_age_seconds", "Time since the last bulk overwrite began."},
});

constexpr auto kHostMetrics = std::to_array<FieldMetric>({
    {"lag_seconds", "host_lag_seconds", "The lag of the host's own writes; silence counts as lag."},
    {"report_age_seconds", "host_report_age_seconds", "The age of the splitter's last report."},
    {"buffered_bytes", "host_buffered_bytes", "Bytes in the splitter's buffer and spill, as last reported."},
    {"spilled_bytes", "host_spilled_bytes", "Bytes of the group in the host's spill."},
    {"spill_capacity_bytes", "host_spill_capacity_bytes", "The present size limit of the host's spill."},
    {"outage_tolerance_seconds", "host_outage_tolerance_seconds",
     "How much longer the host could write at its present rate without replication, before it loses points."},
    {"mismatch_bytes", "host_mismatch_bytes", "Bytes of the host's volumes that are known to differ from a copy."},
});

constexpr auto kApplianceMetrics = std::to_array<FieldMetric>({
    {"alive", "appliance_alive", "1 if the appliance answers this one."},
    {"draining", "appliance_draining", "1 if the appliance is being drained."},
});

class MetricSet {
 public:
  explicit MetricSet(Labels common_labels) : common_labels_(std::move(common_labels)) {}

  void add_sample(const std::string& name, const char* help, Labels labels, double value) {
    const auto type = name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    auto& family = families_.try_emplace(name, prometheus::MetricFamily{"tidemark_" + name, help, type}).first->second;
    prometheus::ClientMetric& sample = family.metric.emplace_back();
    sample.label = std::move(labels);
    sample.label.insert(sample.label.end(), common_labels_.begin(), common_labels_.end());
    sample.counter.value = sample.gauge.value = value;
  }

  void add_fields(std::span<const FieldMetric> metrics, const Json& object, const Labels& labels) {
    for (const FieldMetric& metric : metrics) {
      const Json value = object.value(metric.field, Json());
      if (value.is_number()) add_sample(metric.name, metric.help, labels, value.get<double>());
      if (value.is_boolean()) add_sample(metric.name, metric.help, labels, value.get<bool>());
    }
  }

  std::string serialize_samples() const {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (const auto& entry : families_) families.push_back(entry.second);
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  Labels common_labels_;
  std::map<std::string, prometheus::MetricFamily> families_;
};

void add_time_sample(MetricSet& metrics, const FieldMetric& metric, const Json& object, const Labels& labels) {
  const Json text = object.value(metric.field, Json());
  if (const Result<WallTime> time = parse_time(text.is_string() ? text.get<std::string>() : ""))
    metrics.add_sample(metric.name, metric.help, labels, to_seconds(time->time_since_epoch()));
}

void add_history_samples(MetricSet& metrics, const Json& status, const Labels& labels) {
  add_time_sample(metrics, {"locked_until", "group_lock_end_timestamp_seconds", "When the group's lock ends."}, status,
                  labels);
  if (const Json overwrite = status.value("last_bulk_overwrite", Json()); overwrite.is_object())
    metrics.add_fields(kBulkOverwriteMetrics, overwrite, labels);
  const Json archive = status.value("archive", Json());
  if (!archive.is_object()) return;
  metrics.add_fields(kArchiveMetrics, archive, labels);
  metrics.add_sample("archive_gaps", "Intervals of the retention window that the archive lacks.", labels,
                     archive.value("gaps", Json()).size());
  add_time_sample(metrics, {"scrub_time", "archive_scrub_timestamp_seconds", "When the last complete scrub ended."},
                  archive, labels);
}

void add_group_samples(MetricSet& metrics, const Json& status, Direction direction) {
  const std::string group = status.value("group", "");
  const bool is_known = is_status_known(status);
  metrics.add_sample("group_status_known", "1 if the group's coordinator reported its status.", {{"group", group}},
                     is_known);
  metrics.add_sample("group_health", "0 if the group is protected, 1 for a warning, 2 if critical, 3 if unknown.",
                     {{"group", group}}, std::to_underlying(compute_health(status)));
  if (!is_known) return;
  metrics.add_sample("group_state", "1, with the current state as a label.",
                     {{"group", group}, {"state", status.value("state", "")}}, 1);
  metrics.add_sample("group_mode", "1, with the current mode as a label.",
                     {{"group", group}, {"mode", status.value("mode", "")}}, 1);
  const std::string production_site(get_site_name(get_location(direction, Site::kSource)));
  metrics.add_sample("group_production_site", "1, with the site of the production hosts as a label.",
                     {{"group", group}, {"production_site", production_site}}, 1);
  metrics.add_fields(kGroupMetrics, status, {{"group", group}});
  add_history_samples(metrics, status, {{"group", group}});
  for (const Json& host : status.value("hosts", Json::array())) {
    metrics.add_fields(kHostMetrics, host, {{"group", group}, {"host", host.value("name", "")}});
  }
}

// Every group reports the disks of its appliances, and an appliance must have one sample.
void add_disk_samples(MetricSet& metrics, const Json& statuses) {
  std::map<std::string, double> available_bytes;
  for (const Json& status : statuses) {
    for (const Json& copy : status.value("copies", Json::array())) {
      if (copy.value("alive", Json()) == true)
        available_bytes[copy.value("appliance", "")] = copy.value("disk_available_bytes", 0.0);
    }
  }
  for (const auto& [appliance, bytes] : available_bytes) {
    metrics.add_sample("appliance_disk_available_bytes", "Free space in the data directory.",
                       {{"appliance", appliance}}, bytes);
  }
}

bool is_complete_list(const Result<Json>& result) { return result && !result->contains(kUnconfirmedListField); }

Json get_rows(const Result<Json>& result, const char* field) {
  return result ? result->value(field, Json::array()) : Json::array();
}

}  // namespace

std::string format_metrics(const MetricsInput& input) {
  const Direction direction = input.direction.value_or(Direction::kForward);
  Labels common_labels{{"site", std::string(get_site_name(get_location(direction, input.site)))}};
  if (input.direction) common_labels.push_back({"direction", std::string(get_direction_name(direction))});
  MetricSet metrics(std::move(common_labels));
  metrics.add_sample("build_info", "1, with the version as a label.",
                     {{"appliance", input.appliance_name}, {"version", std::string(get_release().name)}}, 1);
  ExpiryTimes expiry_times = input.appliance_expiry_times;
  if (input.group_list) expiry_times.merge(list_host_expiry_times(*input.group_list));
  for (const auto& [node, time] : expiry_times) {
    metrics.add_sample("certificate_expiry_timestamp_seconds", "When the node's certificate or its authority expires.",
                       {{"node", node}}, to_seconds(time.time_since_epoch()));
  }
  metrics.add_sample("status_available", "1 if this appliance could list the groups and the appliances.",
                     {{"appliance", input.appliance_name}}, is_complete_list(input.group_list) && input.appliance_list);
  const Json statuses = get_rows(input.group_list, "groups");
  std::set<std::string> passive_groups;  // The other direction's appliances report these.
  for (const Json& view : get_rows(input.direction_list, "views")) {
    if (view.value("active_direction", "") != get_direction_name(direction))
      passive_groups.insert(view.value("group", ""));
  }
  for (const Json& status : statuses) {
    if (!passive_groups.contains(status.value("group", ""))) add_group_samples(metrics, status, direction);
  }
  if (input.site == Site::kRecovery) add_disk_samples(metrics, statuses);
  for (const Json& appliance : get_rows(input.appliance_list, "appliances")) {
    metrics.add_fields(kApplianceMetrics, appliance, {{"appliance", appliance.value("name", "")}});
  }
  return metrics.serialize_samples();
}

}  // namespace tidemark
