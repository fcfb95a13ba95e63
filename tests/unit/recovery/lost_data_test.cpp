// A sole member with corrupt data that no other copy has.
#include <gmock/gmock.h>

#include "recovery_site.h"

namespace tidemark {
namespace {

// The parameter is the version of the corrupt block. Both are current at point 200; trimming has passed only the first.
class LostDataTest : public RecoverySiteTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr Gsn kPoint{kTerm, 200};

  void SetUp() override {
    RecoverySiteTest::SetUp();
    crash_node("b");
    write_blocks(180);
    trim_log();
    write_blocks(20);
    create_image("image0", kPoint);
    ASSERT_GT(corrupt_block("a", GetParam()), 0);
  }

  // Exactly the corrupt block fails, and is listed as data.
  void expect_only_the_corrupt_block_to_fail() {
    const auto device = open_device("c", "image/image0/volume0");
    const std::string image = make_image(kPoint);
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      const Result<Buffer> block = run_task(device->read({index * kBlockBytes, kBlockBytes}));
      ASSERT_EQ(block.has_value(), index != GetParam() % kBlockCount) << "index=" << index;
      if (block) EXPECT_TRUE(to_text(block->get_span()) == image.substr(index * kBlockBytes, kBlockBytes));
    }
    EXPECT_THAT(run_task(device->list_data_extents({0, image.size()})).value(),
                testing::ElementsAre(Extent{0, image.size()}));
  }

  // Overwrites every block, and trims past the image.
  void overwrite_and_trim() {
    write_blocks(200);
    trim_log({kPoint});
  }
};

TEST_P(LostDataTest, SecondCopyIsBuiltAndBothEndUpHealthy) {
  start_node("b");
  wait_for_members("a", {"a", "b"});
  wait_for_condition("the event", [&] { return has_event("blocks_lost"); });
  expect_only_the_corrupt_block_to_fail();
  overwrite_and_trim();
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
  crash_node("a");
  expect_only_the_corrupt_block_to_fail();
}

TEST_P(LostDataTest, OnlyCopyKeepsTrimming) {
  set_placement({"a"});
  declare_lost("b");
  overwrite_and_trim();
  expect_only_the_corrupt_block_to_fail();
  expect_copies(1, get_last_gsn());
  wait_for_problem("a", "unreadable");
  delete_value(kImagePrefix + "image0");
  trim_log();
  wait_for_condition("no problem", [&] { return get_report("a").problem().empty(); });
}

TEST_P(LostDataTest, ComparisonSeesTheBlockAsDifferent) {
  set_placement({"a"});
  declare_lost("b");
  wait_for_condition("the event", [&] {
    std::ignore = read_volume(*open_device("c", "image/image0/volume0"));
    return has_event("blocks_lost");
  });
  pb::HashExtents request;
  request.set_volume_id(kVolumeId);
  *request.mutable_at() = to_proto(kPoint);
  *request.add_extents() = to_proto(Extent{GetParam() % kBlockCount * kBlockBytes, 2 * kBlockBytes});
  request.set_block_bytes(kBlockBytes);
  const std::string hashes = run_task(call_primary(request)).value().copies(0).hashes();
  EXPECT_NE(hashes.substr(0, sizeof(ContentHash)), to_text(compute_content_hash(make_block(GetParam()).get_span())));
  EXPECT_EQ(hashes.substr(sizeof(ContentHash)), to_text(compute_content_hash(make_block(GetParam() + 1).get_span())));
}

INSTANTIATE_TEST_SUITE_P(ReplicaAndLog, LostDataTest, testing::Values(150, 190));

using RepairableDataTest = RecoverySiteTest;

TEST_F(RepairableDataTest, OnlyHolderKeepsTrimmingWithoutAnOperator) {
  set_placement({"a"});
  world_.scheduler.run_for(5s);
  write_blocks(20);
  ASSERT_GT(corrupt_block("a", 10), 0);
  world_.scheduler.run_for(1min);
  EXPECT_TRUE(has_event("blocks_lost"));
  write_blocks(200);
  trim_log({{kTerm, 20}});
  expect_copies(1, get_last_gsn());
}

TEST_F(RepairableDataTest, NothingIsGivenUpWhileTheOtherCopyIsDown) {
  write_blocks(180);
  trim_log();
  crash_node("b");
  write_blocks(5);
  ASSERT_GT(corrupt_block("a", 150), 0);
  wait_for_problem("a", "corrupt");
  world_.scheduler.run_for(1min);
  start_node("b");
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
  EXPECT_FALSE(has_event("blocks_lost"));
}

}  // namespace
}  // namespace tidemark
