#include "protocol/stream_summary.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace tidemark {
namespace {

// Appends batches at consecutive positions.
struct Stream {
  Status append_batch(const Batch& batch) {
    RETURN_IF_ERROR(validate_next_batch(summary, batch));
    apply_batch(summary, batch);
    return {};
  }
  Status open_epoch(uint64_t epoch) { return append_batch(make_epoch_batch(1, epoch)); }
  Status append_next(BatchHeader header, const BatchBuilder& builder = {}) {
    header.epoch = summary.position().epoch();
    header.sequence = summary.position().sequence() + 1;
    return append_batch(builder.build(header));
  }
  Status append_write(Gsn gsn, BatchHeader header = {}) {
    BatchBuilder builder;
    builder.add_zeros({gsn, {}}, 1, {0, 512});
    header.term = gsn.term;
    return append_next(header, builder);
  }
  Status append_watermark(Gsn first, Gsn last, BatchHeader header = {}) {
    set_watermark(header, {first, {}}, {last, {}});
    return append_next(header);
  }

  pb::StreamSummary summary;
};

TEST(StreamSummaryTest, KeepsTheLargestBackwardStepsOfRecordsAndWatermarks) {
  Stream stream;
  ASSERT_TRUE(stream.open_epoch(1));
  Point label{{1, 1}, WallTime(1000s)};
  const Point first = label;
  const auto step_clock = [&](Duration step) { return label = {{1, label.gsn.index + 1}, label.time + step}; };
  BatchBuilder builder;
  builder.add_zeros(first, 1, {0, 512});
  builder.add_zeros(step_clock(-100s), 1, {0, 512});
  const Point largest_step = label;
  BatchHeader header;
  header.term = 1;
  ASSERT_TRUE(stream.append_next(header, builder));
  for (int index = 1; index <= 20; ++index) {
    for (const Duration step : {Duration(1s), Duration(-index * 1s)}) {
      set_watermark(header, first, step_clock(step));
      ASSERT_TRUE(stream.append_next(header));
    }
  }
  const auto& steps = stream.summary.backward_steps();
  ASSERT_EQ(steps.size(), 16);
  EXPECT_EQ(from_proto(steps[0].label()), largest_step);
  EXPECT_EQ(Duration(steps[1].size_us()), 6s);
  EXPECT_EQ(from_proto(steps[15].label()), label);
}

// Each element of `ends` is an epoch and its last sequence.
pb::StreamSummary make_summary(const std::vector<StreamPosition>& ends) {
  Stream stream;
  for (const StreamPosition end : ends) {
    EXPECT_TRUE(stream.open_epoch(end.epoch));
    for (uint64_t sequence = 0; sequence < end.sequence; ++sequence) EXPECT_TRUE(stream.append_next({}));
  }
  return stream.summary;
}

TEST(StreamSummary, LaterSummaryCompletesASuffix) {
  Stream stream{make_summary({{1, 0}})};
  for (const uint64_t index : {1, 11, 21}) ASSERT_TRUE(stream.append_watermark({1, index}, {1, index + 2}));
  pb::StreamSummary expected = stream.summary;
  const pb::StreamSummary suffix = copy_summary_suffix(stream.summary, kMaximumGsn);
  EXPECT_EQ(suffix.ranges_size(), 1);
  ASSERT_TRUE(stream.append_watermark({1, 21}, {1, 28}));
  ASSERT_TRUE(stream.append_watermark({1, 31}, {1, 33}));
  EXPECT_EQ(complete_summary_suffix(suffix, stream.summary).DebugString(), expected.DebugString());
  trim_summary(stream.summary, {1, 32});
  trim_summary(expected, {1, 32});
  EXPECT_EQ(complete_summary_suffix(suffix, stream.summary).DebugString(), expected.DebugString());
}

TEST(StreamSummary, AcceptsOnlyTheNextPositionOrAHigherEpoch) {
  Stream stream{make_summary({{2, 1}})};
  EXPECT_FALSE(stream.open_epoch(2));
  EXPECT_FALSE(stream.append_batch(BatchBuilder().build({.epoch = 2, .sequence = 3})));
  EXPECT_FALSE(stream.append_batch(BatchBuilder().build({.epoch = 3, .sequence = 1})));
  EXPECT_TRUE(stream.open_epoch(3));
  EXPECT_FALSE(stream.append_batch(BatchBuilder().build({.epoch = 2, .sequence = 2})));
}

TEST(StreamSummary, RefusesARecordAtOrBelowTheWatermark) {
  Stream stream{make_summary({{1, 0}})};
  ASSERT_TRUE(stream.append_watermark({1, 5}, {1, 9}));
  EXPECT_FALSE(stream.append_write({1, 9}));
  EXPECT_TRUE(stream.append_write({1, 10}));
}

constexpr BatchHeader kConfirmedHeader{.state_counter = 1};
constexpr BatchHeader kProvisionalHeader{.flags = kProvisionalFlag, .state_counter = 2};

// The stream covers 1.1 to 1.5, and provisionally 1.8 to 1.9.
Stream make_provisional_stream() {
  Stream stream{make_summary({{1, 0}})};
  EXPECT_TRUE(stream.append_watermark({1, 1}, {1, 5}, kConfirmedHeader));
  EXPECT_TRUE(stream.append_write({1, 6}, kConfirmedHeader));
  EXPECT_TRUE(stream.open_epoch(2));
  EXPECT_TRUE(stream.append_write({1, 7}, kProvisionalHeader));
  EXPECT_EQ(get_consistent_gsn(stream.summary), (Gsn{1, 5}));
  EXPECT_TRUE(stream.append_watermark({1, 8}, {1, 9}, kProvisionalHeader));
  return stream;
}

TEST(StreamSummary, WithdrawalIncludesTheWatermarksOfAProxy) {
  Stream stream = make_provisional_stream();
  ASSERT_TRUE(stream.open_epoch(3) && stream.append_watermark({1, 10}, {1, 12}));
  EXPECT_EQ(stream.summary.state_epoch(), 2);
  ASSERT_TRUE(stream.append_next({.flags = kWithdrawalFlag}));
  EXPECT_FALSE(is_withdrawn(stream.summary, {1, 5}));
  EXPECT_TRUE(is_withdrawn(stream.summary, {1, 8}) && is_withdrawn(stream.summary, {1, 12}));
  EXPECT_EQ(get_consistent_gsn(stream.summary), (Gsn{1, 5}));
}

TEST(StreamSummary, ConfirmedBatchesAreNotWithdrawn) {
  Stream stream = make_provisional_stream();
  ASSERT_TRUE(stream.append_next(kConfirmedHeader) && stream.append_next({.flags = kWithdrawalFlag}));
  EXPECT_FALSE(is_withdrawn(stream.summary, {1, 8}));
  EXPECT_EQ(get_consistent_gsn(stream.summary), (Gsn{1, 9}));
}

TEST(StreamSummary, WithdrawalExcludesTheWritesAfterAFailover) {
  Stream stream = make_provisional_stream();
  ASSERT_TRUE(stream.open_epoch(3) && stream.append_write({2, 1}) && stream.append_next({.flags = kWithdrawalFlag}));
  EXPECT_TRUE(is_withdrawn(stream.summary, {1, 9}));
  EXPECT_FALSE(is_withdrawn(stream.summary, {2, 1}));
  EXPECT_EQ(get_consistent_gsn(stream.summary), (Gsn{2, 1}));
}

TEST(StreamSummary, HighestPointHasTheLabelOfTheLastRecordOrWatermark) {
  Stream stream{make_summary({{1, 0}})};
  EXPECT_EQ(get_highest_point(stream.summary), Point());
  const Point write_point{{1, 7}, to_wall_time(70)};
  BatchBuilder builder;
  builder.add_zeros(write_point, 1, {0, 512});
  BatchHeader header;
  set_watermark(header, {{1, 5}, to_wall_time(50)}, {{1, 6}, to_wall_time(60)});
  ASSERT_TRUE(stream.append_next(header, builder));
  EXPECT_EQ(get_highest_point(stream.summary), write_point);
  const Point covered_point{{1, 9}, to_wall_time(90)};
  set_watermark(header, {{1, 5}, to_wall_time(50)}, covered_point);
  ASSERT_TRUE(stream.append_next(header));
  EXPECT_EQ(get_highest_point(stream.summary), covered_point);
}

TEST(StreamSummary, RefusesASecondIdentifierForATerm) {
  Stream stream{make_summary({{1, 0}})};
  ASSERT_TRUE(stream.append_write({1, 1}, {.term_id = 11}));
  EXPECT_FALSE(stream.append_write({1, 2}, {.term_id = 12}));
  EXPECT_TRUE(stream.append_write({2, 1}, {.term_id = 12}));
}

TEST(StreamSummary, ExtendsARangeOnlyFromItsFirstPoint) {
  Stream stream{make_summary({{1, 0}})};
  ASSERT_TRUE(stream.append_watermark({1, 1}, {1, 4}));
  ASSERT_TRUE(stream.append_watermark({1, 1}, {1, 6}));
  EXPECT_FALSE(stream.append_watermark({1, 1}, {1, 5}));
  EXPECT_FALSE(stream.append_watermark({1, 6}, {1, 8}));
  ASSERT_TRUE(stream.append_watermark({1, 8}, {1, 8}));
  ASSERT_EQ(stream.summary.ranges_size(), 2);
  EXPECT_EQ(stream.summary.ranges(0).last().gsn().index(), 6);
  trim_summary(stream.summary, kMaximumGsn);
  ASSERT_EQ(stream.summary.ranges_size(), 1);
  EXPECT_EQ(stream.summary.ranges(0).first().gsn().index(), 8);
}

TEST(StreamSummary, EndsASyncSessionAtAnAsynchronousBatchOrANewEpoch) {
  Stream stream{make_summary({{1, 0}})};
  ASSERT_TRUE(stream.append_write({1, 1}, {.sync_revision = 2}));
  ASSERT_TRUE(stream.append_write({1, 2}));
  ASSERT_TRUE(stream.append_write({1, 3}, {.sync_revision = 5}));
  ASSERT_TRUE(stream.open_epoch(2));
  ASSERT_EQ(stream.summary.sync_sessions_size(), 2);
  EXPECT_EQ(from_proto(stream.summary.sync_sessions(0).end()), (Gsn{1, 1}));
  EXPECT_TRUE(stream.summary.sync_sessions(1).has_ended());
  ASSERT_TRUE(stream.append_write({1, 4}, {.sync_revision = 5}));
  ASSERT_EQ(stream.summary.sync_sessions_size(), 2);
  EXPECT_EQ(from_proto(stream.summary.sync_sessions(1).end()), (Gsn{1, 4}));
  EXPECT_FALSE(stream.summary.sync_sessions(1).has_ended());
}

TEST(StreamSummary, FindsTheCommonPositionOfDivergentCopies) {
  struct Case {
    std::vector<StreamPosition> left;
    std::vector<StreamPosition> right;
    StreamPosition expected;
  };
  const uint64_t fence_epoch = get_generation_base(1);
  for (const auto& [left, right, expected] : std::vector<Case>{
           {{}, {{1, 3}}, {0, 0}},
           {{{1, 5}}, {{1, 3}}, {1, 3}},
           {{{1, 5}}, {{1, 3}, {2, 4}}, {1, 3}},
           {{{1, 5}, {2, 0}}, {{1, 3}, {2, 4}}, {1, 3}},
           {{{1, 3}, {2, 0}}, {{1, 3}, {2, 4}}, {2, 0}},
           {{{1, 3}, {2, 0}}, {{1, 3}, {3, 1}}, {1, 3}},
           {{{1, 5}, {fence_epoch, 1}}, {{1, 3}, {fence_epoch, 1}}, {1, 3}},
           {{{fence_epoch, 1}, {fence_epoch + 1, 0}}, {{fence_epoch, 1}, {fence_epoch + 2, 2}}, {fence_epoch, 1}},
           {{{fence_epoch, 1}, {fence_epoch + 1, 2}}, {{fence_epoch, 1}, {fence_epoch + 2, 2}}, {fence_epoch, 0}},
       }) {
    EXPECT_EQ(find_common_position(make_summary(left), make_summary(right)), expected);
    EXPECT_EQ(find_common_position(make_summary(right), make_summary(left)), expected);
  }
}

// An expected failure: journal/bugs/repeated_generation_diverges_late_copy.md.
TEST(StreamSummary, RevertsToDifferentTargetsAreNoCommonPrefix) {
  const uint64_t fence_epoch = get_generation_base(1);
  const auto make_failed_over_summary = [&](Gsn target) {
    Stream stream{make_summary({{1, 0}})};
    EXPECT_TRUE(stream.append_watermark({1, 1}, {1, 9}));
    EXPECT_TRUE(stream.open_epoch(fence_epoch));
    BatchBuilder builder;
    builder.add_revert({.gsn = {fence_epoch, 1}}, target, std::nullopt);
    EXPECT_TRUE(stream.append_next({.term = fence_epoch}, builder));
    return stream.summary;
  };
  const auto common = find_common_position(make_failed_over_summary({1, 3}), make_failed_over_summary({1, 7}));
  const bool includes_revert = common == StreamPosition{fence_epoch, 1};
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(includes_revert), "includes_revert");
}

TEST(StreamSummary, FindsNoCommonPositionBeyondTheRetainedEpochs) {
  std::vector<StreamPosition> ends;
  for (uint64_t epoch = 1; epoch <= 200; ++epoch) ends.push_back({epoch, 1});
  EXPECT_EQ(find_common_position(make_summary({{1, 1}}), make_summary(ends)), std::nullopt);
}

}  // namespace
}  // namespace tidemark
