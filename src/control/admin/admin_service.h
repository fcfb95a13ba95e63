// Runs each admin operation on the appliance that is responsible for it.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "control/admin/admin_request.h"
#include "control/admin/command_guard.h"
#include "control/monitoring/event_log.h"
#include "control/peers/router.h"

namespace tidemark {

namespace pb {
class CatalogLabel;
}

// Returns the error message for a command that needs the lost group.
std::string describe_lost_group(const pb::CatalogLabel& label);

class AdminService {
 public:
  // A handler that returns kWrongNode must have changed nothing; the operation is then routed again. A
  // repeatable operation is also routed again after kUnavailable, so its handler must consult the CommandLog.
  using Handler = std::function<Task<Result<Json>>(AdminRequest)>;
  using LostGroupQuery = std::function<std::vector<pb::CatalogLabel>()>;

  AdminService(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror, Router& router, EventLog& events,
               RpcDispatcher& dispatcher);

  void add_handler(const std::string& operation, Handler handler);
  // Each operation with the argument `dry_run` needs one.
  void add_guard(const std::string& operation, CommandGuard guard);
  // Of this appliance's catalogs; see control/catalog/lost_groups.h.
  void set_lost_group_query(LostGroupQuery query) { list_lost_groups_ = std::move(query); }
  std::vector<pb::CatalogLabel> list_local_lost_groups() const;

  // Takes as long as the operation. Cancelling the caller does not cancel the operation.
  Task<Result<Json>> execute(AdminRequest request);

  // Call this before destroying the objects that handlers use.
  void cancel_operations() { tasks_.cancel_all(); }

 private:
  Task<Result<Json>> route_at_current_revision(const AdminOperation& operation, AdminRequest request);
  Task<Result<Json>> get_revision();
  Task<Result<Json>> route_request(const AdminOperation& operation, AdminRequest request);
  EventLog::EventKey record_request(const AdminRequest& request, std::string_view outcome, bool is_destructive = false,
                                    EventLog::EventKey replaced_key = nullptr);
  void record_result(const AdminOperation& operation, const AdminRequest& request, const Result<Json>& result,
                     EventLog::EventKey start_key);
  Task<Result<Json>> route_until_answered(const AdminOperation& operation, const AdminRequest& request);
  Task<Result<Json>> try_route_request(const AdminOperation& operation, const AdminRequest& request);
  Task<Result<std::string>> find_group_coordinator(const std::string& group);
  Task<Result<Json>> forward_request(RpcCaller& route, const AdminRequest& request, bool is_routed);
  Task<Result<Json>> fail_on_coordinator_change(std::string group, std::string coordinator);
  Task<Result<Json>> run_handler(const AdminOperation& operation, AdminRequest request);
  Task<Result<Json>> run_site_read(const Handler& handler, AdminRequest request);
  Task<Result<Json>> run_coordinator_read(const Handler& handler, AdminRequest request);
  Task<Result<Json>> run_forwarded_request(const pb::RunAdminOperation& message);
  Task<ReplyResult<pb::RunAdminOperation>> serve_forwarded_request(pb::RunAdminOperation message);

  Runtime& runtime_;
  const ApplianceConfig& config_;
  ControlMirror& mirror_;
  Router& router_;
  EventLog& events_;
  std::map<std::string, Handler, std::less<>> handlers_;
  std::map<std::string, CommandGuard, std::less<>> guards_;
  LostGroupQuery list_lost_groups_;
  TaskScope tasks_;
};

}  // namespace tidemark
