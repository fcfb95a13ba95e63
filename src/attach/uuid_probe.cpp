#include "attach/uuid_probe.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>

#include <array>
#include <climits>
#include <csignal>
#include <sstream>

#include "io/files/file_descriptor.h"
#include "io/system/child_process.h"

namespace tidemark::attach {
namespace {

constexpr const char* kProbeScript = R"sh(for path; do
  /sbin/blkid --cache-file /dev/null --output device --match-token "UUID=$0" "$path" 2>/dev/null &
done
wait)sh";

// Returns what arrives before the end of the file or the expiry of `timeout`.
std::string read_pipe(const FileDescriptor& descriptor, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  std::string text;
  std::array<char, PIPE_BUF> buffer{};
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  while (true) {
    const auto remaining_ms = (deadline - std::chrono::steady_clock::now()) / 1ms;
    if (remaining_ms < 0 || poll(&request, 1, static_cast<int>(remaining_ms)) <= 0) return text;
    const ssize_t byte_count = read(descriptor.get(), buffer.data(), buffer.size());
    if (byte_count <= 0) return text;
    text.append(buffer.data(), static_cast<size_t>(byte_count));
  }
}

}  // namespace

Result<std::vector<Path>> find_devices_with_uuid(const std::vector<Path>& device_paths, const std::string& uuid,
                                                 Duration timeout) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0)
    return make_error(ErrorCode::kIoError, "cannot create a pipe: {}", std::system_category().message(errno));
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  std::vector<std::string> command = {"sh", "-c", kProbeScript, uuid};
  command.insert(command.end(), device_paths.begin(), device_paths.end());
  ASSIGN_OR_RETURN(const int pid, spawn_process(command, {.output_descriptor = write_end.get(), .is_detached = true}));
  write_end = FileDescriptor();
  std::istringstream lines(read_pipe(read_end, timeout));
  kill(-pid, SIGKILL);
  waitpid(pid, nullptr, 0);
  std::vector<Path> paths;
  for (std::string line; std::getline(lines, line);) paths.emplace_back(line);
  return paths;
}

}  // namespace tidemark::attach
