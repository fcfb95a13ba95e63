// What /proc reports about a process and about the current boot.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tidemark {

// Fields of proc_pid_stat(5). The process identifier, `start_ticks` and the boot identifier together are unique.
struct ProcessStatus {
  std::string name;
  char state = 0;
  uint64_t flags = 0;
  uint64_t start_ticks = 0;
};

// Returns nullopt if the process has been reaped or is not visible.
std::optional<ProcessStatus> read_process_status(int process_id);
// Returns an empty string if /proc does not provide it.
std::string read_boot_id();

}  // namespace tidemark
