#include "site_benchmark.h"

#include <cstring>

#include "simulation/deployment.h"
#include "simulation/seed_run.h"

namespace tidemark::simulation {
namespace {

constexpr double kBurstFactor = 2.5;
constexpr uint64_t kSlowDiskDivisor = 3;
constexpr double kNormalLagSeconds = 1;
constexpr Duration kLagPollInterval = 990ms;
constexpr int kWarmupSeconds = 5;
constexpr size_t kTimelineIntervalSeconds = 10;

// The state after one second.
struct Sample {
  double lag_seconds = 0;  // The highest of the groups.
  double large_group_lag_seconds = 0;
  uint64_t request_count = 0;
  uint64_t etcd_bytes = 0;
  uint64_t written_bytes = 0;  // These three are of all recovery disks.
  uint64_t read_bytes = 0;
  uint64_t sync_count = 0;
  uint64_t largest_disk_bytes = 0;
};

std::vector<Settings> make_group_settings(const SiteOptions& options) {
  std::vector<Settings> groups(1 + options.small_group_count);
  const auto add_volume = [&](size_t group_index, size_t host_index, uint64_t size_bytes) {
    groups[group_index].volumes.push_back({.name = fmt::format("group{}-host{}", group_index, host_index),
                                           .host = fmt::format("host{}", host_index),
                                           .initial_size_bytes = size_bytes});
  };
  for (size_t index = 0; index < options.host_count; ++index) add_volume(0, index, options.volume_bytes);
  Settings& large = groups[0];
  for (size_t index = 1; index < groups.size(); ++index) {
    add_volume(index, index % options.host_count, options.small_volume_bytes);
    groups[index].group_name = fmt::format("group{}", index);
    groups[index].journal_size_bytes = options.small_journal_bytes;
    large.second_group_volumes.push_back(groups[index].volumes[0]);
  }
  large.host_count = options.host_count;
  large.source_appliance_count = large.recovery_appliance_count = options.appliance_count;
  large.journal_size_bytes = options.journal_bytes;
  large.buffer_bytes = options.buffer_bytes;
  large.spill_bytes = options.spill_bytes;
  return groups;
}

double get_quantile(std::vector<double> values, double quantile) {
  std::ranges::sort(values);
  return std::round(values.at(std::lround(quantile * static_cast<double>(values.size() - 1))) * 100) / 100;
}

class SiteBenchmark {
 public:
  explicit SiteBenchmark(const SiteOptions& options)
      : options_(options), world_(options.seed), settings_(make_group_settings(options)) {
    log_simulated_time(world_.scheduler, options.is_verbose ? spdlog::level::info : spdlog::level::off);
    groups_.emplace_back(world_, settings_[0]);
    for (const Settings& settings : settings_ | std::views::drop(1)) groups_.emplace_back(groups_[0], settings);
    lags_.resize(groups_.size());
  }

  Json run() {
    Deployment& site = groups_[0];
    for (Node* node : site.list_nodes()) node->start();
    world_.scheduler.run_for(1s);
    world_.scheduler.run_until_complete(create_groups());
    site.get_etcd(Site::kRecovery).set_conditions({.maximum_latency = options_.etcd_latency_ms * 1ms});
    for (Node* node : site.list_appliances(Site::kRecovery)) {
      limit_disk(*node, options_.disk_bytes_per_second);
      if (options_.disk_capacity_bytes != 0) node->get_disk().set_capacity(options_.disk_capacity_bytes);
      if (options_.received_bytes_per_second != 0) limit_reception(*node);
    }
    TaskScope tasks;
    start_load(tasks);
    for (size_t index = 0; index < groups_.size(); ++index) tasks.spawn(poll_lag(index));
    tasks.spawn(inject_fault());
    for (int second = 0; second <= options_.duration_seconds; ++second) {
      record_sample();
      world_.scheduler.run_for(1s);
    }
    return summarize_samples();
  }

 private:
  Task<> sleep(Duration duration) { return sleep_for(groups_[0].get_runtime(), duration); }

  void limit_disk(Node& node, uint64_t bytes_per_second) const {
    node.set_job_delays({.shared_disk = SharedDisk{bytes_per_second, options_.sync_latency_ms * 1ms}});
  }

  void limit_reception(const Node& node) {
    const double share =
        &node == groups_[0].list_appliances(Site::kRecovery).back() ? options_.last_appliance_share : 1;
    world_.network.limit_reception(node.get_name(),
                                   std::llround(static_cast<double>(options_.received_bytes_per_second) * share));
  }

