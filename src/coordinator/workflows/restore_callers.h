// Passes the processes that have ordered a restore, and their confirmation of stopped clients, to the hosts.
#pragma once

#include "control/admin/admin_request.h"
#include "coordinator/group_store.h"

namespace tidemark::coordinator {

// Replaces the callers of earlier attempts. The draft must have a restore.
inline void set_restore_callers(GroupDraft& draft, const AdminRequest& request) {
  const std::vector<std::string> process_keys = request.get_list_argument(kCallerProcessesArgument);
  draft.spec.edit_value().mutable_restore()->mutable_caller_processes()->Assign(process_keys.begin(),
                                                                                process_keys.end());
  draft.spec.edit_value().mutable_restore()->set_forgets_clients(request.has_flag("forget_clients"));
}

}  // namespace tidemark::coordinator
