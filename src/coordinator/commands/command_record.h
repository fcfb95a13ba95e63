// Records the result of a workflow's command, so that any coordinator can answer a later attempt of it.
#pragma once

#include "coordinator/group_store.h"
#include "coordinator/points/point_resolver.h"

namespace tidemark::coordinator {

// Call this in the transaction that commits the command's intent.
inline void record_command(GroupDraft& draft, const AdminRequest& request, const ResolvedPoint& resolution = {}) {
  pb::WorkflowCommand& command = *draft.state.edit_value().mutable_last_command() = {};
  command.set_operation_id(request.operation_id);
  command.set_operation(request.operation);
  command.set_resolution_warning(resolution.warning);
  if (resolution.earlier_by) command.set_earlier_by_us(resolution.earlier_by->count());
}

inline bool is_recorded_command(const pb::WorkflowCommand& command, const AdminRequest& request) {
  return command.operation_id() == request.operation_id &&
         (command.operation().empty() || command.operation() == request.operation);
}

inline Json add_recorded_resolution(Json result, const pb::WorkflowCommand& command) {
  ResolvedPoint resolution{.warning = command.resolution_warning()};
  if (command.has_earlier_by_us()) resolution.earlier_by = Duration(command.earlier_by_us());
  add_resolution_fields(result, resolution);
  return result;
}

// Call this in the transaction that completes the workflow.
inline void record_command_result(GroupDraft& draft, const Json& result) {
  draft.state.edit_value().mutable_last_command()->set_result_json(serialize_json(result));
}

}  // namespace tidemark::coordinator
