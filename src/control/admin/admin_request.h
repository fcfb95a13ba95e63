// An admin operation's arguments, and the JSON helpers for its arguments and result.
#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "control/admin/admin_operations.h"

namespace tidemark {

using Json = nlohmann::json;

// Handlers receive arguments that match their row in admin_operations.cpp.
struct AdminRequest {
  std::optional<std::string> find_argument(const std::string& name) const;
  // These return an empty value if the argument is absent.
  std::string get_argument(const std::string& name) const { return find_argument(name).value_or(""); }
  std::vector<std::string> get_list_argument(const std::string& name) const;
  bool has_flag(const std::string& name) const { return get_argument(name) == "true"; }
  bool is_dry_run() const { return has_flag(kDryRunArgument); }

  std::string operation;
  Json arguments = Json::object();
  std::string principal;                      // The caller's certificate name. The transport has checked its role.
  int64_t base_revision = 0;                  // See command_order.h. 0 if the caller has sent none.
  uint64_t operation_id = 0;                  // Set by AdminService: the kOperationIdArgument, or else random.
  bool is_operator = false;                   // The caller has the operator role, so the limits of permissions.h apply.
  std::function<bool()> is_caller_connected;  // Empty if that is unknown, as in another process.
};

struct ArgumentSpec {
  bool is_optional = false;
  bool is_list = false;
  bool is_flag = false;
};

// Returns the arguments of `operation` by name, path placeholders included.
std::map<std::string, ArgumentSpec> list_argument_specs(const AdminOperation& operation);

// Adds `operation_id` to `arguments` if the operation takes one and the caller has chosen none.
void add_operation_id(const AdminOperation& operation, Json& arguments, uint64_t operation_id);

// Checks the arguments against the operation's row, and returns that row.
Result<const AdminOperation*> validate_admin_request(const AdminRequest& request);

// The flags of command_guard.h.
inline constexpr const char* kYesArgument = "yes";
inline constexpr const char* kForceArgument = "force";
// This flag makes any operation destructive.
inline constexpr const char* kOverwriteArgument = "overwrite";
// Cancels kYesArgument. Clients of version 0.5.0 send it.
inline constexpr const char* kKeepHistoryArgument = "keep_history";

// A status has this field if its coordinator may have been replaced.
inline constexpr const char* kUnconfirmedCoordinatorField = "coordinator_unconfirmed";

// A list has this field if its appliance could not confirm that it is complete.
inline constexpr const char* kUnconfirmedListField = "list_unconfirmed";

// Replaces invalid UTF-8 instead of throwing.
std::string serialize_json(const Json& value, int indent = -1);
Result<Json> parse_json_object(std::string_view text);

}  // namespace tidemark
