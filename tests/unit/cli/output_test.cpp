#include <gmock/gmock.h>

#include "cli/group_check.h"
#include "cli/progress.h"
#include "cli/table.h"

namespace tidemark::cli {
namespace {

using testing::HasSubstr;

TEST(TableTest, FormatsUnitsAndOrdersFields) {
  const Json object = Json::parse(R"({"journal_bytes": 1048576, "state": "paused", "lag_seconds": null,
      "reasons": ["first", "second\n\u001b"], "hosts": [{"alive": true, "name": "db1"}, {"name": "database2"}]})");
  EXPECT_EQ(format_object(object, {"state", "name"}),
            "state:    paused\n"
            "journal:  " +
                format_size(kMebibyte) +
                "\n"
                "lag:      -\n"
                "reasons:  first\n"
                "          second ?\n"
                "\n"
                "hosts:\n"
                "NAME       ALIVE\n"
                "db1        yes\n"
                "database2  -\n");
}

TEST(ProgressTest, MeasuresAgainstThePeakOfTheRemainingBytes) {
  uint64_t peak_bytes = 0;
  EXPECT_EQ(describe_progress({{"reasons", {"waiting for db1"}}}, peak_bytes), "waiting for db1");
  EXPECT_THAT(describe_progress({{"restore", {{"remaining_bytes", 400}}}}, peak_bytes), HasSubstr("]   0%"));
  EXPECT_THAT(describe_progress({{"restore", {{"remaining_bytes", 100}}}}, peak_bytes), HasSubstr("#......]  75%"));
}

Json create_status(const Json& changes = Json::object()) {
  Json status = {
      {"group", "db"}, {"state", "replicating"}, {"lagging", false}, {"degraded", false}, {"failover_ready", true}};
  status.update(changes);
  return status;
}

TEST(GroupCheckTest, UsesMonitoringExitStatuses) {
  EXPECT_EQ(evaluate_health(create_status()).exit_status, 0);
  for (const Json& change : {Json{{"degraded", true}}, Json{{"state", "paused"}}, Json{{"mode", "sync_pending"}},
                             Json{{"warnings", {"a certificate expires"}}}, Json{{"groups", Json::array()}}}) {
    EXPECT_EQ(evaluate_health(create_status(change)).exit_status, 1) << change;
  }
  EXPECT_EQ(evaluate_health(create_status({{"failover_ready", nullptr}})).exit_status, 1);
  EXPECT_EQ(evaluate_health(create_status({{"failover_ready", false}})).exit_status, 2);
  EXPECT_EQ(evaluate_health(create_status({{"lagging", true}})).exit_status, 2);
  EXPECT_EQ(evaluate_health(create_status({{"state", "unknown"}})).exit_status, 3);
  EXPECT_EQ(evaluate_health(make_error(ErrorCode::kUnavailable, "no appliance")).exit_status, 3);
}

TEST(GroupCheckTest, LaggingGroupOutranksUnknownOne) {
  const Output output = evaluate_health(Json{
      {"groups",
       {create_status({{"lagging", true}, {"reasons", {"link is down"}}}), create_status({{"state", "unknown"}})}}});
  EXPECT_THAT(output.text, testing::StartsWith("CRITICAL: db is replicating (link is down)"));
}

}  // namespace
}  // namespace tidemark::cli
