// The client of the admin API. Use it on the thread that created it.
#pragma once

#include "api/direction_client.h"

namespace tidemark {

// Runs the operations of control/admin/admin_operations.cpp through whichever appliance answers, in the group's active
// direction. `arguments` holds strings and arrays of strings, path placeholders included:
//   client->execute_blocking("group.create", {{"group", "db"}, {"volumes", Json::array({"host0"})}});
// If an appliance is lost during an operation that is not repeatable, the error is kUnavailable and says that the
// outcome is unknown. The operation then takes effect before the next successful command, or never.
class AdminClient {
 public:
  // Creates this thread's SystemRuntime, which starts no threads unless an endpoint is a DNS name. With `direction`,
  // every operation runs only in that one.
  static Result<std::unique_ptr<AdminClient>> create(const ClientConfig& config,
                                                     std::optional<Direction> direction = std::nullopt);

  // Takes as long as the operation. Without a `site` argument, group.status, group.list and event.list
  // combine both sites' answers.
  Task<Result<Json>> execute(std::string operation, Json arguments);
  Result<Json> execute_blocking(std::string operation, Json arguments) {
    return runtime_->run_until_complete(execute(std::move(operation), std::move(arguments)));
  }
  // Does not ask the sites for the active direction, and adds no operation_id.
  Task<Result<Json>> execute_in_direction(Direction direction, AdminRequest request);

  // Returns what the recovery site's clock showed at `moment`; or the source site's, if only that answers. It errs
  // towards an earlier time, by the delay of the reply. An appliance of release 0.6.0 reports none.
  Task<Result<std::optional<WallTime>>> fetch_site_time(MonotonicTime moment);

  // Returns a single-use URL that opens the dashboard of an appliance at `location` with this client's role.
  Task<Result<Json>> create_dashboard_link(Site location, bool is_read_only) {
    return clients_.at(Direction::kForward).create_dashboard_link(location, is_read_only);
  }

  SystemRuntime& get_runtime() { return *runtime_; }

 private:
  AdminClient() = default;

  std::unique_ptr<SystemRuntime> runtime_;
  std::map<Direction, DirectionClient> clients_;
  std::optional<Direction> selected_direction_;
  bool has_both_directions_ = false;
};

}  // namespace tidemark
