#include "splitter/volume_list.h"

#include <set>

#include "base/log.h"
#include "base/run_all.h"
#include "io/execution/ticks.h"
#include "splitter/volume_state/mount_record.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kRefreshInterval = 1s;
constexpr size_t kConcurrentOpenCount = 32;
// The next volume is opened after this time at the latest.
constexpr Duration kSerialOpenTimeout = 250ms;
constexpr Duration kRefreshTimeout = 3s;
// Bounds the size of the inventory, which is one value in etcd.
constexpr size_t kMaximumProblemCount = 64;

bool is_configuration_error(const Error& error) {
  return error.code == ErrorCode::kFailedPrecondition || error.code == ErrorCode::kIncompatibleVersion;
}

Task<Status> wait_for_notification(Signal& signal) {
  co_await signal.wait();
  co_return Status();
}

}  // namespace

VolumeList::Entry::Entry(VolumeList& list, VolumeConfig volume_config)
    : config(std::move(volume_config)), refreshes([&list, this] { return list.refresh_entry(*this); }) {}

Task<Status> VolumeList::add_volumes(std::vector<VolumeConfig> configs) {
  std::vector<std::pair<Entry*, uint64_t>> rounds;
  ++addition_count_;
  const ScopeExit finish([this] { --addition_count_; });
  std::set<std::string> names;
  for (const VolumeConfig& config : configs) names.insert(config.name);
  for (auto& [name, entry] : entries_) entry.is_configured = names.contains(name);
  for (const VolumeConfig& config : configs) {
    const auto [position, is_new] = entries_.try_emplace(config.name, *this, config);
    Entry& entry = position->second;
    if (is_new)
      host_.open_errors[config.name] = {
          ErrorCode::kUnavailable,
          fmt::format("volume={} is still being opened; the storage of path={} may hang", config.name, config.path)};
    LocalVolume* volume = host_.find_volume(config.name);
    if (volume == nullptr || !volume->get_file().is_open()) entry.config = config;
    rounds.emplace_back(&entry, entry.refreshes.request_round());
    // If two paths name one file, the first volume of the configuration gets it.
    std::ignore = co_await run_with_timeout(
        host_.runtime, kSerialOpenTimeout,
        wait_for_first(wait_for_notification(entry.file_locked), entry.refreshes.wait_for_round(rounds.back().second)));
    if (rounds.size() < kConcurrentOpenCount) continue;
    const auto [earlier_entry, round] = rounds[rounds.size() - kConcurrentOpenCount];
    std::ignore =
        co_await run_with_timeout(host_.runtime, kSerialOpenTimeout, earlier_entry->refreshes.wait_for_round(round));
  }
  Status status;
  const MonotonicTime deadline = host_.runtime.get_monotonic_time() + kRefreshTimeout;
  for (const auto& [entry, round] : rounds) {
    const Duration timeout = std::max(deadline - host_.runtime.get_monotonic_time(), 0us);
    Status result = co_await run_with_timeout(host_.runtime, timeout, entry->refreshes.wait_for_round(round));
    if (status && !result && is_configuration_error(result.error())) status = std::move(result);
  }
  if (host_.is_stopping) co_return make_error(ErrorCode::kUnavailable, "the splitter is stopping");
  const bool is_start = tasks_.is_empty();
  if (is_start) CO_RETURN_IF_ERROR(status);
  if (is_start) tasks_.spawn(refresh_periodically());
  publish_volumes();
  callbacks_.on_inspection();
  co_return status;
}

Task<> VolumeList::refresh_volumes() {
  std::vector<Task<Status>> refreshes;
  refreshes.reserve(entries_.size());
  for (auto& [name, entry] : entries_) refreshes.push_back(entry.refreshes.run_round());
  std::ignore = co_await run_with_timeout(host_.runtime, kRefreshTimeout, run_all(std::move(refreshes)));
}

Task<> VolumeList::refresh_periodically() {
  while (true) {
    co_await sleep_until_tick(host_.runtime, kRefreshInterval);
    if (host_.is_stopping) co_return;
    callbacks_.on_inspection();
    for (auto& [name, entry] : entries_) entry.refreshes.request_round();
  }
}

