// Explores every interleaving of a small model of both directions, whose decisions are those of the three planners.
// A link cut is a delivery that does not happen, and a crash of a coordinator loses its volatile state.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <deque>
#include <span>
#include <unordered_set>

#include "coordinator/pairing/role_planner.h"
#include "coordinator/pairing/switchover_planner.h"
#include "source/takeover_planner.h"

namespace tidemark::coordinator {
namespace {

using Intent = pb::SwitchoverIntent;
using WriteSet = uint8_t;  // One bit per write.

enum class Vote : uint8_t { kUndecided, kConfirmed, kAborted };

struct Spec {
  bool operator==(const Spec&) const = default;

  uint8_t epoch = 0;
  uint8_t generation = 0;
  uint8_t serving_site = pb::SERVING_SITE_SOURCE;
  bool is_standby = false;
  bool stops_writes = false;
  bool has_failback = false;
  uint8_t resolved_takeover_id = 0;
};

struct DirectionState {
  bool operator==(const DirectionState&) const = default;

  // The journal's site.
  Spec spec;
  uint8_t phase = Intent::PHASE_UNSPECIFIED;
  bool is_planned = false;
  SwitchoverProgress progress;
  uint8_t granted_epoch = 0;
  uint8_t point_epoch = 0;
  bool has_journal_writer = false;  // A failed-over export, until the streams are fenced.
  bool has_journal_writes = false;
  WriteSet journal = 0;
  uint8_t reported_activation_epoch = 0;
  uint8_t reported_takeover_id = 0;
  // The hosts' site.
  Spec source_spec;
  Vote vote = Vote::kUndecided;
  uint8_t activation_epoch = 0;
  uint8_t takeover_id = 0;
  WriteSet disk = 0;
  bool is_disk_intact = true;
};

struct State {
  bool operator==(const State&) const = default;

  std::array<DirectionState, 2> directions;
  WriteSet acknowledged = 0;
  WriteSet saved = 0;       // In a salvage image or a bookmark.
  WriteSet taken_over = 0;  // Acknowledged during a takeover, since the operator last chose a site.
  uint8_t command_count = 0;
  bool has_forced_command = false;  // A failover or takeover, for which the operator confirms that a site is stopped.
};

struct StateHash {
  static_assert(std::has_unique_object_representations_v<State>);
  size_t operator()(const State& state) const {
    const auto bytes = std::bit_cast<std::array<char, sizeof(State)>>(state);
    return std::hash<std::string_view>()({bytes.data(), bytes.size()});
  }
};

using SwitchoverPlanner = SwitchoverStep (*)(const SwitchoverFacts&, const SwitchoverProgress&);

// The events of one direction. An event that is not enabled changes nothing.
class DirectionModel {
 public:
  DirectionModel(State& state, size_t index, SwitchoverPlanner planner)
      : state_(state), own_(state.directions[index]), index_(index), planner_(planner) {}

  bool has_takeover() const { return own_.takeover_id != own_.source_spec.resolved_takeover_id; }
  bool is_active() const { return !own_.source_spec.is_standby || own_.activation_epoch == own_.source_spec.epoch; }
  bool is_stopped() const { return own_.source_spec.stops_writes && own_.vote != Vote::kAborted; }
  bool is_fenced() const { return own_.source_spec.serving_site != pb::SERVING_SITE_SOURCE; }
  bool is_serving() const { return is_active() && !is_fenced() && !is_stopped(); }
  bool are_hosts_writable() const { return has_takeover() || is_serving(); }
  bool has_conflict() const { return has_site_conflict(collect_facts()); }

  void write_to_hosts() {
    if (!are_hosts_writable()) return;
    const WriteSet write = acknowledge_write();
    own_.disk |= write;
    if (own_.takeover_id != own_.spec.resolved_takeover_id) state_.taken_over |= write;
  }

  void write_to_journal() {
    const WriteSet write = own_.has_journal_writer ? acknowledge_write() : 0;
    own_.journal |= write;
    own_.has_journal_writes |= write != 0;
  }

  void crash_coordinator() {
    own_.progress = {};
    own_.reported_activation_epoch = own_.reported_takeover_id = 0;
  }

  void expire_write_stop() {
    if (own_.source_spec.stops_writes && own_.vote == Vote::kUndecided) own_.vote = Vote::kAborted;
  }

  void expire_step() {
    if (own_.phase != Intent::PHASE_UNSPECIFIED) own_.progress.has_failed = true;
  }

  void deliver_spec() {
    own_.source_spec = own_.spec;
    if (!own_.spec.stops_writes) own_.vote = Vote::kUndecided;
  }

