// The table of admin operations. The HTTP API, its description and the admin client are derived from it.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "config/node_config.h"

namespace tidemark {

enum class OperationTarget : uint8_t {
  kAnyAppliance,
  kGroupCoordinator,  // Of the group in the `group` argument.
};

// The idempotency key of the operations that have this argument: a number that all attempts of one command share.
inline constexpr const char* kOperationIdArgument = "operation_id";
// The keys (see io/system/process_status.h) of the processes that have started the command line, nearest first.
inline constexpr const char* kCallerProcessesArgument = "caller_processes";
// A secret, which no event or log may show.
inline constexpr const char* kArchiveKeysArgument = "archive_keys";
// With this flag, an operation returns its plan and changes nothing; see command_guard.h.
inline constexpr const char* kDryRunArgument = "dry_run";
// It fixes the points of several groups, and `bookmark.create` takes one of them in the argument.
inline constexpr const char* kReservationOperation = "point.reserve";
inline constexpr const char* kReservationArgument = "reservation";
inline constexpr const char* kCurrentPointOperation = "point.current";
// With this flag, a bookmark gets its reserved point or none.
inline constexpr const char* kExactArgument = "exact";
inline constexpr const char* kBookmarkEnqueueOperation = "bookmark.enqueue";
inline constexpr const char* kQueuedBookmarkListOperation = "bookmark.list_queued";
inline constexpr const char* kDefinitionOperation = "group.definition";
inline constexpr const char* kPreparationOperation = "group.prepare";
// The only operation that an appliance runs while it refuses its etcd.
inline constexpr const char* kSiteRecoveryOperation = "site.recover";
inline constexpr const char* kDirectionListOperation = "direction.list";
// Commits a barrier in a group's command log, for a command that runs in the other direction. It records no event.
inline constexpr const char* kBarrierOperation = "revision.commit_barrier";

struct AdminOperation {
  bool has_plan() const { return arguments.contains(kDryRunArgument); }
  bool is_read_only() const { return http_method == "GET"; }
  // Whether a request with an unknown outcome may be sent again.
  bool is_repeatable() const { return is_read_only() || arguments.contains(kOperationIdArgument); }
  bool needs_base_revision() const { return !is_read_only() && !is_commutative; }
  bool allows_direction_selection() const {
    return is_read_only() || target == OperationTarget::kAnyAppliance || has_ambiguous_direction;
  }

  std::string_view name;
  // GET operations change nothing and are open to viewers. The others need the admin role and are recorded as events.
  std::string_view http_method;
  // Each {placeholder} is an argument.
  std::string_view http_path;
  // nullopt: the site in the optional `site` argument, by default the one that receives the request.
  std::optional<Site> site;
  OperationTarget target;
  // The other arguments, separated by spaces. "?" marks an optional one, "[]" an array and "!" an optional flag.
  // Values are strings as a user types them ("64MiB", "5m ago"); a flag is "true" or "false".
  std::string_view arguments;
  std::string_view summary;
  // It can discard data, so its start is recorded as an event too.
  bool is_destructive = false;
  // Its order relative to other commands does not matter.
  bool is_commutative = false;
  // Both directions of its group can have an object of the name that it takes.
  bool has_ambiguous_direction = false;
};

std::span<const AdminOperation> list_admin_operations();
// Returns nullptr for an unknown name.
const AdminOperation* find_admin_operation(std::string_view name);

}  // namespace tidemark