Task<Status> VolumeList::refresh_entry(Entry& entry) {
  if (entry.unpublished) co_return Status();
  if (LocalVolume* volume = host_.find_volume(entry.config.name)) {
    const bool must_reopen = co_await volume->inspect_storage() || volume->get_config().path != entry.config.path;
    if (!must_reopen || host_.is_stopping) co_return Status();
    co_await close_volume(*volume);
  }
  if (host_.is_stopping) co_return Status();
  const Status status = co_await open_volume(entry);
  if (!status) set_open_error(entry.config.name, status.error().message);
  if (status && addition_count_ == 0 && !host_.is_stopping) publish_volumes();
  co_return status;
}

Task<> VolumeList::close_volume(LocalVolume& volume) {
  const std::string& name = volume.get_name();
  spdlog::info("volume_reopening volume={}", name);
  host_.open_errors[name] = {ErrorCode::kUnavailable, fmt::format("volume={} is being opened again", name)};
  host_.closed_volumes.push_back(std::move(host_.volumes.extract(name).mapped()));
  callbacks_.on_close(volume);
  host_.changed.notify_all();
  return volume.close();
}

Task<Status> VolumeList::open_volume(Entry& entry) {
  const SplitterConfig& config = host_.config;
  auto volume = std::make_unique<LocalVolume>(host_.runtime, entry.config, config.name,
                                              config.runtime_directory + "/" + config.name, config.data_directory,
                                              host_.intent_policy);
  CO_RETURN_IF_ERROR(co_await run_job(
      volume->get_file().get_jobs(),
      [file_system = &host_.runtime.get_file_system(), paths = volume->get_config(),
       record_prefix = fmt::format("{}/mounts/{}", config.data_directory, entry.config.name)]() -> Status {
        RETURN_IF_ERROR(check_mount(*file_system, paths.path, record_prefix + ".volume"));
        return check_mount(*file_system, paths.state_path, record_prefix + ".state");
      }));
  const Status status = co_await volume->open([&entry] { entry.file_locked.notify_all(); });
  if (status) {
    entry.unpublished = std::move(volume);
  } else {
    co_await volume->close();
  }
  co_return status;
}

void VolumeList::publish_volumes() {
  std::vector<LocalVolume*> volumes;
  for (auto& [name, entry] : entries_) {
    if (!entry.unpublished) continue;
    volumes.push_back(entry.unpublished.get());
    host_.open_errors.erase(name);
    host_.volumes[name] = std::move(entry.unpublished);
  }
  callbacks_.on_open(std::move(volumes));
}

void VolumeList::set_open_error(const std::string& name, std::string_view cause) {
  const Error error{ErrorCode::kUnavailable, fmt::format("volume={} cannot be opened: {}", name, cause)};
  if (std::exchange(host_.open_errors[name], error).message != error.message) {
    spdlog::error("volume_open_failed {}", error.message);
  }
}

pb::HostInventory VolumeList::build_inventory() const {
  pb::HostInventory inventory;
  inventory.set_host(host_.config.name);
  size_t problem_count = 0;
  for (const auto& [name, entry] : entries_) {
    LocalVolume* volume = host_.find_volume(name);
    if (!entry.is_configured && (volume == nullptr || !volume->is_protected())) continue;
    pb::HostInventory::Volume& listed = *inventory.add_volumes();
    listed.set_name(name);
    std::string problem = volume == nullptr ? host_.open_errors.at(name).message : volume->describe_storage_problem();
    if (volume != nullptr) {
      listed.set_size_bytes(std::max(volume->get_size(), volume->get_file().get_attributes().size_bytes));
      listed.set_sector_bytes(volume->get_sector_bytes());
      listed.set_remote_run_id(volume->get_clients().published_run_id);
      if (!volume->get_file().is_open()) problem = fmt::format("path={} is missing", entry.config.path);
    }
    if (!problem.empty()) listed.set_problem(++problem_count > kMaximumProblemCount ? "see the host's log" : problem);
  }
  return inventory;
}

}  // namespace tidemark::splitter
