// The OpenAPI description of the admin API.
#pragma once

#include "control/admin/admin_request.h"

namespace tidemark {

// Combines the operation table with web/openapi_base.json, which has the result schemas and the other paths.
Json build_openapi_document();

}  // namespace tidemark
