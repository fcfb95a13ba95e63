#include "coordinator/placement/load_balancer.h"

#include <algorithm>

#include "base/log.h"
#include "control/copy_sets.h"
#include "coordinator/placement/copy_placement.h"
#include "coordinator/placement/copy_space.h"
#include "io/execution/ticks.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kInterval = 5s;
// The other groups have usually published their measurements after this time.
constexpr Duration kPublicationDelay = 250ms;
// The consecutive measurements that must name one appliance before it is relieved, and before a large copy may move.
constexpr int kReliefBacklogCount = 2;
constexpr int kLongMoveBacklogCount = 4;
constexpr double kMoveBytesPerSecond = 100e6;
// The rates are stored again when one has changed by this fraction of its weight.
constexpr double kPublicationThreshold = 0.05;
// Likewise for a size.
constexpr double kSizePublicationThreshold = 0.25;
constexpr uint64_t kBaseStoredBytes = 64 * kMebibyte;

pb::StreamSpec& edit_placed_stream(GroupDraft& draft, StreamId stream_id) {
  return *std::ranges::find(*draft.spec.edit_value().mutable_streams(), stream_id, &pb::StreamSpec::id);
}

pb::GroupLoad::Stream get_stream_load(const pb::GroupLoad& load, StreamId stream_id) {
  const auto entry = std::ranges::find(load.streams(), stream_id, &pb::GroupLoad::Stream::id);
  return entry == load.streams().end() ? pb::GroupLoad::Stream() : *entry;
}

pb::HostReport::Stream get_host_report(const SourceObservation& source, StreamId stream_id) {
  if (!source.report) return {};
  for (const pb::SourceReport::Host& host : source.report->hosts()) {
    const auto stream = std::ranges::find(host.report().streams(), stream_id, &pb::HostReport::Stream::id);
    if (stream != host.report().streams().end()) return *stream;
  }
  return {};
}

bool has_changed(const pb::GroupLoad::Stream& stream, const pb::GroupLoad& published_load) {
  const pb::GroupLoad::Stream published = get_stream_load(published_load, stream.id());
  const auto differs = [&](uint64_t rate, uint64_t published_rate) {
    return std::abs(static_cast<double>(rate) - static_cast<double>(published_rate)) >
           static_cast<double>(published.bytes_per_second() + kBaseBytesPerSecond) * kPublicationThreshold;
  };
  const double size_change = static_cast<double>(stream.stored_bytes() + kBaseStoredBytes) /
                                 static_cast<double>(published.stored_bytes() + kBaseStoredBytes) -
                             1;
  return stream.is_backlogged() != published.is_backlogged() ||
         !std::ranges::equal(stream.limiting_appliances(), published.limiting_appliances()) ||
         std::abs(size_change) > kSizePublicationThreshold ||
         differs(stream.bytes_per_second(), published.bytes_per_second()) ||
         differs(stream.burst_bytes_per_second(), published.burst_bytes_per_second());
}

bool has_room_for_copy(const JournaledGroup& group, const PlacementChange& change) {
  return !change.is_move || get_disk_capacity(group.appliance, change.to_appliance).spare_bytes() >
                                2 * estimate_copy_size(group, change.stream_id).stored_bytes;
}

void log_balancing_failure(const GroupStore& store, const Error& error) {
  spdlog::warn("load_balancing_failed group={} error={:?}", store.get_group_name(), error.message);
}

}  // namespace

LoadBalancer::LoadBalancer(ReplicatedGroup& group, SiteBalancer& site_balancer)
    : group_(group), site_balancer_(site_balancer) {
  site_balancer_.add_group(group_.get_name(), [this](PlacementPlan plan) {
    if (commits_.is_empty()) commits_.spawn(commit_plan(std::move(plan)));
  });
  tasks_.spawn(measure_periodically());
}

LoadBalancer::~LoadBalancer() { site_balancer_.remove_group(group_.get_name()); }

Task<> LoadBalancer::measure_periodically() {
  while (true) {
    // A short interval would give a noisy rate.
    const Duration delay = get_time_until_tick(group_.runtime, kInterval);
    co_await sleep_for(group_.runtime, delay < kInterval / 2 ? delay + kInterval : delay);
    Status status = co_await publish_load();
    if (status) status = co_await relieve_backlog();
    if (!status) log_balancing_failure(group_.store, status.error());
  }
}

