#include "api/write_listing.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "support/simulated_runtime.h"

namespace tidemark {
namespace {

// A coordinator whose writes have the points 1 to kWriteCount.
class WriteListingTest : public testing::Test {
 protected:
  static constexpr uint64_t kWriteCount = 25'000;

  Task<Result<Json>> list_page(AdminRequest request) {
    const uint64_t limit = parse_count(request.get_argument("limit")).value();
    EXPECT_LE(limit, 10'001);
    const uint64_t after = std::max(parse_count(request.get_argument("after")).value(), trim_point);
    Json writes = Json::array();
    for (uint64_t point = after + 1; point <= std::min(after + limit, kWriteCount); ++point) {
      writes.push_back({{"point", std::to_string(point)}});
    }
    trim_point = later_trim_point;
    co_return Json{{"writes", writes}};
  }

  void expect_consecutive_writes(uint64_t limit, uint64_t expected_count) {
    const AdminRequest request{"point.writes", {{"after", "0"}, {"limit", std::to_string(limit)}}};
    const HttpResponse response = world.scheduler.run_until_complete(
        list_writes_in_pages([this](AdminRequest page) { return list_page(std::move(page)); }, request));
    const Json writes = decode_result(response).value().at("writes");
    ASSERT_EQ(writes.size(), expected_count);
    for (size_t index = 0; index < writes.size(); ++index) ASSERT_EQ(writes[index]["point"], std::to_string(index + 1));
  }

  SimulatedWorld world;
  uint64_t trim_point = 0;
  uint64_t later_trim_point = 0;
};

TEST_F(WriteListingTest, JoinsShortPages) {
  expect_consecutive_writes(1'000'000, kWriteCount);
  expect_consecutive_writes(20'000, 20'000);
  expect_consecutive_writes(10'001, 10'001);
}

TEST_F(WriteListingTest, EndsWhereTrimmingHasOvertakenIt) {
  later_trim_point = 12'000;
  expect_consecutive_writes(kWriteCount, 10'000);
}

}  // namespace
}  // namespace tidemark
