#include "coordinator/placement/site_balancer.h"

#include <algorithm>

#include "control/copy_sets.h"
#include "control/rebalancing.h"
#include "coordinator/placement/copy_placement.h"
#include "coordinator/placement/copy_space.h"
#include "io/execution/ticks.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kPlanningInterval = 5s;
// One change is often followed by another.
constexpr Duration kFastPlanningInterval = 1s;
constexpr Duration kFastPlanningPeriod = 15s;
// For this long after a change, differences within the tolerance are narrowed too.
constexpr Duration kBalancingPeriod = 30s;
// The groups measure their loads at the same ticks.
constexpr Duration kSharedModelLifetime = 1s;
// A lighter stream overloads no standby.
constexpr uint64_t kMinimumOverrideBytesPerSecond = kBaseBytesPerSecond / 2;
// A restart of an appliance changes no standby that is not needed meanwhile.
constexpr Duration kStandbyDowntime = 15s;

bool is_in_sync(const ApplianceContext& appliance, const pb::StreamSpec& stream) {
  return std::ranges::is_permutation(get_copy_set(appliance.mirror, stream.id())->in_sync(), stream.appliances());
}

bool has_unreachable_copy(const ApplianceContext& appliance, const pb::StreamSpec& stream) {
  return !std::ranges::all_of(stream.appliances(),
                              [&](const auto& name) { return appliance.membership.is_alive(name); });
}

bool must_keep_standby(const ApplianceContext& appliance, const pb::StreamSpec& stream) {
  const auto record = appliance.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + stream.standby());
  if (!record.exists() || record->is_draining() || contains_name(stream.appliances(), stream.standby())) return false;
  const auto copy_set = get_copy_set(appliance.mirror, stream.id());
  if (contains_name(copy_set->partial_members(), stream.standby())) return true;
  return !appliance.membership.is_fit(stream.standby()) && copy_set->in_sync_size() >= stream.appliances_size() &&
         appliance.membership.get_unfit_duration(stream.standby()) < kStandbyDowntime;
}

StandbyPlanner::AppliancePredicate make_standby_predicate(const LoadModel& model, const pb::StreamSpec& stream) {
  return [&](const std::string& name) { return model.is_suitable(name, model.get_load(stream.id()).stored_bytes()); };
}

std::map<StreamId, std::string> plan_standbys(const ApplianceContext& appliance, const LoadModel& model,
                                              const std::vector<const pb::StreamSpec*>& streams) {
  StandbyPlanner planner(list_available_appliances(appliance));
  for (const pb::StreamSpec* stream : streams) planner.count_stream(*stream, model.get_weight(stream->id()));
  std::map<StreamId, std::string> standbys;
  for (const pb::StreamSpec* stream : streams) {
    if (must_keep_standby(appliance, *stream)) continue;
    std::string standby =
        planner.choose_standby(*stream, model.get_weight(stream->id()), make_standby_predicate(model, *stream));
    if (standby != stream->standby()) standbys[stream->id()] = std::move(standby);
  }
  return standbys;
}

std::map<StreamId, StandbyOverrides> plan_overrides(const ApplianceContext& appliance, const LoadModel& model,
                                                    const std::vector<const pb::StreamSpec*>& streams) {
  StandbyPlanner planner(list_available_appliances(appliance));
  for (const pb::StreamSpec* stream : streams) planner.count_overrides(*stream, model.get_weight(stream->id()));
  std::map<StreamId, StandbyOverrides> changes;
  for (const pb::StreamSpec* stream : streams) {
    const bool is_idle = model.get_load(stream->id()).bytes_per_second() < kMinimumOverrideBytesPerSecond;
    if ((is_idle && stream->standby_overrides().empty()) || !is_in_sync(appliance, *stream)) continue;
    StandbyOverrides overrides =
        planner.choose_overrides(*stream, model.get_weight(stream->id()), make_standby_predicate(model, *stream));
    const auto is_equal = [](const auto& left, const auto& right) {
      return left.member() == right.member() && left.standby() == right.standby();
    };
    if (!std::ranges::is_permutation(overrides, stream->standby_overrides(), is_equal))
      changes[stream->id()] = std::move(overrides);
  }
  return changes;
}

