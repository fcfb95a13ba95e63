#include "coordinator/status/evidence_prober.h"

#include "control/monitoring/probe.pb.h"

namespace tidemark::coordinator {
namespace {

// The source site waits 600 ms for a report, including the link's round trip.
constexpr Duration kEvidenceTimeout = 250ms;
// Limits the writes that a polling client causes.
constexpr Duration kMinimumEvidenceInterval = 20ms;
// As long as a status of the recovery site waits for its read.
constexpr Duration kEtcdSilenceTimeout = 1s;
constexpr Duration kDiskProbeCallTimeout = 6s;

}  // namespace

Task<std::vector<std::string>> EvidenceProber::list_failures(std::set<std::string> appliances) {
  std::vector<Task<std::string>> writes;
  // The status has other reasons for an etcd or an appliance that does not answer.
  if (appliance_.mirror.is_current())
    writes.push_back(wait_for_next_write(etcd_probe_, std::bind_front(&EvidenceProber::write_to_etcd, this)));
  for (const std::string& name : appliances) {
    if (!appliance_.router.is_reachable(name)) continue;
    writes.push_back(
        wait_for_next_write(disk_probes_[name], std::bind_front(&EvidenceProber::write_to_disk, this, name)));
  }
  std::vector<std::string> warnings = co_await wait_for_all(std::move(writes));
  std::erase(warnings, "");
  co_return warnings;
}

bool EvidenceProber::is_etcd_silent() const {
  return !appliance_.mirror.is_current() || is_write_older(etcd_probe_, kEtcdSilenceTimeout);
}

bool EvidenceProber::is_write_older(const Probe& probe, Duration age) const {
  return probe.started_count > probe.finished_count &&
         appliance_.runtime.get_monotonic_time() >= probe.start_time + age;
}

Task<std::string> EvidenceProber::wait_for_next_write(Probe& probe, Writer write) {
  Runtime& runtime = appliance_.runtime;
  const uint64_t required_count = probe.started_count + 1;
  if (is_write_older(probe, kEvidenceTimeout)) co_return probe.warning;
  probe.is_requested = true;
  if (!std::exchange(probe.is_active, true)) tasks_.spawn(run_requested_writes(probe, std::move(write)));
  co_await wait_until(runtime, probe.finished, kEvidenceTimeout,
                      [&] { return probe.finished_count >= required_count; });
  co_return probe.warning;
}

Task<> EvidenceProber::run_requested_writes(Probe& probe, Writer write) {
  Runtime& runtime = appliance_.runtime;
  while (std::exchange(probe.is_requested, false)) {
    ++probe.started_count;
    probe.start_time = runtime.get_monotonic_time();
    probe.warning = co_await write();
    ++probe.finished_count;
    probe.finished.notify_all();
    co_await sleep_for(
        runtime, std::max<Duration>(probe.start_time + kMinimumEvidenceInterval - runtime.get_monotonic_time(), 0us));
  }
  probe.is_active = false;
}

// An appliance of release 0.6.0 refuses the call.
Task<std::string> EvidenceProber::write_to_disk(std::string appliance) {
  RpcCaller& route = appliance_.router.get_any_route(Site::kRecovery, appliance);
  const auto reply = co_await route.call(pb::ProbeDisk(), kDiskProbeCallTimeout);
  if (!reply || reply->error().empty()) co_return "";
  co_return fmt::format("a test write to the disk of appliance={} has failed: {}", appliance, reply->error());
}

Task<std::string> EvidenceProber::write_to_etcd() {
  const Status status = co_await appliance_.heartbeat.test_write();
  if (status) co_return "";
  co_return "a test write to the recovery site's etcd has failed: " + status.error().message;
}

}  // namespace tidemark::coordinator
