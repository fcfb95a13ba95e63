#include "simulation/grant_scenarios.h"

namespace tidemark::simulation {
namespace {

Task<std::string> get_sequencer(Simulation& simulation) {
  const Json status = co_await simulation.deployment.wait_for_status(Site::kSource, is_healthy);
  co_return status.at("sequencer").get<std::string>();
}

uint64_t count_grant_timeouts() {
  const auto counts = Probe::get_counts();
  const auto count = counts.find("splitter_grant_timeout");
  return count == counts.end() ? 0 : count->second;
}

Task<> stall_nodes(Simulation& simulation, std::vector<Node*> nodes, int stall_count) {
  for (int index = 0; index < stall_count; ++index) {
    std::vector<UndoGuard> suspensions;
    suspensions.reserve(nodes.size());
    for (Node* node : nodes) suspensions.push_back(node->suspend());
    co_await simulation.sleep(150ms);
    suspensions.clear();
    co_await simulation.sleep(2s);
  }
}

// Without a grant timeout, a write could still have waited for most of the default grant_timeout.
void check_write_latency(Simulation& simulation) {
  const Duration latency = simulation.workload->take_maximum_latency();
  TIDEMARK_CHECK(latency < 100ms, "a request took latency_ms={}", latency / 1ms);
}

// Like a virtual machine that gets a quarter of its CPU time.
Task<> stall_node_mostly(Simulation& simulation, Node& node) {
  while (true) {
    UndoGuard suspension = node.suspend();
    co_await simulation.sleep(150ms);
    suspension.reset();
    co_await simulation.sleep(simulation.random.draw_duration(30ms, 70ms));
  }
}

Task<std::string> wait_for_successor(Simulation& simulation, std::string predecessor) {
  const auto has_successor = [&](const Json& status) {
    return status.at("sequencer").is_string() && status.at("sequencer") != predecessor;
  };
  const Json status = co_await simulation.deployment.wait_for_status(Site::kSource, has_successor);
  co_return status.at("sequencer").get<std::string>();
}

Task<> check_overload_keeps_sequencer(Simulation& simulation, std::string sequencer, Duration delay,
                                      Duration duration) {
  simulation.deployment.get_network().set_sender_faults(sequencer, {.delay = delay});
  co_await simulation.sleep(duration);
  simulation.deployment.get_network().set_sender_faults(sequencer, {});
  co_await simulation.sleep(2s);
  const std::string current = co_await get_sequencer(simulation);
  TIDEMARK_CHECK(current == sequencer, "appliance={} was replaced after delay_ms={} for duration_ms={}", sequencer,
                 delay / 1ms, duration / 1ms);
}

}  // namespace

void configure_grant_faults(Settings& settings, SeededRandom& random) {
  settings = {.source_appliance_count = random.draw_between(2, 4), .mean_burst_interval = 40ms};
  set_host_count(settings, random, random.draw_between(2, 4));
}

Task<> slow_down_sequencer(Simulation& simulation) {
  SimulatedNetwork& network = simulation.deployment.get_network();
  co_await simulation.wait_until_healthy();
  const std::string slow_name = co_await get_sequencer(simulation);
  const bool has_loss = simulation.random.draw_boolean();
  network.set_sender_faults(slow_name, has_loss ? SenderFaults{.loss_probability = 0.05} : SenderFaults{.delay = 20ms});
  // A comparison during which few packets happen to be lost is repeated.
  co_await simulation.sleep(has_loss ? 8s : 2s);
  const std::string successor = co_await get_sequencer(simulation);
  TIDEMARK_CHECK(successor != slow_name, "the slow appliance={} still sequences", slow_name);

  co_await simulation.sleep(10s);
  network.set_sender_faults(slow_name, {});
  co_await simulation.sleep(5s);
  const Json status = co_await simulation.deployment.wait_for_status(Site::kSource, is_healthy);
  TIDEMARK_CHECK(status.at("sequencer") == successor, "appliance={} was replaced too", successor);
  const Json warnings = status.value("warnings", Json::array());
  TIDEMARK_CHECK(warnings.size() == 1 && warnings.dump().contains(slow_name), "warnings={}", warnings.dump());
}

Task<> stall_sequencer_repeatedly(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  const std::string sequencer = co_await get_sequencer(simulation);
  simulation.workload->set_heavy(true);
  std::vector<Node*> nodes = deployment.list_appliances(Site::kSource);
  if (simulation.random.draw_boolean()) nodes = {&deployment.get_node("host0")};
  co_await stall_nodes(simulation, nodes, 8);
  co_await simulation.sleep(35s);
  const std::string unchanged = co_await get_sequencer(simulation);
  TIDEMARK_CHECK(unchanged == sequencer, "appliance={} was replaced for stalls that were not its own", sequencer);

  nodes = {&deployment.get_node(sequencer)};
  if (simulation.settings.grant_timeout > 150ms) {
    co_await stall_nodes(simulation, nodes, 5);
    const std::string current = co_await get_sequencer(simulation);
    TIDEMARK_CHECK(current == sequencer, "appliance={} was replaced for a few stalls that cost no point", sequencer);
  }
  co_await stall_nodes(simulation, nodes, 6);
  const std::string successor = co_await get_sequencer(simulation);
  TIDEMARK_CHECK(successor != sequencer, "the stalling appliance={} still sequences", sequencer);
}

void configure_busy_sequencer(Settings& settings, SeededRandom& random) {
  configure_grant_faults(settings, random);
  settings.source_appliance_count = 5;
}

Task<> overload_each_sequencer(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  co_await simulation.sleep(15s);
  std::string sequencer = co_await get_sequencer(simulation);
  std::vector<UndoGuard> suspensions;
  std::ranges::transform(deployment.list_nodes(), std::back_inserter(suspensions), &Node::suspend);
  co_await simulation.sleep(300ms);
  suspensions.clear();
  co_await check_overload_keeps_sequencer(simulation, sequencer, 100ms, 2s);

  co_await simulation.sleep(35s);
  const UndoGuard outage = deployment.get_node(sequencer).crash(CrashKind::kKill);
  sequencer = co_await wait_for_successor(simulation, sequencer);
  co_await check_overload_keeps_sequencer(simulation, sequencer, simulation.random.draw_duration(20ms, 100ms), 5s);

  co_await simulation.sleep(35s);
  for (const Duration timeout : {3s, 15s}) {
    deployment.get_network().set_sender_faults(sequencer, {.delay = 30ms});
    const MonotonicTime deadline = deployment.get_runtime().get_monotonic_time() + timeout;
    const std::string successor = co_await wait_for_successor(simulation, sequencer);
    TIDEMARK_CHECK(deployment.get_runtime().get_monotonic_time() < deadline,
                   "the slow appliance={} sequenced for more than timeout_s={}", sequencer, timeout / 1s);
    deployment.get_network().set_sender_faults(std::exchange(sequencer, successor), {});
    co_await check_overload_keeps_sequencer(simulation, sequencer, simulation.random.draw_duration(20ms, 100ms), 7s);
    co_await simulation.sleep(35s);
  }
}

Task<> stall_each_sequencer(Simulation& simulation) {
  constexpr Duration kReplacementTimeout = 4s;
  Runtime& runtime = simulation.deployment.get_runtime();
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  simulation.workload->set_heavy(true);
  for (size_t count = 0; count <= simulation.settings.source_appliance_count; ++count) {
    co_await simulation.sleep(2s);
    const std::string sequencer = co_await get_sequencer(simulation);
    TaskScope stalls;
    stalls.spawn(stall_node_mostly(simulation, simulation.deployment.get_node(sequencer)));
    const MonotonicTime start_time = runtime.get_monotonic_time();
    co_await wait_for_successor(simulation, sequencer);
    const Duration duration = runtime.get_monotonic_time() - start_time;
    TIDEMARK_CHECK(duration < kReplacementTimeout, "appliance={} stalled for duration_ms={} after replacement_count={}",
                   sequencer, duration / 1ms, count);
  }
}

Task<> elect_among_slow_candidates(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  Node& sequencer = deployment.get_node(co_await get_sequencer(simulation));
  std::vector<Node*> candidates = deployment.list_appliances(Site::kSource);
  std::erase(candidates, &sequencer);
  Node* fastest = simulation.random.draw_element(candidates);
  std::erase(candidates, fastest);
  TaskScope stalls;
  for (Node* node : candidates) {
    if (simulation.random.draw_boolean()) {
      stalls.spawn(stall_node_mostly(simulation, *node));
    } else {
      deployment.get_network().set_sender_faults(node->get_name(), {.delay = 20ms});
    }
  }
  co_await simulation.sleep(5s);
  const UndoGuard outage = sequencer.crash(simulation.random.draw_choice({CrashKind::kKill, CrashKind::kPowerLoss}));
  const std::string successor = co_await wait_for_successor(simulation, sequencer.get_name());
  TIDEMARK_CHECK(successor == fastest->get_name(), "appliance={} was elected, not {}", successor, fastest->get_name());
  for (Node* node : candidates) deployment.get_network().set_sender_faults(node->get_name(), {});
}

void configure_distant_sequencer(Settings& settings, SeededRandom& random) {
  configure_grant_faults(settings, random);
  settings.source_appliance_count = 1;
  settings.buffer_bytes = 64 * kMebibyte;
}

Task<> delay_every_grant(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  simulation.workload->set_heavy(true);
  const Duration delay = simulation.random.draw_duration(90ms, 700ms);
  const Duration timeout = simulation.settings.grant_timeout;
  const uint64_t initial_timeout_count = count_grant_timeouts();
  simulation.workload->take_maximum_latency();
  deployment.get_network().set_sender_faults("host0", {.delay = delay});
  co_await simulation.sleep(20s);
  const Duration latency = simulation.workload->take_maximum_latency();
  TIDEMARK_CHECK(delay < timeout || latency < timeout + 30ms, "a request took latency_ms={}", latency / 1ms);
  if (delay < timeout) {
    co_await simulation.create_bookmark();
    TIDEMARK_CHECK(count_grant_timeouts() == initial_timeout_count, "a grant timed out with delay_ms={}", delay / 1ms);
  }
  deployment.get_network().set_sender_faults("host0", {});
}

Task<> restart_sequencer_cleanly(Simulation& simulation) {
  co_await simulation.wait_until_healthy();
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    co_await simulation.sleep(3s);
    const std::string sequencer = co_await get_sequencer(simulation);
    const uint64_t initial_timeout_count = count_grant_timeouts();
    simulation.workload->take_maximum_latency();
    (co_await simulation.deployment.get_node(sequencer).stop_cleanly()).reset();
    co_await simulation.sleep(1s);
    check_write_latency(simulation);
    TIDEMARK_CHECK(count_grant_timeouts() == initial_timeout_count, "a grant of appliance={} timed out", sequencer);
    const std::string successor = co_await get_sequencer(simulation);
    TIDEMARK_CHECK(successor != sequencer, "appliance={} kept its group", sequencer);
  }
}

Task<> add_network_noise(Simulation& simulation) {
  SimulatedNetwork& network = simulation.deployment.get_network();
  co_await simulation.wait_until_healthy();
  const std::string sequencer = co_await get_sequencer(simulation);
  const uint64_t initial_timeout_count = count_grant_timeouts();
  const std::string sender = simulation.random.draw_boolean() ? "source" : "host0";
  network.set_sender_faults(sender, {.delay = simulation.random.draw_duration(0ms, 8ms), .loss_probability = 0.002});
  simulation.workload->take_maximum_latency();
  co_await simulation.sleep(30s);
  check_write_latency(simulation);
  network.set_sender_faults(sender, {});
  const std::string final_sequencer = co_await get_sequencer(simulation);
  TIDEMARK_CHECK(final_sequencer == sequencer, "appliance={} was replaced", sequencer);
  TIDEMARK_CHECK(count_grant_timeouts() == initial_timeout_count, "a grant timed out with noisy sender={}", sender);
}

}  // namespace tidemark::simulation
