#include <gtest/gtest.h>

#include "io/files/posix_file_system.h"
#include "support/memory_file_system.h"
#include "support/system_runtime_fixture.h"

namespace tidemark {
namespace {

using FileLinkTest = TemporaryDirectoryTest;

void check_link_counts(FileSystem& file_system, const std::filesystem::path& directory) {
  const auto file = file_system.open_file(directory / "first", OpenMode::kTruncate).value();
  ASSERT_TRUE(file_system.link_file(directory / "first", directory / "second"));
  EXPECT_EQ(file->get_attributes().value().link_count, 2);
  ASSERT_TRUE(file_system.remove_path(directory / "first"));
  EXPECT_EQ(file->get_attributes().value().link_count, 1);
  ASSERT_TRUE(file_system.open_file(directory / "third", OpenMode::kTruncate));
  ASSERT_TRUE(file_system.rename_path(directory / "third", directory / "second"));
  EXPECT_EQ(file->get_attributes().value().link_count, 0);
}

TEST_F(FileLinkTest, LinkCountFollowsLinksAndRemovals) {
  PosixFileSystem file_system;
  check_link_counts(file_system, directory);
  MemoryFileSystem simulated_file_system;
  check_link_counts(simulated_file_system, "/");
}

TEST_F(FileLinkTest, SimulatedLinkCountFollowsSnapshotsAndPowerLoss) {
  MemoryFileSystem disk;
  const auto get_link_count = [&] {
    return disk.open_file("/data/first", OpenMode::kExisting).value()->get_attributes().value().link_count;
  };
  ASSERT_TRUE(disk.create_directories("/data") && disk.open_file("/data/first", OpenMode::kTruncate) &&
              disk.sync_directory("/data") && disk.link_file("/data/first", "/data/second"));
  const MemoryFileSystem::Snapshot snapshot = disk.take_snapshot("/data");
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_EQ(get_link_count(), 1);
  disk.restore_snapshot("/data", snapshot);
  EXPECT_EQ(get_link_count(), 2);
}

}  // namespace
}  // namespace tidemark