pb::GroupLoad LoadBalancer::measure_load(const pb::GroupLoad& published_load) {
  const auto spec = group_.store.get_spec();
  std::erase_if(meters_, [&](const auto& entry) { return find_stream(*spec, entry.first) == nullptr; });
  pb::GroupLoad load;
  for (const pb::GroupLoad::Limit& limit : published_load.limits()) {
    if (Duration(limit.end_us()) > group_.store.get_elapsed_time()) *load.add_limits() = limit;
  }
  double total_stored_bytes = 0;
  for (const pb::StreamSpec& stream : spec->streams()) {
    pb::GroupLoad::Stream& entry = *load.add_streams() = get_stream_load(published_load, stream.id());
    entry.set_id(stream.id());
    entry.set_stored_bytes(estimate_copy_size(group_, stream.id()).stored_bytes);
    total_stored_bytes += static_cast<double>(entry.stored_bytes());
  }
  // The same for all streams, so that their estimates keep their proportions while they rise.
  const std::chrono::duration<double> move_duration(total_stored_bytes / std::max(load.streams_size(), 1) /
                                                    kMoveBytesPerSecond);
  const MonotonicTime now = group_.runtime.get_monotonic_time();
  // Otherwise the writes of a whole link cut would count as those of the interval in which it ends.
  const bool has_recent_report = now < group_.source.report_time + group_.source.extra_report_interval + kInterval / 2;
  // Just after a cut, much of the backlog is both stored and still in the host's buffer.
  const bool follows_cut = !std::exchange(had_recent_report_, has_recent_report);
  for (pb::GroupLoad::Stream& entry : *load.mutable_streams()) {
    StreamMeters& meters =
        meters_.try_emplace(entry.id(), StreamMeters{RateEstimator(entry.bytes_per_second())}).first->second;
    entry.clear_is_backlogged();
    entry.clear_limiting_appliances();
    const pb::StreamSummary* summary = group_.copies.get_points().find_summary(entry.id());
    if (summary == nullptr || !has_recent_report) continue;
    const pb::HostReport::Stream report = get_host_report(group_.source, entry.id());
    // Without the buffered writes, the streams of an overloaded appliance would seem lighter than they are. A resync
    // also fills the buffer, but is no lasting load.
    const bool has_resync =
        std::exchange(meters.resync_bytes_total, summary->resync_bytes_total()) != summary->resync_bytes_total() ||
        report.state() != pb::STREAM_STATE_REPLICATING;
    if (!follows_cut) {
      meters.rate.add_sample(summary->written_bytes_total() + (has_resync ? 0 : report.buffered_bytes()), now,
                             std::chrono::round<Duration>(move_duration));
    }
    entry.set_bytes_per_second(meters.rate.get_bytes_per_second());
    entry.set_burst_bytes_per_second(meters.rate.get_burst_bytes_per_second());
    BacklogDetector::Sample sample{summary->written_bytes_total() + summary->resync_bytes_total(),
                                   report.buffered_bytes() + report.resync_remaining_bytes(), now};
    if (report.has_credit_wait_us_total() && !has_resync) sample.credit_wait = Duration(report.credit_wait_us_total());
    entry.set_is_backlogged(meters.backlog.add_sample(sample));
    if (!entry.is_backlogged()) continue;
    if (const CopyReport* primary = find_primary_report(group_, entry.id()))
      *entry.mutable_limiting_appliances() = primary->limiting_appliances();
  }
  return load;
}

Versioned<pb::GroupLoad> LoadBalancer::get_published_load() const {
  return group_.appliance.mirror.get_value<pb::GroupLoad>(get_load_key(group_.store.get_group_id()));
}

Task<Status> LoadBalancer::publish_load() {
  const auto published = get_published_load();
  const pb::GroupLoad load = measure_load(*published);
  if (load.limits_size() == published->limits_size() &&
      std::ranges::none_of(load.streams(), [&](const auto& stream) { return has_changed(stream, *published); })) {
    co_return Status{};
  }
  co_return co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
    draft.other_keys.writes.push_back(make_put(published.key, load));
    return {};
  });
}

bool LoadBalancer::has_backlog() const {
  return std::ranges::any_of(get_published_load()->streams(), &pb::GroupLoad::Stream::is_backlogged);
}

