#include "control/peers/group_election.h"

#include <fmt/ranges.h>

#include <bit>

#include "base/log.h"
#include "control/pacing.h"
#include "control/peers/leader_balancer.h"
#include "io/execution/ticks.h"
#include "protocol/group.pb.h"

namespace tidemark {
namespace {

constexpr Duration kIdleInterval = 250ms;
constexpr Duration kElectionInterval = 25ms;
// Each candidate waits this much longer than the one ranked before it.
constexpr Duration kRankDelay = 200ms;
// The next claims follow the commit of these, and only if their leaders are still gone. So a brief stall of an
// appliance moves few of its groups.
constexpr size_t kMaximumClaimsPerRound = 16;
// A round examines every group.
constexpr Duration kElectionIntervalPerGroup = 50us;

// A live leader is replaced by an appliance with a lower value.
int get_election_penalty(const pb::ApplianceRecord& record) {
  return (record.is_stopping() ? 4 : 0) + (record.is_draining() ? 2 : 0) + (record.slow_reason().empty() ? 0 : 1);
}

// Returns 0 for about `best_time`, and one more for each doubling. The classes are wide, so that the candidates agree.
int get_speed_class(Duration response_time, Duration best_time) {
  constexpr Duration kMargin = 3ms;
  return std::bit_width(static_cast<uint64_t>(response_time / (2 * best_time + kMargin)));
}

}  // namespace

GroupElection::GroupElection(ApplianceContext& context, Factory factory)
    : context_(context), factory_(std::move(factory)) {
  tasks_.spawn(follow_leaders());
  tasks_.spawn(claim_groups());
  balancer_ = std::make_unique<LeaderBalancer>(
      context, [this](const std::string& group) { return find_coordinator<GroupCoordinator>(group).value_or(nullptr); },
      std::bind_front(&GroupElection::is_eligible, this));
}

GroupElection::~GroupElection() = default;

bool GroupElection::is_own_record(const pb::LeaderRecord& leader) const {
  return leader.appliance() == context_.config.name && leader.incarnation() == context_.membership.get_incarnation();
}

Task<> GroupElection::follow_leaders() {
  ControlMirror& mirror = context_.mirror;
  const auto get_versions = [&] {
    return std::pair(mirror.get_prefix_version(kLeaderPrefix), mirror.get_prefix_version(kGroupPrefix));
  };
  decltype(get_versions()) versions;
  while (true) {
    while (get_versions() == versions) co_await mirror.get_change_signal().wait();
    if (get_versions().first != versions.first) observe_claims();
    versions = get_versions();
    std::erase_if(coordinators_, [&](const auto& entry) {
      const auto& [group, group_id, guard, previous_appliance] = entry.second.leadership;
      // In a replaced etcd, another leader's record can have the same revision.
      const auto leader = mirror.get_value<pb::LeaderRecord>(guard.key);
      if (leader.revision == guard.revision && is_own_record(*leader) &&
          mirror.get_value<pb::GroupSpec>(kGroupPrefix + group)->id() == group_id) {
        return false;
      }
      spdlog::info("coordinator_stopped group={}", group);
      return true;
    });
    for (const auto& spec : mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
      const auto leader = mirror.get_value<pb::LeaderRecord>(kLeaderPrefix + spec->name());
      if (!is_own_record(*leader) || coordinators_.contains(spec->name())) continue;
      spdlog::info("coordinator_started group={}", spec->name());
      const Leadership leadership{spec->name(), spec->id(), leader.get_condition(),
                                  claims_[leader.key].previous_appliance};
      coordinators_.emplace(spec->name(), Entry{leadership, factory_(leadership)});
    }
    if (get_pacing_factor(context_) > 1)
      co_await sleep_for(context_.runtime,
                         kElectionIntervalPerGroup * static_cast<int64_t>(mirror.count_keys(kGroupPrefix)));
  }
}

void GroupElection::observe_claims() {
  std::map<std::string, ObservedClaim> claims;
  for (const auto& leader : context_.mirror.list_values<pb::LeaderRecord>(kLeaderPrefix)) {
    ObservedClaim& claim = claims[leader.key] = std::move(claims_[leader.key]);
    if (claim.revision != leader.revision)
      claim = {leader.revision, context_.runtime.get_monotonic_time(), leader->appliance(), claim.appliance};
  }
  claims_ = std::move(claims);
}

bool GroupElection::is_disconnected(const std::string& appliance) const {
  const Membership& membership = context_.membership;
  if (membership.is_disconnected_from_etcd(appliance) || membership.is_disconnected_from_remote_site(appliance))
    return true;
  // A source coordinator sequences without the other appliances, and its replacement would leave a gap.
  return context_.config.site == Site::kRecovery && membership.is_disconnected_from_peers(appliance);
}

bool GroupElection::is_eligible(const pb::ApplianceRecord& record) const {
  const Membership& membership = context_.membership;
  return get_election_penalty(record) == 0 && membership.is_fit(record.name()) && !is_disconnected(record.name());
}

bool GroupElection::needs_leader(const std::string& group, const pb::LeaderRecord& leader) {
  if (leader.appliance() == context_.config.name) return !is_own_record(leader);
  if (is_disconnected(leader.appliance())) return true;
  if (context_.membership.is_alive(leader.appliance())) {
    const auto get_penalty = [this](const std::string& name) {
      return get_election_penalty(*context_.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + name));
    };
    return get_penalty(leader.appliance()) > get_penalty(context_.config.name);
  }
  if (!context_.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + leader.appliance()).exists()) return true;
  const auto claim = claims_.find(kLeaderPrefix + group);
  if (claim == claims_.end()) return false;
  // An appliance that claimed the group while it was unreachable reaches etcd. Replacing it for its silence alone would
  // make the two take the leadership in turn.
  const Duration claim_age = context_.runtime.get_monotonic_time() - claim->second.time;
  const Duration downtime = context_.membership.get_downtime(leader.appliance());
  // Nor does a silence prove anything if this appliance was isolated during it: its own link is the probable cause.
  const bool was_isolated =
      context_.config.site == Site::kRecovery && context_.membership.was_isolated_within(downtime);
  return (downtime < claim_age && !was_isolated) || probes_.should_replace(leader.appliance());
}

