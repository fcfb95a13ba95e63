#include "cli/bisect_command.h"

#include <bit>
#include <iostream>
#include <set>

#include "cli/admin_connection.h"
#include "cli/image_check.h"
#include "cli/point_sequence.h"
#include "cli/table.h"

namespace tidemark::cli {
namespace {

struct TestedPoint {
  Gsn gsn;
  std::string time;
  std::set<std::string> missing_volumes;  // Those of earlier images that this one lacks.
  bool is_good = false;
};

std::unexpected<Error> make_missing_volume_error(const TestedPoint& tested) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "point {} lacks volumes={}, so the check has no verdict there; choose --good and --bad on one "
                    "side of that change",
                    tested.gsn, fmt::join(tested.missing_volumes, ","));
}

class Bisection {
 public:
  Bisection(AdminClient& client, const Arguments& arguments) : client_(client), arguments_(arguments) {}

  Task<Result<Output>> run_search();

 private:
  Task<Result<Json>> execute_on_group(std::string operation, Json arguments);
  Task<Result<Gsn>> resolve_option(std::string option);
  Task<Status> check_missing_volumes(TestedPoint tested);
  Task<Result<TestedPoint>> check_image(Gsn point, std::set<std::string> hidden_volumes);
  bool is_any_named(const std::set<std::string>& volumes) const;
  Task<Status> find_boundary(PointSequence points);
  Task<Status> confirm_verdict(TestedPoint tested);
  Task<Status> test_end_point(std::string option, Gsn point);
  Task<Result<Output>> describe_boundary(const Json& point_list, TestedPoint good, TestedPoint bad);

  AdminClient& client_;
  const Arguments& arguments_;
  uint64_t check_count_ = 0;
  std::set<std::string> known_volumes_;   // Of the images so far.
  std::set<std::string> unused_volumes_;  // The check has passed without them.
  std::set<Gsn> dropped_points_;          // A second failure to open one ends the search.
  // The last ones are nearest to the boundary.
  std::vector<TestedPoint> good_points_;
  std::vector<TestedPoint> bad_points_;
};

Task<Result<Output>> Bisection::run_search() {
  CO_ASSIGN_OR_RETURN(const Gsn first, co_await resolve_option("--good"));
  CO_ASSIGN_OR_RETURN(const Gsn last, co_await resolve_option("--bad"));
  if (first >= last) {
    co_return make_error(ErrorCode::kInvalidArgument, "--good (point {}) must precede --bad (point {})", first, last);
  }
  CO_ASSIGN_OR_RETURN(Json point_list, co_await execute_on_group("point.list", {}));
  CO_ASSIGN_OR_RETURN(PointSequence points, PointSequence::create(point_list, first, last));
  std::cerr << fmt::format("Searching {} points with at most {} checks\n", points.get_size(),
                           4 + std::bit_width(points.get_size() - 2));
  CO_RETURN_IF_ERROR(co_await test_end_point("--good", first));
  CO_RETURN_IF_ERROR(co_await test_end_point("--bad", last));
  while (true) {
    const Status status = co_await find_boundary(points);
    if (status) co_return co_await describe_boundary(point_list, good_points_.back(), bad_points_.back());
    if (!has_error_code(status, ErrorCode::kPointNotOffered) || good_points_.empty() || bad_points_.empty())
      co_return std::unexpected(status.error());
    // Thinning has dropped a point. The search continues among the remaining ones.
    CO_ASSIGN_OR_RETURN(point_list, co_await execute_on_group("point.list", {}));
    CO_ASSIGN_OR_RETURN(points, PointSequence::create(point_list, good_points_.back().gsn, bad_points_.back().gsn));
  }
}

// Ends with two confirmed points that are adjacent in `points`. A boundary point that is gone is forgotten.
Task<Status> Bisection::find_boundary(PointSequence points) {
  for (uint64_t good_index = 0, bad_index = points.get_size() - 1; bad_index - good_index > 1;) {
    const uint64_t index = good_index + (bad_index - good_index) / 2;
    CO_ASSIGN_OR_RETURN(const TestedPoint tested, co_await check_image(points.get_point(index), {}));
    (tested.is_good ? good_points_ : bad_points_).push_back(tested);
    (tested.is_good ? good_index : bad_index) = index;
  }
  for (std::vector<TestedPoint>* tested_points : {&bad_points_, &good_points_}) {
    const Status status = co_await confirm_verdict(tested_points->back());
    if (has_error_code(status, ErrorCode::kPointNotOffered)) tested_points->pop_back();
    CO_RETURN_IF_ERROR(status);
  }
  const Status status = co_await check_missing_volumes(bad_points_.back());
  if (has_error_code(status, ErrorCode::kPointNotOffered)) good_points_.pop_back();
  co_return status;
}

