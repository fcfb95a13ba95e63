// How the splitter numbers writes and orders reads with them. Tests named after a protocol rule check that rule.
#include <gtest/gtest.h>

#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

Task<> measure_write(Scheduler& scheduler, Promise<Status> write, std::vector<Duration>& latencies) {
  const Duration start_time = scheduler.get_time();
  EXPECT_TRUE(co_await write.wait_for_value());
  latencies.push_back(scheduler.get_time() - start_time);
}

TEST_F(SplitterTest, RequestAfterReceipt) {
  const PendingWrite first = start_held_write(0, 1);
  const PendingWrite second = start_held_write(kBlock, 2);
  answer_held_grant(1, site.take_gsns(1));
  EXPECT_TRUE(first.has_value());
  answer_held_grant(0, site.take_gsns(1));
  EXPECT_FALSE(second.has_value());
  answer_held_grant(2, site.take_gsns(1));
  EXPECT_TRUE(second.has_value());
}

TEST_F(SplitterTest, DiscardReorderedGrants) {
  start_held_write(0, 1);
  const PendingWrite second = start_held_write(0, 2);
  const Gsn lower = site.take_gsns(1);
  answer_held_grant(0, site.take_gsns(1));
  answer_held_grant(1, lower);
  EXPECT_FALSE(second.has_value());
  answer_held_grant(2, site.take_gsns(1));
  wait_for_replication();
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
}

TEST_F(SplitterTest, EachTurnSendsOneRequestWithoutWaitingForEarlierReplies) {
  write_block(0, 1);
  site.is_holding_grants = true;
  for (uint8_t write_count = 1; write_count <= 6; ++write_count) {
    for (uint8_t index = 0; index < write_count; ++index) start_write(index * kBlock, write_count);
    world.scheduler.run_for(200us);
    ASSERT_EQ(site.held_grants.size(), write_count);
    EXPECT_EQ(site.held_grants.back().count, write_count);
  }
}

TEST_F(SplitterTest, OverlappingRequestsArePacedByTheRoundTrip) {
  constexpr size_t kWriteCount = 3750;
  site.grant_delay = 3ms;
  std::vector<Duration> latencies;
  const uint64_t initial_request_count = site.grant_request_count;
  for (size_t index = 0; index < kWriteCount; ++index) {
    writes.spawn(measure_write(world.scheduler, start_write(index % 256 * kBlock, 1), latencies));
    world.scheduler.run_for(world.scheduler.get_random().draw_duration(0us, Duration(2s) / int64_t{kWriteCount}));
  }
  wait_for_replication();
  std::ranges::sort(latencies);
  EXPECT_LT(site.grant_request_count - initial_request_count, kWriteCount * 2 / 5);
  EXPECT_LT(latencies[kWriteCount * 99 / 100], site.grant_delay * 3 / 2);
}

TEST_F(SplitterTest, GrantThatPrecedesTheLocalWriteNumbersItAfterwards) {
  write_block(0, 1);
  runtime->set_job_delays({.stall_probability = 1, .maximum_stall = 1000s});
  const PendingWrite write = start_held_write(0, 2);
  runtime->set_job_delays({});
  const Gsn gsn = site.take_gsns(1);
  answer_held_grant(0, gsn);
  world.scheduler.run_for(200ms);
  ASSERT_EQ(read_production_byte(0), 1);
  EXPECT_FALSE(write.has_value());
  EXPECT_LT(site.get_covered_gsn(), gsn);
  ASSERT_TRUE(world.scheduler.run_until([&] { return write.has_value(); }, 1000s));
  EXPECT_EQ(site.held_grants.size(), 1);
  wait_for_replication();
  EXPECT_EQ(site.build_image(gsn)[0], 2);
}

TEST_F(SplitterTest, LateRequestIsRepeatedBeforeTheGrantTimeout) {
  const PendingWrite write = start_held_write(0, 1);
  ASSERT_TRUE(world.scheduler.run_until([&] { return site.held_grants.size() == 2; }, 35ms));
  answer_held_grant(1, site.take_gsns(1));
  EXPECT_TRUE(write.has_value());
  wait_for_replication();
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
}

