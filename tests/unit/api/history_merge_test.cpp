#include "api/directions/history_merge.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace tidemark
