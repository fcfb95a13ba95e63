// Runs one operation on several groups in parallel, with a result per group.
#pragma once

#include "cli/operation_command.h"

namespace tidemark::cli {

// An empty `groups` selects those for which definition.is_selected_by_all holds. A group's failure does not stop the
// others, and makes the exit status 1.
Task<Result<Output>> execute_for_groups(AdminClient& client, const OperationCommand& definition,
                                        std::vector<std::string> groups, Json arguments, bool is_confirmed);

}  // namespace tidemark::cli
