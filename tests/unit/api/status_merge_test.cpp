#include "api/status_merge.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

Json create_status(const char* site, const Json& changes = Json::object()) {
  Json status = {{"group", "db"},    {"site", site},      {"state", "replicating"},  {"latest_point", "1.5"},
                 {"lag_seconds", 0}, {"degraded", false}, {"reasons", Json::array()}};
  status.update(changes);
  return status;
}

TEST(StatusMergeTest, TakesEachFieldFromTheSiteThatKnowsItFirst) {
  const Json status = merge_group_status(
      create_status("source", {{"state", "tracking"}, {"lag_seconds", 3}, {"reasons", {"host is tracking"}}}),
      create_status("recovery", {{"latest_point", "1.9"}, {"degraded", true}, {"reasons", {"copy is down"}}}));
  EXPECT_EQ(status["state"], "tracking");
  EXPECT_EQ(status["lag_seconds"], 3);
  EXPECT_EQ(status["latest_point"], "1.9");
  EXPECT_EQ(status["degraded"], true);
  EXPECT_EQ(status["reasons"], Json::array({"host is tracking", "copy is down"}));
}

TEST(StatusMergeTest, KeepsAFailoverErrorThatTheSourceSiteHasNotSeen) {
  const Json status =
      merge_group_status(create_status("source", {{"failover_ready", true}, {"lagging", false}}),
                         create_status("recovery", {{"failover_ready", false}, {"failover_errors", {"no quorum"}}}));
  EXPECT_EQ(status["health"], "critical");
  EXPECT_EQ(status["reasons"], Json::array({"a failover is impossible: no quorum"}));
}

TEST(StatusMergeTest, ListsAGroupThatOnlyTheSourceSiteKnowsUnlessItWasDeleted) {
  const Json source_list = {
      {"groups", {create_status("source", {{"lagging", true}}), create_status("source", {{"group", "old"}})}}};
  const Json list = merge_group_lists(source_list, {{"groups", Json::array()}, {"deleted_groups", {"old"}}});
  ASSERT_EQ(list["groups"].size(), 1);
  EXPECT_EQ(list["groups"][0]["group"], "db");
  EXPECT_EQ(list["groups"][0]["health"], "critical");
}

TEST(StatusMergeTest, IgnoresASourceSiteThatMissedAFailoverOrFailback) {
  const Json failed_over = {{"state", "failed_over"}};
  EXPECT_EQ(merge_group_status(create_status("source"), create_status("recovery", failed_over)),
            create_status("recovery", failed_over));
  EXPECT_EQ(merge_group_status(create_status("source", failed_over), create_status("recovery")),
            create_status("recovery"));
}

TEST(StatusMergeTest, ListHasTheRecoverySitesGroupsAndReplacesUnknownEntries) {
  const Json source_list = {{"groups", {create_status("source"), create_status("source", {{"group", "deleted"}})}}};
  const Json new_group = create_status("recovery", {{"group", "new"}});
  const Json recovery_list = {{"groups", {create_status("recovery", {{"state", "unknown"}}), new_group}},
                              {"deleted_groups", {"deleted"}}};
  EXPECT_EQ(merge_group_lists(source_list, recovery_list)["groups"], Json::array({create_status("source"), new_group}));
}

}  // namespace
}  // namespace tidemark
