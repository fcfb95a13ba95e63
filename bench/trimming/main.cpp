// The command line of tidemark-trimming-bench; see docs/performance.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "site_benchmark.h"

namespace tidemark::simulation {
namespace {

int run_command(int argument_count, char** arguments) {
  SiteOptions options;
  CLI::App parser("Measures the lag of a simulated site whose recovery disks limit its rate");
  parser.option_defaults()->always_capture_default();
  const auto add_size_option = [&](const std::string& name, uint64_t& bytes, const std::string& description) {
    parser.add_option(name, bytes, description)->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
  };
  parser.add_option("--seed", options.seed);
  parser.add_option("--hosts", options.host_count)->check(CLI::PositiveNumber);
  parser.add_option("--appliances", options.appliance_count, "Per site")->check(CLI::Range(2, 64));
  parser.add_option("--small-groups", options.small_group_count, "Beside the large group");
  parser.add_option("--small-share", options.small_group_share, "Of the rate")->check(CLI::Range(0.01, 0.99));
  add_size_option("--journal-size", options.journal_bytes, "Of the large group");
  add_size_option("--small-journal-size", options.small_journal_bytes, "Of each small group");
  add_size_option("--volume-size", options.volume_bytes, "In the large group");
  add_size_option("--write-size", options.write_bytes, "Of each write");
  add_size_option("--buffer-size", options.buffer_bytes, "Of each host");
  add_size_option("--spill-size", options.spill_bytes, "Of each host");
  add_size_option("--rate", options.bytes_per_second, "Bytes written per second, by all hosts");
  add_size_option("--disk-rate", options.disk_bytes_per_second, "Bytes per second of each recovery disk");
  add_size_option("--disk-size", options.disk_capacity_bytes, "Of each recovery disk; 0 is unlimited");
  add_size_option("--receive-rate", options.received_bytes_per_second, "Of each recovery appliance; 0 is unlimited");
  parser.add_option("--last-share", options.last_appliance_share, "Scales the last appliance's --receive-rate")
      ->check(CLI::Range(0.01, 1.0));
  add_size_option("--bandwidth-limit", options.bandwidth_limit_bytes, "Of the large group; 0 is none");
  parser.add_option("--sync-ms", options.sync_latency_ms, "The latency of a sync");
  parser.add_option("--etcd-ms", options.etcd_latency_ms, "The mean latency of the recovery site's etcd");
  parser.add_option("--fault", options.fault)
      ->check(CLI::IsMember({"none", "burst", "link-cut", "host-cut", "stall", "kill", "slow-disk"}));
  parser.add_option("--fault-start", options.fault_start_seconds, "Seconds")->check(CLI::Range(10, 86'400));
  parser.add_option("--fault-duration", options.fault_seconds, "Seconds")->check(CLI::PositiveNumber);
  parser.add_option("--duration", options.duration_seconds, "Seconds")->check(CLI::Range(10, 86'400));
  parser.add_flag("--verbose", options.is_verbose, "Print the nodes' logs");
  CLI11_PARSE(parser, argument_count, arguments);
  if (options.fault != "none" && options.fault_start_seconds + options.fault_seconds > options.duration_seconds)
    return parser.exit(CLI::ValidationError("--duration", "it must include the fault"));
  fmt::print("{}\n", run_site_benchmark(options).dump());
  return 0;
}

}  // namespace
}  // namespace tidemark::simulation

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception ends the run as a failure.
int main(int argument_count, char** arguments) { return tidemark::simulation::run_command(argument_count, arguments); }
