#include "cli/admin_connection.h"

#include <cstdlib>

#include "api/directions/locations.h"
#include "config/config_file.h"
#include "io/files/local_files.h"

namespace tidemark::cli {
namespace {

constexpr const char* kSystemConfigPath = "/etc/tidemark/client.toml";

Result<std::string> find_config_path(const Arguments& arguments) {
  if (arguments.is_given("--config")) return arguments.get_text("--config");
  if (const char* path = std::getenv("TIDEMARK_CONFIG"); path != nullptr && *path != '\0') return path;
  if (is_existing_path(kSystemConfigPath)) return kSystemConfigPath;
  return make_error(ErrorCode::kInvalidArgument,
                    "no client configuration: pass --config FILE, set TIDEMARK_CONFIG, or create {}",
                    kSystemConfigPath);
}

}  // namespace

Parameter create_config_parameter() {
  return {
      .name = "--config",
      .type = ValueType::kPath,
      .description = fmt::format("The client configuration (default: $TIDEMARK_CONFIG, then {})", kSystemConfigPath),
      .value_name = "FILE"};
}

Parameter create_group_parameter() {
  return {.name = "GROUP", .type = ValueType::kName, .description = "The consistency group", .is_required = true};
}

Parameter create_site_parameter(std::string description) {
  return {.name = "--site", .description = std::move(description), .choices = {"source", "recovery"}};
}

Parameter create_when_parameter(std::string name, const std::string& subject, bool is_required) {
  return {.name = std::move(name),
          .description = subject + ": latest, TERM.INDEX, a bookmark, an RFC 3339 time with a zone, or \"5m ago\"",
          .value_name = "WHEN",
          .is_required = is_required};
}

Parameter create_forget_clients_parameter() {
  return {"--forget-clients", ValueType::kFlag,
          "Confirm that every NBD client that has lost its connection has stopped"};
}

Parameter create_exclude_host_parameter() {
  return {.name = "--exclude-host",
          .type = ValueType::kName,
          .description = "Omit this host's volumes, so that it does not hold back the points",
          .value_name = "HOST",
          .is_repeated = true};
}

Parameter create_expires_parameter() {
  return {"--expires", ValueType::kDuration, "Close the image after this long, even if clients are connected"};
}

Parameter create_force_parameter() {
  return {"--force", ValueType::kFlag, "Continue although the requests of connected clients will fail"};
}

Result<ClientConfig> read_client_config(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::string path, find_config_path(arguments));
  return load_client_config(path);
}

Result<std::unique_ptr<AdminClient>> create_admin_client(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const ClientConfig config, read_client_config(arguments));
  if (!arguments.is_given("--direction")) return AdminClient::create(config);
  ASSIGN_OR_RETURN(const Direction direction, parse_direction(arguments.get_text("--direction")));
  return AdminClient::create(config, direction);
}

}  // namespace tidemark::cli
