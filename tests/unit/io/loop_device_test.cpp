// Syncs, locks and uncached reads of a real block device: a loop device, whose backing file can refuse writes.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/loop.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include "base/checksum.h"
#include "io/files/file_descriptor.h"
#include "io/files/posix_file_system.h"

namespace tidemark {
namespace {

struct LoopDevice {
  std::string path;
  FileDescriptor descriptor;  // Closing it detaches the device.
};

std::optional<LoopDevice> attach_loop_device(const FileDescriptor& backing_file) {
  const FileDescriptor control(open("/dev/loop-control", O_RDWR | O_CLOEXEC));
  const std::string path = fmt::format("/dev/loop{}", ioctl(control.get(), LOOP_CTL_GET_FREE));
  FileDescriptor descriptor(open(path.c_str(), O_RDWR | O_CLOEXEC));
  const loop_config config{.fd = static_cast<uint32_t>(backing_file.get()), .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
  if (ioctl(descriptor.get(), LOOP_CONFIGURE, &config) != 0) return std::nullopt;
  return LoopDevice{path, std::move(descriptor)};
}

class LoopDeviceTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(ftruncate(backing_file.get(), 1 << 20), 0);
    device = attach_loop_device(backing_file);
    if (!device) GTEST_SKIP() << "this process cannot attach a loop device";
    file = file_system.open_file(device->path, OpenMode::kExisting).value();
  }

  void refuse_writes() const { ASSERT_EQ(fcntl(backing_file.get(), F_ADD_SEALS, F_SEAL_WRITE), 0); }

  FileDescriptor backing_file{memfd_create("backing_file", MFD_CLOEXEC | MFD_ALLOW_SEALING)};
  std::optional<LoopDevice> device;
  PosixFileSystem file_system;
  std::shared_ptr<File> file;
  std::vector<uint8_t> block = std::vector<uint8_t>(4096, 1);
};

TEST_F(LoopDeviceTest, UnwrittenPagesLeaveTheCacheAfterFailedSync) {
  refuse_writes();
  ASSERT_TRUE(file->write(0, block));
  ASSERT_TRUE(has_error_code(file->sync(), ErrorCode::kIoError));
  ASSERT_TRUE(file->read(0, block));
  EXPECT_TRUE(is_all_zeros(block));
}

TEST_F(LoopDeviceTest, FailureThatOneFileReportedAlsoFailsExtentSyncOfAnother) {
  const std::shared_ptr<File> other_file = file_system.open_file(device->path, OpenMode::kExisting).value();
  refuse_writes();
  ASSERT_TRUE(file->write(0, block));
  ASSERT_FALSE(file->sync());
  EXPECT_FALSE(other_file->sync_extents({{Extent{0, 4096}}}));
}

TEST_F(LoopDeviceTest, WritebackCheckReportsTheFailureOfAnotherFileOnce) {
  const std::shared_ptr<File> other_file = file_system.open_file(device->path, OpenMode::kExisting).value();
  refuse_writes();
  ASSERT_TRUE(file->write(0, block));
  ASSERT_TRUE(other_file->check_writeback());
  ASSERT_FALSE(file->sync());
  EXPECT_FALSE(other_file->check_writeback());
  EXPECT_TRUE(other_file->check_writeback());
}

// A kill during the call has the same effect as this failure: the dirty pages must not be gone without an error.
TEST_F(LoopDeviceTest, FailedZeroingDoesNotDiscardUnsyncedWritesSilently) {
  ASSERT_TRUE(file->lock_exclusively());
  refuse_writes();
  ASSERT_TRUE(file->write(0, block));
  ASSERT_FALSE(file->write_zeros({0, 8192}, /*may_deallocate=*/true));
  EXPECT_FALSE(file->sync());
}

TEST_F(LoopDeviceTest, LockAndExclusiveOpenExcludeEachOther) {
  {
    const FileDescriptor holder(open(device->path.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
    ASSERT_TRUE(holder.is_valid());
    EXPECT_TRUE(has_error_code(file->lock_exclusively(), ErrorCode::kFailedPrecondition));
  }
  ASSERT_TRUE(file->lock_exclusively());
  EXPECT_FALSE(FileDescriptor(open(device->path.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC)).is_valid());
}

TEST_F(LoopDeviceTest, LockedDeviceCanBeZeroed) {
  ASSERT_TRUE(file->lock_exclusively());
  for (const bool may_deallocate : {false, true}) {
    std::array<uint8_t, 1> content = {1};
    ASSERT_TRUE(file->write(0, content));
    EXPECT_TRUE(file->write_zeros({0, 8192}, may_deallocate));
    ASSERT_TRUE(file->read(0, content));
    EXPECT_EQ(content[0], 0);
  }
}

TEST_F(LoopDeviceTest, LockIsCompatibleWithTheSharedLockOfUdev) {
  ASSERT_EQ(flock(device->descriptor.get(), LOCK_SH | LOCK_NB), 0);
  EXPECT_TRUE(file->lock_exclusively());
}

TEST_F(LoopDeviceTest, UncachedReadAndLockSeeAChangeBelowThePageCache) {
  std::vector<uint8_t> content(block.size());
  ASSERT_TRUE(file->read(0, content));
  ASSERT_EQ(pwrite(backing_file.get(), block.data(), block.size(), 0), block.size());
  ASSERT_TRUE(file->read(0, content));
  ASSERT_TRUE(is_all_zeros(content));
  ASSERT_TRUE(file->read_uncached(0, content));
  EXPECT_EQ(content, block);
  ASSERT_TRUE(file->lock_exclusively());
  ASSERT_TRUE(file->read(0, content));
  EXPECT_EQ(content, block);
}

TEST_F(LoopDeviceTest, UnalignedUncachedReadSeesUnsyncedWritesAndZerosPastTheEnd) {
  ASSERT_TRUE(file->write((1 << 20) - 3, to_bytes("abc")));
  ASSERT_TRUE(file->read_uncached((1 << 20) - 2, block));
  EXPECT_EQ(to_text(ByteSpan(block).first(2)), "bc");
  EXPECT_TRUE(is_all_zeros(ByteSpan(block).subspan(2)));
}

TEST_F(LoopDeviceTest, ExtentSyncWritesItsExtents) {
  const std::vector<Extent> extents{{512 << 10, 4096}, {(64 << 10) + 512, 4096}};
  for (const Extent extent : extents) ASSERT_TRUE(file->write(extent.offset, block));
  ASSERT_TRUE(file->sync_extents(extents));
  for (const Extent extent : extents) {
    std::vector<uint8_t> stored(extent.length);
    ASSERT_EQ(pread(backing_file.get(), stored.data(), stored.size(), static_cast<off_t>(extent.offset)),
              stored.size());
    EXPECT_EQ(stored, block);
  }
}

}  // namespace
}  // namespace tidemark