Task<Result<Json>> Bisection::execute_on_group(std::string operation, Json arguments) {
  arguments["group"] = arguments_.get_text("GROUP");
  return client_.execute(std::move(operation), std::move(arguments));
}

Task<Result<Gsn>> Bisection::resolve_option(std::string option) {
  CO_ASSIGN_OR_RETURN(const Json point,
                      co_await execute_on_group("point.resolve", {{"at", arguments_.get_text(option)}}));
  co_return parse_gsn(point.value("point", ""));
}

// A check cannot judge a volume that the image lacks. It may find URIs in its environment, so it needs those without
// which it fails at the last good point.
Task<Status> Bisection::check_missing_volumes(TestedPoint tested) {
  if (tested.missing_volumes.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(const TestedPoint reduced, co_await check_image(good_points_.back().gsn, tested.missing_volumes));
  if (!reduced.is_good) co_return make_missing_volume_error(tested);
  co_return Status();
}

Task<Result<TestedPoint>> Bisection::check_image(Gsn point, std::set<std::string> hidden_volumes) {
  const Result<Json> opened = co_await execute_on_group("image.open", {{"at", format_gsn(point)}});
  if (has_error_code(opened, ErrorCode::kPointNotOffered) && !dropped_points_.insert(point).second)
    co_return make_error(ErrorCode::kFailedPrecondition, "{}", opened.error().message);
  CO_ASSIGN_OR_RETURN(Json image, opened);
  TestedPoint tested{.gsn = point, .time = image.value("time", ""), .missing_volumes = known_volumes_};
  for (const Json& volume : std::exchange(image.at("volumes"), Json::array())) {
    const std::string name = volume.value("name", "");
    known_volumes_.insert(name);
    tested.missing_volumes.erase(name);
    if (!hidden_volumes.contains(name)) image["volumes"].push_back(volume);
  }
  Result<bool> is_good = make_missing_volume_error(tested);
  if (!is_any_named(tested.missing_volumes))
    is_good = co_await run_image_check(client_.get_runtime(), arguments_.get_list("COMMAND"), image);
  const std::string image_id = image.value("image", "");
  // Only the check knows this image, and it may have left a client behind.
  const Json arguments{{"image", image_id}, {kForceArgument, "true"}};
  Result<Json> closed = co_await client_.execute("image.close", arguments);
  // The image has no expiry, so the loss of an appliance must not leave it open.
  if (!closed && is_retryable(closed.error())) closed = co_await client_.execute("image.close", arguments);
  if (!closed) {
    co_return make_error(closed.error().code, "cannot close image {} after its check: {}", image_id,
                         closed.error().message);
  }
  if (closed->value("revoked", false)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the image of point {} was revoked during its check, so the verdict is void; see `event list` "
                         "for the cause, and run `bisect` again",
                         point);
  }
  CO_ASSIGN_OR_RETURN(tested.is_good, is_good);
  const std::string omission = hidden_volumes.empty() ? "" : fmt::format(" without {}", fmt::join(hidden_volumes, ","));
  std::cerr << fmt::format("Check {}: point {} ({}) is {}{}\n", ++check_count_, point, tested.time,
                           tested.is_good ? "good" : "bad", omission);
  co_return tested;
}

bool Bisection::is_any_named(const std::set<std::string>& volumes) const {
  return std::ranges::any_of(arguments_.get_list("COMMAND"), [&](const std::string& word) {
    return std::ranges::any_of(volumes, [&](const std::string& volume) { return word.contains('{' + volume + '}'); });
  });
}

