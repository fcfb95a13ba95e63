#include "coordinator/retention/log_budget.h"

#include <gtest/gtest.h>

#include <array>

#include "support/seeded_random.h"

namespace tidemark::coordinator {
namespace {

constexpr uint64_t kSizeBytes = 1'000'000;
constexpr uint64_t kBatchBytes = 10'000;
constexpr size_t kStreamCount = 5;

class LogBudgetTest : public testing::Test {
 protected:
  LogBudgetTest() {
    for (StreamId stream_id = 0; stream_id < kStreamCount; ++stream_id) spec.add_streams()->set_id(stream_id);
    set_size(kSizeBytes);
    for (StreamId stream_id = 0; stream_id < kStreamCount; ++stream_id) poll(stream_id);
  }

  void set_size(uint64_t size_bytes) {
    spec.mutable_settings()->set_journal_size_bytes(size_bytes);
    budget.configure(spec);
  }

  void poll(StreamId stream_id) {
    budget.record_demand(stream_id, demands.at(stream_id), now);
    demands.at(stream_id).set_limit_bytes(budget.issue_limit(stream_id));
  }

  bool try_append(StreamId stream_id) {
    pb::LogDemand& demand = demands.at(stream_id);
    const bool has_room = demand.limit_bytes() == 0 || demand.occupied_bytes() + kBatchBytes <= demand.limit_bytes();
    demand.set_waiting_bytes(has_room ? 0 : kBatchBytes);
    if (has_room) demand.set_occupied_bytes(demand.occupied_bytes() + kBatchBytes);
    return has_room;
  }

  // Polls every stream, while the first one appends as much as it may.
  void fill_first_stream() {
    for (int round = 0; round < 1000; ++round) {
      try_append(0);
      for (StreamId stream_id = 0; stream_id < kStreamCount; ++stream_id) poll(stream_id);
    }
  }

  uint64_t sum_occupied_bytes() const {
    uint64_t total_bytes = 0;
    for (const pb::LogDemand& demand : demands) total_bytes += demand.occupied_bytes();
    return total_bytes;
  }

  pb::GroupSpec spec;
  LogBudget budget;
  std::array<pb::LogDemand, kStreamCount> demands;
  MonotonicTime now;
};

TEST_F(LogBudgetTest, LogsStayWithinTheBudgetInAnyOrderOfEvents) {
  SeededRandom random(1);
  std::array<uint64_t, kStreamCount> append_counts{};
  for (int step = 0; step < 200'000; ++step) {
    const StreamId stream_id = random.draw_below(kStreamCount);
    const StreamId busiest_id = step / 5000 % kStreamCount;
    const StreamId writer_id = random.draw_boolean(0.8) ? busiest_id : stream_id;
    append_counts.at(writer_id) += try_append(writer_id) ? 1 : 0;
    if (random.draw_boolean(0.1)) poll(stream_id);
    if (sum_occupied_bytes() > kSizeBytes && random.draw_boolean(0.02)) {
      demands.at(stream_id).set_occupied_bytes(demands.at(stream_id).occupied_bytes() / 2);
    }
    ASSERT_LE(sum_occupied_bytes(), kSizeBytes * 6 / 5) << "step=" << step;
  }
  for (const uint64_t append_count : append_counts) EXPECT_GT(append_count, 2000);
}

TEST_F(LogBudgetTest, OneStreamCanExceedTheJournalSizeSoThatTrimmingStarts) {
  fill_first_stream();
  EXPECT_GT(sum_occupied_bytes(), kSizeBytes * 9 / 8);
  EXPECT_FALSE(try_append(0));
}

TEST_F(LogBudgetTest, AppendsWaitForSlowTrimmingButNotForStoppedTrimming) {
  demands[1].set_is_trimming(true);
  fill_first_stream();
  now += 1min;
  poll(0);
  EXPECT_FALSE(try_append(0));

  budget.forget_demand(1);
  poll(0);
  EXPECT_FALSE(try_append(0));
  now += 3s;
  poll(0);
  for (int count = 0; count < 500; ++count) EXPECT_TRUE(try_append(0));
  poll(0);

  // The limits return with trimming, and appends do not wait for the backlog.
  const uint64_t occupied_bytes = sum_occupied_bytes();
  fill_first_stream();
  EXPECT_GT(sum_occupied_bytes(), occupied_bytes);
  EXPECT_LE(sum_occupied_bytes(), occupied_bytes + kSizeBytes / 4);
}

TEST_F(LogBudgetTest, StalledCommitDoesNotCountAsStoppedTrimming) {
  fill_first_stream();
  demands[0].set_has_stalled_commit(true);
  now += 10s;
  poll(0);
  EXPECT_FALSE(try_append(0));
  demands[0].set_has_stalled_commit(false);
  poll(0);
  EXPECT_FALSE(try_append(0));
}

TEST_F(LogBudgetTest, LoweredSizeTakesEffectAsTheLogShrinks) {
  fill_first_stream();
  set_size(kSizeBytes / 4);
  poll(0);
  EXPECT_TRUE(try_append(0));

  demands[0].set_occupied_bytes(kSizeBytes / 8);
  poll(0);
  fill_first_stream();
  EXPECT_LE(sum_occupied_bytes(), kSizeBytes / 4 * 6 / 5);
}

TEST_F(LogBudgetTest, ANewCoordinatorLeavesRoomForTheStreamsThatHaveNotReported) {
  budget = {};
  set_size(kSizeBytes);
  for (pb::LogDemand& demand : demands) {
    demand.set_occupied_bytes(kSizeBytes / kStreamCount);
    demand.set_limit_bytes(kSizeBytes * 6 / 5 / kStreamCount);
  }
  for (int round = 0; round < 1000; ++round) {
    poll(0);
    try_append(0);
  }
  EXPECT_GT(sum_occupied_bytes(), kSizeBytes);
  for (StreamId stream_id = 1; stream_id < kStreamCount; ++stream_id) {
    while (try_append(stream_id)) continue;
  }
  EXPECT_EQ(sum_occupied_bytes(), kSizeBytes * 6 / 5);
}

}  // namespace
}  // namespace tidemark::coordinator
