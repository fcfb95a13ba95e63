#include "recovery/storage/io_scheduler.h"

#include <gtest/gtest.h>

#include "base/task_scope.h"

namespace tidemark {
namespace {

class IoSchedulerTest : public testing::Test {
 protected:
  void record_latency_for(Duration duration, Duration latency) {
    for (const MonotonicTime end_time = time_ + duration; time_ < end_time; time_ += 10ms) {
      scheduler_.record_latency(time_, latency);
    }
  }

  Task<> run_step(Duration slack) {
    const auto step = co_await scheduler_.begin_step(IoClass::kMaintenance, 1, time_ + slack);
    begun_slacks_.push_back(slack);
  }

  IoScheduler scheduler_;
  MonotonicTime time_;
  std::vector<Duration> begun_slacks_;
};

TEST_F(IoSchedulerTest, DividesTheWindowByWeight) {
  const IoScheduler::Flow catch_up(scheduler_, IoClass::kCatchUp);
  {
    const IoScheduler::Flow first_rebuild(scheduler_, IoClass::kRebuild);
    const IoScheduler::Flow second_rebuild(scheduler_, IoClass::kRebuild);
    EXPECT_EQ(catch_up.get_window_bytes(), IoScheduler::kMaximumWindowBytes / 2);
    EXPECT_EQ(first_rebuild.get_window_bytes(), IoScheduler::kMaximumWindowBytes / 4);
  }
  EXPECT_EQ(catch_up.get_window_bytes(), IoScheduler::kMaximumWindowBytes);
}

TEST_F(IoSchedulerTest, IsBusyWhileWritesTakeALargeShareOfTheTime) {
  record_latency_for(5s, 2ms);
  EXPECT_FALSE(scheduler_.is_busy(time_));
  record_latency_for(2s, 6ms);
  EXPECT_TRUE(scheduler_.is_busy(time_));
  // Overlapping writes count once, so a deep queue does not prolong the state.
  record_latency_for(5s, 400ms);
  EXPECT_TRUE(scheduler_.is_busy(time_ + 500ms));
  EXPECT_FALSE(scheduler_.is_busy(time_ + 2s));
}

TEST_F(IoSchedulerTest, BackgroundWorkYieldsWhileTheLatencyIsHigh) {
  const IoScheduler::Flow rebuild(scheduler_, IoClass::kRebuild);
  record_latency_for(5s, 400ms);
  EXPECT_EQ(rebuild.get_window_bytes(), IoScheduler::kMinimumWindowBytes);
  EXPECT_EQ(scheduler_.try_begin_step(IoClass::kScrub), nullptr);

  record_latency_for(2s, 5ms);
  EXPECT_EQ(rebuild.get_window_bytes(), IoScheduler::kMaximumWindowBytes);
  EXPECT_NE(scheduler_.try_begin_step(IoClass::kScrub), nullptr);
}

TEST_F(IoSchedulerTest, AdmitsAtMostFourStepsOfMaintenance) {
  std::vector<std::unique_ptr<IoScheduler::Flow>> steps;
  while (auto step = scheduler_.try_begin_step(IoClass::kMaintenance)) steps.push_back(std::move(step));
  EXPECT_EQ(steps.size(), 4);
}

TEST_F(IoSchedulerTest, WaitingStepsBeginInTheOrderOfTheirDeadlines) {
  record_latency_for(10s, 1s);
  auto running_step = std::make_unique<IoScheduler::Flow>(scheduler_, IoClass::kMaintenance);
  TaskScope tasks;
  {
    TaskScope cancelled_tasks;
    cancelled_tasks.spawn(run_step(0s));
    for (const Duration slack : {3s, 1s, 2s}) tasks.spawn(run_step(slack));
    ReadyQueue::get_current().run_ready_tasks();
    running_step.reset();
  }
  ReadyQueue::get_current().run_ready_tasks();
  EXPECT_EQ(begun_slacks_, (std::vector<Duration>{1s, 2s, 3s}));
}

}  // namespace
}  // namespace tidemark
