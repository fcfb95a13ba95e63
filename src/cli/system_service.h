// What a daemon tells the kernel and systemd about itself.
#pragma once

#include <sys/prctl.h>
#include <systemd/sd-daemon.h>

#include "base/log.h"

namespace tidemark::cli {

// For a process that serves a block device of its own machine: its allocations and writes must not wait for that
// device's writeback. Threads that start afterwards inherit the setting.
inline void configure_io_flusher() {
  if (prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0) != 0)
    spdlog::info("io_flusher_unavailable required_capability=CAP_SYS_RESOURCE");
}

// It has no effect outside a systemd service.
inline void notify_readiness() { sd_notify(0, "READY=1"); }

}  // namespace tidemark::cli
