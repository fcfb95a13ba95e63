// What every administration command shares: its configuration file, its client and common parameters.
#pragma once

#include "api/admin_client.h"
#include "cli/command.h"

namespace tidemark::cli {

Parameter create_config_parameter();
Parameter create_group_parameter();
Parameter create_site_parameter(std::string description);
// Returns an option whose value names a point. `subject` starts its description.
Parameter create_when_parameter(std::string name, const std::string& subject, bool is_required);
Parameter create_exclude_host_parameter();
Parameter create_expires_parameter();
Parameter create_force_parameter();
Parameter create_forget_clients_parameter();

// Reads the file in --config, in TIDEMARK_CONFIG or at /etc/tidemark/client.toml.
Result<ClientConfig> read_client_config(const Arguments& arguments);
Result<std::unique_ptr<AdminClient>> create_admin_client(const Arguments& arguments);

}  // namespace tidemark::cli
