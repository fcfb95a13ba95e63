#include "simulation/lost_stream_scenario.h"

#include "control/store/keys.h"
#include "simulation/workflows.h"

namespace tidemark::simulation {
namespace {

void remove_stream_files(MemoryFileSystem& disk, StreamId stream_id) {
  for (const std::string& path : disk.list_files(Node::kDataDirectory)) {
    if (path.contains(format_id(stream_id))) disk.remove_path(path).value();
  }
}

}  // namespace

void configure_lost_new_stream(Settings& settings, SeededRandom& random) {
  do {
    set_host_count(settings, random, 1);
  } while (settings.volumes.size() < 2);
  settings.volumes.back().is_initially_protected = false;
  settings.recovery_appliance_count = settings.journal_copies = 1;
  settings.retention = 2s;
}

Task<> lose_new_stream(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  co_await simulation.wait_until_healthy();
  const Gsn held_point = co_await simulation.create_bookmark({{"hold", "1h"}});
  co_await run_workflow(simulation, "add_volume");
  while (deployment.get_trim_point() <= held_point) co_await simulation.sleep(100ms);
  Node& appliance = deployment.get_node("recovery0");
  UndoGuard outage = appliance.crash(CrashKind::kKill);
  remove_stream_files(appliance.get_disk(), deployment.get_spec().streams().rbegin()->id());
  simulation.checker.forget_offers();
  outage.reset();
  co_await simulation.declare_copies_lost({&appliance});
  co_await simulation.create_bookmark();
  const std::string events = (co_await deployment.execute_until_success("event.list")).dump();
  TIDEMARK_CHECK(events.contains("history_withdrawn"), "no stream was lost: {}", events);
  const bool is_offered = (co_await simulation.checker.check_point(format_gsn(held_point))).has_value();
  TIDEMARK_CHECK(is_offered, "held point={} precedes the lost stream but was withdrawn", held_point);
}

}  // namespace tidemark::simulation