  Task<> create_groups() {
    for (size_t index = 0; index < groups_.size(); ++index) {
      Json arguments = {{"group", settings_[index].group_name},
                        {"journal_size", std::to_string(settings_[index].journal_size_bytes)}};
      for (const VolumeLayout& layout : settings_[index].volumes)
        arguments["volumes"].push_back(layout.host + ":" + layout.name);
      if (index == 0 && options_.bandwidth_limit_bytes != 0)
        arguments["bandwidth_limit"] = fmt::format("{}B/s", options_.bandwidth_limit_bytes);
      std::ignore = co_await groups_[index].execute_with_retries("group.create", arguments, ErrorCode::kAlreadyExists);
    }
    for (Deployment& group : groups_) co_await group.wait_for_status(Site::kSource, is_healthy);
  }

  void start_load(TaskScope& tasks) {
    const auto rate = static_cast<double>(options_.bytes_per_second);
    const double small_rate = groups_.size() > 1 ? rate * options_.small_group_share : 0;
    for (const VolumeLayout& layout : settings_[0].volumes)
      tasks.spawn(write_volume(layout, (rate - small_rate) / static_cast<double>(options_.host_count)));
    double total_weight = 0;
    for (size_t rank = 1; rank < groups_.size(); ++rank) total_weight += 1 / static_cast<double>(rank);
    for (size_t rank = 1; rank < groups_.size(); ++rank)
      tasks.spawn(write_volume(settings_[rank].volumes[0], small_rate / total_weight / static_cast<double>(rank)));
  }

