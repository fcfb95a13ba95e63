// Records which commands have taken effect, so that any coordinator recognizes a later attempt of one.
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

// Call this in the transaction that creates a bookmark or an image. It fails if an earlier attempt has done so, and the
// object has since been deleted.
inline Status record_creation(GroupDraft& draft, uint64_t operation_id) {
  constexpr int kMaximumCreationCount = 256;
  if (contains_operation(draft.state->creation_ids(), operation_id)) {
    return make_error(ErrorCode::kNotFound, "what operation_id={} created has been deleted since", operation_id);
  }
  add_operation(*draft.state.edit_value().mutable_creation_ids(), operation_id, kMaximumCreationCount);
  return {};
}

}  // namespace tidemark::coordinator