  void deliver_report() {
    own_.reported_activation_epoch = own_.source_spec.is_standby ? own_.activation_epoch : 0;
    own_.reported_takeover_id = has_takeover() ? own_.takeover_id : 0;
  }

  void deliver_activation() {
    if (is_active() || get_paired().own_.granted_epoch != own_.source_spec.epoch) return;
    own_.activation_epoch = own_.source_spec.epoch;
    own_.is_disk_intact = true;
  }

  void replicate_disk() {
    if (has_takeover() || is_fenced() || own_.source_spec.generation != own_.spec.generation) return;
    own_.journal = own_.disk;
    if (is_active()) own_.point_epoch = own_.spec.epoch;
  }

  void follow_paired_journal() {
    const DirectionState& paired = get_paired().own_;
    if (may_follow() && !paired.spec.is_standby && get_paired().has_point()) overwrite_disk(paired.journal);
  }

  void finish_failback() {
    if (!own_.spec.has_failback || own_.source_spec != own_.spec || has_takeover()) return;
    state_.saved |= own_.disk;
    overwrite_disk(own_.journal);
    own_.spec.has_failback = own_.has_journal_writes = false;
    own_.spec.serving_site = pb::SERVING_SITE_SOURCE;
  }

  void run_switchover_step() {
    if (own_.phase == Intent::PHASE_UNSPECIFIED) return;
    SwitchoverProgress& progress = own_.progress;
    const bool has_stop_arrived = own_.source_spec == own_.spec && is_stopped() && !has_takeover();
    switch (
        planner_({static_cast<Intent::Phase>(own_.phase), own_.is_planned, own_.granted_epoch == own_.spec.epoch - 1},
                 progress)) {
      case SwitchoverStep::kDrainHosts:
        progress.has_drained = has_stop_arrived && own_.journal == own_.disk;
        break;
      case SwitchoverStep::kFenceStreams:
        own_.has_journal_writer = false;
        progress.has_fenced = true;
        break;
      case SwitchoverStep::kSelectCut:
        return enter_phase(Intent::PHASE_COPYING);
      case SwitchoverStep::kCopyCut:
        progress.has_copied = get_paired().may_follow() && get_paired().own_.disk == own_.journal;
        break;
      case SwitchoverStep::kConfirmWriteStop:
        if (has_stop_arrived) own_.vote = Vote::kConfirmed;
        progress.has_confirmed_write_stop = has_stop_arrived;
        break;
      case SwitchoverStep::kDemote:
        demote(own_.spec.epoch + 2, own_.is_planned);
        return enter_phase(Intent::PHASE_ACTIVATING);
      case SwitchoverStep::kGrantActivation:
        own_.granted_epoch = own_.spec.epoch - 1;
        break;
      case SwitchoverStep::kAwaitService:
        progress.has_awaited_service = get_paired().is_active();
        break;
      case SwitchoverStep::kFinish:
        return enter_phase(Intent::PHASE_UNSPECIFIED);
      case SwitchoverStep::kCancel:
        if (!own_.is_planned) return serve_journal();
        own_.spec.stops_writes = false;
        return enter_phase(Intent::PHASE_UNSPECIFIED);
    }
  }

  void run_role_step() {
    const RoleFacts facts = collect_facts();
    switch (plan_role_step(facts)) {
      case RoleStep::kNone:
        break;
      case RoleStep::kDemote:
        own_.has_journal_writer = false;
        return demote(*facts.paired_active_epoch + 1, /*are_hosts_drained=*/false);
      case RoleStep::kRecordActivation:
        own_.spec.is_standby = false;
        return enter_phase(Intent::PHASE_UNSPECIFIED);
      case RoleStep::kAcceptTakeover:
        return accept_takeover(own_.reported_takeover_id);
      case RoleStep::kRestoreHosts:
        own_.spec.has_failback = true;
        break;
      case RoleStep::kAdoptActiveHosts:
      case RoleStep::kAdoptStandbyHosts:
        FAIL() << "the model restores no backup";
    }
  }

  void start_switchover() {
    if (own_.spec.is_standby || own_.phase != Intent::PHASE_UNSPECIFIED || !has_point() || has_conflict() ||
        !get_paired().may_follow())
      return;
    ++state_.command_count;
    own_.is_planned = own_.spec.serving_site == pb::SERVING_SITE_SOURCE;
    if (!own_.is_planned) start_generation(pb::SERVING_SITE_NONE);
    own_.spec.stops_writes = own_.is_planned;
    enter_phase(own_.is_planned ? Intent::PHASE_DRAINING : Intent::PHASE_FENCING);
  }

