#include "coordinator/load_balancer.h"

#include <algorithm>

#include "base/log.h"
#include "control/copy_sets.h"
#include "coordinator/copy_placement.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kInterval = 5s;
// One change is often followed by another.
constexpr Duration kFastInterval = 1s;
constexpr Duration kFastPeriod = 15s;
constexpr double kMoveBytesPerSecond = 100e6;
// The rates are stored again when one has changed by this fraction of its weight.
constexpr double kPublicationThreshold = 0.05;

// Returns the streams that may move, or none while any copy at the site is missing or moving.
std::vector<const pb::StreamSpec*> list_movable_streams(const ApplianceContext& appliance,
                                                        const std::vector<Versioned<pb::GroupSpec>>& specs) {
  std::vector<const pb::StreamSpec*> streams;
  for (const auto& spec : specs) {
    // A move would delay the writes of failed-over volumes, or a restore.
    const bool is_movable = spec->serving_site() == pb::SERVING_SITE_SOURCE && !spec->has_restore();
    for (const pb::StreamSpec& stream : spec->streams()) {
      const auto copy_set = get_copy_set(appliance.mirror, stream.id());
      const auto is_alive = [&](const std::string& name) { return appliance.membership.is_alive(name); };
      if (!std::ranges::is_permutation(copy_set->in_sync(), stream.appliances()) ||
          !std::ranges::all_of(stream.appliances(), is_alive)) {
        return {};
      }
      if (is_movable && is_active(stream)) streams.push_back(&stream);
    }
  }
  return streams;
}

pb::GroupLoad::Stream get_stream_load(const pb::GroupLoad& load, StreamId stream_id) {
  const auto entry = std::ranges::find(load.streams(), stream_id, &pb::GroupLoad::Stream::id);
  return entry == load.streams().end() ? pb::GroupLoad::Stream() : *entry;
}

// Returns nullopt while the stream's primary has not reported.
std::optional<uint64_t> find_stored_bytes(const GroupContext& group, StreamId stream_id) {
  const CopyReport* copy = group.copies.find_copy(stream_id, group.store.get_copy_set(stream_id)->primary());
  if (copy == nullptr) return std::nullopt;
  return copy->log_bytes() + copy->replica_bytes() + copy->pin_bytes();
}

// Without these bytes, the streams of an overloaded appliance would seem to be lighter than they are.
uint64_t get_buffered_bytes(const GroupContext& group, StreamId stream_id) {
  if (!group.source_report) return 0;
  for (const pb::SourceReport::Host& host : group.source_report->hosts()) {
    const auto stream = std::ranges::find(host.report().streams(), stream_id, &pb::HostReport::Stream::id);
    if (stream != host.report().streams().end()) return stream->buffered_bytes();
  }
  return 0;
}

bool has_rate_changed(const pb::GroupLoad::Stream& stream, const pb::GroupLoad& published_load) {
  const auto published_rate = static_cast<double>(get_stream_load(published_load, stream.id()).bytes_per_second());
  return std::abs(static_cast<double>(stream.bytes_per_second()) - published_rate) >
         (published_rate + kBaseBytesPerSecond) * kPublicationThreshold;
}

// A target without a copy of the group has no report.
bool has_room_for_copy(const GroupContext& group, const PlacementChange& change) {
  const CopyMonitor::ApplianceReport* report = group.copies.find_report(change.to_appliance);
  return report == nullptr ||
         report->reply.disk_available_bytes() >= 2 * find_stored_bytes(group, change.stream_id).value_or(0);
}

}  // namespace

LoadBalancer::LoadBalancer(GroupContext& group) : group_(group) { tasks_.spawn(balance_periodically()); }

Task<> LoadBalancer::balance_periodically() {
  while (true) {
    const bool is_fast = group_.runtime.get_monotonic_time() < fast_interval_end_time_;
    co_await sleep_for(group_.runtime, is_fast ? kFastInterval : kInterval);
    Status status = co_await publish_load();
    if (status) status = co_await change_placement();
    if (!status) spdlog::warn("load_balancing_failed group={} error={:?}", group_.get_name(), status.error().message);
  }
}

pb::GroupLoad LoadBalancer::measure_load(const pb::GroupLoad& published_load) {
  const auto spec = group_.store.get_spec();
  std::erase_if(estimators_, [&](const auto& entry) { return find_stream(*spec, entry.first) == nullptr; });
  pb::GroupLoad load;
  double total_stored_bytes = 0;
  for (const pb::StreamSpec& stream : spec->streams()) {
    pb::GroupLoad::Stream& entry = *load.add_streams() = get_stream_load(published_load, stream.id());
    entry.set_id(stream.id());
    entry.set_stored_bytes(find_stored_bytes(group_, stream.id()).value_or(entry.stored_bytes()));
    total_stored_bytes += static_cast<double>(entry.stored_bytes());
  }
  for (pb::GroupLoad::Stream& entry : *load.mutable_streams()) {
    // The same for all streams, so that their estimates keep their proportions while they rise.
    const std::chrono::duration<double> move_duration(total_stored_bytes / load.streams_size() / kMoveBytesPerSecond);
    RateEstimator& estimator = estimators_.try_emplace(entry.id(), entry.bytes_per_second()).first->second;
    if (const pb::StreamSummary* summary = group_.copies.get_points().find_summary(entry.id())) {
      estimator.add_sample(summary->written_bytes_total() + get_buffered_bytes(group_, entry.id()),
                           group_.runtime.get_monotonic_time(), std::chrono::round<Duration>(move_duration));
    }
    entry.set_bytes_per_second(estimator.get_bytes_per_second());
  }
  return load;
}

Task<Status> LoadBalancer::publish_load() {
  const auto published = group_.appliance.mirror.get_value<pb::GroupLoad>(get_load_key(group_.store.get_group_id()));
  const pb::GroupLoad load = measure_load(*published);
  if (std::ranges::none_of(load.streams(), [&](const auto& stream) { return has_rate_changed(stream, *published); })) {
    co_return Status{};
  }
  co_return co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
    draft.other_keys.writes.push_back(make_put(published.key, load));
    return {};
  });
}

Task<Status> LoadBalancer::change_placement() {
  std::optional<PlacementChange> change;
  bool is_move = false;
  CO_RETURN_IF_ERROR(co_await group_.store.commit_change([&](GroupDraft& draft) -> Status {
    const auto specs = group_.appliance.mirror.list_values<pb::GroupSpec>(kGroupPrefix);
    change = create_load_model(group_.appliance).find_best_change(list_movable_streams(group_.appliance, specs));
    const pb::StreamSpec* stream = change ? find_stream(*draft.spec, change->stream_id) : nullptr;
    is_move = stream != nullptr && !contains_name(stream->appliances(), change->to_appliance);
    if (stream == nullptr || (is_move && !has_room_for_copy(group_, *change))) change.reset();
    if (!change) return {};
    change->apply(
        *std::ranges::find(*draft.spec.edit_value().mutable_streams(), change->stream_id, &pb::StreamSpec::id));
    return {};
  }));
  if (!change) co_return Status{};
  TIDEMARK_PROBE("coordinator_copy_rebalanced");
  fast_interval_end_time_ = group_.runtime.get_monotonic_time() + kFastPeriod;
  group_.record_event(
      is_move ? "copy_moved" : "primary_moved",
      fmt::format("{} of stream={:x} moves from appliance={} to appliance={}", is_move ? "a copy" : "the primary role",
                  change->stream_id, change->from_appliance, change->to_appliance));
  co_return Status{};
}

}  // namespace tidemark::coordinator