TEST_F(SplitterTest, RejectOldTerms) {
  const Gsn old_term_gsn = site.take_gsns(1);
  site.begin_term(2);
  wait_for_replication();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_TERM_CHANGE);
  const PendingWrite write = start_held_write(0, 1);
  answer_held_grant(0, old_term_gsn);
  EXPECT_FALSE(write.has_value());
}

TEST_F(SplitterTest, GrantTimeoutStallsOneWriteAndNeedsNoResync) {
  site.is_holding_grants = true;
  const Duration start_time = world.scheduler.get_time();
  for (uint8_t value = 1; value <= 100; ++value) write_block(0, value);
  EXPECT_LT(world.scheduler.get_time() - start_time, config.grant_timeout + 30ms);
  wait_for_replication();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_GRANT_TIMEOUT);
  EXPECT_EQ(site.build_image(from_proto(site.copy.summary.ranges(1).first().gsn()))[0], 100);
  EXPECT_EQ(get_resync_bytes(), 0);
}

TEST_F(SplitterTest, WriteWaitsForALateGrantAndKeepsItsRange) {
  const PendingWrite write = start_held_write(0, 1);
  world.scheduler.run_for(900ms);
  EXPECT_FALSE(write.has_value());
  answer_held_grant(0, site.take_gsns(1));
  EXPECT_TRUE(write.has_value());
  wait_for_replication();
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
}

TEST_F(SplitterTest, RangeReopensAtTheGsnOfTheLastLateWrite) {
  start_held_write(0, 1);
  const PendingWrite last = start_held_write(0, 2);
  ASSERT_TRUE(wait_for_write(last));
  ASSERT_EQ(site.held_grants[2].count, 2);
  const Gsn first_gsn = site.take_gsns(2);
  answer_held_grant(2, first_gsn);
  wait_for_replication();
  ASSERT_EQ(site.copy.summary.ranges_size(), 2);
  EXPECT_EQ(from_proto(site.copy.summary.ranges(1).first().gsn()), (Gsn{first_gsn.term, first_gsn.index + 1}));
}

TEST_F(SplitterTest, SteadyLateGrantsDoNotExtendTheGrantTimeout) {
  for (uint8_t index = 1; index < 8; ++index) start_held_write(index * kBlock, 1);
  const PendingWrite last = start_held_write(0, 1);
  for (size_t index = 0; index < 4; ++index) {
    world.scheduler.run_for(config.grant_timeout / 4);
    answer_held_grant(index, site.take_gsns(1));
  }
  EXPECT_TRUE(last.has_value());
}

TEST_F(SplitterTest, WriteIsReleasedAtOnceIfTheSequencerRefusesItsRetry) {
  site.refused_grant_count = SIZE_MAX;
  const Duration start_time = world.scheduler.get_time();
  write_block(0, 1);
  EXPECT_LT(world.scheduler.get_time() - start_time, 100ms);
}

TEST_F(SplitterTest, OneRefusedRequestLeavesNoGap) {
  site.refused_grant_count = 1;
  write_block(0, 1);
  wait_for_replication();
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
}

TEST_F(SplitterTest, IdleHostRepeatsARefusedRequestForTheFirstGsnOfATerm) {
  site.begin_term(site.assignment.term() + 1);
  site.refused_grant_count = 1;
  ASSERT_TRUE(world.scheduler.run_until([&] { return site.refused_grant_count == 0; }));
  const uint64_t request_count = site.grant_request_count;
  EXPECT_TRUE(world.scheduler.run_until([&] { return site.grant_request_count > request_count; }, 50ms));
}

TEST_F(SplitterTest, GrantTimeoutAfterACacheLossIsNoFurtherCacheLoss) {
  write_block(0, 1);
  wait_for_replication();
  kill_splitter();
  disk.lose_power(PowerLossMode::kDropAll);
  site.is_holding_batches = true;
  start_splitter();
  world.scheduler.run_for(2s);
  ASSERT_TRUE(wait_for_write(start_held_write(kBlock, 2)));
  site.is_holding_grants = false;
  write_block(kBlock, 3);
  world.scheduler.run_for(1s);
  site.is_holding_batches = false;
  wait_for_replication();
  ASSERT_EQ(site.copy.summary.ranges_size(), 3);
  EXPECT_EQ(site.copy.summary.ranges(1).preceding_gap_reason(), pb::GAP_REASON_CACHE_LOSS);
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_GRANT_TIMEOUT);
}

