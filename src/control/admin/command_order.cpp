#include "control/admin/command_order.h"

#include "base/check.h"
#include "base/checksum.h"
#include "control/store/control_mirror.h"

namespace tidemark {
namespace {

// The sum is below 53, so that JavaScript represents a revision exactly.
constexpr int kRevisionBits = 40;
constexpr int kStoreIdBits = 12;
// A caller without a base revision is assumed to wait this long, so that its concurrent commands do not fail.
constexpr Duration kConflictRetryTimeout = 2s;

int64_t get_store_offset(const ControlMirror& mirror) {
  return int64_t{compute_crc32c(to_bytes(mirror.get_store_id())) % (1U << kStoreIdBits)} << kRevisionBits;
}

Task<Result<int64_t>> read_base_revision(const CommandAttempts& attempts) {
  CO_ASSIGN_OR_RETURN(const Json result, co_await attempts.read_revision());
  co_return result.value("revision", int64_t{0});
}

Task<Result<Json>> execute_unless_abandoned(std::function<Task<Result<Json>>(AdminRequest)> execute,
                                            AdminRequest request) {
  if (!request.is_caller_connected || request.is_caller_connected()) co_return co_await execute(std::move(request));
  co_return make_error(ErrorCode::kUnavailable, "the caller of operation={} has disconnected before it was sent",
                       request.operation);
}

}  // namespace

int64_t encode_revision(const ControlMirror& mirror) { return get_store_offset(mirror) + mirror.get_revision(); }

Task<Result<int64_t>> decode_revision(ControlMirror& mirror, int64_t base_revision) {
  const auto is_known = [&] {
    return base_revision > get_store_offset(mirror) && base_revision <= encode_revision(mirror);
  };
  if (!is_known()) CO_RETURN_IF_ERROR(co_await mirror.synchronize());
  if (is_known()) co_return base_revision - get_store_offset(mirror);
  co_return make_error(ErrorCode::kConflict,
                       "the command changed nothing, because base_revision={} is not from this site's present etcd "
                       "cluster; if the command is still needed, repeat it with a revision of the site that runs it",
                       base_revision);
}

Status check_base_revision(const AdminRequest& request, int64_t revision) {
  if (request.base_revision == 0 || revision <= request.base_revision) return {};
  TIDEMARK_PROBE("admin_command_superseded");
  return make_error(ErrorCode::kConflict,
                    "operation={} changed nothing, because another command followed its base revision; "
                    "repeat the command if it is still needed",
                    request.operation);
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

Task<Result<Json>> execute_at_current_revision(Runtime& runtime,
                                               std::function<Task<Result<Json>>(AdminRequest)> execute,
                                               AdminRequest request) {
  const MonotonicTime deadline = runtime.get_monotonic_time() + kConflictRetryTimeout;
  AdminRequest query{kRevisionOperation};
  if (const std::optional<Site> site = find_admin_operation(request.operation)->site) {
    query.arguments["site"] = get_site_name(*site);
  } else if (request.arguments.contains("site")) {
    query.arguments["site"] = request.arguments["site"];
  }
  CommandAttempts attempts;
  attempts.read_revision = [&] { return execute(query); };
  attempts.send_command = [&](int64_t base_revision) {
    request.base_revision = base_revision;
    return execute_unless_abandoned(execute, request);
  };
  attempts.is_caller_waiting = [&] { return runtime.get_monotonic_time() < deadline; };
  co_return co_await send_at_current_revision(std::move(attempts));
}

}  // namespace tidemark
