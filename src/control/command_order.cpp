#include "control/command_order.h"

#include "base/check.h"

namespace tidemark {
namespace {

Task<Result<int64_t>> read_base_revision(const CommandAttempts& attempts) {
  CO_ASSIGN_OR_RETURN(const Json result, co_await attempts.read_revision());
  co_return result.value("revision", int64_t{0});
}

}  // namespace

Status check_base_revision(const AdminRequest& request, int64_t revision) {
  if (request.base_revision == 0 || revision <= request.base_revision) return {};
  TIDEMARK_PROBE("admin_command_superseded");
  return make_error(ErrorCode::kConflict,
                    "operation={} changed nothing, because a change at revision={} followed its base_revision={}; "
                    "repeat the command if it is still needed",
                    request.operation, revision, request.base_revision);
}

Task<Result<Json>> send_at_current_revision(CommandAttempts attempts) {
  CO_ASSIGN_OR_RETURN(int64_t base_revision, co_await read_base_revision(attempts));
  while (true) {
    Result<Json> result = co_await attempts.send_command(base_revision);
    if (!has_error_code(result, ErrorCode::kConflict)) co_return result;
    const Result<int64_t> revision = co_await read_base_revision(attempts);
    if (!revision || *revision == base_revision || !attempts.is_caller_waiting()) co_return result;
    base_revision = *revision;
  }
}

}  // namespace tidemark
