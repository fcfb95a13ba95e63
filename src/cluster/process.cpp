#include "cluster/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <sstream>

#include "io/system/child_process.h"
#include "io/system/process_status.h"

namespace tidemark::cluster {
namespace {

constexpr Duration kExitTimeout = 30s;
// The kernel accepts one change of an autogroup per 100 ms from unprivileged processes.
constexpr Duration kAutogroupRetryDelay = 110ms;
constexpr int kAutogroupAttemptCount = 5;
constexpr uint64_t kExitingFlag = 0x4;  // PF_EXITING

// A SIGKILL stays in the process-wide pending set from its delivery until the process is reaped.
bool has_received_sigkill(int pid) {
  constexpr std::string_view kField = "\nShdPnd:";
  const std::string status = read_text_file(fmt::format("/proc/{}/status", pid)).value_or("");
  const size_t position = status.find(kField);
  return position != std::string::npos &&
         (std::stoull(status.substr(position + kField.size()), nullptr, 16) >> (SIGKILL - 1) & 1) != 0;
}

std::string format_pid_file(int pid, const ProcessStatus& status) {
  return fmt::format("{}\n{}\n{}\n", pid, status.start_ticks, read_boot_id());
}

}  // namespace

Process Process::find_recorded(const Path& pid_path) {
  Process process;
  const std::string record = read_text_file(pid_path).value_or("0");
  std::istringstream(record) >> process.pid_;
  // The pidfd is opened before the identity is compared, so it cannot refer to a later process.
  FileDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, process.pid_, 0)));
  const std::optional<ProcessStatus> status = read_process_status(process.pid_);
  if (!status || format_pid_file(process.pid_, *status) != record) return process;
  process.pidfd_ = std::move(pidfd);
  if ((status->flags & kExitingFlag) != 0 || has_received_sigkill(process.pid_)) process.wait_for_exit(kExitTimeout);
  return process;
}

Result<Process> Process::start_detached(const Command& command, const Path& log_path, const Path& pid_path) {
  const FileDescriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!log.is_valid()) return make_file_error("open", log_path.native());
  ASSIGN_OR_RETURN(const int pid, spawn_process(command, {.output_descriptor = log.get(), .is_detached = true}));
  const std::string record = format_pid_file(pid, read_process_status(pid).value_or(ProcessStatus()));
  if (Status status = write_text_file(pid_path, record); !status) {
    kill(pid, SIGKILL);  // No later command could find it.
    return std::unexpected(status.error());
  }
  return find_recorded(pid_path);
}

bool Process::is_suspended() const {
  return is_running() && read_process_status(pid_).value_or(ProcessStatus()).state == 'T';
}

void Process::send_signal(int signal_number) const {
  if (pidfd_.is_valid()) syscall(SYS_pidfd_send_signal, pidfd_.get(), signal_number, nullptr, 0);
}

void Process::set_session_nice_value(int nice_value) const {
  const FileDescriptor file(open(fmt::format("/proc/{}/autogroup", pid_).c_str(), O_WRONLY | O_CLOEXEC));
  const std::string text = std::to_string(nice_value);
  for (int attempt = 0; attempt < kAutogroupAttemptCount && is_running(); ++attempt) {
    if (write(file.get(), text.data(), text.size()) >= 0 || errno != EAGAIN) return;
    wait_for_exit(kAutogroupRetryDelay);
  }
}

bool Process::wait_for_exit(Duration timeout) const {
  pollfd request{.fd = pidfd_.get(), .events = POLLIN};
  return !pidfd_.is_valid() || poll(&request, 1, static_cast<int>(std::max(timeout, Duration()) / 1ms)) > 0;
}

}  // namespace tidemark::cluster
