// Fixes the points of new bookmarks at the sites that serve their groups, so that it does not depend on the link.
#pragma once

#include <map>
#include <set>

#include "api/admin_client.h"
#include "cli/command.h"

namespace tidemark::cli {

class PointReservations {
 public:
  PointReservations(AdminClient& client, const std::set<std::string>& groups);

  // Asks both sites for a point of each group, and so learns which one serves it. Fails if no group has got one.
  Task<Status> locate_groups(Duration timeout);
  // Replaces those points, and asks only the serving sites. As many as possible form one consistent cut; see
  // source/consistent_points.h. Fails if no group has got one.
  Task<Status> renew_points();

  // Runs `bookmark.create` with the point of the argument `group`. If the recovery site does not store the bookmark, it
  // is queued at the source site.
  Task<Result<Json>> create_bookmark(Json arguments);
  // Adds `consistent_groups` and `pending_consistent_groups` to the output of those bookmarks, and a warning for each
  // one that is not in the cut.
  void add_consistent_groups(Output& output) const;

 private:
  struct Reservation {
    Result<Json> point;  // The result of `point.current`.
    Direction direction = Direction::kForward;
    Site location = Site::kSource;
    std::optional<std::string> cut_problem = "it has no reserved point";  // Why `point` is not in the consistent cut.
    std::vector<std::string> queued_names;  // Of the bookmarks that the recovery site does not know yet.
    bool is_pending = false;                // Its bookmark is, at `point`.
  };

  Task<Status> locate_group(std::string group, MonotonicTime deadline);
  Task<> reserve_consistent_cut();
  Task<Status> renew_point(std::string group, MonotonicTime deadline);
  Status check_any_point() const;
  Status check_point(const std::string& group) const;

  AdminClient& client_;
  std::map<std::string, Reservation> reservations_;  // By group.
};

}  // namespace tidemark::cli
