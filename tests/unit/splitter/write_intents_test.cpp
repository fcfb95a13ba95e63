#include "splitter/volume_state/write_intents.h"

#include <gtest/gtest.h>

#include <random>

namespace tidemark::splitter {
namespace {

constexpr uint64_t kSizeBytes = 500 * 1024 * kMebibyte;
constexpr uint64_t kBudgetBytes = 2048 * kMebibyte;
constexpr uint64_t kWriteBytes = 8192;

class WriteIntentsTest : public testing::Test {
 protected:
  WriteIntentsTest() {
    state.set_size_bytes(kSizeBytes);
    intents.reset(state);
    intents.unmark_all();
    store_state();
  }

  void store_state() {
    for (const IndexedSector& sector : intents.save(state)) sectors[sector.index] = sector;
    intents.confirm_save();
    ++store_count;
  }

  void write_page(uint64_t page_index) {
    const Extent extent{page_index % (kSizeBytes / kWriteBytes) * kWriteBytes, kWriteBytes};
    while (!intents.mark_write(extent)) store_state();
    unsynced.add(extent);
  }

  void run_checkpoint(const std::function<void()>& write_meanwhile = [] {}) {
    intents.begin_checkpoint();
    unsynced = {};
    write_meanwhile();
    intents.finish_checkpoint_sync();
    store_state();
    intents.finish_checkpoint();
    store_state();
  }

  // Returns the bytes that a start after a power loss would compare, which must include the unsynced writes.
  uint64_t count_recovered_bytes() const {
    std::vector<IndexedSector> stored_sectors;
    stored_sectors.reserve(sectors.size());
    for (const auto& [index, sector] : sectors) stored_sectors.push_back(sector);
    WriteIntents recovered(std::make_shared<IntentPolicy>());
    recovered.load(state, stored_sectors);
    ExtentSet unmarked = unsynced;
    unmarked.remove(recovered.get_marked_extents());
    EXPECT_TRUE(unmarked.is_empty());
    return recovered.get_marked_extents().get_total_bytes();
  }

  std::shared_ptr<IntentPolicy> policy = std::make_shared<IntentPolicy>(kBudgetBytes);
  WriteIntents intents{policy};
  pb::VolumeState state;
  std::map<uint64_t, IndexedSector> sectors;
  ExtentSet unsynced;
  int store_count = 0;
  std::mt19937_64 random{1};
};

TEST_F(WriteIntentsTest, UniformWritesMarkOnlyTheirBlocksAndReuseRetiredSectors) {
  for (int round = 0; round < 40; ++round) {
    run_checkpoint([this] {
      for (int count = 0; count < 2500; ++count) write_page(random());
    });
    EXPECT_EQ(count_recovered_bytes(), unsynced.get_total_bytes());
  }
  run_checkpoint();
  EXPECT_EQ(count_recovered_bytes(), 0);
  EXPECT_EQ(policy->usage.get_total_bytes(), 0);
  EXPECT_LE(sectors.size(), 2 * (2500 / ExtentSector::kEntryCount + 1));
}

TEST_F(WriteIntentsTest, DelaysKeepTheBoundDuringASyncOfOneMinute) {
  while (!intents.needs_early_checkpoint()) write_page(random());
  run_checkpoint([this] {
    for (Duration elapsed{}; elapsed < 1min; elapsed += intents.take_delay()) write_page(random());
    EXPECT_GT(count_recovered_bytes(), IntentPolicy::kMaximumMarkedBytes / 4 * 3);
    EXPECT_LE(count_recovered_bytes(), IntentPolicy::kMaximumMarkedBytes);
    intents.finish_checkpoint_sync();
    write_page(random());
    EXPECT_EQ(intents.take_delay(), 0us);
  });
}

TEST_F(WriteIntentsTest, SequentialWritesFindTheirMarksStoredAcrossCheckpoints) {
  constexpr uint64_t kPagesPerRound = 100 * kMebibyte / kWriteBytes;
  for (uint64_t index = 0; index < 4 * kPagesPerRound; ++index) {
    if (index % kPagesPerRound == 0 && intents.expire_chunks(0)) run_checkpoint();
    store_count = 0;
    write_page(index);
    ASSERT_TRUE(store_count == 0 || index * kWriteBytes <= WriteIntents::kChunkBytes) << "index=" << index;
    if (intents.has_unsaved_chunks()) store_state();
  }
  EXPECT_LT(count_recovered_bytes(), 2 * kPagesPerRound * kWriteBytes);
  for (int count = 0; count < 2 && intents.expire_chunks(0); ++count) run_checkpoint();
  EXPECT_EQ(count_recovered_bytes(), 0);
}

TEST_F(WriteIntentsTest, HotChunkNeedsNoCheckpointUntilItIsIdle) {
  for (int round = 0; round < 3; ++round) {
    for (int count = 0; count < 40; ++count) write_page(random() % 100);
    if (round == 0) run_checkpoint();  // It retires the blocks that were logged before the chunk.
    EXPECT_FALSE(intents.expire_chunks(0));
  }
  EXPECT_EQ(count_recovered_bytes(), WriteIntents::kChunkBytes);
  EXPECT_TRUE(intents.expire_chunks(0));
}

TEST_F(WriteIntentsTest, RandomWritesAfterASequentialFillStopNeedingCheckpoints) {
  constexpr uint64_t kPageCount = 256 * kMebibyte / kWriteBytes;
  for (uint64_t index = 0; index < kPageCount / 2; ++index) write_page(index);
  for (int round = 0; round < 6; ++round) {
    for (uint64_t count = 0; count < kPageCount; ++count) write_page(random() % kPageCount);
    const bool needs_checkpoint = intents.expire_chunks(0);
    EXPECT_TRUE(round < 4 || !needs_checkpoint) << "round=" << round;
    if (needs_checkpoint) run_checkpoint();
  }
}

TEST_F(WriteIntentsTest, CheckpointReplacesTheMarksOfAFinishedResyncByTheBacklog) {
  constexpr Extent kBacklog{kGibibyte, 100 * kGibibyte};
  intents.mark_backlog({0, kSizeBytes});
  EXPECT_FALSE(intents.expire_chunks(kSizeBytes));
  ASSERT_TRUE(intents.expire_chunks(kBacklog.length));
  run_checkpoint([&] { intents.mark_backlog(kBacklog); });
  unsynced.add(kBacklog);
  EXPECT_EQ(count_recovered_bytes(), kBacklog.length);
}

TEST_F(WriteIntentsTest, FullLogFallsBackToTheBitmap) {
  for (uint64_t count = 0; count < ExtentLog::kMaximumSectorCount; ++count) {
    write_page(0);
    intents.begin_checkpoint();
  }
  write_page(kSizeBytes / kWriteBytes / 2);
  EXPECT_EQ(count_recovered_bytes(), kWriteBytes + state.region_bytes());
}

}  // namespace
}  // namespace tidemark::splitter
