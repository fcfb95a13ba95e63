#include "io/system/process_status.h"

#include <unistd.h>

#include <ctime>
#include <iterator>
#include <sstream>

#include "io/files/local_files.h"

namespace tidemark {
namespace {

// Field numbers of proc_pid_stat(5).
constexpr size_t kStateField = 3;
constexpr size_t kParentField = 4;
constexpr size_t kFlagsField = 9;
constexpr size_t kStartTimeField = 22;

}  // namespace

std::optional<ProcessStatus> read_process_status(int process_id) {
  const std::string text = read_text_file(fmt::format("/proc/{}/stat", process_id)).value_or("");
  // The name is in parentheses, and may contain any character.
  const size_t name_begin = text.find('(') + 1;
  const size_t name_end = text.rfind(')');
  if (name_end == std::string::npos) return std::nullopt;
  std::istringstream stream(text.substr(name_end + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  const auto get_field = [&fields](size_t number) { return fields.at(number - kStateField); };
  return ProcessStatus{.name = text.substr(name_begin, name_end - name_begin),
                       .state = get_field(kStateField).front(),
                       .parent_id = std::stoi(get_field(kParentField)),
                       .flags = std::stoull(get_field(kFlagsField)),
                       .start_ticks = std::stoull(get_field(kStartTimeField))};
}

uint64_t read_boot_ticks() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  const int64_t ticks_per_second = sysconf(_SC_CLK_TCK);
  return time.tv_sec * ticks_per_second + time.tv_nsec * ticks_per_second / 1'000'000'000;
}

std::string read_boot_id() {
  // A later read could fail at the descriptor limit.
  static const std::string text = read_text_file("/proc/sys/kernel/random/boot_id").value_or("");
  return text.substr(0, text.find('\n'));
}

std::string format_process_key(int process_id, const ProcessStatus& status) {
  return fmt::format("pid={} start={} boot={}", process_id, status.start_ticks, read_boot_id());
}

std::vector<std::string> list_ancestor_process_keys() {
  std::vector<std::string> keys;
  int process_id = getppid();
  while (const std::optional<ProcessStatus> status = read_process_status(process_id)) {
    keys.push_back(format_process_key(process_id, *status));
    process_id = status->parent_id;
  }
  return keys;
}

}  // namespace tidemark
