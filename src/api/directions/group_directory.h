// Finds the active direction of each group.
#pragma once

#include <functional>
#include <set>

#include "control/admin/admin_request.h"
#include "io/execution/runtime.h"

namespace tidemark {

// Runs an operation in one direction. Its `site` argument and its result name locations.
using DirectionExecutor = std::function<Task<Result<Json>>(Direction, AdminRequest)>;

struct GroupDirections {
  Direction active = Direction::kForward;
  uint32_t epoch = 0;
  // The passive direction has seen no point of `epoch` yet, as after a switchover without the other site.
  bool awaits_first_point = false;
  bool has_passive = false;  // The other direction has the group too, with earlier history.
  std::map<Direction, std::map<std::string, std::string>> paired_hosts;  // By the host's own direction and name.
};

// The answers to direction.list. The highest pair epoch decides, so a site that has missed a switchover does not.
class GroupDirectory {
 public:
  void add_answer(Direction direction, Site location, const Json& answer);

  // An unknown group is in the forward direction.
  GroupDirections find_group(const std::string& group) const;
  std::vector<std::string> list_groups() const;
  bool has_answer(Direction direction, Site location) const { return answered_.contains({direction, location}); }
  bool has_journal_answer(Direction direction) const {
    return has_answer(direction, get_location(direction, Site::kRecovery));
  }
  // Whether `direction` has run an attempt of `request`, and the other direction has not. It requires the answers for
  // the request's group.
  bool has_command(Direction direction, const AdminRequest& request) const;
  bool is_empty() const { return answered_.empty(); }

 private:
  struct View {
    Direction direction = Direction::kForward;
    std::string group_id;
    uint32_t epoch = 0;
    Direction active = Direction::kForward;
    std::map<std::string, std::string> paired_hosts;
    bool awaits_first_point = false;
  };

  std::map<std::string, std::vector<View>> views_;
  std::set<std::string> deleted_ids_;
  std::set<std::pair<Direction, uint64_t>> command_ids_;
  std::set<std::pair<Direction, Site>> answered_;
};

// Queries both directions at both locations for the group of `request`, or for all groups if it names none. It waits
// only briefly for a location that does not answer, and fails if none does.
Task<Result<GroupDirectory>> read_group_directory(Runtime& runtime, DirectionExecutor execute, AdminRequest request);

}  // namespace tidemark
