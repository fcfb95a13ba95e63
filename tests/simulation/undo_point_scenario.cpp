#include "simulation/undo_point_scenario.h"

#include "protocol/stream.pb.h"

namespace tidemark::simulation {
namespace {

// Longer than the stall after which a rollback is cancelled.
constexpr Duration kSlowDrainDuration = 50s;
constexpr Duration kReleaseInterval = 10s;

// Delivers the batches that were sent so far at each interval. A resync needs several such steps.
Task<> delay_batches_in_steps(Simulation& simulation, std::optional<CallDelay>& batches, CallPattern pattern) {
  for (Duration elapsed = 0s; elapsed < kSlowDrainDuration; elapsed += kReleaseInterval) {
    co_await simulation.sleep(kReleaseInterval);
    batches.reset();
    batches.emplace(simulation.deployment.get_calls(), pattern);
  }
  batches.reset();
}

}  // namespace

void configure_undo_point(Settings& settings, SeededRandom& random) {
  set_host_count(settings, random, settings.host_count);
  settings.is_synchronous = false;
  settings.buffer_bytes = 128 * kKibibyte;
  settings.active_duration = 2min;
}

Task<> roll_back_with_backlog(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_stall = true;
  co_await simulation.wait_until_healthy();
  const std::string point = format_gsn(co_await simulation.create_bookmark({{"hold", "1h"}}));
  const Image target = (co_await simulation.checker.check_point(point)).value().content;
  const CallPattern pattern{get_method_id<pb::AppendBatch>(), "host0"};
  std::optional<CallDelay> batches(std::in_place, deployment.get_calls(), pattern);
  simulation.workload->set_heavy(true);
  co_await simulation.sleep(5s);
  co_await simulation.workload->write_every_volume();
  co_await simulation.workload->pause();
  simulation.workload->set_heavy(false);
  const Image production = simulation.read_production();

  if (simulation.random.draw_boolean()) {
    const Result<Json> result = co_await deployment.execute("rollback", {{"at", point}});
    TIDEMARK_CHECK(!result && simulation.read_production() == production,
                   "the rollback has overwritten writes that never reached the recovery site");
  } else {
    TaskScope scope;
    scope.spawn(delay_batches_in_steps(simulation, batches, pattern));
    simulation.checker.begin_restore();
    simulation.get_history().record_restore(target);
    const Json result = (co_await deployment.execute("rollback", {{"at", point}})).value();
    simulation.checker.end_restore();
    const OpenImage undo_image = (co_await simulation.checker.check_point(result.at("undo_bookmark"))).value();
    TIDEMARK_CHECK(undo_image.content == production, "the undo point={} lacks acknowledged writes", undo_image.point);
  }
}

}  // namespace tidemark::simulation