  // Writes incompressible data to uniformly random blocks.
  Task<> write_volume(const VolumeLayout& layout, double bytes_per_second) {
    Node& host = groups_[0].get_node(layout.host);
    const Node::OpenDevice device = (co_await host.open_device(layout.name)).value();
    SeededRandom& random = world_.scheduler.get_random();
    const double interval_seconds = static_cast<double>(options_.write_bytes) / bytes_per_second;
    for (Duration due_time = world_.scheduler.get_time();;) {
      const Duration interval(std::llround(interval_seconds / rate_factor_ * 1e6));
      due_time += random.draw_duration(interval / 2, interval * 3 / 2);
      co_await sleep(due_time - world_.scheduler.get_time());
      const Buffer content = Buffer::allocate(options_.write_bytes);
      uint64_t word = random.draw_bits();
      for (size_t offset = 0; offset < content.size(); offset += sizeof(word)) {
        word = std::rotl(word * 0x9e37'79b9'7f4a'7c15, 29) + offset;
        std::memcpy(content.get_span().data() + offset, &word, sizeof(word));
      }
      const uint64_t offset = random.draw_below(layout.initial_size_bytes / content.size()) * content.size();
      const Status status = co_await host.call_device<void>(
          device.handle, [=](BlockDevice& volume) { return volume.write(offset, content, false); });
      TIDEMARK_CHECK(status.has_value(), "a write to volume={} failed: {}", layout.name, status.error().message);
    }
  }

  // Without an answer, the last known point keeps ageing.
  Task<> poll_lag(size_t group_index) {
    Runtime& runtime = groups_[0].get_runtime();
    for (WallTime point_time = runtime.get_wall_time();; co_await sleep(kLagPollInterval)) {
      const Result<Json> status = co_await groups_[group_index].get_status(Site::kRecovery);
      if (status && status->at("latest_time").is_string())
        point_time = parse_time(status->at("latest_time").get<std::string>()).value();
      if (status && status->at("failover_ready") == false) {
        spdlog::info("failover_not_ready errors={}", status->at("failover_errors").dump());
        ++unready_status_count_;
      }
      lags_[group_index] = runtime.get_wall_time() - point_time;
    }
  }

  Task<> inject_fault() {
    co_await sleep(options_.fault_start_seconds * 1s);
    Node& appliance = *groups_[0].list_appliances(Site::kRecovery).back();
    const std::string& fault = options_.fault;
    const std::string sender = fault == "host-cut" ? "host0" : "recovery";
    const bool is_cut = fault.ends_with("-cut");
    UndoGuard outage;
    if (fault == "burst") rate_factor_ = kBurstFactor;
    if (fault == "stall") outage = appliance.suspend();
    if (fault == "kill") outage = appliance.crash(CrashKind::kKill);
    if (fault == "slow-disk") limit_disk(appliance, options_.disk_bytes_per_second / kSlowDiskDivisor);
    if (is_cut) {
      world_.network.block_traffic(sender, "source");
      world_.network.block_traffic("source", sender);
    }
    co_await sleep(options_.fault_seconds * 1s);
    if (is_cut) {
      world_.network.unblock_traffic(sender, "source");
      world_.network.unblock_traffic("source", sender);
    }
    rate_factor_ = 1;
    limit_disk(appliance, options_.disk_bytes_per_second);
  }

  void record_sample() {
    Deployment& site = groups_[0];
    Sample sample{.lag_seconds = to_seconds(std::ranges::max(lags_)),
                  .large_group_lag_seconds = to_seconds(lags_[0]),
                  .request_count = site.get_calls().get_request_count(),
                  .etcd_bytes = site.get_etcd(Site::kRecovery).get_written_bytes_total()};
    for (Node* node : site.list_appliances(Site::kRecovery)) {
      const MemoryFileSystem& disk = node->get_disk();
      sample.written_bytes += disk.get_written_bytes_total();
      sample.read_bytes += disk.get_read_bytes_total();
      sample.sync_count += disk.get_sync_count();
      sample.largest_disk_bytes = std::max(sample.largest_disk_bytes, disk.get_used_bytes());
    }
    samples_.push_back(sample);
    const size_t second = samples_.size() - 1;
    if (second == 0 || second % kTimelineIntervalSeconds != 0) return;
    fmt::print(stderr, "second={} {}\n", second, summarize_interval(second - kTimelineIntervalSeconds, second).dump());
  }

  // The rates of the disks are per appliance.
  Json summarize_interval(size_t first_second, size_t last_second) const {
    const auto get_rate = [&](uint64_t Sample::* counter) {
      return (samples_[last_second].*counter - samples_[first_second].*counter) / (last_second - first_second);
    };
    std::vector<double> lags;
    std::vector<double> large_group_lags;
    uint64_t largest_disk_bytes = 0;
    for (const Sample& sample : std::span(samples_).subspan(first_second + 1, last_second - first_second)) {
      lags.push_back(sample.lag_seconds);
      large_group_lags.push_back(sample.large_group_lag_seconds);
      largest_disk_bytes = std::max(largest_disk_bytes, sample.largest_disk_bytes);
    }
    return {{"lag_p50", get_quantile(lags, 0.5)},
            {"lag_p99", get_quantile(lags, 0.99)},
            {"large_lag_p99", get_quantile(large_group_lags, 0.99)},
            {"rpcs", get_rate(&Sample::request_count)},
            {"etcd_kb", get_rate(&Sample::etcd_bytes) / 1000},
            {"written_kb", get_rate(&Sample::written_bytes) / options_.appliance_count / 1000},
            {"read_kb", get_rate(&Sample::read_bytes) / options_.appliance_count / 1000},
            {"syncs", get_rate(&Sample::sync_count) / options_.appliance_count},
            {"disk_mb", largest_disk_bytes / 1'000'000}};
  }

  Json summarize_samples() const {
    const size_t last_second = samples_.size() - 1;
    Json summary = {{"delayed_append_count", Probe::get_counts().at("copy_append_delayed")},
                    {"unready_status_count", unready_status_count_},
                    {"final_lag_seconds", samples_.back().lag_seconds}};
    if (options_.fault == "none") {
      summary["steady"] = summarize_interval(kWarmupSeconds, last_second);
      return summary;
    }
    const size_t fault_end = options_.fault_start_seconds + options_.fault_seconds;
    const auto is_normal = [](const Sample& sample) { return sample.lag_seconds < kNormalLagSeconds; };
    const size_t normal_second =
        std::ranges::find_if(samples_ | std::views::drop(fault_end), is_normal) - samples_.begin();
    summary["last_late_second"] = samples_.rend() - std::find_if_not(samples_.rbegin(), samples_.rend(), is_normal) - 1;
    summary["before"] = summarize_interval(kWarmupSeconds, options_.fault_start_seconds);
    summary["during"] = summarize_interval(options_.fault_start_seconds, std::min(normal_second, last_second));
    summary["catch_up_seconds"] = normal_second <= last_second ? Json(normal_second - fault_end) : Json();
    if (normal_second < last_second) summary["after"] = summarize_interval(normal_second, last_second);
    return summary;
  }

  const SiteOptions options_;
  SimulatedWorld world_;
  const std::vector<Settings> settings_;
  std::deque<Deployment> groups_;
  std::vector<Duration> lags_;         // By group.
  uint64_t unready_status_count_ = 0;  // Of the statuses in which a failover is not ready.
  double rate_factor_ = 1;
  std::vector<Sample> samples_;
};

}  // namespace

Json run_site_benchmark(const SiteOptions& options) {
  SiteBenchmark benchmark(options);
  Json summary = benchmark.run();
  spdlog::set_level(spdlog::level::off);
  return summary;
}

}  // namespace tidemark::simulation
