#include "coordinator/placement/load_balancer.h"

#include <algorithm>

#include "base/log.h"
#include "control/copy_sets.h"
#include "coordinator/placement/copy_placement.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kInterval = 5s;
// One change is often followed by another.
constexpr Duration kFastInterval = 1s;
constexpr Duration kFastPeriod = 15s;
constexpr Duration kSiteChangeLifetime = 500ms;
// The consecutive measurements with a backlog after which a primary role moves, and after which a copy may.
constexpr int kHandoverBacklogCount = 2;
constexpr int kMoveBacklogCount = 4;
constexpr double kMoveBytesPerSecond = 100e6;
// The rates are stored again when one has changed by this fraction of its weight.
constexpr double kPublicationThreshold = 0.05;

bool is_in_sync(const ApplianceContext& appliance, const pb::StreamSpec& stream) {
  return std::ranges::is_permutation(get_copy_set(appliance.mirror, stream.id())->in_sync(), stream.appliances());
}

bool has_unreachable_copy(const ApplianceContext& appliance, const pb::StreamSpec& stream) {
  return !std::ranges::all_of(stream.appliances(),
                              [&](const auto& name) { return appliance.membership.is_alive(name); });
}

std::vector<const pb::StreamSpec*> list_movable_streams(const ApplianceContext& appliance, const pb::GroupSpec& spec) {
  // A move would delay the writes of failed-over volumes, or a restore.
  if (spec.serving_site() != pb::SERVING_SITE_SOURCE || spec.has_restore()) return {};
  std::vector<const pb::StreamSpec*> streams;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (is_active(stream) && is_in_sync(appliance, stream) && !has_unreachable_copy(appliance, stream)) {
      streams.push_back(&stream);
    }
  }
  return streams;
}

bool is_site_in_sync(const ApplianceContext& appliance) {
  return std::ranges::all_of(appliance.mirror.list_values<pb::GroupSpec>(kGroupPrefix), [&](const auto& spec) {
    return std::ranges::all_of(spec->streams(), std::bind_front(is_in_sync, std::cref(appliance)));
  });
}

// Nothing changes until a failed appliance has returned or been replaced, and no copy moves while another is missing.
std::optional<PlacementChange> find_site_change(const ApplianceContext& appliance) {
  const auto specs = appliance.mirror.list_values<pb::GroupSpec>(kGroupPrefix);
  std::vector<const pb::StreamSpec*> streams;
  for (const auto& spec : specs) {
    for (const pb::StreamSpec& stream : spec->streams()) {
      if (has_unreachable_copy(appliance, stream)) return std::nullopt;
    }
    std::ranges::copy(list_movable_streams(appliance, *spec), std::back_inserter(streams));
  }
  return create_load_model(appliance).find_best_change(streams, is_site_in_sync(appliance));
}

void apply_change(GroupDraft& draft, const PlacementChange& change) {
  change.apply(*std::ranges::find(*draft.spec.edit_value().mutable_streams(), change.stream_id, &pb::StreamSpec::id));
}

pb::GroupLoad::Stream get_stream_load(const pb::GroupLoad& load, StreamId stream_id) {
  const auto entry = std::ranges::find(load.streams(), stream_id, &pb::GroupLoad::Stream::id);
  return entry == load.streams().end() ? pb::GroupLoad::Stream() : *entry;
}

// Returns nullopt while the stream's primary has not reported.
std::optional<uint64_t> find_stored_bytes(const GroupContext& group, StreamId stream_id) {
  const CopyReport* copy = group.copies.find_copy(stream_id, group.store.get_copy_set(stream_id)->primary());
  if (copy == nullptr) return std::nullopt;
  return get_stored_bytes(*copy);
}

pb::HostReport::Stream get_host_report(const GroupContext& group, StreamId stream_id) {
  if (!group.source_report) return {};
  for (const pb::SourceReport::Host& host : group.source_report->hosts()) {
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
  return stream.is_backlogged() != published.is_backlogged() ||
         differs(stream.bytes_per_second(), published.bytes_per_second()) ||
         differs(stream.burst_bytes_per_second(), published.burst_bytes_per_second());
}

bool has_room_for_copy(const GroupContext& group, const PlacementChange& change) {
  return !change.is_move || get_disk_capacity(group.appliance, change.to_appliance).spare_bytes() >
                                2 * find_stored_bytes(group, change.stream_id).value_or(0);
}

}  // namespace

std::optional<StreamId> SiteChangeCache::find_changed_stream(const ApplianceContext& appliance) {
  if (appliance.runtime.get_monotonic_time() >= expiry_time_) {
    stream_id_ = find_site_change(appliance).transform([](const PlacementChange& change) { return change.stream_id; });
    expiry_time_ = appliance.runtime.get_monotonic_time() + kSiteChangeLifetime;
  }
  return stream_id_;
}

LoadBalancer::LoadBalancer(GroupContext& group, SiteChangeCache& site_changes)
    : group_(group), site_changes_(site_changes) {
  tasks_.spawn(balance_periodically());
}

