#include "coordinator/report_pages.h"

#include "coordinator/deposed_primaries.h"
#include "history_fixture.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

class ReportPagesTest : public testing::Test {
 protected:
  static constexpr int kPageRangeCount = 4;

  void add_ranges(StreamId stream_id, int range_count) {
    pb::StreamSummary& summary = summaries_[stream_id];
    for (int count = 0; count < range_count; ++count) {
      const uint64_t index = uint64_t{10} * (summary.ranges_size() + 1);
      pb::CoverageRange& range = *summary.add_ranges();
      *range.mutable_first() = to_proto(make_point(1, index));
      *range.mutable_last() = to_proto(make_point(1, index + 1));
    }
  }

  pb::WatchCopies::Reply fetch_page() {
    pb::WatchCopies request = pages_.get_next_request();
    pb::WatchCopies::Reply reply;
    for (auto& [stream_id, summary] : summaries_) {
      pb::WatchCopies::Reply::Copy& copy = *reply.add_copies();
      copy.set_stream_id(stream_id);
      *copy.mutable_summary() =
          copy_summary_suffix(summary, from_proto((*request.mutable_known_ranges())[stream_id]), kPageRangeCount);
      copy.set_has_more_ranges(copy.summary().ranges_size() == kPageRangeCount);
    }
    return reply;
  }

  std::map<StreamId, pb::StreamSummary> summaries_;
  ReportPages pages_{{}};
};

TEST_F(ReportPagesTest, LastPageHasEveryRangeOfStreamsThatGrowMeanwhile) {
  add_ranges(1, 20);
  add_ranges(2, 2);
  pb::WatchCopies::Reply reply = fetch_page();
  int page_count = 1;
  for (; !pages_.add_page(reply).value(); ++page_count) {
    *summaries_[2].mutable_ranges()->rbegin()->mutable_last() =
        to_proto(make_point(1, get_coverage_end(summaries_[2]).gsn.index + 1));
    add_ranges(2, 1);
    reply = fetch_page();
  }
  EXPECT_EQ(page_count, 7);
  for (const auto& copy : reply.copies())
    EXPECT_EQ(copy.summary().DebugString(), summaries_[copy.stream_id()].DebugString());
}

TEST_F(ReportPagesTest, RefusesPagesOfDifferentViews) {
  add_ranges(1, 6);
  pb::WatchCopies::Reply reply = fetch_page();
  ASSERT_EQ(pages_.add_page(reply), false);
  reply = fetch_page();
  reply.mutable_copies(0)->set_view(2);
  EXPECT_TRUE(has_error_code(pages_.add_page(reply), ErrorCode::kUnavailable));
}

TEST(DeposedPrimariesTest, SupplyNoSizes) {
  pb::WatchCopies::Reply reply;
  for (const StreamId stream_id : {1, 2, 3}) {
    pb::WatchCopies::Reply::Copy& copy = *reply.add_copies();
    copy.set_stream_id(stream_id);
    copy.set_view(5);
    copy.mutable_summary();
    copy.mutable_log_demand();
  }
  clear_deposed_primaries(reply, {{1, 6}, {2, 5}});
  for (const pb::WatchCopies::Reply::Copy& copy : reply.copies()) {
    EXPECT_EQ(copy.has_summary(), copy.stream_id() != 1);
    EXPECT_EQ(copy.has_log_demand(), copy.stream_id() != 1);
  }
}

}  // namespace
}  // namespace tidemark::coordinator
