#include <gtest/gtest.h>

#include <deque>

#include "splitter/shipping/credit_window.h"

namespace tidemark::splitter {
namespace {

constexpr uint64_t kBatchBytes = 128 * kKibibyte;

// Streams that share one first-in, first-out link to one primary.
class CreditTest : public testing::Test {
 protected:
  struct Stream {
    uint64_t group_id = 0;
    double offered_bytes_per_second = 1e12;
    double unsent_bytes = 0;
    uint64_t committed_bytes = 0;
    CreditWindow window;
  };
  struct InFlightBatch {
    size_t stream_index = 0;
    CreditWindow::SentBatch sent;
    pb::CreditDemand demand;
    MonotonicTime commit_time;
  };

  // Resets the streams' committed_bytes first.
  void run_for(Duration duration) {
    for (Stream& stream : streams) stream.committed_bytes = 0;
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 1ms) {
      for (; !batches.empty() && batches.front().commit_time <= now; batches.pop_front()) commit_batch(batches.front());
      for (size_t index = 0; index < streams.size(); ++index) send_batches(index);
    }
  }

  void commit_batch(const InFlightBatch& batch) {
    Stream& stream = streams[batch.stream_index];
    stream.committed_bytes += kBatchBytes;
    stream.window.record_commit(batch.sent, now);
    stream.window.set_credit_bytes(pool.grant_credit(stream.group_id, batch.stream_index, batch.demand, now));
  }

  void send_batches(size_t stream_index) {
    Stream& stream = streams[stream_index];
    stream.unsent_bytes += stream.offered_bytes_per_second / 1000;
    for (; stream.unsent_bytes >= kBatchBytes && stream.window.has_credit(); stream.unsent_bytes -= kBatchBytes) {
      link_idle_time = std::max(link_idle_time, now) + Duration(1s) * kBatchBytes / link_bytes_per_second;
      batches.push_back({stream_index, stream.window.record_send(kBatchBytes, now),
                         stream.window.get_demand(round_trip), link_idle_time + round_trip});
    }
  }

  uint64_t link_bytes_per_second = 100'000'000;
  Duration round_trip = 40ms;
  CreditPool pool{kGibibyte};
  std::vector<Stream> streams{1};
  std::deque<InFlightBatch> batches;
  MonotonicTime now;
  MonotonicTime link_idle_time;
};

TEST_F(CreditTest, FillsFastLinkWithinEightRoundTrips) {
  link_bytes_per_second = 1'000'000'000;
  run_for(8 * round_trip);
  run_for(1s);
  EXPECT_GT(streams[0].committed_bytes, 990'000'000);
}

TEST_F(CreditTest, FillsLinkWhoseRoundTripExceedsTheUsualTargetLatency) {
  round_trip = 800ms;
  run_for(15s);
  run_for(10s);
  EXPECT_GT(streams[0].committed_bytes, 990'000'000);
}

TEST_F(CreditTest, BoundsQueueAfterLinkSlowsDown) {
  run_for(5s);
  EXPECT_LT(streams[0].window.get_commit_latency(), 650ms);
  link_bytes_per_second = 1'000'000;
  run_for(300s);
  EXPECT_LT(streams[0].window.get_commit_latency(), 2s);
}

TEST_F(CreditTest, UsesWholeLinkAfterStall) {
  run_for(5s);
  link_idle_time += 3s;
  run_for(4s);
  run_for(2s);
  EXPECT_GT(streams[0].committed_bytes, 198'000'000);
}

TEST_F(CreditTest, LateGroupOfOneStreamGetsAboutAsMuchAsGroupOfTen) {
  streams.resize(10);
  run_for(5s);
  streams.push_back({.group_id = 1});
  run_for(40s);
  run_for(10s);
  EXPECT_NEAR(static_cast<double>(streams[10].committed_bytes), 500e6, 50e6);
  for (const Stream& stream : streams) EXPECT_GT(stream.committed_bytes, 35'000'000);
}

TEST_F(CreditTest, LightStreamKeepsItsRateBesideSaturatingOne) {
  run_for(5s);
  streams.push_back({.group_id = 1, .offered_bytes_per_second = 5e6});
  run_for(5s);
  EXPECT_LT(streams[1].unsent_bytes, kBatchBytes);
}

TEST_F(CreditTest, SlowGroupGetsNoExtraHeadroomBesideFastGroup) {
  pb::CreditDemand slow_demand;
  slow_demand.set_bytes(500'000);
  slow_demand.set_is_congested(true);
  const uint64_t expected_credit_bytes = pool.grant_credit(0, 0, slow_demand, now);
  pb::CreditDemand fast_demand;
  fast_demand.set_bytes(200'000'000);
  pool.grant_credit(1, 1, fast_demand, now);
  EXPECT_EQ(pool.grant_credit(0, 0, slow_demand, now), expected_credit_bytes);
}

TEST_F(CreditTest, CreditsFitTheAppliancesMemory) {
  pool = CreditPool(16 * kMebibyte);
  streams.resize(8);
  run_for(10s);
  EXPECT_LE(batches.size() * kBatchBytes, 16 * kMebibyte + streams.size() * kBatchBytes);
}

TEST_F(CreditTest, DemandOfSilentStreamExpires) {
  pool = CreditPool(16 * kMebibyte);
  streams.resize(2);
  run_for(5s);
  streams[1].offered_bytes_per_second = streams[1].unsent_bytes = 0;
  run_for(12s);
  EXPECT_EQ(streams[0].window.get_credit_bytes(), 16 * kMebibyte);
}

TEST_F(CreditTest, IdleStreamKeepsInitialCreditUnlessItsPathIsCongested) {
  pb::CreditDemand demand;
  EXPECT_EQ(pool.grant_credit(0, 0, demand, now), kInitialCreditBytes);
  demand.set_is_congested(true);
  EXPECT_EQ(pool.grant_credit(0, 0, demand, now), kMinimumCreditBytes);
}

}  // namespace
}  // namespace tidemark::splitter
