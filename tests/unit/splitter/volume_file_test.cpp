#include "splitter/volume_file.h"

#include <gtest/gtest.h>

#include "support/simulated_runtime.h"

namespace tidemark::splitter {
namespace {

// Every inline write appears to take 5 ms, because each reading of the clock advances it.
class SlowRuntime final : public Runtime {
 public:
  SlowRuntime(Runtime& base, bool is_blocking) : base_(base), is_blocking_(is_blocking) {}

  MonotonicTime get_monotonic_time() override { return time_ += 5ms; }
  uint64_t count_thread_blocks() override { return is_blocking_ ? ++block_count_ : 0; }

  WallTime get_wall_time() override { return base_.get_wall_time(); }
  uint64_t generate_random() override { return base_.generate_random(); }
  std::unique_ptr<Timer> start_timer(Duration delay, Callback callback) override {
    return base_.start_timer(delay, std::move(callback));
  }
  void submit_job(Callback job, Callback on_complete) override {
    base_.submit_job(std::move(job), std::move(on_complete));
  }
  FileSystem& get_file_system() override { return base_.get_file_system(); }
  Network& get_network() override { return base_.get_network(); }

 private:
  Runtime& base_;
  bool is_blocking_;
  MonotonicTime time_;
  uint64_t block_count_ = 0;
};

// Returns how many of 100 slow writes run on the event loop before the first one needs a job.
int count_inline_writes(bool is_blocking) {
  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime base(world, disk);
  SlowRuntime runtime(base, is_blocking);
  VolumeFile file(runtime, "/volume");
  EXPECT_TRUE(world.scheduler.run_until_complete(file.open(OpenMode::kCreateIfMissing)));
  LocalWrite write{.extent = {0, 512}, .data = Buffer::allocate_zeros(512)};
  int write_count = 0;
  for (; write_count < 100; ++write_count) {
    const MonotonicTime now = runtime.get_monotonic_time();
    if (!file.can_write_inline(write, now)) break;
    EXPECT_TRUE(file.write_inline(write, now));
  }
  return write_count;
}

TEST(VolumeFileTest, BlockedWritesMoveToJobs) { EXPECT_LT(count_inline_writes(/*is_blocking=*/true), 10); }

TEST(VolumeFileTest, PreemptedWritesStayOnTheEventLoop) { EXPECT_EQ(count_inline_writes(/*is_blocking=*/false), 100); }

}  // namespace
}  // namespace tidemark::splitter
