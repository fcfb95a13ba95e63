// Records the result of a workflow's command, so that any coordinator can answer a later attempt of it.
#pragma once

#include "coordinator/group_store.h"

namespace tidemark::coordinator {

// Call this in the transaction that commits the command's intent.
inline void record_command(GroupDraft& draft, uint64_t operation_id) {
  pb::WorkflowCommand& command = *draft.state.edit_value().mutable_last_command() = {};
  command.set_operation_id(operation_id);
}

// Call this in the transaction that completes the workflow.
inline void record_command_result(GroupDraft& draft, const Json& result) {
  draft.state.edit_value().mutable_last_command()->set_result_json(serialize_json(result));
}

}  // namespace tidemark::coordinator
