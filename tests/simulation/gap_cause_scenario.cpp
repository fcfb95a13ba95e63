#include "simulation/gap_cause_scenario.h"

#include "base/log.h"
#include "simulation/faults.h"

namespace tidemark::simulation {
namespace {

constexpr int kGapFaultCount = 6;
// A gap begins at the last watermark of a host, and ends at its next one.
constexpr Duration kWatermarkMargin = 300ms;
// Two missed pings, the election, and the hosts' first requests.
constexpr Duration kSilentTakeoverTime = 1600ms;
constexpr Duration kRestartTime = 1s;

struct AllowedGaps {
  NameSet reasons;  // Without their hosts.
  Duration total_time{};
};

const AllowedGaps kHostRestartGaps{{"splitter stop", "splitter restart"}, kWatermarkMargin + kRestartTime};

struct GapFault {
  const char* name;
  Task<AllowedGaps> (*inject)(Simulation& simulation, Node& sequencer);
};

// Checks the gaps from `after` to a new point, which it returns.
Task<Gsn> check_gaps(Simulation& simulation, Gsn after, AllowedGaps allowed, const char* fault_name) {
  const Gsn point = co_await simulation.create_bookmark();
  const Json points = co_await simulation.deployment.execute_until_success("point.list");
  std::map<std::string, WallTime> times;
  for (const Json& range : points.at("ranges")) {
    for (const std::string end : {"first", "last"})
      times[range.at(end)] = parse_time(range.at(end + "_time").get<std::string>()).value();
  }
  Duration total_time{};
  for (const Json& gap : points.at("gaps")) {
    if (get_point(gap.at("before")) <= after) continue;
    const std::string reasons = gap.at("reason");
    for (const auto part : std::views::split(reasons, std::string_view("; "))) {
      const std::string reason(part.begin(), part.end());
      TIDEMARK_CHECK(allowed.reasons.contains(reason.substr(0, reason.find(" on "))),
                     "fault={} does not explain gap={}", fault_name, gap.dump());
    }
    total_time += times.at(gap.at("before")) - times.at(gap.at("after"));
  }
  spdlog::info("simulation_gaps fault={} total_ms={} allowed_ms={}", fault_name, total_time / 1ms,
               allowed.total_time / 1ms);
  TIDEMARK_CHECK(total_time <= allowed.total_time, "the gaps of fault={} take total_ms={}, above allowed_ms={}",
                 fault_name, total_time / 1ms, allowed.total_time / 1ms);
  co_return point;
}

Task<Duration> hold_fault(Simulation& simulation, UndoGuard fault, Duration minimum, Duration maximum) {
  const Duration duration = simulation.random.draw_duration(minimum, maximum);
  co_await simulation.sleep(duration);
  fault.reset();
  co_return duration;
}

CrashKind draw_kind(Simulation& simulation) {
  return simulation.random.draw_choice({CrashKind::kKill, CrashKind::kPowerLoss});
}

Task<AllowedGaps> pause_any_node(Simulation& simulation, Node& sequencer) {
  const std::vector<Node*> nodes = simulation.deployment.list_nodes();
  Node& node = simulation.random.draw_boolean() ? sequencer : *simulation.random.draw_element(nodes);
  co_await hold_fault(simulation, node.suspend(), 70ms, 900ms);
  co_return AllowedGaps();
}

Task<AllowedGaps> pause_host(Simulation& simulation, Node& /*sequencer*/) {
  co_await hold_fault(simulation, simulation.deployment.get_node("host0").suspend(), 1s, 4s);
  co_return AllowedGaps();
}

Task<AllowedGaps> crash_other_appliance(Simulation& simulation, Node& sequencer) {
  const std::vector<Node*> nodes =
      simulation.deployment.list_nodes([&](const Node& node) { return !node.is_host() && &node != &sequencer; });
  co_await hold_fault(simulation, simulation.random.draw_element(nodes)->crash(draw_kind(simulation)), 0s, 4s);
  co_return AllowedGaps();
}

Task<AllowedGaps> cut_site_link(Simulation& simulation, Node& /*sequencer*/) {
  co_await hold_fault(simulation, partition_network(simulation, "source", "recovery"), 100ms, 8s);
  co_return AllowedGaps();
}

Task<AllowedGaps> stop_either_etcd(Simulation& simulation, Node& /*sequencer*/) {
  SimulatedEtcd& etcd = simulation.deployment.get_etcd(simulation.random.draw_choice({Site::kSource, Site::kRecovery}));
  etcd.set_quorum(false);
  co_await hold_fault(simulation, make_undo_guard([&etcd] { etcd.set_quorum(true); }), 100ms, 8s);
  co_return AllowedGaps();
}

Task<AllowedGaps> restart_sequencer(Simulation& simulation, Node& sequencer) {
  co_await hold_fault(simulation, co_await sequencer.stop_cleanly(), 0s, 2s);
  co_return AllowedGaps();
}

Task<AllowedGaps> drain_sequencer(Simulation& simulation, Node& sequencer) {
  for (const char* undo : {"false", "true"}) {
    const Json arguments = {{"appliance", sequencer.get_name()}, {"site", "source"}, {"undo", undo}};
    co_await simulation.deployment.execute_until_success("appliance.drain", arguments);
    co_await simulation.sleep(1s);
  }
  const Json status = co_await simulation.deployment.wait_for_status(Site::kSource, is_healthy);
  TIDEMARK_CHECK(status.at("sequencer") != sequencer.get_name(), "appliance={} kept its group", sequencer.get_name());
  co_return AllowedGaps();
}

Task<AllowedGaps> kill_sequencer(Simulation& simulation, Node& sequencer) {
  co_await hold_fault(simulation, sequencer.crash(CrashKind::kKill), 1s, 4s);
  co_return AllowedGaps{{"sequencer change"}, kWatermarkMargin + 300ms};
}

Task<AllowedGaps> silence_sequencer(Simulation& simulation, Node& sequencer) {
  co_await hold_fault(simulation, partition_network(simulation, sequencer.get_name(), "*"), 3s, 5s);
  co_return AllowedGaps{{"sequencer change"}, kWatermarkMargin + kSilentTakeoverTime};
}

Task<AllowedGaps> isolate_host(Simulation& simulation, Node& /*sequencer*/) {
  const Duration duration = co_await hold_fault(simulation, partition_network(simulation, "host0", "*"), 100ms, 4s);
  if (duration < 900ms) co_return AllowedGaps();
  co_return AllowedGaps{{"sequencer timeout"}, kWatermarkMargin + duration};
}

Task<AllowedGaps> restart_host(Simulation& simulation, Node& /*sequencer*/) {
  co_await hold_fault(simulation, co_await simulation.deployment.get_node("host0").stop_cleanly(), 0s, 4s);
  co_return kHostRestartGaps;
}

Task<AllowedGaps> move_sequencer_beside_stopped_host(Simulation& simulation, Node& sequencer) {
  const UndoGuard outage = co_await simulation.deployment.get_node("host0").stop_cleanly();
  const Gsn point = co_await simulation.create_bookmark();
  co_await (simulation.random.draw_boolean() ? drain_sequencer : restart_sequencer)(simulation, sequencer);
  co_await check_gaps(simulation, point, AllowedGaps(), "move_sequencer");
  co_return kHostRestartGaps;
}

Task<AllowedGaps> crash_host(Simulation& simulation, Node& /*sequencer*/) {
  UndoGuard outage = simulation.deployment.get_node("host0").crash(draw_kind(simulation));
  const Duration duration = co_await hold_fault(simulation, std::move(outage), 0s, 4s);
  co_return AllowedGaps{{"splitter crash and resync", "loss of cached writes and resync"},
                        kWatermarkMargin + duration + kRestartTime};
}

constexpr std::array kGapFaults = std::to_array<GapFault>({{"pause_any_node", pause_any_node},
                                                           {"pause_host", pause_host},
                                                           {"crash_other_appliance", crash_other_appliance},
                                                           {"cut_site_link", cut_site_link},
                                                           {"stop_either_etcd", stop_either_etcd},
                                                           {"restart_sequencer", restart_sequencer},
                                                           {"drain_sequencer", drain_sequencer},
                                                           {"kill_sequencer", kill_sequencer},
                                                           {"silence_sequencer", silence_sequencer},
                                                           {"isolate_host", isolate_host},
                                                           {"restart_host", restart_host},
                                                           {"move_sequencer", move_sequencer_beside_stopped_host},
                                                           {"crash_host", crash_host}});

}  // namespace

void configure_gap_causes(Settings& settings, SeededRandom& random) {
  settings = {.source_appliance_count = random.draw_between(2, 4),
              .recovery_appliance_count = 3,
              .buffer_bytes = 64 * kMebibyte,
              .requires_default_grant_timeout = true,
              .mean_burst_interval = 40ms};
  set_host_count(settings, random, random.draw_between(2, 4));
}

Task<> check_gap_causes(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  simulation.workload->set_heavy(true);
  Gsn checked_point = co_await simulation.create_bookmark();
  for (int fault_count = 0; fault_count < kGapFaultCount; ++fault_count) {
    const Json status = co_await deployment.wait_for_status(Site::kSource, is_healthy);
    const GapFault& fault = simulation.random.draw_element(kGapFaults);
    const AllowedGaps allowed = co_await fault.inject(simulation, deployment.get_node(status.at("sequencer")));
    co_await simulation.sleep(2s);
    co_await simulation.wait_until_healthy();
    checked_point = co_await check_gaps(simulation, checked_point, allowed, fault.name);
  }
}

}  // namespace tidemark::simulation
