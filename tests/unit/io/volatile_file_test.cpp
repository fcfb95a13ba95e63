#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include <fstream>

#include "io/files/file_descriptor.h"
#include "io/files/posix_file_system.h"
#include "support/system_runtime_fixture.h"

namespace tidemark {
namespace {

class VolatileFileTest : public TemporaryDirectoryTest {
 protected:
  void SetUp() override {
    TemporaryDirectoryTest::SetUp();
    open_file()->write(VolatileFile::kSizeBytes - 4, to_bytes("data"));
  }

  std::string get_path() const { return directory / "file"; }
  std::unique_ptr<VolatileFile> open_file() {
    return get_value(file_system.open_volatile_file(get_path(), VolatileFile::kSizeBytes));
  }

  std::string read_last_bytes() {
    std::array<uint8_t, 4> bytes{};
    open_file()->read(VolatileFile::kSizeBytes - bytes.size(), bytes);
    return std::string(to_text(bytes));
  }

  PosixFileSystem file_system;
};

TEST_F(VolatileFileTest, ContentSurvivesReopening) { EXPECT_EQ(read_last_bytes(), "data"); }

TEST_F(VolatileFileTest, ContentOfAnotherBootReadsAsZeros) {
  std::fstream(get_path()) << "another boot";
  EXPECT_EQ(read_last_bytes(), std::string(4, '\0'));
}

// The parameter is the stored mount instance: that of another mount, or none.
class EvictedVolatileFileTest : public VolatileFileTest, public testing::WithParamInterface<char> {};
INSTANTIATE_TEST_SUITE_P(MountInstances, EvictedVolatileFileTest, testing::Values('x', '\0'));

TEST_P(EvictedVolatileFileTest, ContentReadsAsZeros) {
  std::fstream(get_path()).seekp(56) << std::string(8, GetParam());
  const FileDescriptor descriptor(open(get_path().c_str(), O_RDWR | O_CLOEXEC));
  struct statfs status{};
  ASSERT_EQ(fstatfs(descriptor.get(), &status), 0);
  if (status.f_type == TMPFS_MAGIC) GTEST_SKIP() << "a page of tmpfs cannot leave the cache";
  ASSERT_EQ(fdatasync(descriptor.get()), 0);
  ASSERT_EQ(posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
  EXPECT_EQ(read_last_bytes(), std::string(4, '\0'));
}

TEST_F(VolatileFileTest, CachedContentWithoutAMountInstanceStays) {
  std::fstream(get_path()).seekp(56) << std::string(8, '\0');
  EXPECT_EQ(read_last_bytes(), "data");
}

TEST_F(VolatileFileTest, LargeFileOutlastsTheEvictionOfItsPages) {
  constexpr uint64_t kLargeBytes = 1 << 20;
  get_value(file_system.open_volatile_file(get_path(), kLargeBytes))->write(kLargeBytes - 1, to_bytes("x"));
  const auto file = get_value(file_system.open_file(get_path(), OpenMode::kExisting));
  ASSERT_TRUE(file->sync() && file->evict_cached_pages());
  std::array<uint8_t, 1> bytes{};
  get_value(file_system.open_volatile_file(get_path(), kLargeBytes))->read(kLargeBytes - 1, bytes);
  EXPECT_EQ(bytes[0], 'x');
}

TEST_F(VolatileFileTest, FailedTryWriteReachesTheFileWhenItIsRepeated) {
  const auto file = open_file();
  const uint64_t size_bytes = std::filesystem::file_size(get_path());
  std::filesystem::resize_file(get_path(), 0);
  EXPECT_FALSE(file->try_write(VolatileFile::kSizeBytes - 1, to_bytes("x")));
  std::filesystem::resize_file(get_path(), size_bytes);
  EXPECT_TRUE(file->try_write(VolatileFile::kSizeBytes - 1, to_bytes("x")));
  EXPECT_EQ(std::ifstream(get_path()).seekg(-1, std::ios::end).get(), 'x');
}

TEST_F(VolatileFileTest, BusErrorDoesNotEndTheProcess) {
  const auto file = open_file();
  std::filesystem::resize_file(get_path(), 0);
  file->write(0, to_bytes("x"));
  std::array<uint8_t, 1> bytes{};
  file->read(0, bytes);
  EXPECT_EQ(bytes[0], 'x');
}

}  // namespace
}  // namespace tidemark
