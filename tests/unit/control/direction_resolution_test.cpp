#include "control/pairing/direction_resolution.h"

#include <gmock/gmock.h>

#include "io/execution/system_runtime.h"
#include "protocol/pair_epoch.h"

namespace tidemark {
namespace {

Error make_journal_error(std::string_view before, std::string_view after) {
  return {
      ErrorCode::kPointNotOffered,
      fmt::format("point=5.1 is not offered in group=db: it is in a gap (resync); nearest offered point before: {}; "
                  "nearest offered point after: {}",
                  before, after)};
}

Error make_archive_error(std::string_view before, std::string_view after) {
  return {ErrorCode::kPointNotOffered,
          fmt::format("point=5.1 is not in the archive of group=db; nearest offered point before: {}; nearest offered "
                      "point after: {}; the uploads have not reached it yet, see `group status`",
                      before, after)};
}

TEST(ResolutionErrorMergeTest, IgnoresTheEmptyArchiveOfThePassiveDirection) {
  for (const Error& active : {make_journal_error("4.9", "6.1"), make_archive_error("4.9", "6.1")})
    EXPECT_EQ(merge_resolution_errors(active, make_archive_error("none", "none")).message, active.message);
}

TEST(ResolutionErrorMergeTest, NamesOneNeighbourFromEachDirection) {
  const Error active = make_archive_error("none", "6.1 (2027-01-01T10:00:01Z)");
  const Error passive = make_journal_error("4.9 (2027-01-01T10:00:00Z)", "none");
  EXPECT_EQ(merge_resolution_errors(active, passive).message,
            "point=5.1 is not offered in group=db: it is in a gap (switchover); nearest offered point before: 4.9 "
            "(2027-01-01T10:00:00Z); nearest offered point after: 6.1 (2027-01-01T10:00:01Z)");
}

TEST(ResolutionErrorMergeTest, KeepsTheErrorOfTheDirectionThatHasThePoint) {
  const Error unservable{ErrorCode::kFailedPrecondition, "an appliance cannot serve the archived point"};
  const Error not_offered = make_journal_error("none", "none");
  EXPECT_EQ(merge_resolution_errors(unservable, not_offered).message, unservable.message);
  EXPECT_EQ(merge_resolution_errors(not_offered, unservable).message, unservable.message);
}

TEST(ResolutionErrorMergeTest, KeepsTheErrorOfTheDirectionThatHasTheBookmark) {
  const Error not_found{ErrorCode::kNotFound, "bookmark=early does not exist"};
  const Error not_offered = make_journal_error("none", "6.1");
  EXPECT_EQ(merge_resolution_errors(not_found, not_offered).message, not_offered.message);
  EXPECT_EQ(merge_resolution_errors(not_offered, not_found).message, not_offered.message);
}

class DirectionResolutionTest : public testing::Test {
 protected:
  static constexpr const char* kTime = "2027-01-01T10:00:00Z";

  static Gsn make_gsn(uint32_t pair_epoch) { return {get_generation_base(get_first_generation(pair_epoch)) + 1, 1}; }

  template <typename T>
  static Task<Result<T>> return_result(Result<T> result, std::string /*when*/) {
    co_return result;
  }

  static DirectionHistory make_history(Result<DirectionPoint> answer, Gsn bookmark_gsn = {}) {
    return {std::bind_front(return_result<DirectionPoint>, std::move(answer)),
            std::bind_front(return_result<Gsn>, bookmark_gsn)};
  }

  Result<size_t> select_history(const std::string& when, DirectionHistory first, DirectionHistory second) {
    return runtime->run_until_complete(
        select_direction_history({std::move(first), std::move(second)}, when, /*newest_pair_epoch=*/2));
  }

  const DirectionHistory unavailable = make_history(make_error(ErrorCode::kUnavailable, "no answer"));
  std::unique_ptr<SystemRuntime> runtime = SystemRuntime::create({}).value();
};

TEST_F(DirectionResolutionTest, HighestPointWinsInEitherOrder) {
  const DirectionHistory older = make_history(DirectionPoint{make_gsn(0)});
  const DirectionHistory newer = make_history(DirectionPoint{make_gsn(1)});
  for (const char* when : {"nightly", kTime}) {
    EXPECT_EQ(select_history(when, older, newer).value(), 1);
    EXPECT_EQ(select_history(when, newer, older).value(), 0);
  }
}

TEST_F(DirectionResolutionTest, TrimmedBookmarkHidesOnlyAnOlderOne) {
  const auto trimmed = make_error(ErrorCode::kPointNotOffered, "trimmed");
  const DirectionHistory offered = make_history(DirectionPoint{make_gsn(1)});
  EXPECT_EQ(select_history("nightly", make_history(trimmed, make_gsn(0)), offered).value(), 1);
  EXPECT_TRUE(has_error_code(select_history("nightly", offered, make_history(trimmed, make_gsn(2))),
                             ErrorCode::kPointNotOffered));
}

TEST_F(DirectionResolutionTest, UnavailableDirectionBlocksOnlyAnswersThatItCouldReplace) {
  for (const uint32_t epoch : {0, 2}) {
    const DirectionHistory exact = make_history(DirectionPoint{make_gsn(epoch)});
    const DirectionHistory rounded = make_history(DirectionPoint{make_gsn(epoch), true});
    EXPECT_TRUE(select_history(kTime, exact, unavailable));
    EXPECT_EQ(select_history(kTime, rounded, unavailable).has_value(), epoch == 2);
    EXPECT_EQ(select_history("nightly", exact, unavailable).has_value(), epoch == 2);
  }
}

TEST_F(DirectionResolutionTest, RoundingSkipsNoPointOfTheOtherDirection) {
  const DirectionHistory rounded = make_history(DirectionPoint{make_gsn(0), true});
  EXPECT_TRUE(select_history(kTime, rounded, make_history(std::unexpected(make_journal_error("none", "9.1")))));
  const Error gap = make_journal_error(format_gsn(make_gsn(1)), "none");
  EXPECT_EQ(select_history(kTime, rounded, make_history(std::unexpected(gap))).error().message, gap.message);
}

}  // namespace
}  // namespace tidemark
