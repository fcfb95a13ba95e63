// A real fdatasync failure, from a loop device whose backing file refuses writes.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include "base/checksum.h"
#include "io/file_descriptor.h"
#include "io/posix_file_system.h"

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

TEST(FailedSyncTest, UnwrittenPagesLeaveTheCache) {
  const FileDescriptor backing_file(memfd_create("backing_file", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  ASSERT_EQ(ftruncate(backing_file.get(), 1 << 20), 0);
  const std::optional<LoopDevice> device = attach_loop_device(backing_file);
  if (!device) GTEST_SKIP() << "this process cannot attach a loop device";
  ASSERT_EQ(fcntl(backing_file.get(), F_ADD_SEALS, F_SEAL_WRITE), 0);

  PosixFileSystem file_system;
  const std::shared_ptr<File> file = file_system.open_file(device->path, OpenMode::kExisting).value();
  std::vector<uint8_t> block(4096, 1);
  ASSERT_TRUE(file->write(0, block));
  ASSERT_TRUE(has_error_code(file->sync(), ErrorCode::kIoError));
  ASSERT_TRUE(file->read(0, block));
  EXPECT_TRUE(is_all_zeros(block));
}

}  // namespace
}  // namespace tidemark
