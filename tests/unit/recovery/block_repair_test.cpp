// A block is lost only if no copy has it.
#include "recovery_site.h"

namespace tidemark {
namespace {

// The parameter is whether trimming has passed the corrupt blocks.
class BlockRepairTest : public RecoverySiteTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr Gsn kPoint{kTerm, 60};

  void SetUp() override {
    RecoverySiteTest::SetUp();
    write_blocks(kPoint.index);
    create_image("image0", kPoint);
  }
  void write_and_trim() {
    write_blocks(200);
    if (GetParam()) trim_log({kPoint});
    world_.scheduler.run_for(2s);
  }
  void expect_no_loss(const std::vector<std::string>& members) {
    world_.scheduler.run_for(2min);
    wait_for_members(members.front(), members);
    expect_copies(members.size(), kPoint);
    EXPECT_FALSE(has_event("blocks_lost"));
  }
};

INSTANTIATE_TEST_SUITE_P(LogAndLayers, BlockRepairTest, testing::Bool());

TEST_P(BlockRepairTest, CopyOutsideTheSetSuppliesTheBlock) {
  crash_node("b");
  write_and_trim();
  ASSERT_GT(corrupt_block("a", 30), 0);
  start_node("b");
  expect_no_loss({"a", "b"});
}

TEST_P(BlockRepairTest, CopyOutsideThePlacementIsAwaited) {
  crash_node("b");
  write_and_trim();
  ASSERT_GT(corrupt_block("a", 30), 0);
  set_placement({"a", "c"});
  world_.scheduler.run_for(2min);
  wait_for_problem("a", "declare-lost group0 b");
  start_node("b");
  expect_no_loss({"a", "c"});
}

TEST_P(BlockRepairTest, CopiesWithDifferentCorruptBlocksRepairEachOther) {
  write_and_trim();
  ASSERT_GT(corrupt_block("a", 30), 0);
  ASSERT_GT(corrupt_block("b", 31), 0);
  expect_no_loss({"a", "b"});
}

TEST_P(BlockRepairTest, BlockThatIsCorruptInBothCopiesFailsAlone) {
  write_and_trim();
  for (const char* name : {"a", "b"}) ASSERT_GT(corrupt_block(name, 30), 0);
  ASSERT_GT(corrupt_block("a", 31), 0);
  world_.scheduler.run_for(2min);
  wait_for_members("a", {"a", "b"});
  EXPECT_TRUE(has_event("blocks_lost"));
  const auto device = open_device("c", "image/image0/volume0");
  for (uint64_t index = 1; index <= kPoint.index; ++index) {
    const Result<Buffer> block = run_task(device->read({index * kBlockBytes, kBlockBytes}));
    ASSERT_EQ(block.has_value(), index != 30) << "index=" << index;
    if (block) EXPECT_TRUE(std::ranges::equal(block->get_span(), make_block(index).get_span())) << "index=" << index;
  }
}

using UnreadableSectorTest = RecoverySiteTest;

TEST_F(UnreadableSectorTest, CopyIsRebuiltInOtherFiles) {
  write_blocks(200);
  trim_log();
  write_blocks(20);
  MemoryFileSystem& disk = get_node("b").disk;
  const std::vector<std::string> paths = disk.list_files(get_copy_directory());
  const std::string path =
      *std::ranges::find_if(paths, [](const std::string& entry) { return entry.contains("/segment-"); });
  disk.set_faults({.read_error_probability = 1, .path_prefix = path});
  wait_for_condition("the file's removal", [&] { return !disk.open_file(path, OpenMode::kExisting); });
  disk.set_faults({});
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

}  // namespace
}  // namespace tidemark
