// Runs test writes for a status, so that it shows a failure that the periodic ones have not found yet.
#pragma once

#include <set>

#include "control/appliance_context.h"

namespace tidemark::coordinator {

// All groups of an appliance share its probes, so their number does not grow with that of the groups or the callers.
class EvidenceProber {
 public:
  explicit EvidenceProber(ApplianceContext& appliance) : appliance_(appliance) {}

  // Writes to the site's etcd and to the disks of `appliances`, and returns a warning for each write that fails. A
  // write that is only slow gives none, and is awaited briefly.
  Task<std::vector<std::string>> list_failures(std::set<std::string> appliances);
  // Without a quorum, a write neither fails nor ends.
  bool is_etcd_silent() const;

 private:
  using Writer = std::function<Task<std::string>()>;  // Returns a warning, or the empty string.

  struct Probe {
    uint64_t started_count = 0;
    uint64_t finished_count = 0;
    bool is_requested = false;
    bool is_active = false;  // run_requested_writes is running.
    MonotonicTime start_time;
    std::string warning;  // Of the last finished write.
    Signal finished;
  };

  bool is_write_older(const Probe& probe, Duration age) const;
  Task<std::string> wait_for_next_write(Probe& probe, Writer write);
  Task<> run_requested_writes(Probe& probe, Writer write);
  Task<std::string> write_to_disk(std::string appliance);
  Task<std::string> write_to_etcd();

  ApplianceContext& appliance_;
  Probe etcd_probe_;
  std::map<std::string, Probe> disk_probes_;  // By appliance.
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