  void fail_over() {
    if (own_.spec.is_standby || own_.has_journal_writer || !has_point() || get_paired().has_takeover()) return;
    ++state_.command_count;
    state_.has_forced_command = true;
    serve_journal();
  }

  void take_over_alone() { take_over(/*has_remote_contact=*/false); }
  void take_over_with_contact() { take_over(/*has_remote_contact=*/true); }

 private:
  static constexpr WriteSet kAllWrites = 0b11;

  DirectionModel get_paired() const { return {state_, 1 - index_, planner_}; }
  bool has_point() const { return own_.point_epoch == own_.spec.epoch; }
  bool may_follow() const {
    return !is_active() && !is_fenced() && !has_takeover() &&
           own_.source_spec.epoch == get_paired().own_.spec.epoch + 1;
  }

  RoleFacts collect_facts() const {
    const DirectionModel paired = get_paired();
    const uint32_t paired_epoch = paired.own_.source_spec.epoch;
    return {.epoch = own_.spec.epoch,
            .is_standby = own_.spec.is_standby,
            .serving_site = static_cast<pb::ServingSite>(own_.spec.serving_site),
            .has_workflow = own_.phase != Intent::PHASE_UNSPECIFIED || own_.spec.has_failback,
            .has_journal_writes = own_.has_journal_writes,
            .is_activated = own_.spec.is_standby && own_.reported_activation_epoch == own_.spec.epoch,
            .has_takeover = own_.reported_takeover_id > own_.spec.resolved_takeover_id,
            .are_hosts_fenced = own_.source_spec.generation == own_.spec.generation,
            .paired_active_epoch = paired.is_active() ? std::optional(paired_epoch) : std::nullopt,
            .has_paired_point = paired.is_active() && paired.own_.point_epoch == paired_epoch};
  }

  // Returns the empty set once the model's writes are used up.
  WriteSet acknowledge_write() {
    const WriteSet write = (state_.acknowledged + 1) & kAllWrites;
    state_.acknowledged |= write;
    return write;
  }

  void overwrite_disk(WriteSet content) {
    if (std::exchange(own_.disk, content) != content) own_.is_disk_intact = false;
  }

  void enter_phase(Intent::Phase phase) {
    own_.phase = phase;
    own_.progress = {};
  }

  void start_generation(pb::ServingSite serving_site) {
    ++own_.spec.generation;
    own_.spec.serving_site = serving_site;
    own_.spec.stops_writes = own_.spec.has_failback = false;
    enter_phase(Intent::PHASE_UNSPECIFIED);
  }

  void serve_journal() {
    start_generation(pb::SERVING_SITE_RECOVERY);
    own_.has_journal_writer = true;
  }

  void demote(uint32_t epoch, bool are_hosts_drained) {
    // Its points stay offered.
    if (own_.has_journal_writes) state_.saved |= own_.journal;
    start_generation(are_hosts_drained ? pb::SERVING_SITE_SOURCE : pb::SERVING_SITE_NONE);
    own_.spec.epoch = epoch;
    own_.spec.is_standby = true;
  }

  void accept_takeover(uint8_t takeover_id) {
    if (takeover_id == own_.spec.resolved_takeover_id) return;
    if (own_.has_journal_writes) state_.saved |= own_.journal;
    start_generation(pb::SERVING_SITE_SOURCE);
    own_.has_journal_writer = own_.has_journal_writes = own_.spec.is_standby = false;
    own_.spec.resolved_takeover_id = takeover_id;
    state_.taken_over &= ~own_.disk;
  }

  void reject_remote_writes() {
    own_.spec.resolved_takeover_id = own_.reported_takeover_id;
    if (own_.spec.is_standby) start_generation(pb::SERVING_SITE_NONE);
    state_.taken_over = 0;
  }

  void take_over(bool has_remote_contact) {
    DirectionModel paired = get_paired();
    const Spec& paired_spec = paired.own_.spec;
    const Result<TakeoverPlan> plan = plan_takeover(
        {.is_pending = has_takeover(),
         .is_standby = !is_active(),
         .is_serving = is_serving(),
         .has_intact_disks = own_.is_disk_intact,
         .has_remote_contact = has_remote_contact,
         .has_site_conflict = has_remote_contact && has_conflict(),
         .is_forced = true,
         .is_paired_failed_over = !paired_spec.is_standby && paired_spec.serving_site != pb::SERVING_SITE_SOURCE,
         .has_paired_point = !paired_spec.is_standby && paired.has_point(),
         .has_paired_conflict = paired.has_conflict()});
    if (!plan || !(plan->rejects_remote_writes || plan->resumes_hosts || plan->requests_acceptance)) return;
    ++state_.command_count;
    state_.has_forced_command = true;
    if (plan->rejects_remote_writes) paired.reject_remote_writes();
    if (plan->resumes_hosts) ++own_.takeover_id;
    if (plan->requests_acceptance) accept_takeover(own_.takeover_id);
  }

