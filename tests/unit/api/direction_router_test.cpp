#include "api/directions/direction_router.h"

#include <gmock/gmock.h>

#include "io/execution/system_runtime.h"

namespace tidemark {
namespace {

class DirectionRouterTest : public testing::Test {
 protected:
  // Both namespaces of `site` report this epoch for the group "db".
  void set_epoch(const std::string& site, uint32_t epoch, const std::string& group_id = "1") {
    const Json view{{"group", "db"},
                    {"id", group_id},
                    {"epoch", epoch},
                    {"active_direction", epoch % 2 == 0 ? "forward" : "reverse"},
                    {"paired_hosts", Json::object()}};
    lists[site] = {{"views", Json::array({view})}, {"deleted_ids", Json::array()}};
  }

  Task<Result<Json>> answer_request(Direction direction, AdminRequest request) {
    if (request.operation != kDirectionListOperation) {
      called_directions.push_back(direction);
      co_return results[direction];
    }
    const auto list = lists.find(request.get_argument("site"));
    co_return list == lists.end() || direction == silent_direction ? unavailable : list->second;
  }

  Result<Json> route_request(const std::string& operation, const Json& arguments = {{"group", "db"}}) {
    const DirectionExecutor execute = std::bind_front(&DirectionRouterTest::answer_request, this);
    return runtime->run_until_complete(route_across_directions(*runtime, execute, {operation, arguments}));
  }

  const Result<Json> unavailable = make_error(ErrorCode::kUnavailable, "no answer");
  std::unique_ptr<SystemRuntime> runtime = SystemRuntime::create({}).value();
  std::map<std::string, Json> lists;
  std::map<Direction, Result<Json>> results;
  std::vector<Direction> called_directions;
  std::optional<Direction> silent_direction;
};

TEST_F(DirectionRouterTest, HighestEpochWins) {
  set_epoch("source", 2);
  set_epoch("recovery", 3);
  ASSERT_TRUE(route_request("group.pause"));
  EXPECT_THAT(called_directions, testing::ElementsAre(Direction::kReverse));
}

TEST_F(DirectionRouterTest, DeletedGroupOfTheSameNameIsIgnored) {
  set_epoch("source", 0, "2");
  lists["source"]["deleted_ids"].push_back("1");
  set_epoch("recovery", 3, "1");
  ASSERT_TRUE(route_request("group.pause"));
  EXPECT_THAT(called_directions, testing::ElementsAre(Direction::kForward));
}

TEST_F(DirectionRouterTest, ListNeedsTheActiveDirectionAndIsMarkedWithoutThePassiveOne) {
  results = {{Direction::kForward, unavailable}, {Direction::kReverse, Json{{"images", Json::array()}}}};
  set_epoch("source", 0);
  EXPECT_TRUE(has_error_code(route_request("image.list"), ErrorCode::kUnavailable));
  set_epoch("source", 1);
  EXPECT_TRUE(route_request("image.list").value().contains(kUnconfirmedListField));
}

TEST_F(DirectionRouterTest, GroupIsNotFoundOnlyIfTheReverseDirectionAnswers) {
  lists["source"] = lists["recovery"] = {{"views", Json::array()}, {"deleted_ids", Json::array()}};
  results[Direction::kForward] = make_error(ErrorCode::kNotFound, "group=db does not exist");
  EXPECT_TRUE(has_error_code(route_request("group.status"), ErrorCode::kNotFound));
  silent_direction = Direction::kReverse;
  EXPECT_TRUE(has_error_code(route_request("group.status"), ErrorCode::kUnavailable));
}

TEST_F(DirectionRouterTest, ClosingAnImageDoesNotWaitForALostSite) {
  set_epoch("source", 1);
  ASSERT_TRUE(route_request("image.close", {{"image", "1"}}));
  EXPECT_THAT(called_directions, testing::ElementsAre(Direction::kReverse));
}

TEST_F(DirectionRouterTest, FailoverReportsAnUnofferedPointWhileTheProductionSiteIsLost) {
  set_epoch("recovery", 0);
  results[Direction::kForward] = make_error(ErrorCode::kPointNotOffered, "not offered");
  EXPECT_TRUE(has_error_code(route_request("failover", {{"group", "db"}, {"at", "1.1"}}), ErrorCode::kPointNotOffered));
}

TEST_F(DirectionRouterTest, HoldSkipsTheDirectionThatHasTheBookmarkOnlyInAnArchive) {
  set_epoch("source", 1);
  set_epoch("recovery", 1);
  Json bookmark{{"name", "nightly"}, {"point", "1.5"}};
  results[Direction::kForward] = Json{{"bookmarks", Json::array({bookmark})}};
  bookmark["archive_only"] = true;
  results[Direction::kReverse] = Json{{"bookmarks", Json::array({bookmark})}};
  ASSERT_TRUE(route_request("bookmark.hold", {{"group", "db"}, {"name", "nightly"}, {"hold", "1h"}}));
  EXPECT_EQ(called_directions.back(), Direction::kForward);
}

}  // namespace
}  // namespace tidemark