// Candidates are ranked by penalty, sequencers then by speed, and the rest by rendezvous hashing, which spreads the
// groups over the appliances.
std::optional<size_t> GroupElection::find_candidate_rank(const std::string& group) const {
  const Membership& membership = context_.membership;
  std::vector<pb::ApplianceRecord> records = membership.list_appliances();
  std::erase_if(records, [&](const pb::ApplianceRecord& record) {
    return !membership.is_alive(record.name()) || is_disconnected(record.name());
  });
  Duration best_time = Duration::max();
  for (const pb::ApplianceRecord& record : records)
    best_time = std::min(best_time, membership.get_response_time(record.name()));
  std::vector<std::tuple<int, int, ContentHash, std::string>> candidates;
  candidates.reserve(records.size());
  for (const pb::ApplianceRecord& record : records) {
    const int speed_class = context_.config.site == Site::kSource
                                ? get_speed_class(membership.get_response_time(record.name()), best_time)
                                : 0;
    candidates.emplace_back(get_election_penalty(record), speed_class,
                            compute_content_hash(to_bytes(group + "/" + record.name())), record.name());
  }
  std::ranges::sort(candidates);
  for (size_t rank = 0; rank < candidates.size(); ++rank) {
    if (std::get<std::string>(candidates[rank]) == context_.config.name) return rank;
  }
  return std::nullopt;
}

bool GroupElection::should_claim(const std::string& group, const pb::LeaderRecord& leader) {
  if (!needs_leader(group, leader)) {
    election_start_times_.erase(group);
    return false;
  }
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  const Duration election_duration = now - election_start_times_.try_emplace(group, now).first->second;
  const std::optional<size_t> rank = find_candidate_rank(group);
  return leader.appliance() == context_.config.name ||
         (rank && election_duration >= kRankDelay * static_cast<int64_t>(*rank));
}

Task<> GroupElection::claim_groups() {
  pb::LeaderRecord record;
  record.set_appliance(context_.config.name);
  record.set_incarnation(context_.membership.get_incarnation());
  ControlMirror& mirror = context_.mirror;
  // While every leader is alive, needs_leader depends on nothing else.
  const auto describe_inputs = [&] {
    std::string inputs;
    for (const auto* prefix : {&kGroupPrefix, &kLeaderPrefix, &kAppliancePrefix, &kIncarnationPrefix})
      inputs += fmt::format("{}", mirror.get_prefix_version(*prefix));
    for (const auto& appliance : mirror.list_values<pb::ApplianceRecord>(kAppliancePrefix))
      inputs += context_.membership.is_alive(appliance->name()) && !is_disconnected(appliance->name()) ? '1' : '0';
    return inputs;
  };
  std::string previous_inputs;
  bool has_unreachable_leader = false;
  while (true) {
    if (const std::string inputs = describe_inputs();
        std::exchange(previous_inputs, inputs) == inputs && election_start_times_.empty() && !has_unreachable_leader) {
      co_await wait_for_signal(context_.runtime, context_.membership.get_change_signal(),
                               get_time_until_tick(context_.runtime, kIdleInterval));
      continue;
    }
    has_unreachable_leader = false;
    std::vector<Task<Status>> claims;
    for (const auto& spec : mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
      const auto leader = mirror.get_value<pb::LeaderRecord>(kLeaderPrefix + spec->name());
      has_unreachable_leader |= !context_.membership.is_alive(leader->appliance());
      if (!should_claim(spec->name(), *leader) || claims.size() == kMaximumClaimsPerRound) continue;
      claims.push_back(mirror.commit({{leader.get_condition(), spec.get_condition()}, {make_put(leader.key, record)}}));
    }
    co_await wait_for_all(std::move(claims));
    std::erase_if(election_start_times_, [&](const auto& entry) {
      return !mirror.get_value<pb::GroupSpec>(kGroupPrefix + entry.first).exists();
    });
    co_await wait_for_signal(
        context_.runtime, context_.membership.get_change_signal(),
        election_start_times_.empty()
            ? get_time_until_tick(context_.runtime, kIdleInterval)
            : kElectionInterval + kElectionIntervalPerGroup * static_cast<int64_t>(mirror.count_keys(kGroupPrefix)));
  }
}

}  // namespace tidemark
