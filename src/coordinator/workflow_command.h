// Records which command a workflow answers, so that a new coordinator can answer it too.
#pragma once

#include "control/operation_history.h"
#include "coordinator/group_store.h"

namespace tidemark::coordinator {

// Call this in the transaction that commits the command's intent.
inline void record_command(GroupDraft& draft, uint64_t operation_id) {
  pb::WorkflowCommand& command = *draft.state.edit_value().mutable_last_command();
  add_operation(*command.mutable_operation_ids(), operation_id);
  command.clear_result_json();
}

// Call this in the transaction that completes the workflow.
inline void record_command_result(GroupDraft& draft, const Json& result) {
  draft.state.edit_value().mutable_last_command()->set_result_json(serialize_json(result));
}

}  // namespace tidemark::coordinator
