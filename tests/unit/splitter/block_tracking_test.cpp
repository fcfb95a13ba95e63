#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "config/node_config.h"
#include "splitter/resync/dirty_blocks.h"
#include "splitter/volume_state/intent_bitmap.h"

namespace tidemark::splitter {
namespace {

using testing::ElementsAre;

constexpr uint64_t kTebibyte = 1024 * kGibibyte;
constexpr uint64_t kRegionBytes = IntentBitmap::kMinimumRegionBytes;

ExtentSet take_all(DirtyBlocks& blocks) {
  ExtentSet extents;
  while (!blocks.is_empty()) extents.add(blocks.take_next(kMebibyte));
  return extents;
}

TEST(DirtyBlocksTest, UnalignedExtentMarksEveryTouchedBlock) {
  DirtyBlocks blocks(8 * kMebibyte);
  blocks.add({2 * kMebibyte - 1, 2});
  EXPECT_EQ(blocks.get_total_bytes(), 2 * kBlockBytes);
  EXPECT_THAT(take_all(blocks).list_extents(), ElementsAre(Extent{2 * kMebibyte - kBlockBytes, 2 * kBlockBytes}));
}

TEST(DirtyBlocksTest, TakingBlocksOfAnotherSizeLosesNone) {
  DirtyBlocks exact(8 * kMebibyte);
  DirtyBlocks coarse(256);
  std::vector<uint64_t> offsets;
  for (uint64_t index = 0; index < 2000; ++index) {
    offsets.push_back(index * 7919 * kBlockBytes);
    (index % 3 == 0 ? exact : coarse).add({offsets.back(), kBlockBytes});
  }
  ASSERT_GT(coarse.get_total_bytes(), offsets.size() * kBlockBytes);
  exact.take_blocks(coarse);
  EXPECT_TRUE(coarse.is_empty());
  for (const uint64_t offset : offsets) EXPECT_TRUE(exact.contains(offset)) << offset;
  const uint64_t total_bytes = exact.get_total_bytes();
  EXPECT_EQ(take_all(exact).get_total_bytes(), total_bytes);
}

TEST(DirtyBlocksTest, PartlyCoveredBlockStaysDirty) {
  DirtyBlocks blocks(8 * kMebibyte);
  blocks.add({0, 3 * kBlockBytes});
  EXPECT_FALSE(blocks.remove_covered({1, kBlockBytes}));
  EXPECT_TRUE(blocks.remove_covered({1, 2 * kBlockBytes}));
  EXPECT_THAT(take_all(blocks).list_extents(),
              ElementsAre(Extent{0, kBlockBytes}, Extent{2 * kBlockBytes, kBlockBytes}));
}

TEST(DirtyBlocksTest, BlockMarkedAgainDoesNotStarveOthers) {
  DirtyBlocks blocks(8 * kMebibyte);
  blocks.add({0, 1});
  blocks.add({kGibibyte, 1});
  EXPECT_EQ(blocks.take_next(1).get_first().offset, 0);
  blocks.add({0, 1});
  EXPECT_EQ(blocks.take_next(1).get_first().offset, kGibibyte);
  EXPECT_EQ(blocks.take_next(1).get_first().offset, 0);
}

TEST(DirtyBlocksTest, NextRunStartsAtTheSweepAndEndsAtACleanBlock) {
  DirtyBlocks blocks(8 * kMebibyte);
  blocks.add({kBlockBytes, 5 * kMebibyte});
  blocks.add({6 * kMebibyte, 1});
  EXPECT_EQ(blocks.find_next_run(kGibibyte).length, 0);
  blocks.take_next(1);
  EXPECT_EQ(blocks.find_next_run(kGibibyte), (Extent{2 * kBlockBytes, 5 * kMebibyte - kBlockBytes}));
  EXPECT_EQ(blocks.find_next_run(kBlockBytes), (Extent{2 * kBlockBytes, kBlockBytes}));
}

TEST(DirtyBlocksTest, CoarseningLosesNoBlockOfLargeVolume) {
  std::mt19937_64 random(2);
  DirtyBlocks blocks(8 * kKibibyte);
  ExtentSet written;
  for (int step = 0; step < 2000; ++step) {
    const Extent extent{random() % (64 * kTebibyte), 1 + random() % kMebibyte};
    blocks.add(extent);
    written.add(extent);
  }
  EXPECT_GT(blocks.get_total_bytes(), written.get_total_bytes() + 2000 * 2 * kBlockBytes);
  const uint64_t total_bytes = blocks.get_total_bytes();
  const ExtentSet taken = take_all(blocks);
  EXPECT_EQ(taken.get_total_bytes(), total_bytes);
  written.remove(taken);
  EXPECT_TRUE(written.is_empty());
  blocks.add({0, 1});
  EXPECT_EQ(blocks.get_total_bytes(), kBlockBytes);
}

TEST(DirtyBlocksTest, MillionsOfScatteredWritesTo64TebibytesAreTrackedExactly) {
  constexpr uint64_t kWriteCount = 3'000'000;
  constexpr uint64_t kStrideBytes = round_down(64 * kTebibyte / kWriteCount, kBlockBytes);
  DirtyBlocks blocks(SplitterConfig().dirty_bitmap_bytes);
  for (uint64_t index = 0; index < kWriteCount; ++index) blocks.add({index * kStrideBytes, 2 * kBlockBytes});
  EXPECT_EQ(blocks.get_total_bytes(), kWriteCount * 2 * kBlockBytes);
  EXPECT_LT(blocks.get_memory_bytes(), 40 * kMebibyte);
}

TEST(DirtyBlocksTest, MemoryLimitCoarsensOnlyTheDensePartition) {
  DirtyBlocks blocks(64 * kKibibyte);
  blocks.add({kTebibyte, 1});
  for (uint64_t index = 0; index < 150'000; ++index) blocks.add({index * 4 * kBlockBytes, 1});
  EXPECT_LE(blocks.get_memory_bytes(), 65 * kKibibyte);
  EXPECT_TRUE(blocks.contains(kBlockBytes));
  EXPECT_FALSE(blocks.contains(kTebibyte + kBlockBytes));
}

// The extents' lengths and densities cover the bitmap's array, bitset and run containers, and its last block.
TEST(DirtyBlocksTest, RandomOperationsMatchAnExtentSet) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    std::mt19937_64 random(seed);
    constexpr uint64_t kBlockCount = 200'000;
    const uint64_t base_block = seed % 2 * ((uint64_t{1} << 32) - kBlockCount);
    DirtyBlocks blocks(8 * kMebibyte);
    ExtentSet expected;
    for (int step = 0; step < 20'000; ++step) {
      const uint64_t block = random() % kBlockCount;
      const uint64_t count = std::min(1 + random() % (uint64_t{1} << random() % (seed + 1)), kBlockCount - block);
      const Extent extent{(base_block + block) * kBlockBytes, count * kBlockBytes};
      ASSERT_EQ(blocks.contains(extent.offset), expected.overlaps({extent.offset, 1}));
      if (const uint64_t choice = random() % 10; choice < 6) {
        blocks.add(extent);
        expected.add(extent);
      } else if (choice < 9) {
        ASSERT_EQ(blocks.remove_covered(extent), expected.overlaps(extent));
        expected.remove(extent);
      } else {
        const ExtentSet taken = blocks.take_next(extent.length);
        ASSERT_EQ(taken.get_total_bytes(), std::min(extent.length, expected.get_total_bytes()));
        expected.remove(taken);
      }
      ASSERT_EQ(blocks.get_total_bytes(), expected.get_total_bytes());
    }
    ASSERT_EQ(take_all(blocks).list_extents(), expected.list_extents());
  }
}

class IntentBitmapTest : public testing::Test {
 protected:
  IntentBitmapTest() {
    state.set_size_bytes(4 * kRegionBytes);
    bitmap.resize(state.size_bytes());
  }
  void store_bitmap() {
    bitmap.save(state);
    bitmap.confirm_save();
  }

