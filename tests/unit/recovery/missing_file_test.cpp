// One file of an open copy is deleted or truncated.
#include "recovery/storage/copy_directory.h"
#include "recovery_site.h"

namespace tidemark {
namespace {

constexpr uint64_t kTruncatedBytes = 10;

// The parameters are a part of the file's path, its index among the matches, and whether it is deleted.
class MissingFileTest : public RecoverySiteTest,
                        public testing::WithParamInterface<std::tuple<std::pair<std::string, int>, bool>> {
 protected:
  // Leaves each kind of file in the copies, and the next scrub pass minutes away.
  void SetUp() override {
    RecoverySiteTest::SetUp();
    write_blocks(kBlockCount);
    trim_log();
    world_.scheduler.run_for(1s);
    write_blocks(kBlockCount / 2);
    world_.scheduler.run_for(10min);
  }

  std::string damage_file(const std::string& name, const std::string& directory = get_copy_directory()) {
    const auto& [pattern, is_deleted] = GetParam();
    MemoryFileSystem& disk = get_node(name).disk;
    std::vector<std::string> paths = disk.list_files(directory);
    std::erase_if(paths, [&](const std::string& path) { return !path.contains(pattern.first); });
    std::ranges::sort(paths);
    const std::string path = paths.at(pattern.second < 0 ? paths.size() + pattern.second : pattern.second);
    EXPECT_TRUE(is_deleted ? disk.remove_path(path)
                           : disk.open_file(path, OpenMode::kExisting).value()->resize(kTruncatedBytes));
    return path;
  }

  bool is_file_damaged(const std::string& name, const std::string& path) {
    const auto file = get_node(name).disk.open_file(path, OpenMode::kExisting);
    return file ? (*file)->get_attributes()->size_bytes == kTruncatedBytes : !path.contains("/index-");
  }
};

INSTANTIATE_TEST_SUITE_P(Files, MissingFileTest,
                         testing::Combine(testing::Values(std::pair("/segment-", 0), std::pair("/segment-", -2),
                                                          std::pair("/segment-", -1), std::pair("/layer-", 0),
                                                          std::pair("/index-", -1), std::pair("/manifest", 0),
                                                          std::pair("/state", 0)),
                                          testing::Bool()));

TEST_P(MissingFileTest, IsReportedOrRepairedWithinSeconds) {
  for (const std::string name : {"a", "b"}) {
    const std::string path = damage_file(name);
    const Duration damage_time = world_.scheduler.get_time();
    wait_for_condition("the detection", [&] { return !get_report(name).is_in_sync() || !is_file_damaged(name, path); });
    EXPECT_LT(world_.scheduler.get_time() - damage_time, 3s);
    world_.scheduler.run_for(1min);
    EXPECT_TRUE(get_report(name).is_in_sync());
    crash_node(name);
    start_node(name);
    wait_for_members("a", {"a", "b"});
    world_.scheduler.run_for(1min);
    expect_copies(2, get_last_gsn());
  }
}

using MissingChildFileTest = MissingFileTest;

INSTANTIATE_TEST_SUITE_P(Files, MissingChildFileTest,
                         testing::Combine(testing::Values(std::pair("/segment-", -1), std::pair("/layer-", 0),
                                                          std::pair("/state", 0)),
                                          testing::Bool()));

TEST_P(MissingChildFileTest, IsReportedWithinSecondsAndRebuilt) {
  create_image("image0", get_last_gsn());
  const auto device = open_device("c", "image/image0/volume0");
  ASSERT_TRUE(run_task(device->write(0, make_block(1000), true)));
  const std::string expected_content = read_volume(*device);
  world_.scheduler.run_for(30s);  // An idle child is trimmed.
  damage_file("b", get_child_directory(get_copy_directory(), "image0"));
  world_.scheduler.run_for(3s);
  EXPECT_TRUE(has_event("copy_damaged"));
  world_.scheduler.run_for(1min);
  crash_node("a");
  wait_for_members("b", {"b"});
  EXPECT_TRUE(read_volume(*device) == expected_content);
}

}  // namespace
}  // namespace tidemark
