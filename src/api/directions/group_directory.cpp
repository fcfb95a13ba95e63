#include "api/directions/group_directory.h"

#include "base/task_scope.h"
#include "base/units.h"
#include "control/admin/command_id.h"

namespace tidemark {
namespace {

// These run from the first answer.
constexpr Duration kReadTimeout = 1s;
constexpr Duration kChangeTimeout = 3s;
// After the decisive answers, the others matter only if that location has lost its state.
constexpr Duration kRemainingAnswerTimeout = 300ms;
constexpr size_t kQueryCount = 4;

struct DirectoryQuery {
  GroupDirectory directory;
  std::optional<Error> error;
  size_t finished_count = 0;
  Signal changed;
};

Task<> collect_answer(Task<Result<Json>> call, Direction direction, Site location, DirectoryQuery& query) {
  const Result<Json> answer = co_await std::move(call);
  if (answer) query.directory.add_answer(direction, location, *answer);
  if (!answer && (!query.error || !is_retryable(answer.error()))) query.error = answer.error();
  ++query.finished_count;
  query.changed.notify_all();
}

// The next change of direction is committed at the location of the active direction's journal.
bool has_decisive_answers(const GroupDirectory& directory, const std::string& group) {
  if (directory.list_groups().empty()) return false;
  const Site location = get_location(directory.find_group(group).active, Site::kRecovery);
  return directory.has_answer(Direction::kForward, location) && directory.has_answer(Direction::kReverse, location);
}

}  // namespace

void GroupDirectory::add_answer(Direction direction, Site location, const Json& answer) {
  answered_.emplace(direction, location);
  for (const Json& id : answer.at("deleted_ids")) deleted_ids_.insert(id.get<std::string>());
  for (const Json& id : answer.value("command_ids", Json::array()))
    command_ids_.emplace(direction, parse_count(id.get<std::string>()).value_or(0));
  for (const Json& view : answer.at("views")) {
    views_[view.at("group")].push_back(
        {direction, view.at("id"), view.at("epoch"),
         view.at("active_direction") == "reverse" ? Direction::kReverse : Direction::kForward, view.at("paired_hosts"),
         view.value("awaits_first_point", false)});
  }
  for (auto& [group, views] : views_)
    std::erase_if(views, [this](const View& view) { return deleted_ids_.contains(view.group_id); });
  std::erase_if(views_, [](const auto& entry) { return entry.second.empty(); });
}

GroupDirections GroupDirectory::find_group(const std::string& group) const {
  const auto entry = views_.find(group);
  if (entry == views_.end()) return {};
  const View& newest = *std::ranges::max_element(entry->second, {}, &View::epoch);
  GroupDirections directions{.active = newest.active, .epoch = newest.epoch};
  for (const View& view : entry->second) {
    directions.awaits_first_point |=
        view.awaits_first_point && view.epoch == newest.epoch && view.direction != newest.active;
    directions.has_passive |= view.direction != directions.active || !view.paired_hosts.empty();
    for (const auto& [host, paired_host] : view.paired_hosts) {
      directions.paired_hosts[view.direction][host] = paired_host;
      directions.paired_hosts[get_opposite(view.direction)][paired_host] = host;
    }
  }
  return directions;
}

bool GroupDirectory::has_command(Direction direction, const AdminRequest& request) const {
  const Result<uint64_t> operation_id = parse_count(request.get_argument(kOperationIdArgument));
  if (!operation_id) return false;
  const uint64_t command_id = get_command_id(request.operation, *operation_id);
  return command_ids_.contains({direction, command_id}) &&
         !command_ids_.contains({get_opposite(direction), command_id});
}

std::vector<std::string> GroupDirectory::list_groups() const {
  std::vector<std::string> groups;
  groups.reserve(views_.size());
  for (const auto& [group, views] : views_) groups.push_back(group);
  return groups;
}

Task<Result<GroupDirectory>> read_group_directory(Runtime& runtime, DirectionExecutor execute, AdminRequest request) {
  const std::optional<std::string> group = request.find_argument("group");
  DirectoryQuery query;
  TaskScope calls;
  for (const Direction direction : kDirections) {
    for (const Site location : {Site::kSource, Site::kRecovery}) {
      AdminRequest call{kDirectionListOperation, {{"site", get_site_name(location)}}, request.principal};
      if (group) call.arguments["group"] = *group;
      calls.spawn(collect_answer(execute(direction, std::move(call)), direction, location, query));
    }
  }
  const auto is_finished = [&query] { return query.finished_count == kQueryCount; };
  while (query.directory.is_empty() && !is_finished()) co_await query.changed.wait();
  if (query.directory.is_empty()) co_return std::unexpected(*query.error);
  const bool is_read_only = find_admin_operation(request.operation)->is_read_only();
  if (co_await wait_until(runtime, query.changed, is_read_only ? kReadTimeout : kChangeTimeout,
                          [&] { return is_finished() || (group && has_decisive_answers(query.directory, *group)); })) {
    co_await wait_until(runtime, query.changed, kRemainingAnswerTimeout, is_finished);
  }
  co_return query.directory;
}

}  // namespace tidemark
