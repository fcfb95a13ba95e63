// Writes the volumes of an archived point to files.
#pragma once

#include "control/admin/admin_request.h"
#include "coordinator/archiving/archived_points.h"
#include "io/files/local_files.h"

namespace tidemark::cli {

// Returns the result's `volumes`. The files get their names only once all of them are complete and durable.
Task<Result<Json>> export_point(archive::Archive opened, const coordinator::ArchivedPoints& points, Gsn gsn,
                                Path output_directory);

}  // namespace tidemark::cli
