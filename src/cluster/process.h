// Starts and tracks processes that outlive the command that started them.
#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "io/files/local_files.h"

namespace tidemark::cluster {

using Command = std::vector<std::string>;

// A process as recorded in a pid file. The file also holds the start time and the boot identifier, and signals go
// through a pidfd, so an unrelated process that reuses the pid is neither reported nor signalled.
class Process {
 public:
  // A missing file gives a process with pid 0 that is not running. If the process is in the middle of exiting, this
  // waits for its end, so that its ports and locks are free.
  static Process find_recorded(const Path& pid_path);

  // Starts `command` in a new session, with its output appended to `log_path`, and records it.
  static Result<Process> start_detached(const Command& command, const Path& log_path, const Path& pid_path);

  int get_pid() const { return pid_; }
  // True for a suspended process too.
  bool is_running() const { return !wait_for_exit(0s); }
  bool is_suspended() const;
  // Does nothing if the process has ended.
  void send_signal(int signal_number) const;
  // Sets the nice value of the process's session, by which a kernel with autogroups divides the CPUs among sessions.
  // Does nothing on another kernel.
  void set_session_nice_value(int nice_value) const;
  // Returns whether the process has ended.
  bool wait_for_exit(Duration timeout) const;

 private:
  int pid_ = 0;
  FileDescriptor pidfd_;
};

}  // namespace tidemark::cluster