  pb::VolumeState state;
  IntentBitmap bitmap;
};

TEST_F(IntentBitmapTest, IntentBeforeSend) {
  bitmap.mark({0, 1});
  bitmap.save(state);
  bitmap.mark({kRegionBytes, 1});
  EXPECT_FALSE(bitmap.is_durable({0, 1}));
  bitmap.confirm_save();
  EXPECT_TRUE(bitmap.is_durable({0, 1}));
  EXPECT_FALSE(bitmap.is_durable({kRegionBytes - 1, 2}));
}

TEST_F(IntentBitmapTest, WriteDuringCheckpointKeepsRegionMarked) {
  bitmap.mark({0, 2 * kRegionBytes});
  store_bitmap();
  bitmap.begin_interval();
  EXPECT_FALSE(bitmap.is_marked({0, 1}));
  bitmap.mark({0, 1});
  bitmap.retire_previous_intervals();
  EXPECT_THAT(bitmap.get_marked_extents().list_extents(), ElementsAre(Extent{0, kRegionBytes}));
  EXPECT_TRUE(bitmap.is_durable({0, 1}));
  EXPECT_FALSE(bitmap.is_durable({kRegionBytes, 1}));
}

TEST_F(IntentBitmapTest, MarksSurviveGrowthAndReload) {
  bitmap.mark({3 * kRegionBytes, 1});
  state.set_size_bytes(8 * kTebibyte);
  bitmap.resize(state.size_bytes());
  bitmap.mark({state.size_bytes() - 1, 1});
  store_bitmap();
  IntentBitmap loaded;
  loaded.load(state);
  EXPECT_THAT(loaded.get_marked_extents().list_extents(),
              ElementsAre(Extent{0, kGibibyte}, Extent{state.size_bytes() - kGibibyte, kGibibyte}));
}

TEST_F(IntentBitmapTest, StateWithoutBitmapMarksWholeVolume) {
  bitmap.load(state);
  EXPECT_EQ(bitmap.get_marked_extents().get_total_bytes(), state.size_bytes());
  EXPECT_FALSE(bitmap.is_durable({0, 1}));
}

}  // namespace
}  // namespace tidemark::splitter
