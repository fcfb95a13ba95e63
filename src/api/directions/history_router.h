// Presents the histories of a group's two directions as one.
#pragma once

#include "api/directions/group_directory.h"
#include "control/pairing/direction_resolution.h"

namespace tidemark {

// Runs one request that names a group: in the direction that has its point, bookmark or image, in both for a list, and
// otherwise in the active one.
class HistoryRouter {
 public:
  HistoryRouter(DirectionExecutor execute, const GroupDirectory& directory, AdminRequest request);

  Task<Result<Json>> execute_request();

 private:
  struct Resolution {
    Direction direction = Direction::kForward;
    Json point;  // The result of point.resolve.
  };

  AdminRequest make_query(std::string operation, Json arguments = Json::object()) const;
  bool is_only_passive_listed() const;
  Task<Result<Json>> execute_in(Direction direction, AdminRequest request);
  Task<Result<int64_t>> order_passive_command();
  Task<Result<Json>> execute_for_salvage();
  Task<Result<Json>> execute_for_appliance();
  Task<Result<Json>> list_both_histories(AdminRequest request);
  Task<Result<Json>> list_by_point(const char* field);
  Task<Result<Json>> list_points(AdminRequest request);
  Task<Result<DirectionPoint>> resolve_in(Direction direction, std::string when);
  Task<Result<Json>> find_bookmark(Direction direction, std::string name);
  Task<Result<Gsn>> find_bookmark_gsn(Direction direction, std::string name);
  Task<Result<Resolution>> resolve_point(std::string when);
  Task<Result<Json>> execute_for_bookmark();
  Task<Result<Json>> execute_at_point();
  Task<Result<Json>> create_bookmark();
  Task<Result<Json>> list_writes();
  Task<Result<Json>> scrub_archives();

  DirectionExecutor execute_;
  AdminRequest request_;
  GroupDirections directions_;
  Direction active_;
  Direction passive_;
  // Whether the direction's journal site has just answered.
  bool is_active_reachable_;
  bool is_passive_reachable_;
  bool is_repetition_;                             // The active direction has run an attempt of the request.
  std::map<Direction, Result<Json>> resolutions_;  // Each direction's first answer to point.resolve.
};

}  // namespace tidemark
