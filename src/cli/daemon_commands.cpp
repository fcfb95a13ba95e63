#include "cli/daemon_commands.h"

#include "base/log.h"
#include "cli/configuration_check.h"
#include "cli/daemons.h"
#include "cli/system_service.h"
#include "config/config_file.h"
#include "io/execution/thread_priority.h"

namespace tidemark::cli {
namespace {

// The daemon still starts: a splitter must serve its volumes, and SIGHUP loads a new certificate.
void log_invalid_certificate(SystemRuntime& runtime, const TlsFiles& files) {
  if (const Status status = verify_own_certificate(runtime, files); !status) {
    spdlog::error("certificate_invalid error={:?}", status.error().message);
  }
}

Result<Output> run_splitter(const Arguments& arguments) {
  const std::string config_path = arguments.get_text("--config");
  const auto load_config = arguments.is_given("--check") ? load_splitter_config : load_splitter_daemon_config;
  ASSIGN_OR_RETURN(const SplitterConfig config, load_config(config_path));
  ASSIGN_OR_RETURN(const auto runtime,
                   create_daemon_runtime(config.tls, Role::kSplitter, config.name, config.direction));
  if (arguments.is_given("--check")) return check_splitter_configuration(*runtime, config);
  log_invalid_certificate(*runtime, config.tls);
  configure_foreground_thread();
  configure_io_flusher();
  RETURN_IF_ERROR(runtime->run_until_complete(serve_splitter(*runtime, config, config_path)));
  spdlog::info("splitter_stopped name={}", config.name);
  return Output();
}

Result<Output> run_appliance(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const ApplianceConfig config, load_appliance_config(arguments.get_text("--config")));
  ASSIGN_OR_RETURN(const auto runtime,
                   create_daemon_runtime(config.tls, Role::kAppliance, config.name, config.direction));
  if (arguments.is_given("--check")) return check_appliance_configuration(*runtime, config);
  log_invalid_certificate(*runtime, config.tls);
  RETURN_IF_ERROR(runtime->run_until_complete(serve_appliance(*runtime, config)));
  spdlog::info("appliance_stopped name={}", config.name);
  return Output();
}

std::vector<Parameter> create_daemon_parameters() {
  return {{.name = "--config",
           .type = ValueType::kPath,
           .description = "The TOML configuration",
           .value_name = "FILE",
           .is_required = true},
          {"--check", ValueType::kFlag, "Validate the configuration and the certificate, and exit"}};
}

}  // namespace

void add_daemon_commands(CommandList& commands) {
  commands.push_back({.name = "splitter",
                      .summary = "Run the daemon that serves and replicates a host's volumes",
                      .description =
                          "Runs in the foreground and logs to standard error. SIGTERM stops it cleanly, so that "
                          "no resync is needed. SIGHUP reloads the certificates and opens newly configured volumes.",
                      .parameters = create_daemon_parameters(),
                      .examples = {"tidemark splitter --config /etc/tidemark/splitter.toml"},
                      .run = run_splitter});
  commands.push_back({.name = "appliance",
                      .summary = "Run an appliance of the source or the recovery site",
                      .description = "Runs in the foreground and logs to standard error. SIGTERM stops it, and SIGHUP "
                                     "reloads the certificates.",
                      .parameters = create_daemon_parameters(),
                      .examples = {"tidemark appliance --config /etc/tidemark/appliance.toml"},
                      .run = run_appliance});
}

}  // namespace tidemark::cli
