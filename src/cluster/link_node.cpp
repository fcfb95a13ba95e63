#include "cluster/link_node.h"

#include <sys/prctl.h>

#include <csignal>

#include "base/log.h"
#include "io/execution/system_runtime.h"

namespace tidemark::cluster {
namespace {

constexpr Duration kReloadTimeout = 30s;
constexpr Duration kMaximumRoundTrip = 1h;
constexpr unsigned long kTimerSlackNanoseconds = 1000;

Path get_report_path(Path config_path) { return config_path.replace_extension("report"); }

Result<LinkConfig> read_link_config(const Path& path) {
  ASSIGN_OR_RETURN(LinkConfig config, read_json_file<LinkConfig>(path));
  RETURN_IF_ERROR(validate_link_config(config));
  return config;
}

LinkSettings get_settings(const LinkConfig& config) {
  return {config.is_up, Duration(config.round_trip_us), config.bytes_per_second};
}

}  // namespace

Status validate_link_config(const LinkConfig& config) {
  if (config.bytes_per_second == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the bandwidth must be positive; `link --down` cuts the link");
  }
  if (config.round_trip_us < 0 || Duration(config.round_trip_us) > kMaximumRoundTrip) {
    return make_error(ErrorCode::kInvalidArgument, "round_trip_us={} is not between 0 and 1h", config.round_trip_us);
  }
  return {};
}

Status run_link_node(const Path& config_path) {
  // The shaper's threads inherit the signal mask and the timer slack.
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  prctl(PR_SET_TIMERSLACK, kTimerSlackNanoseconds);
  raise_open_file_limit();

  ASSIGN_OR_RETURN(LinkConfig config, read_link_config(config_path));
  ASSIGN_OR_RETURN(const auto shaper, LinkShaper::start_shaper(config.routes, get_settings(config)));
  int signal_number = 0;
  while (sigwait(&signals, &signal_number) == 0 && signal_number == SIGHUP) {
    ASSIGN_OR_RETURN(config, read_link_config(config_path));
    shaper->apply_settings(get_settings(config));
    spdlog::info("link_settings_applied is_up={} round_trip_us={} bytes_per_second={}", config.is_up,
                 config.round_trip_us, config.bytes_per_second);
    RETURN_IF_ERROR(write_json_file(get_report_path(config_path), shaper->get_traffic()));
  }
  return {};
}

Result<LinkTraffic> reload_link_node(const Process& process, const Path& config_path) {
  const Path report_path = get_report_path(config_path);
  RETURN_IF_ERROR(remove_tree(report_path));
  process.send_signal(SIGHUP);
  const auto deadline = LinkClock::now() + kReloadTimeout;
  while (!is_existing_path(report_path)) {
    if (process.wait_for_exit(1ms) || LinkClock::now() > deadline) {
      return make_error(ErrorCode::kUnavailable, "the link shaper with pid={} did not apply {}", process.get_pid(),
                        config_path.native());
    }
  }
  return read_json_file<LinkTraffic>(report_path);
}

}  // namespace tidemark::cluster
