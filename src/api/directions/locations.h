// Inside a direction, "source" and "recovery" are roles. For operators they are locations, so the reverse direction's
// requests and results exchange the two words at the API.
#pragma once

#include "control/admin/admin_request.h"

namespace tidemark {

// Any name but "source" is the recovery site.
Site parse_site_name(std::string_view name);
Result<Direction> parse_direction(std::string_view name);

void convert_to_roles(Direction direction, Json& arguments);

// Also gives each status, appliance, host, image and event of `result` its `direction`.
Result<Json> convert_to_locations(Direction direction, std::string_view operation, Result<Json> result);

}  // namespace tidemark
