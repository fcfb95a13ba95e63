// tidemark-load: an NBD load generator that records a history for tidemark-check.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>

#include "common/content.h"
#include "common/parallel.h"
#include "load/worker.h"

namespace tools {
namespace {

constexpr uint32_t kMaximumWriteBytes = 32 << 20;
constexpr double kUnlimitedSeconds = 365 * 24 * 3600;
constexpr double kOperationsPerSecondPerThread = 30'000;
constexpr uint32_t kFillQueueDepth = 4;

std::atomic<bool> is_stop_requested = false;

// The options that finish_options converts into LoadOptions fields.
struct RawOptions {
  double operations_per_second = 1000;
  double duration_seconds = kUnlimitedSeconds;
  std::vector<std::string> phases;
  std::vector<std::string> write_sizes = {"8KiB"};
};

// Splits "FIRST:SECOND", where SECOND is a non-negative number.
std::pair<std::string, double> split_pair(const std::string& text, std::optional<double> default_second) {
  const size_t colon = text.find(':');
  if (colon == std::string::npos && default_second) return {text, *default_second};
  double second = 0;
  if (colon == std::string::npos || !CLI::detail::lexical_cast(text.substr(colon + 1), second) || !(second >= 0)) {
    throw CLI::ValidationError(text, "expected a colon followed by a non-negative number");
  }
  return {text.substr(0, colon), second};
}

WriteSize parse_write_size(const std::string& text) {
  auto [size, weight] = split_pair(text, 1);
  const CLI::Validator unit_converter = CLI::AsSizeValue(/*kb_is_1000=*/true);
  const uint64_t bytes = unit_converter(size).empty() ? std::stoull(size) : 0;
  if (bytes == 0 || bytes % kSectorBytes != 0 || bytes > kMaximumWriteBytes || weight == 0) {
    throw CLI::ValidationError(text, "expected a multiple of 512 bytes up to 32MiB, with a positive weight");
  }
  return {static_cast<uint32_t>(bytes), weight};
}

Phase parse_phase(const std::string& text) {
  const auto [duration, rate] = split_pair(text, std::nullopt);
  double seconds = 0;
  if (!CLI::detail::lexical_cast(duration, seconds) || !(seconds > 0 && seconds <= kUnlimitedSeconds)) {
    throw CLI::ValidationError(text, "expected a positive number of seconds before the colon");
  }
  return {seconds, rate};
}

void add_schedule_options(CLI::App& app, LoadOptions& options, RawOptions& raw) {
  auto* rate = app.add_option("--rate", raw.operations_per_second, "Open loop: operations per second, in total")
                   ->check(CLI::PositiveNumber);
  auto* duration = app.add_option("--duration", raw.duration_seconds, "Seconds to run; SIGINT and SIGTERM stop earlier")
                       ->check(CLI::Range(0.0, kUnlimitedSeconds));
  auto* phase =
      app.add_option("--phase", raw.phases, "Open loop: SECONDS:RATE, repeated for bursts")->excludes(rate, duration);
  app.add_option("--queue-depth", options.queue_depth, "Closed loop: operations in flight per volume")
      ->excludes(rate, phase);
  app.add_flag("--fill", options.is_fill, "Closed loop: write every volume once, sequentially")->excludes(rate, phase);
  app.add_option("--count", options.operation_limit, "Stop after this many operations");
  app.add_option("--batch-interval-us", options.batch_interval_us, "Granularity of scheduled times");
  app.add_option("--warmup", options.warmup_seconds, "Seconds omitted from rates and percentiles");
  app.add_option("--connect-timeout", options.connect_timeout_seconds, "Seconds to wait for the first connections");
  app.add_option("--drain-timeout", options.drain_timeout_seconds, "Seconds to wait for the last replies");
  app.add_option("--reconnect-interval", options.reconnect_interval_seconds,
                 "Seconds after which each thread reopens a connection without waiting for its replies; 0 is never")
      ->check(CLI::Range(0.0, kUnlimitedSeconds));
  app.add_option("--receive-pause", options.receive_pause_seconds,
                 "Seconds for which each thread only sends, and for which it then also receives, in alternation")
      ->check(CLI::Range(0.0, kUnlimitedSeconds));
  app.add_option("--threads", options.thread_count, "Worker threads; 0 chooses by rate");
}

void add_workload_options(CLI::App& app, LoadOptions& options, RawOptions& raw) {
  app.add_option("--write-size", raw.write_sizes, "SIZE[:WEIGHT], repeated for a mix; reads use the same sizes");
  app.add_option("--working-set", options.working_set.size_bytes, "Use only this many bytes of each volume")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true))
      ->default_str("");
  app.add_option("--stride", options.working_set.stride_bytes, "Bytes between the starts of the working set's MiBs");
  app.add_option("--first-offset", options.working_set.first_offset, "Where the working set begins");
  app.add_option("--compressible-percent", options.content_shape.compressible_percent,
                 "Share of each sector that is zeros")
      ->check(CLI::Range(0, 100));
  app.add_option("--unchanged-percent", options.content_shape.unchanged_percent,
                 "Share of each sector's other bytes that no rewrite changes")
      ->check(CLI::Range(0, 100));
  app.add_option("--volume-skew", options.volume_skew, "Zipf exponent over volumes; 0 is uniform")
      ->check(CLI::Range(0.0, 10.0));
  app.add_option("--block-skew", options.block_skew, "Zipf exponent over blocks; 0 is uniform")
      ->check(CLI::Range(0.0, 0.999));
  app.add_option("--log-fraction", options.log_fraction, "Share of writes that are followed by a dependent write")
      ->check(CLI::Range(0.0, 0.5));
  app.add_flag("--fua-logs", options.has_fua_logs, "Set FUA on log writes");
  app.add_option("--read-fraction", options.read_fraction, "Share of operations that are reads")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--flush-fraction", options.flush_fraction, "Share of operations that are flushes")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--zero-fraction", options.zero_fraction, "Share of operations that are trim or write-zeroes requests")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--seed", options.seed, "Seed of addresses and arrival times; the data is new in every run");
}

