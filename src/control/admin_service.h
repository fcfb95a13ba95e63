// Validates admin operations and runs each on the appliance that is responsible for it.
#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "control/admin_operations.h"
#include "control/event_log.h"
#include "control/router.h"

namespace tidemark {

using Json = nlohmann::json;

// Handlers receive arguments that match their row in admin_operations.cpp.
struct AdminRequest {
  std::optional<std::string> find_argument(const std::string& name) const;
  // These return an empty value if the argument is absent.
  std::string get_argument(const std::string& name) const { return find_argument(name).value_or(""); }
  std::vector<std::string> get_list_argument(const std::string& name) const;
  bool has_flag(const std::string& name) const { return get_argument(name) == "true"; }

  std::string operation;
  Json arguments = Json::object();
  std::string principal;  // The caller's certificate name. The transport has checked its role.
};

// Replaces invalid UTF-8 instead of throwing.
std::string serialize_json(const Json& value, int indent = -1);
Result<Json> parse_json_object(std::string_view text);

class AdminService {
 public:
  // A handler that returns kWrongNode must have changed nothing; the operation is then routed again.
  using Handler = std::function<Task<Result<Json>>(AdminRequest)>;

  AdminService(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror, Router& router, EventLog& events,
               RpcDispatcher& dispatcher);

  void add_handler(const std::string& operation, Handler handler);

  // Takes as long as the operation. Cancelling the caller does not cancel the operation.
  Task<Result<Json>> execute(AdminRequest request);

  // Call this before destroying the objects that handlers use.
  void cancel_operations() { tasks_.cancel_all(); }

 private:
  Task<Result<Json>> route_request(const AdminOperation& operation, AdminRequest request);
  Task<Result<Json>> forward_request(const AdminOperation& operation, Site site, const AdminRequest& request);
  Task<Result<Json>> run_handler(const AdminOperation& operation, AdminRequest request);
  Task<Status> wait_for_coordinator_change(std::string group, std::string coordinator);
  Task<ReplyResult<pb::RunAdminOperation>> serve_forwarded_request(pb::RunAdminOperation request);

  Runtime& runtime_;
  const ApplianceConfig& config_;
  ControlMirror& mirror_;
  Router& router_;
  EventLog& events_;
  std::map<std::string, Handler, std::less<>> handlers_;
  std::map<uint64_t, Signal> active_requests_;
  TaskScope tasks_;
};

}  // namespace tidemark