  State& state_;
  DirectionState& own_;
  size_t index_;
  SwitchoverPlanner planner_;
};

struct Event {
  const char* name;
  void (DirectionModel::*apply)();
};

constexpr auto kProgressEvents = std::to_array<Event>({{"deliver_spec", &DirectionModel::deliver_spec},
                                                       {"deliver_report", &DirectionModel::deliver_report},
                                                       {"deliver_activation", &DirectionModel::deliver_activation},
                                                       {"replicate", &DirectionModel::replicate_disk},
                                                       {"follow", &DirectionModel::follow_paired_journal},
                                                       {"failback", &DirectionModel::finish_failback},
                                                       {"switchover_step", &DirectionModel::run_switchover_step},
                                                       {"role_step", &DirectionModel::run_role_step}});
constexpr auto kWritesAndFaults = std::to_array<Event>({{"host_write", &DirectionModel::write_to_hosts},
                                                        {"journal_write", &DirectionModel::write_to_journal},
                                                        {"crash", &DirectionModel::crash_coordinator},
                                                        {"write_stop_timeout", &DirectionModel::expire_write_stop},
                                                        {"step_timeout", &DirectionModel::expire_step}});
constexpr auto kCommands = std::to_array<Event>({{"switchover", &DirectionModel::start_switchover},
                                                 {"failover", &DirectionModel::fail_over},
                                                 {"takeover_alone", &DirectionModel::take_over_alone},
                                                 {"takeover", &DirectionModel::take_over_with_contact}});

class ModelChecker {
 public:
  ModelChecker(std::span<const Event> commands, size_t maximum_command_count,
               SwitchoverPlanner planner = plan_switchover_step)
      : commands_(commands), maximum_command_count_(maximum_command_count), planner_(planner) {}

  // Returns the first violated rule with the shortest trace that violates it, or an empty string.
  std::string find_violation() {
    State initial;
    DirectionState& reverse = initial.directions[1];
    reverse.spec = reverse.source_spec = {.epoch = 1, .is_standby = true};
    reverse.is_disk_intact = false;
    nodes_.push_back({initial});
    for (size_t index = 0; index < nodes_.size(); ++index) {
      const State state = nodes_[index].state;
      std::string_view rule = check_safety(state);
      if (rule.empty()) rule = check_convergence(state);
      if (!rule.empty()) return fmt::format("{}: {}", rule, format_trace(index));
      highest_epoch_ = std::max<uint32_t>(highest_epoch_, state.directions[0].activation_epoch);
      add_successors(index, kProgressEvents);
      add_successors(index, kWritesAndFaults);
      if (state.command_count < maximum_command_count_) add_successors(index, commands_);
    }
    testing::Test::RecordProperty("state_count", std::to_string(nodes_.size()));
    return "";
  }

  uint32_t get_highest_forward_epoch() const { return highest_epoch_; }
  size_t get_conflict_count() const { return conflict_count_; }

 private:
  struct Node {
    State state;
    size_t parent_index = 0;
    const char* event_name = "";
    size_t direction_index = 0;
  };

  DirectionModel get_model(State& state, size_t index) const { return {state, index, planner_}; }

  void add_successors(size_t node_index, std::span<const Event> events) {
    for (const Event& event : events) {
      for (const size_t index : {0, 1}) {
        State next = nodes_[node_index].state;
        (get_model(next, index).*event.apply)();
        if (next != nodes_[node_index].state && visited_.insert(next).second)
          nodes_.push_back({next, node_index, event.name, index});
      }
    }
  }

  std::string format_trace(size_t index) const {
    std::deque<std::string> steps;
    for (; index != 0; index = nodes_[index].parent_index)
      steps.push_front(fmt::format("{}({})", nodes_[index].event_name, nodes_[index].direction_index));
    return fmt::to_string(fmt::join(steps, " "));
  }

  // The hosts of a direction share their site with the other direction's journal.
  bool is_site_writable(State& state, size_t index) const {
    return get_model(state, index).are_hosts_writable() || state.directions[1 - index].has_journal_writer;
  }

