#include "support/memory_file_system.h"

#include <gtest/gtest.h>

#include <set>

namespace tidemark {
namespace {

std::shared_ptr<File> create_durable_file(MemoryFileSystem& disk, const std::string& path, std::string_view text) {
  std::shared_ptr<File> file = disk.open_file(path, OpenMode::kTruncate).value();
  EXPECT_TRUE(file->write(0, to_bytes(text)) && file->sync() && disk.sync_directory("/"));
  return file;
}

std::string read_text(const MemoryFileSystem& disk, const std::string& path) {
  const FileContent content = disk.get_content(path);
  const Buffer bytes = Buffer::allocate(content.get_size());
  content.read(0, bytes.get_span());
  return std::string(to_text(bytes.get_span()));
}

TEST(MemoryFileSystemTest, PowerLossDropsUnsyncedDataAndEntriesButARestartKeepsThem) {
  MemoryFileSystem disk;
  const auto file = create_durable_file(disk, "/a", "old");
  ASSERT_TRUE(file->write(0, to_bytes("newer")) && disk.rename_path("/a", "/b"));
  disk.restart();
  EXPECT_FALSE(file->sync());
  EXPECT_EQ(read_text(disk, "/b"), "newer");
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_EQ(disk.list_files("/"), std::vector<std::string>{"/a"});
  EXPECT_EQ(read_text(disk, "/a"), "old");
}

TEST(MemoryFileSystemTest, PowerLossTearsAtSectorBoundaries) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    MemoryFileSystem disk(seed);
    ASSERT_TRUE(create_durable_file(disk, "/a", std::string(1024, 'o'))->write(0, to_bytes(std::string(1024, 'n'))));
    disk.lose_power();
    outcomes.insert(read_text(disk, "/a"));
  }
  const std::string old_sector(512, 'o');
  const std::string new_sector(512, 'n');
  EXPECT_EQ(outcomes, (std::set{old_sector + old_sector, old_sector + new_sector, new_sector + old_sector,
                                new_sector + new_sector}));
}

TEST(MemoryFileSystemTest, ALaterSyncDoesNotSaveThePagesOfAFailedOne) {
  MemoryFileSystem disk;
  const auto file = create_durable_file(disk, "/a", "old");
  disk.set_faults({.sync_error_probability = 1});
  ASSERT_TRUE(file->write(0, to_bytes("new")));
  EXPECT_FALSE(file->sync());
  disk.set_faults({});
  EXPECT_TRUE(file->sync());
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_EQ(read_text(disk, "/a"), "old");
}

TEST(MemoryFileSystemTest, AChecksummedFileIsReplacedAtomicallyAtEveryInterruption) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    MemoryFileSystem disk(seed);
    ASSERT_TRUE(write_checksummed_file(disk, "/a", to_bytes("old")));
    disk.halt_after(seed % 7);
    const bool is_written = write_checksummed_file(disk, "/a", to_bytes("new")).has_value();
    disk.lose_power();
    const std::string text(to_text(read_checksummed_file(disk, "/a").value().get_span()));
    EXPECT_TRUE(!is_written || text == "new");
    outcomes.insert(text);
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"new", "old"}));
}

TEST(MemoryFileSystemTest, AFullDiskRefusesOnlyAllocations) {
  MemoryFileSystem disk;
  const auto file = create_durable_file(disk, "/a", "old");
  disk.set_capacity(disk.get_used_bytes());
  EXPECT_TRUE(file->write(0, to_bytes("new")));
  EXPECT_TRUE(has_error_code(file->write(1 << 20, to_bytes("new")), ErrorCode::kNoSpace));
}

TEST(MemoryFileSystemTest, ASnapshotIsIndependentOfLaterWrites) {
  MemoryFileSystem disk;
  const auto file = create_durable_file(disk, "/a", "old");
  const MemoryFileSystem::Snapshot snapshot = disk.take_snapshot("/a");
  ASSERT_TRUE(file->write(0, to_bytes("new")) && file->sync());
  disk.restore_snapshot("/a", snapshot);
  disk.lose_power();
  EXPECT_EQ(read_text(disk, "/a"), "old");
}

TEST(MemoryFileSystemTest, WriteBackSavesThePagesOfAFailedSync) {
  MemoryFileSystem disk;
  const auto file = create_durable_file(disk, "/a", "old");
  disk.set_faults({.sync_error_probability = 1});
  ASSERT_TRUE(file->write(0, to_bytes("new")));
  EXPECT_FALSE(file->sync());
  disk.write_back("/a");
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_EQ(read_text(disk, "/a"), "new");
}

TEST(MemoryFileSystemTest, UndoingABitFlipIncludesSnapshotsAndRestoredFiles) {
  MemoryFileSystem disk;
  create_durable_file(disk, "/a", "old");
  const auto undo_flip = disk.flip_bit("/a", 0);
  const MemoryFileSystem::Snapshot snapshot = disk.take_snapshot("/a");
  disk.restore_snapshot("/a", snapshot);
  EXPECT_EQ(read_text(disk, "/a"), "nld");
  undo_flip();
  disk.restore_snapshot("/b", snapshot);
  EXPECT_EQ(read_text(disk, "/a"), "old");
  EXPECT_EQ(read_text(disk, "/b"), "old");
}

}  // namespace
}  // namespace tidemark
