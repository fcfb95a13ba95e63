#include "control/peers/leader_balancer.h"

#include <cmath>

#include "base/log.h"
#include "control/rebalancing.h"
#include "control/sequencer_load.pb.h"
#include "io/execution/ticks.h"
#include "protocol/group.pb.h"

namespace tidemark {
namespace {

constexpr Duration kObservationInterval = 1s;
constexpr Duration kIdlePlanningInterval = 5s;
constexpr size_t kMaximumConcurrentHandovers = 8;
constexpr Duration kMinimumLeadershipAge = 10s;
// An appliance takes groups once it has been eligible for this long. Each recent failure doubles that.
constexpr Duration kSettlingTime = 15s;
constexpr int kMaximumSettlingDoublings = 6;
constexpr Duration kFailureLifetime = 30min;
constexpr Duration kLoadSampleInterval = 30s;
// A quiet night moves no group to the appliance of one that is busy by day.
constexpr Duration kPeakHalfLife = 72h;
// A load is stored again when the group's weight has changed by this fraction.
constexpr double kLoadPublicationThreshold = 0.25;

double get_published_rate(const ControlMirror& mirror, const std::string& group) {
  return static_cast<double>(mirror.get_value<pb::SequencerLoad>(kSequencerLoadPrefix + group)->gsns_per_second());
}

}  // namespace

LeaderBalancer::LeaderBalancer(ApplianceContext& context, CoordinatorFinder find_coordinator,
                               EligibilityCheck is_eligible)
    : context_(context), find_coordinator_(std::move(find_coordinator)), is_eligible_(std::move(is_eligible)) {
  tasks_.spawn(balance_periodically());
}

Task<> LeaderBalancer::balance_periodically() {
  Runtime& runtime = context_.runtime;
  for (MonotonicTime planning_time = runtime.get_monotonic_time();;) {
    co_await sleep_for(runtime, get_time_until_tick(runtime, kObservationInterval));
    observe_appliances();
    if (!context_.mirror.is_current() || (!is_balancing_ && runtime.get_monotonic_time() < planning_time)) continue;
    planning_time = runtime.get_monotonic_time() + kIdlePlanningInterval;
    observe_own_groups();
    co_await publish_loads();
    co_await make_moves();
  }
}

void LeaderBalancer::observe_appliances() {
  std::map<std::string, ApplianceHistory> appliances;
  for (const pb::ApplianceRecord& record : context_.membership.list_appliances()) {
    ApplianceHistory& history = appliances[record.name()] = appliances_[record.name()];
    const uint64_t incarnation =
        context_.mirror.get_value<pb::IncarnationRecord>(kIncarnationPrefix + record.name())->incarnation();
    const bool is_eligible = incarnation != 0 && is_eligible_(record);
    if (std::exchange(history.incarnation, incarnation) != incarnation || !is_eligible) record_failure(history);
    if (is_eligible && !history.eligibility_time) history.eligibility_time = context_.runtime.get_monotonic_time();
  }
  appliances_ = std::move(appliances);
}

void LeaderBalancer::record_failure(ApplianceHistory& history) const {
  const std::optional<MonotonicTime> eligibility_time = std::exchange(history.eligibility_time, std::nullopt);
  if (!eligibility_time) return;
  if (context_.runtime.get_monotonic_time() > *eligibility_time + kFailureLifetime) history.failure_count = 0;
  history.failure_count = std::min(history.failure_count + 1, kMaximumSettlingDoublings);
}

bool LeaderBalancer::has_settled(const ApplianceHistory& history) const {
  return history.eligibility_time && context_.runtime.get_monotonic_time() >=
                                         *history.eligibility_time + kSettlingTime * (1 << history.failure_count);
}

void LeaderBalancer::observe_own_groups() {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  std::map<std::string, OwnGroup> own_groups;
  for (const auto& leader : context_.mirror.list_values<pb::LeaderRecord>(kLeaderPrefix)) {
    if (leader->appliance() != context_.config.name) continue;
    const std::string name = leader.key.substr(kLeaderPrefix.size());
    OwnGroup& group = own_groups[name] = own_groups_[name];
    if (group.leader_revision == leader.revision) continue;
    GroupCoordinator* coordinator = find_coordinator_(name);
    group = {.leader_revision = leader.revision,
             .start_time = now,
             .sample_time = now,
             .sampled_gsn_count = coordinator == nullptr ? 0 : coordinator->count_granted_gsns(),
             .peak_gsns_per_second = get_published_rate(context_.mirror, name)};
  }
  own_groups_ = std::move(own_groups);
}

Task<> LeaderBalancer::publish_loads() {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  Transaction transaction;
  for (auto& [name, group] : own_groups_) {
    if (transaction.writes.size() == kMaximumTransactionOperations / 2) break;
    GroupCoordinator* coordinator = find_coordinator_(name);
    if (coordinator == nullptr || now < group.sample_time + kLoadSampleInterval) continue;
    const double seconds = to_seconds(now - std::exchange(group.sample_time, now));
    const uint64_t gsn_count = coordinator->count_granted_gsns();
    const uint64_t previous_count = std::min(gsn_count, std::exchange(group.sampled_gsn_count, gsn_count));
    group.peak_gsns_per_second = std::max(static_cast<double>(gsn_count - previous_count) / seconds,
                                          group.peak_gsns_per_second * std::exp2(-seconds / to_seconds(kPeakHalfLife)));
    const double weight_ratio = compute_leader_weight(0, group.peak_gsns_per_second) /
                                compute_leader_weight(0, get_published_rate(context_.mirror, name));
    if (std::abs(weight_ratio - 1) <= kLoadPublicationThreshold) continue;
    pb::SequencerLoad load;
    load.set_gsns_per_second(static_cast<uint64_t>(group.peak_gsns_per_second));
    transaction.conditions.push_back({kLeaderPrefix + name, group.leader_revision});
    transaction.writes.push_back(make_put(kSequencerLoadPrefix + name, load));
  }
  // The next sample repeats a failed publication.
  if (!transaction.writes.empty()) std::ignore = co_await context_.mirror.commit(std::move(transaction));
}

bool LeaderBalancer::is_movable(const std::string& group) const {
  const auto own_group = own_groups_.find(group);
  GroupCoordinator* coordinator = find_coordinator_(group);
  return own_group != own_groups_.end() && coordinator != nullptr &&
         context_.runtime.get_monotonic_time() >= own_group->second.start_time + kMinimumLeadershipAge &&
         coordinator->is_movable();
}

std::vector<LeaderMove> LeaderBalancer::plan_own_moves() const {
  const ControlMirror& mirror = context_.mirror;
  const std::string& own_name = context_.config.name;
  // The plan includes the appliances that have yet to settle, so that their share is not moved twice.
  LedGroups groups;
  for (const auto& [name, history] : appliances_) {
    if (history.eligibility_time) groups[name];
  }
  for (const auto& spec : mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    const auto leader = groups.find(mirror.get_value<pb::LeaderRecord>(kLeaderPrefix + spec->name())->appliance());
    if (leader == groups.end()) continue;
    leader->second.push_back(
        {.name = spec->name(),
         .weight = compute_leader_weight(spec->streams_size(), get_published_rate(mirror, spec->name())),
         .is_movable = may_rebalance(*spec) && (leader->first != own_name || is_movable(spec->name()))});
  }
  std::vector<LeaderMove> moves = plan_leader_moves(std::move(groups));
  std::erase_if(moves, [&](const LeaderMove& move) {
    return move.from_appliance != own_name || !has_settled(appliances_.at(move.to_appliance));
  });
  return moves;
}

Task<> LeaderBalancer::make_moves() {
  std::vector<LeaderMove> moves = plan_own_moves();
  if (!is_balancing_ && std::ranges::none_of(moves, &LeaderMove::exceeds_tolerance)) co_return;
  std::vector<Task<Status>> handovers;
  for (LeaderMove& move : moves) {
    if (handovers.size() < kMaximumConcurrentHandovers) handovers.push_back(hand_over_group(std::move(move)));
  }
  is_balancing_ = false;
  for (const Status& status : co_await wait_for_all(std::move(handovers))) {
    if (status) is_balancing_ = true;
    if (!status) spdlog::info("leader_move_skipped error={:?}", status.error().message);
  }
}

Task<Status> LeaderBalancer::hand_over_group(LeaderMove move) {
  ControlMirror& mirror = context_.mirror;
  const auto leader = mirror.get_value<pb::LeaderRecord>(kLeaderPrefix + move.group);
  const auto successor = mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + move.to_appliance);
  const auto process = mirror.get_value<pb::IncarnationRecord>(kIncarnationPrefix + move.to_appliance);
  const Status suitability = co_await find_coordinator_(move.group)->check_successor(successor->address());
  if (has_error_code(suitability, ErrorCode::kFailedPrecondition)) record_failure(appliances_.at(move.to_appliance));
  CO_RETURN_IF_ERROR(suitability);
  const auto spec = mirror.get_value<pb::GroupSpec>(kGroupPrefix + move.group);
  if (!may_rebalance(*spec) || !is_movable(move.group) || !is_eligible_(*successor)) {
    co_return make_error(ErrorCode::kConflict, "the state of group={} or appliance={} has changed", move.group,
                         move.to_appliance);
  }
  pb::LeaderRecord record;
  record.set_appliance(move.to_appliance);
  record.set_incarnation(process->incarnation());
  CO_RETURN_IF_ERROR(co_await mirror.commit(
      {{leader.get_condition(), spec.get_condition(), successor.get_condition(), process.get_condition()},
       {make_put(leader.key, record)}}));
  TIDEMARK_PROBE("leader_rebalanced");
  context_.events.record_event(
      move.group, "coordinator_moved",
      fmt::format("the {} coordinator moves from appliance={} to appliance={} to balance the load",
                  get_site_name(context_.config.site), move.from_appliance, move.to_appliance));
  co_return Status();
}

}  // namespace tidemark
