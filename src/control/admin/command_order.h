// Keeps a command whose caller has given up from taking effect after a later command; see docs/api.md.
//
// The caller first reads the site's etcd revision, and sends it as AdminRequest::base_revision. A handler refuses the
// command if a later one has been committed above that revision. Only a caller that still waits sends it again.
#pragma once

#include <functional>

#include "base/task.h"
#include "control/admin/admin_request.h"

namespace tidemark {

class ControlMirror;
class Runtime;

inline constexpr const char* kRevisionOperation = "revision.get";

// The revision that callers see also names the etcd cluster, because a new one starts again at revision 1.
int64_t encode_revision(const ControlMirror& mirror);
// Returns etcd's revision. Fails with kConflict if `base_revision` was read before etcd was replaced or restored.
Task<Result<int64_t>> decode_revision(ControlMirror& mirror, int64_t base_revision);

// Fails with kConflict if a key was written at `revision`, after the caller of `request` read its base revision.
Status check_base_revision(const AdminRequest& request, int64_t revision);

struct CommandAttempts {
  std::function<Task<Result<Json>>()> read_revision;  // Runs kRevisionOperation at the command's site.
  std::function<Task<Result<Json>>(int64_t base_revision)> send_command;
  std::function<bool()> is_caller_waiting = [] { return true; };
};

// Sends a command at the current revision, and again at a newer one after each kConflict.
Task<Result<Json>> send_at_current_revision(CommandAttempts attempts);

// Does that for a caller that has sent no base revision. Reading the revision can take seconds, so the
// command is dropped if its caller has disconnected by then.
Task<Result<Json>> execute_at_current_revision(Runtime& runtime,
                                               std::function<Task<Result<Json>>(AdminRequest)> execute,
                                               AdminRequest request);

}  // namespace tidemark
