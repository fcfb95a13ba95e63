// A library for LD_PRELOAD that makes each sync of a recovery appliance's copies take 10 ms, also on a tmpfs.
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <string>
#include <thread>

namespace {

constexpr std::chrono::milliseconds kSyncDelay{10};

bool is_file_of_copy(int descriptor) {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error)
      .string()
      .contains("/copies/");
}

int run_delayed_sync(int64_t call_number, int descriptor) {
  if (is_file_of_copy(descriptor)) std::this_thread::sleep_for(kSyncDelay);
  return static_cast<int>(syscall(call_number, descriptor));
}

}  // namespace

int delay_fsync(int descriptor) asm("fsync");
int delay_fsync(int descriptor) { return run_delayed_sync(SYS_fsync, descriptor); }

int delay_fdatasync(int descriptor) asm("fdatasync");
int delay_fdatasync(int descriptor) { return run_delayed_sync(SYS_fdatasync, descriptor); }

// Tidemark omits the syncs of a file on a tmpfs.
int hide_tmpfs(int descriptor, struct statfs* status) asm("fstatfs");
int hide_tmpfs(int descriptor, struct statfs* status) {
  const auto result = static_cast<int>(syscall(SYS_fstatfs, descriptor, status));
  if (result == 0 && status->f_type == TMPFS_MAGIC && is_file_of_copy(descriptor)) status->f_type = RAMFS_MAGIC;
  return result;
}
