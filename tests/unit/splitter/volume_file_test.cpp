#include "splitter/volume_file.h"

#include <gtest/gtest.h>

#include "config/node_config.h"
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
  VolumeFile file(runtime, "/volume", VolumeConfig().busy_write_threshold);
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

class QueuedWriteTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(world.scheduler.run_until_complete(file.open(OpenMode::kCreateIfMissing)));
    file.get_write_log().open(disk.open_volatile_file("/volume.writes").value(), 1);
  }

  void queue_write(Extent extent, uint8_t value) {
    const Buffer data = Buffer::allocate(extent.length);
    std::ranges::fill(data.get_span(), value);
    file.queue_write({.extent = extent, .data = data}, [this](const LocalWrite& write, const Status& status) {
      EXPECT_TRUE(status);
      finished_values.push_back(*write.data.data());
    });
  }

  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime runtime{world, disk};
  VolumeFile file{runtime, "/volume", BusyThreshold()};
  std::vector<uint8_t> finished_values;
};

TEST_F(QueuedWriteTest, OverlappingWritesFinishInOrderBeforeARead) {
  queue_write({0, 3}, 1);
  queue_write({1, 2}, 2);
  queue_write({2, 1}, 3);
  const Result<Buffer> data = world.scheduler.run_until_complete(file.read({0, 3}));
  ASSERT_TRUE(data);
  EXPECT_EQ(to_text(data->get_span()), "\1\2\3");
  EXPECT_EQ(finished_values, (std::vector<uint8_t>{1, 2, 3}));
}

TEST_F(QueuedWriteTest, CountsAsInProgressExceptForOtherQueuedWrites) {
  queue_write({0, 512}, 1);
  EXPECT_TRUE(file.must_delay_write({511, 1}));
  EXPECT_FALSE(file.must_delay_queued_write({511, 1}));
  EXPECT_EQ(VolumeFile::WriteWatch(file, ExtentSet({0, 4096})).get_written().get_total_bytes(), 512U);
  world.scheduler.run_until_complete(file.wait_for_current_writes());
  EXPECT_EQ(finished_values.size(), 1U);
  EXPECT_FALSE(file.must_delay_write({511, 1}));
}

TEST_F(QueuedWriteTest, WriteLogHoldsOnlyWritesThatTheFileHas) {
  for (uint8_t value = 1; value < 200; ++value) queue_write({value % 7 * uint64_t{512}, 512}, value);
  world.scheduler.run_until_complete(file.wait_for_current_writes());
  const std::vector<WriteLog::FinishedWrite> writes = file.get_write_log().list_current_writes();
  EXPECT_EQ(writes.size(), 7U);
  for (const WriteLog::FinishedWrite& write : writes) EXPECT_TRUE(has_finished_write(*file.get_handle(), write).value());
}

}  // namespace
}  // namespace tidemark::splitter
