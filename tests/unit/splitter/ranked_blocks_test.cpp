#include "splitter/resync/ranked_blocks.h"

#include <gtest/gtest.h>

namespace tidemark::splitter {
namespace {

TEST(RankedBlocksTest, ReturnsEveryBlockOnceInTheOrderOfTheRanks) {
  using Extents = std::vector<Extent>;
  RankedBlocks blocks;
  blocks.add_blocks(ExtentSet({0, 0x5000}), {{0x1000, 9}, {0x2200, 3}, {0x4000, 7}});
  blocks.add_blocks(ExtentSet({0x9000, 0x1000}), {{0x8000, 5}});
  EXPECT_EQ(blocks.take_blocks(0x2000).list_extents(), (Extents{{0, 0x1000}, {0x2000, 0x1000}}));
  EXPECT_EQ(blocks.take_blocks(0x2000).list_extents(), (Extents{{0x3000, 0x1000}, {0x9000, 0x1000}}));
  EXPECT_EQ(blocks.take_blocks(0x4000).list_extents(), (Extents{{0x1000, 0x1000}, {0x4000, 0x1000}}));
  EXPECT_EQ(blocks.get_total_bytes(), 0);
}

}  // namespace
}  // namespace tidemark::splitter
