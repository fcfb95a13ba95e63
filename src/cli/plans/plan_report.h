// Presents the report of a plan's run.
#pragma once

#include "control/admin/admin_request.h"
#include "io/files/local_files.h"

namespace tidemark::cli {

std::string format_plan_report(const Json& report);
// Writes `path` with the extensions .html and .json.
Status write_plan_report(const Json& report, Path path);

}  // namespace tidemark::cli