PlacementPlan plan_site_placement(const ApplianceContext& appliance, bool is_balancing) {
  const auto specs = appliance.mirror.list_values<pb::GroupSpec>(kGroupPrefix);
  std::vector<const pb::StreamSpec*> streams;
  std::vector<const pb::StreamSpec*> movable_streams;
  for (const auto& spec : specs) {
    for (const pb::StreamSpec& stream : spec->streams()) streams.push_back(&stream);
    std::ranges::copy(list_movable_streams(appliance, *spec), std::back_inserter(movable_streams));
  }
  LoadModel model = create_balancing_model(appliance);
  PlacementPlan plan{.standbys = plan_standbys(appliance, model, streams)};
  // No copy moves until a failed appliance has returned or been replaced.
  if ((is_balancing || model.exceeds_tolerance()) &&
      std::ranges::none_of(streams, [&](const auto* stream) { return has_unreachable_copy(appliance, *stream); }))
    plan.changes = model.plan_changes(movable_streams);
  for (const PlacementChange& change : plan.changes) plan.standbys.erase(change.stream_id);
  if (plan.is_empty()) plan.overrides = plan_overrides(appliance, model, streams);
  return plan;
}

}  // namespace

std::vector<const pb::StreamSpec*> list_movable_streams(const ApplianceContext& appliance, const pb::GroupSpec& spec) {
  if (!may_rebalance(spec)) return {};
  std::vector<const pb::StreamSpec*> streams;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (is_active(stream) && is_in_sync(appliance, stream) && !has_unreachable_copy(appliance, stream)) {
      streams.push_back(&stream);
    }
  }
  return streams;
}

LoadModel create_balancing_model(const ApplianceContext& appliance) {
  LoadModel model = create_load_model(appliance);
  model.set_site_overloaded(appliance.membership.is_site_overloaded());
  for (const std::string& name : list_available_appliances(appliance)) {
    const pb::DiskCapacity capacity = get_disk_capacity(appliance, name);
    model.set_disk_capacity(name, capacity.spare_bytes(), capacity.maximum_bytes());
  }
  for (const auto& spec : appliance.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    for (const pb::StreamSpec& stream : spec->streams()) {
      const auto copy_set = get_copy_set(appliance.mirror, stream.id());
      const bool is_rebuild = copy_set->in_sync_size() < stream.appliances_size();
      for (const std::string& name : stream.appliances()) {
        if (!contains_name(copy_set->in_sync(), name))
          model.count_transfer(stream.id(), copy_set->primary(), name, is_rebuild);
      }
      for (const std::string& name : copy_set->in_sync()) {
        if (!contains_name(stream.appliances(), name)) model.count_leaving_copy(stream.id(), name);
      }
      if (has_unreachable_copy(appliance, stream)) {
        model.count_standby(stream, copy_set->active_standby());
      } else {
        model.count_leaving_copy(stream.id(), copy_set->active_standby());
      }
    }
  }
  return model;
}

SiteBalancer::SiteBalancer(ApplianceContext& appliance) : appliance_(appliance) {
  tasks_.spawn(balance_periodically());
}

const LoadModel& SiteBalancer::get_shared_model() {
  const MonotonicTime now = appliance_.runtime.get_monotonic_time();
  if (!shared_model_ || now >= shared_model_time_ + kSharedModelLifetime) {
    shared_model_ = create_balancing_model(appliance_);
    shared_model_time_ = now;
  }
  return *shared_model_;
}

Task<> SiteBalancer::balance_periodically() {
  Runtime& runtime = appliance_.runtime;
  for (MonotonicTime fast_period_end_time, balancing_end_time;;) {
    const bool is_fast = runtime.get_monotonic_time() < fast_period_end_time;
    co_await sleep_for(runtime, get_time_until_tick(runtime, is_fast ? kFastPlanningInterval : kPlanningInterval));
    if (handlers_.empty() || !appliance_.mirror.is_current() || appliance_.membership.is_isolated()) continue;
    const PlacementPlan plan = plan_site_placement(appliance_, runtime.get_monotonic_time() < balancing_end_time);
    if (plan.is_empty()) continue;
    fast_period_end_time = runtime.get_monotonic_time() + kFastPlanningPeriod;
    if (!plan.changes.empty()) balancing_end_time = runtime.get_monotonic_time() + kBalancingPeriod;
    dispatch_plan(plan);
  }
}

void SiteBalancer::dispatch_plan(const PlacementPlan& plan) const {
  for (const auto& [group, handler] : handlers_) {
    const auto spec = appliance_.mirror.get_value<pb::GroupSpec>(kGroupPrefix + group);
    PlacementPlan group_plan;
    for (const pb::StreamSpec& stream : spec->streams()) {
      const auto change = std::ranges::find(plan.changes, stream.id(), &PlacementChange::stream_id);
      if (change != plan.changes.end()) group_plan.changes.push_back(*change);
      if (const auto standby = plan.standbys.find(stream.id()); standby != plan.standbys.end())
        group_plan.standbys.insert(*standby);
      if (const auto overrides = plan.overrides.find(stream.id()); overrides != plan.overrides.end())
        group_plan.overrides.insert(*overrides);
    }
    if (!group_plan.is_empty()) handler(std::move(group_plan));
  }
}

}  // namespace tidemark::coordinator
