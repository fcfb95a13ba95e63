// Which archive has an image, and the reverts to other archives that release 0.6.0 has stored.
#include "archive/archived_image.h"

#include <gtest/gtest.h>

namespace tidemark::archive {
namespace {

constexpr Gsn kRevertGsn{get_generation_base(2), 1};
constexpr Gsn kFetchEndGsn{get_generation_base(2), 50};

void add_covered_range(pb::ArchivedStream& stream, Gsn first, Gsn last) {
  pb::CoverageRange& range = *stream.mutable_summary()->add_ranges();
  *range.mutable_first()->mutable_gsn() = to_proto(first);
  *range.mutable_last()->mutable_gsn() = to_proto(last);
}

// Returns a log from the zero GSN, with a fetch of `archived_gsn` whose revert is stored with `stored_target`.
pb::ArchivedStream make_fetching_stream(Gsn first_label, Gsn archived_gsn, Gsn stored_target) {
  pb::ArchivedStream stream;
  Span& log = *stream.add_spans();
  *log.mutable_last_gsn() = to_proto(Gsn{kRevertGsn.term, 100});
  *log.mutable_frames()->mutable_first_gsn() = to_proto(first_label);
  Span::Revert& revert = *log.add_reverts();
  *revert.mutable_gsn() = to_proto(kRevertGsn);
  *revert.mutable_target() = to_proto(stored_target);
  pb::ArchiveFetch& fetch = *stream.mutable_summary()->add_archive_fetches();
  *fetch.mutable_first_gsn() = to_proto(kRevertGsn);
  *fetch.mutable_end_gsn() = to_proto(kFetchEndGsn);
  *fetch.mutable_archived_gsn() = to_proto(archived_gsn);
  return stream;
}

TEST(ArchivedImage, GsnInAGapIsReadableButHasNoImageOfItsPoint) {
  pb::ArchivedStream stream = make_fetching_stream({1, 1}, {1, 5}, {1, 5});
  add_covered_range(stream, {1, 1}, {1, 10});
  add_covered_range(stream, kRevertGsn, kFetchEndGsn);
  const StreamView view(stream);
  EXPECT_TRUE(view.graph.is_readable({1, 20}));
  EXPECT_FALSE(has_image_of_point(view, {1, 20}, {1, 20}));
  EXPECT_TRUE(has_image_of_point(view, {1, 20}, /*point_gsn=*/{1, 10}));
  EXPECT_TRUE(has_covered_image(view, {1, 10}));
}

TEST(ArchivedImage, RevertWithItsOwnGsnAsTargetNeedsABase) {
  const StreamView view(make_fetching_stream(kRevertGsn, {1, 5}, kRevertGsn));
  EXPECT_FALSE(view.graph.is_readable(kRevertGsn));
  EXPECT_FALSE(view.graph.is_readable(kFetchEndGsn));
  EXPECT_TRUE(list_incomplete_images(view).empty());
}

TEST(ArchivedImage, FetchOfAnImageBeforeTheFirstLabelIsIncomplete) {
  const auto intervals = list_incomplete_images(StreamView(make_fetching_stream(kRevertGsn, {1, 5}, {1, 5})));
  ASSERT_EQ(intervals.size(), 1);
  EXPECT_TRUE(intervals[0].contains(kRevertGsn));
  EXPECT_FALSE(intervals[0].contains(kFetchEndGsn));
  EXPECT_TRUE(list_incomplete_images(StreamView(make_fetching_stream({1, 1}, {1, 5}, {1, 5}))).empty());
}

}  // namespace
}  // namespace tidemark::archive
