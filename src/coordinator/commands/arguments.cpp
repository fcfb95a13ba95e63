#include "coordinator/commands/arguments.h"

#include "coordinator/archiving/group_definition.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/points/time_resolution.h"
#include "object_store/store_url.h"

namespace tidemark::coordinator {
namespace {

template <typename Value, typename Parser, typename Formatter>
Result<Value> parse_bounded_argument(const AdminRequest& request, const std::string& name, Value default_value,
                                     Value minimum, Value maximum, Parser parse_value, Formatter format_value) {
  const std::optional<std::string> text = request.find_argument(name);
  if (!text) return default_value;
  const Result<Value> value = parse_value(*text);
  if (!value) return make_error(ErrorCode::kInvalidArgument, "invalid {}: {}", name, value.error().message);
  if (*value < minimum || *value > maximum) {
    return make_error(ErrorCode::kInvalidArgument, "{}={} is outside the range from {} to {}", name, *text,
                      format_value(minimum), format_value(maximum));
  }
  return *value;
}

// Returns whether the argument is `second_choice`.
Result<bool> parse_choice_argument(const AdminRequest& request, const std::string& name, std::string_view first_choice,
                                   std::string_view second_choice, bool default_value) {
  const std::optional<std::string> text = request.find_argument(name);
  if (!text) return default_value;
  if (*text != first_choice && *text != second_choice) {
    return make_error(ErrorCode::kInvalidArgument, "{}={} is neither {} nor {}", name, *text, first_choice,
                      second_choice);
  }
  return *text == second_choice;
}

Result<uint64_t> parse_bandwidth_limit(const AdminRequest& request, uint64_t default_value) {
  const std::string name = "bandwidth_limit";
  const std::string text = request.get_argument(name);
  if (text == "0" || text == "unlimited") return 0;
  return parse_bounded_argument(request, name, default_value, kMinimumBandwidthBytesPerSecond, kMaximumJournalBytes,
                                parse_rate, [](uint64_t rate) { return format_size(rate) + "/s"; });
}

Status parse_archive_settings(const AdminRequest& request, Duration retention, pb::ArchiveSettings& archive) {
  if (const std::optional<std::string> text = request.find_argument("archive"); text == "none") {
    archive.clear_url();
  } else if (text) {
    ASSIGN_OR_RETURN(const StoreUrl url, parse_store_url(*text));
    archive.set_url(format_store_url(url));
  }
  ASSIGN_OR_RETURN(const Duration archive_retention,
                   parse_bounded_argument(request, "archive_retention", Duration(archive.retention_us()), retention,
                                          kMaximumDuration, parse_duration, format_duration));
  archive.set_retention_us(archive_retention.count());
  return {};
}

// `units` descend, and the last one is 1.
std::string format_in_largest_unit(uint64_t value, std::initializer_list<std::pair<uint64_t, const char*>> units) {
  if (value == 0) return "0";
  const auto* unit = std::ranges::find_if(units, [value](const auto& entry) { return value % entry.first == 0; });
  return fmt::format("{}{}", value / unit->first, unit->second);
}

std::string format_exact_size(uint64_t bytes) {
  return format_in_largest_unit(bytes, {{1024 * kGibibyte, "TiB"},
                                        {1'000'000'000'000, "TB"},
                                        {kGibibyte, "GiB"},
                                        {1'000'000'000, "GB"},
                                        {kMebibyte, "MiB"},
                                        {1'000'000, "MB"},
                                        {kKibibyte, "KiB"},
                                        {1000, "kB"},
                                        {1, "B"}});
}

std::string format_exact_duration(int64_t duration_us) {
  return format_in_largest_unit(
      duration_us, {{24h / 1us, "d"}, {1h / 1us, "h"}, {1min / 1us, "m"}, {1s / 1us, "s"}, {1000, "ms"}, {1, "us"}});
}

}  // namespace

Result<Duration> parse_duration_argument(const AdminRequest& request, const std::string& name, Duration default_value) {
  return parse_bounded_argument(request, name, default_value, kMinimumDuration, kMaximumDuration, parse_duration,
                                format_duration);
}

Result<uint64_t> parse_count_argument(const AdminRequest& request, const std::string& name, uint64_t default_value,
                                      uint64_t maximum) {
  return parse_bounded_argument(request, name, default_value, uint64_t{1}, maximum, parse_count,
                                [](uint64_t count) { return count; });
}

Result<uint64_t> parse_size_argument(const AdminRequest& request, const std::string& name, uint64_t default_value,
                                     uint64_t minimum, uint64_t maximum) {
  return parse_bounded_argument(request, name, default_value, minimum, maximum, parse_size, format_size);
}

pb::GroupSettings get_default_settings() {
  pb::GroupSettings settings;
  settings.set_journal_size_bytes(100'000'000'000);
  settings.set_retention_us(Duration(24h).count());
  settings.set_journal_copies(2);
  settings.set_lag_limit_us(Duration(30s).count());
  return settings;
}

Result<pb::GroupSettings> parse_settings(const AdminRequest& request, pb::GroupSettings settings) {
  ASSIGN_OR_RETURN(const uint64_t journal_size_bytes,
                   parse_size_argument(request, "journal_size", settings.journal_size_bytes(), kMinimumJournalBytes,
                                       kMaximumJournalBytes));
  ASSIGN_OR_RETURN(const Duration retention,
                   parse_duration_argument(request, "retention", Duration(settings.retention_us())));
  ASSIGN_OR_RETURN(const uint64_t journal_copies,
                   parse_count_argument(request, "journal_copies", settings.journal_copies(), kMaximumJournalCopies));
  ASSIGN_OR_RETURN(const Duration lag_limit,
                   parse_duration_argument(request, "lag_limit", Duration(settings.lag_limit_us())));
  ASSIGN_OR_RETURN(const uint64_t bandwidth_limit,
                   parse_bandwidth_limit(request, settings.bandwidth_limit_bytes_per_second()));
  ASSIGN_OR_RETURN(const bool uses_zstd,
                   parse_choice_argument(request, "compression", "lz4", "zstd", settings.uses_zstd()));
  ASSIGN_OR_RETURN(const bool is_sync,
                   parse_choice_argument(request, "mode", "async", "sync", settings.initial_mode() == pb::MODE_SYNC));
  if (const std::string thinned_size = request.get_argument("thinned_size"); thinned_size == "auto") {
    settings.clear_thinned_size_bytes();
  } else if (!thinned_size.empty()) {
    ASSIGN_OR_RETURN(const uint64_t bytes, parse_size_argument(request, "thinned_size", 0, 0, kMaximumJournalBytes));
    settings.set_thinned_size_bytes(bytes);
  }
  RETURN_IF_ERROR(parse_archive_settings(request, retention, *settings.mutable_archive()));
  settings.set_journal_size_bytes(journal_size_bytes);
  settings.set_retention_us(retention.count());
  settings.set_journal_copies(static_cast<uint32_t>(journal_copies));
  settings.set_lag_limit_us(lag_limit.count());
  settings.set_bandwidth_limit_bytes_per_second(bandwidth_limit);
  settings.set_uses_zstd(uses_zstd);
  settings.set_initial_mode(is_sync ? pb::MODE_SYNC : pb::MODE_ASYNC);
  return settings;
}

Json format_settings(const pb::GroupSettings& settings) {
  const uint64_t bandwidth_limit = settings.bandwidth_limit_bytes_per_second();
  const bool has_archive = !settings.archive().url().empty();
  Json arguments{
      {"mode", settings.initial_mode() == pb::MODE_SYNC ? "sync" : "async"},
      {"journal_size", format_exact_size(settings.journal_size_bytes())},
      {"thinned_size", settings.has_thinned_size_bytes() ? format_exact_size(settings.thinned_size_bytes()) : "auto"},
      {"retention", format_exact_duration(settings.retention_us())},
      {"journal_copies", std::to_string(settings.journal_copies())},
      {"lag_limit", format_exact_duration(settings.lag_limit_us())},
      {"bandwidth_limit", bandwidth_limit == 0 ? "unlimited" : format_exact_size(bandwidth_limit) + "/s"},
      {"compression", settings.uses_zstd() ? "zstd" : "lz4"},
      {"archive", has_archive ? settings.archive().url() : "none"}};
  if (has_archive) arguments["archive_retention"] = format_exact_duration(get_archive_retention(settings).count());
  return arguments;
}

Status validate_bookmark_name(const std::string& name) {
  RETURN_IF_ERROR(validate_name("bookmark", name));
  if (name == kLatestPointName || parse_gsn(name)) {
    return make_error(ErrorCode::kInvalidArgument, "bookmark name={} already denotes a point; choose another", name);
  }
  return {};
}

Result<HostSet> parse_excluded_hosts(const AdminRequest& request, const pb::GroupSpec& spec) {
  HostSet excluded_hosts = to_host_set(request.get_list_argument("exclude_hosts"));
  if (excluded_hosts.empty()) return excluded_hosts;
  HostSet hosts;
  for (const pb::StreamSpec& stream : spec.streams()) hosts.insert(stream.host());
  for (const std::string& host : excluded_hosts) {
    if (!hosts.contains(host)) {
      return make_error(ErrorCode::kNotFound, "host={} is not in group={}, whose hosts are {}", host, spec.name(),
                        format_names(hosts));
    }
  }
  if (excluded_hosts == hosts) {
    return make_error(ErrorCode::kFailedPrecondition, "exclude_hosts names every host of group={}; keep at least one",
                      spec.name());
  }
  return excluded_hosts;
}

}  // namespace tidemark::coordinator
