// Handlers name the sites by their roles in their own direction. The other direction has the opposite roles.
#pragma once

#include "control/admin/admin_request.h"

namespace tidemark {

// Exchanges "source" and "recovery" in the fields and sentences of `result` that name a site.
Result<Json> exchange_sites(Result<Json> result);

}  // namespace tidemark
