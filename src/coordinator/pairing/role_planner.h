// Decides the changes of a direction's role that need no command. It does no I/O, and pair_driver.h executes its
// results.
#pragma once

#include <cstdint>
#include <optional>

#include "protocol/group.pb.h"

namespace tidemark::coordinator {

struct RoleFacts {
  uint32_t epoch = 0;
  bool is_standby = false;
  pb::ServingSite serving_site{};
  bool has_workflow = false;                    // A failover, switchover or restore is running.
  bool has_journal_writes = false;              // A client has written to the failed-over volumes.
  bool is_activated = false;                    // The hosts' site has committed the activation of `epoch`.
  bool has_takeover = false;                    // A takeover of the hosts is pending.
  bool has_late_writes = false;                 // See pb::PairState.
  bool are_hosts_fenced = false;                // Every host is attached, and has applied the generation.
  std::optional<uint32_t> paired_active_epoch;  // Present if the other direction is known to be active.
  bool has_paired_point = false;                // Its journal, at the hosts' site, offers a point of that epoch.
  // The remaining facts matter only after a restore from a backup.
  std::optional<uint32_t> host_active_epoch;  // Present if the newest host has been activated, and not demoted since.
  bool are_hosts_ahead = false;               // That host refuses or ignores the specification as outdated.
  bool awaits_source_spec = false;  // Only this site's hosts show `paired_active_epoch`, and the other site is silent.
};

enum class RoleStep : uint8_t {
  kNone,
  kDemote,            // Fences the hosts as standby hosts of the epoch after `paired_active_epoch`.
  kRecordActivation,  // Ends the standby role in the specification.
  kAcceptTakeover,
  kRestoreHosts,       // Begins the failback that saves the fenced hosts' disks, and makes them equal to their streams.
  kAdoptActiveHosts,   // Makes the direction active in `host_active_epoch`.
  kAdoptStandbyHosts,  // Gives the standby direction its hosts' pair epoch and revision.
};

RoleStep plan_role_step(const RoleFacts& facts);

// Whether both sites may have accepted writes that the other lacks. No step overwrites either until the operator has
// chosen.
bool has_site_conflict(const RoleFacts& facts);

}  // namespace tidemark::coordinator
