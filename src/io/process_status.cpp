#include "io/process_status.h"

#include <iterator>
#include <sstream>
#include <vector>

#include "io/local_files.h"

namespace tidemark {
namespace {

// Field numbers of proc_pid_stat(5).
constexpr size_t kStateField = 3;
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
                       .flags = std::stoull(get_field(kFlagsField)),
                       .start_ticks = std::stoull(get_field(kStartTimeField))};
}

std::string read_boot_id() {
  const std::string text = read_text_file("/proc/sys/kernel/random/boot_id").value_or("");
  return text.substr(0, text.find('\n'));
}

}  // namespace tidemark