// The earlier write stands for one to another volume of the stream.
TEST_F(SplitterTest, WriteThatARestoreRefusesFailsNoEarlierWrite) {
  write_block(0, 1);
  const PendingWrite earlier = start_held_write(kBlock, 2);
  world.scheduler.run_for(2ms);
  runtime->set_job_delays({.disk_bytes_per_second = 2 * kMebibyte});
  const PendingWrite refused = start_write(0, 3, kMebibyte);
  pb::Restore& restore = *site.assignment.mutable_spec()->mutable_restore();
  restore.set_id(1);
  restore.set_phase(pb::Restore::PHASE_OVERWRITE);
  *restore.mutable_cut()->mutable_point() = to_proto(site.get_covered_gsn());
  site.publish_assignment();
  EXPECT_FALSE(wait_for_write(refused));
  EXPECT_TRUE(wait_for_write(earlier));
}

TEST_F(SplitterTest, StallOfTheSplitterIsNoGrantTimeout) {
  const PendingWrite write = start_held_write(0, 1);
  runtime->suspend();
  world.scheduler.run_for(2 * config.grant_timeout);
  runtime->resume();
  world.scheduler.run_for(10ms);
  EXPECT_FALSE(write.has_value());
  answer_held_grant(0, site.take_gsns(1));
  wait_for_replication();
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
}

TEST_F(SplitterTest, ReadWaitsForUnnumberedOverlappingWrite) {
  start_held_write(0, 7);
  const Promise<Result<Buffer>> read;
  writes.spawn(detail::fulfill_promise(device->read({512, 512}), read));
  world.scheduler.run_for(10ms);
  EXPECT_FALSE(read.has_value());
  answer_held_grant(0, site.take_gsns(1));
  EXPECT_EQ(world.scheduler.run_until_complete(read.wait_for_value())->data()[0], 7);
}

// Each round has other job delays, and the read starts either before or after the write.
TEST_F(SplitterTest, ReadInAJobOrBehindAJobNeverReturnsAnUnnumberedWrite) {
  for (uint8_t value = 1; value <= 20; ++value) {
    site.is_holding_grants = true;
    const Promise<Result<Buffer>> read;
    const bool is_read_first = value % 2 == 0;
    if (is_read_first) writes.spawn(detail::fulfill_promise(device->read({0, kMebibyte}), read));
    const PendingWrite write = start_write(0, value, is_read_first ? kBlock : kMebibyte);
    if (!is_read_first) writes.spawn(detail::fulfill_promise(device->read({0, kBlock}), read));
    const Result<Buffer> data = world.scheduler.run_until_complete(read.wait_for_value());
    world.scheduler.run_for(1us);
    EXPECT_TRUE(data->data()[0] != value || write.has_value()) << "round=" << int{value};
    wait_for_replication();
  }
}

// A simulated read is atomic. Its result shows whether it ran concurrently with the write, which could tear a real one.
TEST_F(SplitterTest, ReadInAJobIsRepeatedAfterAnOverlappingWrite) {
  runtime->set_job_delays({.maximum_delay = 5ms});
  write_block(0, 100);
  for (uint8_t value = 1; value <= 20; ++value) {
    // A write that replaced every fingerprint would wait for the state file, and so follow the read.
    write_block(2 * kMebibyte + value * kBlock, value);
    const Promise<Result<Buffer>> read;
    writes.spawn(detail::fulfill_promise(device->read({0, kMebibyte}), read));
    start_write(0, value, kMebibyte);
    EXPECT_EQ(world.scheduler.run_until_complete(read.wait_for_value())->data()[0], value);
    world.scheduler.run_until_complete(writes.wait_until_empty());
  }
}

TEST_F(SplitterTest, OverlapOrder) {
  runtime->set_job_delays({.maximum_delay = 5ms});
  for (uint8_t round = 0; round < 10; ++round) {
    for (uint8_t value = 1; value < 10; ++value)
      start_write(value * kBlock, value + 10 * round, value % 2 == 0 ? kBlock : kMebibyte);
    world.scheduler.run_until_complete(writes.wait_until_empty());
    wait_for_replication();
  }
}

}  // namespace
}  // namespace tidemark::splitter