void finish_options(LoadOptions& options, const RawOptions& raw) {
  options.working_set.validate_layout();
  std::ranges::transform(raw.write_sizes, std::back_inserter(options.write_sizes), parse_write_size);
  std::ranges::transform(raw.phases, std::back_inserter(options.phases), parse_phase);
  if (options.phases.empty()) options.phases = {{raw.duration_seconds, raw.operations_per_second}};
  if (options.flush_fraction + options.zero_fraction > (1 - options.read_fraction) * (1 - 2 * options.log_fraction)) {
    throw CLI::ValidationError("--flush-fraction and --zero-fraction exceed the share that reads and log writes leave");
  }
  if (options.is_fill && options.queue_depth == 0) options.queue_depth = kFillQueueDepth;
  if (options.thread_count == 0) {
    const double peak_rate = std::ranges::max(options.phases, {}, &Phase::operations_per_second).operations_per_second;
    options.thread_count = 1 + static_cast<uint32_t>(peak_rate / kOperationsPerSecondPerThread);
  }
}

std::vector<VolumeDescription> select_volumes(const LoadOptions& options) {
  std::vector<VolumeDescription> volumes = parse_volume_list(read_json_file(options.volumes_path));
  if (!options.group.empty()) std::erase_if(volumes, [&](const auto& volume) { return volume.group != options.group; });
  if (volumes.empty()) throw_error("path={} lists no volume of group={}", options.volumes_path, options.group);
  if (volumes.size() > kMaximumVolumeCount) {
    throw_error("volume_count={} exceeds the limit of {}", volumes.size(), kMaximumVolumeCount);
  }
  return volumes;
}

void prepare_process() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, [](int) { is_stop_requested = true; });
}

int run_load(const LoadOptions& options) {
  const std::vector<VolumeDescription> volumes = select_volumes(options);
  std::random_device entropy;
  LoadRun run{options, is_stop_requested, std::uniform_int_distribution<uint64_t>()(entropy)};
  std::optional<HistoryWriter> history;
  if (!options.history_path.empty()) {
    std::vector<std::string> names;
    std::ranges::transform(volumes, std::back_inserter(names), &VolumeDescription::name);
    run.history =
        &history.emplace(options.history_path, run.run_id, options.content_shape, options.has_volatile_cache, names);
  }
  std::deque<Worker> workers;
  for (auto& partition : partition_volumes(volumes, options)) workers.emplace_back(run, std::move(partition));
  run_in_parallel(workers.size(), workers.size(), [&](size_t index) { workers[index].connect_volumes(); });

  const int64_t start_cpu_ns = read_clock_ns(CLOCK_PROCESS_CPUTIME_ID);
  run.start_ns = read_clock_ns();
  run_in_parallel(workers.size(), workers.size(), [&](size_t index) { workers[index].run_load(); });
  const int64_t end_ns = read_clock_ns();

  LoadStatistics total;
  for (const Worker& worker : workers) total.merge_from(worker.get_statistics());
  nlohmann::json summary = total.summarize_run(convert_to_seconds(end_ns - run.start_ns) - options.warmup_seconds);
  summary["cpu_seconds"] = convert_to_seconds(read_clock_ns(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_ns);
  summary["start_monotonic_ns"] = run.start_ns;
  summary["end_monotonic_ns"] = end_ns;
  std::cout << summary << '\n';
  return total.corrupt_reads == 0 && total.stale_reads == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tools

int main(int argc, char** argv) try {
  CLI::App app("Generates NBD load, records every write for tidemark-check, and prints a JSON summary.");
  tools::LoadOptions options;
  tools::RawOptions raw;
  app.option_defaults()->always_capture_default();
  app.add_option("--volumes", options.volumes_path,
                 "JSON from `cluster status`, `image open` or `failover`; - is stdin")
      ->required();
  app.add_option("--group", options.group, "Use only this group's volumes");
  auto* history =
      app.add_option("--history", options.history_path, "File that receives the history (32 bytes per write)");
  app.add_flag("--fresh-reads", options.requires_fresh_reads,
               "Fail if a read returns replaced data of this run; uses memory of 1/32 of the working set")
      ->needs(history);
  app.add_flag("--volatile-cache", options.has_volatile_cache,
               "Record that the servers may lose unflushed writes at a disconnection, as after a power loss");
  tools::add_schedule_options(app, options, raw);
  tools::add_workload_options(app, options, raw);
  try {
    app.parse(argc, argv);
    tools::finish_options(options, raw);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  tools::prepare_process();
  return tools::run_load(options);
} catch (const std::exception& error) {
  std::cerr << "tidemark-load: " << error.what() << '\n';
  return 1;
}
