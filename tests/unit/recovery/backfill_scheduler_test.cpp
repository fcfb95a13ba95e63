#include "recovery/backfill/backfill_scheduler.h"

#include <gtest/gtest.h>

#include <list>

namespace tidemark {
namespace {

class BackfillSchedulerTest : public testing::Test {
 protected:
  const BackfillScheduler::QueueEntry& add_entry(BackfillPriority priority, const std::string& holder) {
    return entries_.emplace_back(scheduler_, priority, holder);
  }

  void fill_queue(BackfillPriority priority) {
    for (size_t count = 0; count < BackfillScheduler::kConcurrentTransferCount; ++count)
      ASSERT_TRUE(add_entry(priority, "a").may_begin());
  }

  BackfillScheduler scheduler_;
  std::list<BackfillScheduler::QueueEntry> entries_;
};

TEST_F(BackfillSchedulerTest, AdmitsFurtherTransfersInOrderAsEarlierOnesEnd) {
  fill_queue(BackfillPriority::kSingleCopySnapshot);
  const auto& fifth = add_entry(BackfillPriority::kSingleCopySnapshot, "a");
  const auto& sixth = add_entry(BackfillPriority::kSingleCopySnapshot, "a");
  EXPECT_FALSE(fifth.may_begin());
  entries_.pop_front();
  EXPECT_TRUE(fifth.may_begin());
  EXPECT_FALSE(sixth.may_begin());
}

TEST_F(BackfillSchedulerTest, StreamWithOneCopyWaitsForNoMoveAndUpdateForNoSnapshot) {
  fill_queue(BackfillPriority::kRedundant);
  fill_queue(BackfillPriority::kSingleCopySnapshot);
  EXPECT_TRUE(add_entry(BackfillPriority::kSingleCopyUpdate, "a").may_begin());
  EXPECT_FALSE(add_entry(BackfillPriority::kRedundant, "a").may_begin());
}

TEST_F(BackfillSchedulerTest, HungHolderDelaysOnlyItsOwnTransfers) {
  fill_queue(BackfillPriority::kSingleCopySnapshot);
  EXPECT_TRUE(add_entry(BackfillPriority::kSingleCopySnapshot, "b").may_begin());
  EXPECT_FALSE(add_entry(BackfillPriority::kSingleCopySnapshot, "b").may_begin());
}

TEST_F(BackfillSchedulerTest, TransfersDivideAFifthOfTheAppendRate) {
  const BackfillScheduler::Share first(scheduler_);
  {
    const BackfillScheduler::Share second(scheduler_);
    EXPECT_EQ(first.get_guaranteed_bytes_per_second(1000), 100);
  }
  EXPECT_EQ(first.get_guaranteed_bytes_per_second(1000), 200);
}

}  // namespace
}  // namespace tidemark