  bool has_conflict(State& state) const {
    return get_model(state, 0).has_conflict() || get_model(state, 1).has_conflict();
  }

  std::string_view check_safety(State state) const {
    const auto& [forward, reverse] = state.directions;
    if (forward.spec.epoch % 2 != 0 || reverse.spec.epoch % 2 != 1) return "the directions share a generation";
    if ((forward.disk | forward.journal | reverse.disk | reverse.journal | state.saved) != state.acknowledged)
      return "an acknowledged write is destroyed";
    if ((state.taken_over & ~(forward.disk | reverse.disk)) != 0) return "a takeover is overwritten without a choice";
    if (state.has_forced_command) return "";
    if (is_site_writable(state, 0) && is_site_writable(state, 1)) return "both sites are writable";
    for (const size_t index : {0, 1}) {
      if (is_site_writable(state, index) && state.directions[index].disk != state.acknowledged)
        return "production lacks a write";
    }
    return "";
  }

  // A step that cannot proceed times out.
  void run_without_faults(State& state) const {
    for (const bool expires_steps : {false, true}) {
      for (const size_t index : {0, 1}) {
        if (expires_steps) get_model(state, index).expire_step();
      }
      for (std::optional<State> previous; std::exchange(previous, state) != state;) {
        for (const Event& event : kProgressEvents) {
          for (const size_t index : {0, 1}) (get_model(state, index).*event.apply)();
        }
      }
    }
  }

  std::string_view check_protection(State& state, size_t index) const {
    if (!is_site_writable(state, index)) return "the expected site is not writable";
    if (is_site_writable(state, 1 - index)) return "both sites stay writable without a conflict";
    const DirectionState& active = state.directions[index];
    const DirectionState& standby = state.directions[1 - index];
    const bool is_protected =
        standby.has_journal_writer || (active.journal == active.disk && standby.disk == active.disk);
    return is_protected ? "" : "protection does not resume";
  }

  std::string_view check_convergence(State state) {
    run_without_faults(state);
    if (!has_conflict(state)) return check_protection(state, is_site_writable(state, 0) ? 0 : 1);
    if (!state.has_forced_command) return "a planned switchover causes a conflict";
    ++conflict_count_;
    std::string_view rule = "no choice resolves the conflict";
    for (const size_t index : {0, 1}) {
      State resolved = state;
      get_model(resolved, index).take_over_with_contact();
      if (resolved == state) continue;
      run_without_faults(resolved);
      rule = has_conflict(resolved) ? "the choice leaves a conflict" : check_protection(resolved, index);
      if (!rule.empty()) break;
    }
    return rule;
  }

  std::span<const Event> commands_;
  size_t maximum_command_count_;
  SwitchoverPlanner planner_;
  std::deque<Node> nodes_;
  std::unordered_set<State, StateHash> visited_;
  uint32_t highest_epoch_ = 0;
  size_t conflict_count_ = 0;
};

constexpr auto kSwitchoverCommand = std::span(kCommands).first(1);

TEST(PairModel, PlannedSwitchoversKeepOneWriterAndEveryWrite) {
  ModelChecker checker(kSwitchoverCommand, 4);
  EXPECT_EQ(checker.find_violation(), "");
  EXPECT_EQ(checker.get_highest_forward_epoch(), 4U);
}

TEST(PairModel, FailoversAndTakeoversDestroyNoWriteAndConverge) {
  ModelChecker checker(kCommands, 3);
  EXPECT_EQ(checker.find_violation(), "");
  EXPECT_GT(checker.get_conflict_count(), 0U);
}

template <bool SwitchoverProgress::* kSkippedStep>
SwitchoverStep plan_without_step(const SwitchoverFacts& facts, const SwitchoverProgress& progress) {
  SwitchoverProgress modified = progress;
  modified.*kSkippedStep = true;
  return plan_switchover_step(facts, modified);
}

TEST(PairModel, DetectsAPlannerThatSkipsAStep) {
  for (const SwitchoverPlanner planner :
       {plan_without_step<&SwitchoverProgress::has_drained>, plan_without_step<&SwitchoverProgress::has_copied>,
        plan_without_step<&SwitchoverProgress::has_confirmed_write_stop>}) {
    EXPECT_NE(ModelChecker(kSwitchoverCommand, 1, planner).find_violation(), "");
  }
  EXPECT_NE(ModelChecker(kCommands, 2, plan_without_step<&SwitchoverProgress::has_fenced>).find_violation(), "");
}

}  // namespace
}  // namespace tidemark::coordinator
