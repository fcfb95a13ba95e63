#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "io/execution/saturation_detector.h"
#include "io/files/device_job_queue.h"
#include "support/system_runtime_fixture.h"

namespace tidemark {
namespace {

class BlockingJobTest : public SystemRuntimeFixture {
 protected:
  // Returns the job's blocked time.
  Task<Duration> start_inline_job(Callback job) {
    const Promise<Duration> blocked_time;
    runtime->submit_inline_job(std::move(job), [blocked_time](Duration time) { blocked_time.set_value(time); });
    return blocked_time.wait_for_value();
  }

  Task<> release_after_other_work(std::latch& release) {
    co_await start_inline_job([] {});
    co_await sleep_for(*runtime, 1ms);
    co_await start_inline_job([] {});
    release.count_down();
  }
};

TEST_F(BlockingJobTest, TheLoopContinuesWhileAnInlineJobBlocksAndThenReturnsToItsThread) {
  for (const Duration idle_time : {0ms, 0ms, 300ms}) {
    run_task(sleep_for(*runtime, idle_time));
    std::latch release(1);
    std::thread::id job_thread;
    Task<Duration> blocked_time = start_inline_job([&] {
      job_thread = std::this_thread::get_id();
      release.wait();
      std::this_thread::sleep_for(2ms);  // A preempted job can find the latch open, and would not block.
    });
    run_task(release_after_other_work(release));
    EXPECT_GT(run_task(std::move(blocked_time)), 0us);
    EXPECT_EQ(job_thread, std::this_thread::get_id());
  }
}

TEST_F(BlockingJobTest, ASlowInlineJobThatDoesNotWaitIsNotBlocked) {
  const auto spin = [] {
    const auto end_time = std::chrono::steady_clock::now() + 2ms;
    while (std::chrono::steady_clock::now() < end_time) {
    }
  };
  // The first slow job only starts the counting of blocks.
  int job_count = 0;
  while (job_count < 100 && run_task(start_inline_job(spin)) != 0us) ++job_count;
  EXPECT_LT(job_count, 100);
}

TEST_F(BlockingJobTest, HungDevicesOccupyBoundedThreadsAndDelayNoOtherJob) {
  constexpr size_t kDeviceCount = 4;
  constexpr size_t kJobsPerDevice = 200;
  std::latch release(1);
  std::atomic<size_t> started_count = 0;
  size_t completed_count = 0;
  for (size_t device = 0; device < kDeviceCount; ++device) {
    DeviceJobQueue queue(*runtime);
    for (size_t index = 0; index < kJobsPerDevice; ++index) {
      queue.submit_job([&] { ++started_count, release.wait(); }, [&] { ++completed_count; });
    }
  }
  EXPECT_TRUE(run_until([&] { return started_count >= kDeviceCount * DeviceJobQueue::kMaximumRunningCount; }));
  EXPECT_EQ(run_task(run_job(*runtime, [] { return 7; })), 7);
  EXPECT_EQ(started_count, kDeviceCount * DeviceJobQueue::kMaximumRunningCount);
  release.count_down();
  EXPECT_TRUE(run_until([&] { return completed_count == kDeviceCount * kJobsPerDevice; }));
}

TEST(SaturationDetectorTest, CountsOffloadedWorkButNeitherPollingNorPreemption) {
  SaturationDetector detector;
  SaturationDetector::Sample total;
  const auto is_saturated_after = [&](Duration busy_time, Duration cpu_time, Duration offloaded_time,
                                      uint64_t overlapping_job_count = 50) {
    total = {total.time + 100ms,        total.busy_time + busy_time,
             total.cpu_time + cpu_time, total.offloaded_time + offloaded_time,
             total.job_count + 100,     total.overlapping_job_count + overlapping_job_count};
    detector.add_sample(total);
    return detector.is_saturated();
  };
  EXPECT_FALSE(is_saturated_after(30ms, 100ms, 0ms));
  EXPECT_FALSE(is_saturated_after(100ms, 30ms, 0ms));
  EXPECT_FALSE(is_saturated_after(60ms, 60ms, 0ms));
  EXPECT_FALSE(is_saturated_after(100ms, 100ms, 0ms, /*overlapping_job_count=*/1));
  EXPECT_TRUE(is_saturated_after(90ms, 90ms, 0ms));
  EXPECT_TRUE(is_saturated_after(30ms, 30ms, 30ms));
  EXPECT_FALSE(is_saturated_after(20ms, 20ms, 20ms));
}

}  // namespace
}  // namespace tidemark
