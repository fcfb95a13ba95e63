// The state that the steps of an operator sequence share.
#pragma once

#include "simulation/host_disk_archive.h"
#include "simulation/known_state_checker.h"

namespace tidemark::simulation {

// Each step begins with a replicating group under load, stops the clients at some moment, and ends with a replicating
// group whose content the current history describes.
struct OperatorSequence {
  explicit OperatorSequence(Simulation& group) : simulation(group), disks(group), known_states(group) {}

  // Abandons the requests in flight, and makes the production files durable, as the kernel's writeback does.
  Task<> stop_clients() const;
  // Returns the window that consists of this instant.
  TickRange get_current_window() const;
  // Returns a tick before which every acknowledged write is at the recovery site, as far as a client can know.
  Task<Tick> find_replicated_tick() const;
  // Opens a random offered point. The image keeps it offered until the caller closes that.
  Task<std::optional<OpenImage>> open_target() const;
  // Returns the newest image of the whole group, and the newest one without each host but the first, by that host.
  Task<std::map<std::string, OpenImage>> read_newest_images() const;
  // Returns once no earlier command can still start, and no rollback, failover or cutover is in progress.
  Task<> wait_for_idle_coordinator() const;
  // Ends the volume's splitter, replaces files of the volume and makes it suspect. `history` describes the volume, and
  // the recovery site has its writes before `replicated_tick`. Returns whether the volume's own file was replaced.
  Task<bool> replace_host_files(const VolumeLayout& layout, const History& history, Tick replicated_tick);

  Simulation& simulation;
  HostDiskArchive disks;
  KnownStateChecker known_states;
  Duration step_start_time{};  // Before the step's first bookmark, which shows that every earlier resync has ended.
};

}  // namespace tidemark::simulation
