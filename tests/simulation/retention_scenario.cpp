#include "simulation/retention_scenario.h"

namespace tidemark::simulation {
namespace {

constexpr int kRetentionSampleCount = 50;
// Checking the window takes simulated time, during which its oldest seconds expire.
constexpr Duration kWindowMargin = 30s;
constexpr uint64_t kMaximumEtcdBytes = kMebibyte;
constexpr uint64_t kMaximumJournalBytes = 16 * kMebibyte;

std::string format_simulated_time(Duration time) { return format_time(SimulatedRuntime::kInitialWallTime + time); }

// The image at a time lacks every later write. It may lack a write acknowledged earlier only if that is numbered later,
// which needs a gap.
Task<> check_image_at(Simulation& simulation, Duration time) {
  const std::optional<OpenImage> image = co_await simulation.checker.check_point(format_simulated_time(time));
  TIDEMARK_CHECK(image.has_value(), "time_s={} does not restore", time / 1s);
  simulation.get_history().check_image(image->content, {to_ticks(time - 1ms), to_ticks(time + 1ms)},
                                       "the image at a time");
}

void check_etcd_size(Simulation& simulation, Site site) {
  uint64_t byte_count = 0;
  for (const StoreEntry& entry : simulation.deployment.get_etcd(site).read_prefix("").entries) {
    byte_count += entry.key.size() + entry.value.size();
  }
  TIDEMARK_CHECK(byte_count < kMaximumEtcdBytes, "the {} site's etcd holds byte_count={}", get_site_name(site),
                 byte_count);
}

}  // namespace

Task<> run_past_retention(Simulation& simulation) {
  const Duration retention = simulation.settings.retention;
  co_await simulation.sleep(2 * retention);
  const Duration end_time = simulation.world.scheduler.get_time() - 5s;
  const Duration start_time = end_time - retention + kWindowMargin;
  Gsn previous_point;
  for (Duration time = start_time; time <= end_time; time += 1s) {
    const Result<Json> result =
        co_await simulation.deployment.execute("point.resolve", {{"at", format_simulated_time(time)}});
    TIDEMARK_CHECK(result.has_value(), "time_s={} does not resolve: {}", time / 1s, result.error().message);
    const Gsn point = get_point(result->at("point"));
    TIDEMARK_CHECK(point >= previous_point, "time_s={} resolves to point={}, below {}", time / 1s, point,
                   previous_point);
    previous_point = point;
  }
  for (int count = 0; count < kRetentionSampleCount; ++count) {
    const Duration oldest_time = simulation.world.scheduler.get_time() - retention + kWindowMargin;
    co_await check_image_at(simulation, simulation.random.draw_duration(oldest_time, end_time));
  }
  const bool is_retained = (co_await simulation.checker.check_point(format_simulated_time(retention / 2))).has_value();
  TIDEMARK_CHECK(!is_retained, "a point far older than the retention is still offered");
  check_etcd_size(simulation, Site::kSource);
  check_etcd_size(simulation, Site::kRecovery);
  const Json status = co_await simulation.deployment.wait_for_status(Site::kRecovery, is_healthy);
  TIDEMARK_CHECK(status.at("journal_bytes") < kMaximumJournalBytes, "journal_bytes={}",
                 status.at("journal_bytes").dump());
  for (const Json& copy : status.at("copies"))
    TIDEMARK_CHECK(copy.at("journal_bytes") < kMaximumJournalBytes, "copy={}", copy.dump());
}

}  // namespace tidemark::simulation
