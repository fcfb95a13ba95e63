// The splitter's reaction to a failover, and to a site that has lost its state.
#include <gtest/gtest.h>

#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

TEST_F(SplitterTest, FencedHostReportsAnUnknownLag) {
  site.copy.summary.mutable_position()->set_epoch(get_generation_base(1));
  world.scheduler.run_for(2s);
  EXPECT_TRUE(site.last_report.is_lag_unknown());
}

TEST_F(SplitterTest, FenceLearnedFromRecoverySiteSurvivesRestart) {
  site.copy.summary.mutable_position()->set_epoch(get_generation_base(1));
  world.scheduler.run_for(2s);
  EXPECT_FALSE(wait_for_write(start_write(0, 1)));
  kill_splitter();
  site.is_reachable = false;
  start_splitter();
  EXPECT_FALSE(wait_for_write(start_write(0, 1)));
  EXPECT_TRUE(world.scheduler.run_until_complete(device->read({0, kBlock})));
}

TEST_F(SplitterTest, RecoverySiteThatLostCommittedBatchesIsComparedWhole) {
  const FakeSite::Copy old_copy = site.copy;
  write_block(0, 1);
  world.scheduler.run_for(1min);  // The region is no longer marked.
  site.copy = old_copy;
  wait_for_replication();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_COPY_CHANGE);
}

TEST_F(SplitterTest, NewHistoryGetsInitialCopyWithoutZeros) {
  write_block(0, 1);
  write_block(kBlock, 0);
  world.scheduler.run_for(1min);
  site.copy = {.history_id = 2};
  wait_for_replication();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_INITIAL_COPY);
  EXPECT_EQ(site.list_records().size(), 1);
}

TEST_F(SplitterTest, SourceSiteThatLostItsTermsGetsHigherOne) {
  site.begin_term(5);
  write_block(0, 1);
  wait_for_replication();
  kill_splitter();
  site.begin_term(1);
  start_splitter();
  write_block(0, 2);
  EXPECT_TRUE(world.scheduler.run_until([this] { return site.get_covered_gsn().term > 5; }));
  wait_for_replication();
}

TEST_F(SplitterTest, AttachesAgainAfterAnAttachmentWithALowerTerm) {
  site.begin_term(5);
  write_block(0, 1);
  wait_for_replication();
  site.begin_term(1);
  site.needs_outdated_attachment = true;
  EXPECT_TRUE(world.scheduler.run_until([this] { return site.get_covered_gsn().term > 5; }, 10s));
}

}  // namespace
}  // namespace tidemark::splitter
