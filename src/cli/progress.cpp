#include "cli/progress.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <iostream>

#include "cli/table.h"

namespace tidemark::cli {
namespace {

constexpr size_t kBarWidth = 24;
constexpr Duration kTerminalInterval = 1s;
constexpr Duration kFileInterval = 5s;
constexpr const char* kEraseLine = "\r\033[K";

std::string format_bar(uint64_t done_bytes, uint64_t total_bytes) {
  const double fraction = static_cast<double>(done_bytes) / static_cast<double>(total_bytes);
  const std::string filled(static_cast<size_t>(fraction * kBarWidth), '#');
  return fmt::format("[{:.<{}}] {:3.0f}% of {}", filled, kBarWidth, 100 * fraction, format_size(total_bytes));
}

std::string describe_verify_progress(const Json& status) {
  const Json verify = status.value("verify", Json());
  if (!verify.is_object()) return "running";
  const uint64_t total_bytes = verify["total_bytes"];
  return format_bar(total_bytes - verify["remaining_bytes"].get<uint64_t>(), total_bytes);
}

size_t get_terminal_width() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 1 ? size.ws_col : 80;
}

}  // namespace

std::string describe_progress(const Json& status, uint64_t& peak_remaining_bytes) {
  const Json restore = status.value("restore", Json());
  const uint64_t remaining_bytes = restore.is_object() ? restore.value("remaining_bytes", uint64_t{0})
                                                       : status.value("resync_remaining_bytes", uint64_t{0});
  peak_remaining_bytes = std::max(peak_remaining_bytes, remaining_bytes);
  if (peak_remaining_bytes != 0) return format_bar(peak_remaining_bytes - remaining_bytes, peak_remaining_bytes);
  const Json reasons = status.value("reasons", Json::array());
  return reasons.empty() ? "running" : format_value("reasons", reasons.front());
}

Task<> show_progress(AdminClient& client, std::string operation, std::string group) {
  Runtime& runtime = client.get_runtime();
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  const ScopeExit erase_line([is_terminal] { std::cerr << (is_terminal ? kEraseLine : ""); });
  const MonotonicTime start_time = runtime.get_monotonic_time();
  uint64_t peak_remaining_bytes = 0;
  while (true) {
    co_await sleep_for(runtime, is_terminal ? kTerminalInterval : kFileInterval);
    const Result<Json> status = co_await client.execute("group.status", {{"group", group}});
    std::string progress = "running";
    if (status) {
      progress =
          operation == "verify" ? describe_verify_progress(*status) : describe_progress(*status, peak_remaining_bytes);
    }
    const std::string line =
        fmt::format("{} {}s: {}", operation, (runtime.get_monotonic_time() - start_time) / 1s, progress);
    std::cerr << (is_terminal ? kEraseLine + line.substr(0, get_terminal_width() - 1) : line + '\n');
  }
}

}  // namespace tidemark::cli
