// Parses and validates the arguments of admin operations. Errors are kInvalidArgument and name the argument.
#pragma once

#include <string>

#include "control/admin/admin_service.h"
#include "coordinator/hosts.h"

namespace tidemark::coordinator {

// These return `default_value` if the argument is absent.
Result<Duration> parse_duration_argument(const AdminRequest& request, const std::string& name, Duration default_value);
Result<uint64_t> parse_count_argument(const AdminRequest& request, const std::string& name, uint64_t default_value,
                                      uint64_t maximum);
Result<uint64_t> parse_size_argument(const AdminRequest& request, const std::string& name, uint64_t default_value,
                                     uint64_t minimum, uint64_t maximum);

pb::GroupSettings get_default_settings();
// Returns `settings` with the values that `request` gives.
Result<pb::GroupSettings> parse_settings(const AdminRequest& request, pb::GroupSettings settings);
// Returns the arguments from which parse_settings builds exactly these settings.
Json format_settings(const pb::GroupSettings& settings);

// For a new bookmark, whose name must not denote a point.
Status validate_bookmark_name(const std::string& name);

// Parses `exclude_hosts`: hosts of the group, but not all of them.
Result<HostSet> parse_excluded_hosts(const AdminRequest& request, const pb::GroupSpec& spec);

}  // namespace tidemark::coordinator