// A wrong verdict, as after the loss of an appliance during a check, always ends up as one of the two boundary points.
Task<Status> Bisection::confirm_verdict(TestedPoint tested) {
  CO_ASSIGN_OR_RETURN(const TestedPoint repeated, co_await check_image(tested.gsn, {}));
  if (repeated.is_good == tested.is_good) co_return Status();
  co_return make_error(
      ErrorCode::kFailedPrecondition,
      "the check has both passed and failed at point {}, so it was disturbed or is not repeatable; see "
      "`event list`, and run `bisect` again",
      tested.gsn);
}

Task<Status> Bisection::test_end_point(std::string option, Gsn point) {
  CO_ASSIGN_OR_RETURN(const TestedPoint tested, co_await check_image(point, {}));
  (tested.is_good ? good_points_ : bad_points_).push_back(tested);
  if (tested.is_good == (option == "--good")) co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "the check {} at {} (point {}); correct the check or choose {} point",
                       tested.is_good ? "passes" : "fails", option, point, tested.is_good ? "a later" : "an earlier");
}

Task<Result<Output>> Bisection::describe_boundary(const Json& point_list, TestedPoint good, TestedPoint bad) {
  Json result = {{"last_good_point", format_gsn(good.gsn)},
                 {"last_good_time", good.time},
                 {"first_bad_point", format_gsn(bad.gsn)},
                 {"first_bad_time", bad.time},
                 {"first_bad_write", nullptr},
                 {"gap", nullptr},
                 {"check_count", check_count_}};
  std::string cause;
  for (const Json& gap : point_list.at("gaps")) {
    if (gap.value("before", Json()) == format_gsn(bad.gsn)) result["gap"] = gap;
  }
  if (!result["gap"].is_null() || bad.gsn != Gsn{good.gsn.term, good.gsn.index + 1}) {
    result["gap"] = {{"after", format_gsn(good.gsn)},
                     {"before", format_gsn(bad.gsn)},
                     {"reason", result["gap"].is_null() ? Json("trimmed") : result["gap"]["reason"]}};
    cause = fmt::format("The change lies in a gap between them ({}), so no single write can be named.",
                        format_value("reason", result["gap"]["reason"]));
  } else {
    CO_ASSIGN_OR_RETURN(const Json listing,
                        co_await execute_on_group("point.writes", {{"after", format_gsn(good.gsn)}, {"limit", "1"}}));
    for (const Json& write : listing.at("writes")) {
      if (write.at("point") == format_gsn(bad.gsn)) result["first_bad_write"] = write;
    }
    const Json& write = result["first_bad_write"];
    cause = write.is_null()
                ? "No write separates them: the set of volumes changed, or the check is not repeatable."
                : fmt::format("First bad write: volume {}, offset {}, length {}",
                              format_value("volume", write["volume"]), write["offset"].dump(), write["length"].dump());
  }
  co_return Output{result, fmt::format("Last good point: {} ({})\nFirst bad point: {} ({})\n{}\n", good.gsn, good.time,
                                       bad.gsn, bad.time, cause)};
}

Result<Output> run_bisect(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, create_admin_client(arguments));
  client->get_runtime().handle_signals();
  Bisection bisection(*client, arguments);
  return client->get_runtime().run_until_complete(bisection.run_search());
}

}  // namespace

Command create_bisect_command() {
  return {.name = "bisect",
          .summary = "Find the write at which a check starts to fail",
          .description =
              "Opens test images between two points and runs COMMAND on each, both ends included, and again on the "
              "last good and the first bad one. Exit status 0 means "
              "good and 1 to 125 bad; anything else ends the search. In COMMAND, {VOLUME} is replaced by that volume's "
              "NBD URI. Its environment has TIDEMARK_IMAGE, TIDEMARK_POINT, TIDEMARK_TIME and, for each volume, "
              "TIDEMARK_URI_VOLUME (in upper case, with _ for other characters than letters and digits).",
          .parameters =
              {create_group_parameter(),
               create_when_parameter("--good", "A point at which the check passes", true),
               create_when_parameter("--bad", "A later point at which it fails", true),
               {.name = "COMMAND", .description = "The check, after --", .is_required = true, .is_repeated = true},
               create_config_parameter()},
          .examples = {"tidemark bisect db --good '2h ago' --bad latest -- ./table-exists '{data}' '{wal}'"},
          .run = run_bisect};
}

}  // namespace tidemark::cli
