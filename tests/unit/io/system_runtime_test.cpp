#include <gmock/gmock.h>

#include <csignal>
#include <latch>

#include "io/execution/thread_priority.h"
#include "io/execution/worker_pool.h"
#include "support/system_runtime_fixture.h"
#include "support/thread_start_failure.h"

namespace tidemark {
namespace {

using SystemRuntimeTest = SystemRuntimeFixture;

TEST_F(SystemRuntimeTest, TimersExpireInDeadlineOrderUnlessCancelled) {
  std::vector<int> events;
  const MonotonicTime start_time = runtime->get_monotonic_time();
  const auto distant = runtime->start_timer(Duration::max(), [&] { events.push_back(0); });
  const auto immediate = runtime->start_timer(0us, [&] { events.push_back(1); });
  std::unique_ptr<Timer> early = runtime->start_timer(10ms, [&] {
    early.reset();
    events.push_back(2);
  });
  const auto late = runtime->start_timer(30ms, [&] { events.push_back(3); });
  runtime->start_timer(0us, [&] { events.push_back(4); }).reset();
  runtime->start_timer(1ms, [&] { events.push_back(5); }).reset();
  ASSERT_TRUE(run_until([&] { return events.size() >= 3; }));
  EXPECT_THAT(events, testing::ElementsAre(1, 2, 3));
  EXPECT_GE(runtime->get_monotonic_time() - start_time, 30ms);
}

TEST_F(SystemRuntimeTest, JobsRunOnWorkersAndCompleteOnTheRuntimeThread) {
  constexpr int kJobCount = 20'000;
  const std::thread::id runtime_thread = std::this_thread::get_id();
  std::atomic<int> worker_count = 0;
  int completion_count = 0;
  for (int index = 0; index < kJobCount; ++index) {
    runtime->submit_job([&] { worker_count += std::this_thread::get_id() != runtime_thread; },
                        [&] { completion_count += std::this_thread::get_id() == runtime_thread; });
  }
  ASSERT_TRUE(run_until([&] { return completion_count == kJobCount; }));
  EXPECT_EQ(worker_count, kJobCount);
}

TEST_F(SystemRuntimeTest, PollingDeliversEventsAndEnds) {
  runtime->expect_event(ExpectedEvent::kGrant);
  EXPECT_EQ(run_task(run_job(*runtime, [] { return 7; })), 7);
  const auto count_sleeps = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
  };
  const auto initial_count = count_sleeps();
  runtime->expect_event(ExpectedEvent::kGrant);
  EXPECT_TRUE(run_until([&] { return count_sleeps() > initial_count; }));
}

TEST(ThreadPriorityTest, ForegroundThreadRaisesOnlyItsOwnDefaultPriority) {
  for (const int requested_value : {0, 19}) {
    bool is_permitted = false;
    std::thread([&] { is_permitted = setpriority(PRIO_PROCESS, 0, kForegroundNiceValue) == 0; }).join();
    std::thread([&] {
      setpriority(PRIO_PROCESS, 0, requested_value);
      const int initial_value = getpriority(PRIO_PROCESS, 0);
      const bool may_raise = initial_value == 0 && sched_getscheduler(0) == SCHED_OTHER &&
                             std::thread::hardware_concurrency() >= kMinimumForegroundCpuCount;
      configure_foreground_thread();
      EXPECT_EQ(getpriority(PRIO_PROCESS, 0), is_permitted && may_raise ? kForegroundNiceValue : initial_value);
      std::thread([&] { EXPECT_EQ(getpriority(PRIO_PROCESS, 0), initial_value); }).join();
    }).join();
  }
}

TEST(WorkerPoolTest, BlockedJobsDoNotStarveOthers) {
  constexpr int kBlockedJobCount = 8;
  std::latch released(1);
  std::latch finished(kBlockedJobCount);
  WorkerPool pool(/*concurrency=*/1, /*thread_limit=*/kBlockedJobCount + 1);
  for (int index = 0; index < kBlockedJobCount; ++index) {
    pool.submit_job([&] {
      const WorkerPool::BlockingRegion region;
      released.wait();
      finished.count_down();
    });
  }
  pool.submit_job([&] { released.count_down(); });
  finished.wait();
  EXPECT_TRUE(released.try_wait());
}

TEST(WorkerPoolTest, ExistingWorkersRunTheJobsWhenNoThreadCanStart) {
  std::latch first_job_started(1);
  std::latch second_job_submitted(1);
  std::latch second_job_finished(1);
  WorkerPool pool(2, 2);
  pool.submit_job([&] {
    first_job_started.count_down();
    second_job_submitted.wait();
  });
  first_job_started.wait();
  const ThreadStartFailure failure;
  EXPECT_NO_THROW(pool.submit_job([&] { second_job_finished.count_down(); }));
  second_job_submitted.count_down();
  second_job_finished.wait();
}

TEST_F(SystemRuntimeTest, HangupReloadsCredentialsAndKeepsThemAfterAFailure) {
  int reload_count = 0;
  runtime->handle_signals([&] { ++reload_count; });
  const TlsFiles files = issue_certificate("appliance", "node", 1h);
  raise(SIGHUP);
  ASSERT_TRUE(run_until([&] { return reload_count == 1; }));
  EXPECT_LE(runtime->get_credentials().get_expiry_time(), runtime->get_wall_time() + 1h);

  std::filesystem::remove(files.key_path);
  raise(SIGHUP);
  ASSERT_TRUE(run_until([&] { return reload_count == 2; }));
  EXPECT_EQ(get_value(runtime->get_credentials().get_identity()).name, "node");

  raise(SIGTERM);
  run_task(runtime->wait_for_termination_signal());
}

TEST_F(SystemRuntimeTest, MismatchedKeyIsReportedWithItsPath) {
  TlsFiles files = issue_certificate("admin", "first");
  files.key_path = issue_certificate("admin", "second").key_path;
  EXPECT_THAT(TlsCredentials::load(files).error().message, testing::HasSubstr(files.key_path));
}

}  // namespace
}  // namespace tidemark
