// What /proc reports about a process and about the current boot.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tidemark {

// Fields of proc_pid_stat(5).
struct ProcessStatus {
  std::string name;
  char state = 0;
  int parent_id = 0;
  uint64_t flags = 0;
  uint64_t start_ticks = 0;
};

// Returns nullopt if the process has been reaped or is not visible.
std::optional<ProcessStatus> read_process_status(int process_id);
// Returns the start_ticks that a process would have if it started now.
uint64_t read_boot_ticks();
// Returns an empty string if /proc does not provide it.
std::string read_boot_id();
// Returns "pid=PID start=TICKS boot=ID", which no other process of any machine has.
std::string format_process_key(int process_id, const ProcessStatus& status);
// Returns the keys of this process's parent, its parent, and so on.
std::vector<std::string> list_ancestor_process_keys();

}  // namespace tidemark
