#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <fstream>

#include "base/units.h"
#include "support/system_runtime_fixture.h"

namespace {

thread_local ino_t last_synced_inode = 0;

}  // namespace

// Replaces the C library's function in this test program.
extern "C" int fsync(int descriptor) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  struct stat status{};
  if (fstat(descriptor, &status) == 0) last_synced_inode = status.st_ino;
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

namespace tidemark {
namespace {

using std::filesystem::perms;

class PosixFileSystemTest : public TemporaryDirectoryTest {
 protected:
  std::shared_ptr<File> open_file() {
    return get_value(file_system.open_file(directory / "file", OpenMode::kCreateIfMissing));
  }

  static std::string read_text(File& file, size_t byte_count) {
    const Buffer buffer = Buffer::copy_from(to_bytes(std::string(byte_count, '?')));
    get_value(file.read(0, buffer.get_span()));
    return std::string(to_text(buffer.get_span()));
  }

  PosixFileSystem file_system;
};

TEST_F(PosixFileSystemTest, WritesMoreVectorsThanOneCallAcceptsAndReadsZerosPastTheEnd) {
  const auto file = open_file();
  std::vector<ByteSpan> parts(3000, to_bytes("x"));
  parts.emplace_back();
  ASSERT_TRUE(file->write_vector(2, parts));
  ASSERT_TRUE(file->sync());
  EXPECT_EQ(read_text(*file, 3005), std::string(2, '\0') + std::string(3000, 'x') + std::string(3, '\0'));
}

TEST_F(PosixFileSystemTest, OtherDescriptorsCountUntilTheyAreClosedTogether) {
  const auto file = open_file();
  const auto is_open_elsewhere = [&file] {
    for (int count = 0; count < 2; ++count) EXPECT_FALSE(file->detect_other_writer());
    return file->is_open_elsewhere();
  };
  EXPECT_FALSE(is_open_elsewhere());
  {
    const std::ifstream first(directory / "file");
    EXPECT_TRUE(is_open_elsewhere());
    std::ifstream(directory / "file").close();
    EXPECT_TRUE(is_open_elsewhere());
    const std::ifstream second(directory / "file");
    EXPECT_TRUE(is_open_elsewhere());
  }
  EXPECT_FALSE(is_open_elsewhere());
}

TEST_F(PosixFileSystemTest, ZeroesUnalignedExtentsWithoutChangingTheSize) {
  const auto file = open_file();
  for (const bool may_deallocate : {false, true}) {
    for (const Extent extent : {Extent{1, 10}, Extent{100, 20'000}, Extent{8192, 4096}, Extent{29'000, 9000}}) {
      std::string expected(30'000, 'x');
      ASSERT_TRUE(file->write(0, to_bytes(expected)));
      ASSERT_TRUE(file->write_zeros(extent, may_deallocate));
      std::fill_n(&expected[extent.offset], std::min(extent.length, expected.size() - extent.offset), '\0');
      EXPECT_EQ(read_text(*file, expected.size()), expected);
      EXPECT_EQ(get_value(file->get_attributes()).size_bytes, expected.size());
    }
  }
}

TEST_F(PosixFileSystemTest, FindsDataInASparseFile) {
  const auto file = open_file();
  ASSERT_TRUE(file->resize(64 * kMebibyte));
  ASSERT_TRUE(file->write(32 * kMebibyte, to_bytes("x")));
  const std::optional<Extent> extent = get_value(file->find_next_data(0));
  ASSERT_TRUE(extent);
  EXPECT_TRUE(extent->overlaps({32 * kMebibyte, 1}));
  EXPECT_EQ(get_value(file->find_next_data(64 * kMebibyte)), std::nullopt);
}

TEST_F(PosixFileSystemTest, LockIsExclusiveUntilTheFileIsClosed) {
  auto first = open_file();
  ASSERT_TRUE(first->lock_exclusively());
  EXPECT_TRUE(has_error_code(open_file()->lock_exclusively(), ErrorCode::kFailedPrecondition));
  first.reset();
  EXPECT_TRUE(open_file()->lock_exclusively());
}

TEST_F(PosixFileSystemTest, SyncsTheEntryOfADirectoryThatAKilledProcessCreated) {
  std::filesystem::create_directory(directory / "unsynced");
  last_synced_inode = 0;
  ASSERT_TRUE(file_system.create_directories(directory / "unsynced"));
  struct stat parent_status{};
  ASSERT_EQ(stat(directory.c_str(), &parent_status), 0);
  EXPECT_EQ(last_synced_inode, parent_status.st_ino);
}

TEST_F(PosixFileSystemTest, ManagesPrivateDirectories) {
  ASSERT_TRUE(file_system.create_directories(directory / "a/b/"));
  open_file();
  EXPECT_EQ(status(directory / "a").permissions(), perms::owner_all);
  EXPECT_EQ(status(directory / "file").permissions(), perms::owner_read | perms::owner_write);
  EXPECT_FALSE(file_system.create_directories(directory / "file"));
  ASSERT_TRUE(file_system.rename_path(directory / "file", directory / "a/c"));
  EXPECT_THAT(get_value(file_system.list_directory(directory / "a")), testing::ElementsAre("b", "c"));
  ASSERT_TRUE(file_system.remove_path(directory / "a"));
  EXPECT_TRUE(file_system.remove_path(directory / "a"));
  EXPECT_TRUE(has_error_code(file_system.list_directory(directory / "a"), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error_code(file_system.open_file(directory / "a", OpenMode::kExisting), ErrorCode::kNotFound));
}

}  // namespace
}  // namespace tidemark