Task<> LoadBalancer::balance_periodically() {
  MonotonicTime measurement_time = group_.runtime.get_monotonic_time();
  while (true) {
    const bool is_fast = group_.runtime.get_monotonic_time() < fast_interval_end_time_;
    co_await sleep_for(group_.runtime, is_fast ? kFastInterval : kInterval);
    Status status;
    if (const MonotonicTime now = group_.runtime.get_monotonic_time(); now >= measurement_time + kInterval) {
      measurement_time = now;
      status = co_await publish_load();
      if (status) status = co_await relieve_backlog();
    }
    if (status) status = co_await change_placement();
    if (!status) spdlog::warn("load_balancing_failed group={} error={:?}", group_.get_name(), status.error().message);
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
    entry.set_stored_bytes(find_stored_bytes(group_, stream.id()).value_or(entry.stored_bytes()));
    total_stored_bytes += static_cast<double>(entry.stored_bytes());
  }
  // The same for all streams, so that their estimates keep their proportions while they rise.
  const std::chrono::duration<double> move_duration(total_stored_bytes / std::max(load.streams_size(), 1) /
                                                    kMoveBytesPerSecond);
  for (pb::GroupLoad::Stream& entry : *load.mutable_streams()) {
    StreamMeters& meters =
        meters_.try_emplace(entry.id(), StreamMeters{RateEstimator(entry.bytes_per_second())}).first->second;
    entry.clear_is_backlogged();
    const pb::StreamSummary* summary = group_.copies.get_points().find_summary(entry.id());
    if (summary == nullptr) continue;
    const pb::HostReport::Stream report = get_host_report(group_, entry.id());
    const MonotonicTime now = group_.runtime.get_monotonic_time();
    // Without the buffered writes, the streams of an overloaded appliance would seem lighter than they are. A resync
    // also fills the buffer, but is no lasting load.
    const bool has_resync =
        std::exchange(meters.resync_bytes_total, summary->resync_bytes_total()) != summary->resync_bytes_total() ||
        report.state() != pb::STREAM_STATE_REPLICATING;
    meters.rate.add_sample(summary->written_bytes_total() + (has_resync ? 0 : report.buffered_bytes()), now,
                           std::chrono::round<Duration>(move_duration));
    entry.set_bytes_per_second(meters.rate.get_bytes_per_second());
    entry.set_burst_bytes_per_second(meters.rate.get_burst_bytes_per_second());
    entry.set_is_backlogged(
        meters.backlog.add_sample({summary->written_bytes_total() + summary->resync_bytes_total(),
                                   report.buffered_bytes() + report.resync_remaining_bytes(), now}));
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

// At most once per measurement, because only the next one shows whether it was enough.
Task<Status> LoadBalancer::relieve_backlog() {
  if (std::ranges::none_of(get_published_load()->streams(), &pb::GroupLoad::Stream::is_backlogged)) {
    backlog_count_ = 0;
    co_return Status{};
  }
  if (++backlog_count_ < kHandoverBacklogCount) co_return Status{};
  const bool is_lasting = backlog_count_ >= kMoveBacklogCount;
  std::optional<PlacementChange> change;
  CO_RETURN_IF_ERROR(co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
    const LoadModel model = create_load_model(group_.appliance);
    change = model.find_relief(list_movable_streams(group_.appliance, *draft.spec),
                               is_lasting && is_site_in_sync(group_.appliance));
    if (change && !has_room_for_copy(group_, *change)) change.reset();
    if (!change) return {};
    apply_change(draft, *change);
    const auto published = get_published_load();
    pb::GroupLoad load = *published;
    limit_appliance(group_, load, change->from_appliance, model.get_primary_traffic(change->from_appliance));
    draft.other_keys.writes.push_back(make_put(published.key, load));
    return {};
  }));
  if (change) record_change(*change, "because the stream is falling behind");
  co_return Status{};
}

Task<Status> LoadBalancer::change_placement() {
  const std::optional<StreamId> stream_id = site_changes_.find_changed_stream(group_.appliance);
  if (!stream_id || find_stream(*group_.store.get_spec(), *stream_id) == nullptr) co_return Status{};
  std::optional<PlacementChange> change;
  CO_RETURN_IF_ERROR(co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
    change = find_site_change(group_.appliance);
    const pb::StreamSpec* stream = change ? find_stream(*draft.spec, change->stream_id) : nullptr;
    if (stream == nullptr || !has_room_for_copy(group_, *change)) change.reset();
    if (change) apply_change(draft, *change);
    return {};
  }));
  if (!change) co_return Status{};
  fast_interval_end_time_ = group_.runtime.get_monotonic_time() + kFastPeriod;
  record_change(*change, "to balance the load");
  co_return Status{};
}

void LoadBalancer::record_change(const PlacementChange& change, std::string_view reason) const {
  TIDEMARK_PROBE("coordinator_copy_rebalanced");
  group_.record_event(change.is_move ? "copy_moved" : "primary_moved",
                      fmt::format("{} of stream={:x} moves from appliance={} to appliance={} {}",
                                  change.is_move ? "a copy" : "the primary role", change.stream_id,
                                  change.from_appliance, change.to_appliance, reason));
}

}  // namespace tidemark::coordinator