void LoadBalancer::measure_throughput() {
  std::map<std::string, Throughput> throughputs;
  const auto spec = group_.store.get_spec();
  for (const pb::StreamSpec& stream : spec->streams()) {
    const auto meters = meters_.find(stream.id());
    if (meters == meters_.end()) continue;
    for (const std::string& name : stream.appliances()) {
      throughputs[name].committed += meters->second.backlog.get_throughput().committed;
      throughputs[name].written += meters->second.backlog.get_throughput().written;
    }
  }
  capacity_meter_.add_sample(throughputs, group_.runtime.get_monotonic_time());
}

void LoadBalancer::count_bottlenecks() {
  const std::map<std::string, int> previous_counts = std::exchange(bottleneck_counts_, {});
  if (!has_backlog()) return;
  const LoadModel& model = site_balancer_.get_shared_model();
  const auto spec = group_.store.get_spec();
  const auto streams = list_movable_streams(group_.appliance, *spec);
  for (const std::string& name : list_available_appliances(group_.appliance)) {
    if (model.find_relief(streams, true, {name}))
      bottleneck_counts_[name] = 1 + (previous_counts.contains(name) ? previous_counts.at(name) : 0);
  }
}

// At most once per measurement, because only the next one shows whether it was enough.
Task<Status> LoadBalancer::relieve_backlog() {
  measure_throughput();
  if (has_backlog()) co_await sleep_for(group_.runtime, kPublicationDelay);
  count_bottlenecks();
  std::set<std::string> candidates;
  int longest_count = 0;
  for (const auto& [name, count] : bottleneck_counts_) longest_count = std::max(longest_count, count);
  for (const auto& [name, count] : bottleneck_counts_) {
    if (count >= std::clamp(longest_count, kReliefBacklogCount, kLongMoveBacklogCount)) candidates.insert(name);
  }
  if (candidates.empty()) co_return Status{};
  std::vector<PlacementChange> changes;
  CO_RETURN_IF_ERROR(co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
    LoadModel model = create_balancing_model(group_.appliance);
    model.set_observed_capacities(capacity_meter_);
    const LoadModel initial_model = model;
    changes = model.plan_relief(list_movable_streams(group_.appliance, *draft.spec),
                                longest_count >= kLongMoveBacklogCount, candidates);
    std::erase_if(changes, [&](const PlacementChange& change) { return !has_room_for_copy(group_, change); });
    if (changes.empty()) return {};
    for (const PlacementChange& change : changes) change.apply(edit_placed_stream(draft, change.stream_id));
    const auto published = get_published_load();
    pb::GroupLoad load = *published;
    const std::string& bottleneck = changes.front().from_appliance;
    limit_appliance(group_.store, load, bottleneck, initial_model.get_primary_traffic(bottleneck))
        .set_received_share(model.get_received_share(bottleneck));
    draft.other_keys.writes.push_back(make_put(published.key, load));
    return {};
  }));
  for (const PlacementChange& change : changes) record_change(change, "because the stream is falling behind");
  co_return Status{};
}

Task<> LoadBalancer::commit_plan(PlacementPlan plan) {
  const int64_t planned_revision = group_.store.get_spec().revision;
  const Status status = co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
    if (group_.store.get_spec().revision != planned_revision) plan = {};
    // The plan knows only the published sizes.
    std::erase_if(plan.changes, [&](const PlacementChange& change) { return !has_room_for_copy(group_, change); });
    for (const PlacementChange& change : plan.changes) change.apply(edit_placed_stream(draft, change.stream_id));
    for (const auto& [stream_id, standby] : plan.standbys) edit_placed_stream(draft, stream_id).set_standby(standby);
    for (const auto& [stream_id, overrides] : plan.overrides)
      *edit_placed_stream(draft, stream_id).mutable_standby_overrides() = overrides;
    return {};
  });
  if (!status) co_return log_balancing_failure(group_.store, status.error());
  for (const PlacementChange& change : plan.changes) record_change(change, "to balance the load");
}

void LoadBalancer::record_change(const PlacementChange& change, std::string_view reason) const {
  TIDEMARK_PROBE("coordinator_copy_rebalanced");
  group_.record_event(change.is_move ? "copy_moved" : "primary_moved",
                      fmt::format("{} of stream={:x} moves from appliance={} to appliance={} {}",
                                  change.is_move ? "a copy" : "the primary role", change.stream_id,
                                  change.from_appliance, change.to_appliance, reason));
}

}  // namespace tidemark::coordinator
