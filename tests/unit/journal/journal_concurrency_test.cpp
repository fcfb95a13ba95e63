// Reads, appends and maintenance on several threads.
#include <atomic>
#include <future>
#include <thread>

#include "io/execution/worker_pool.h"
#include "journal_harness.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

// In a worker, large reads are decoded by several threads.
TEST(JournalConcurrencyTest, MatchesModelWithParallelWork) {
  std::promise<Status> status;
  WorkerPool pool(4, 4);
  const auto run_model = [] -> Status {
    JournalHarness harness(11);
    RETURN_IF_ERROR(harness.open());
    for (int round = 0; round < 8; ++round) {
      harness.trim_point = harness.model.get_highest_gsn();
      RETURN_IF_ERROR(harness.append_batches(100));
      harness.pins.insert(harness.model.get_highest_gsn());
      RETURN_IF_ERROR(harness.finish_maintenance());
      RETURN_IF_ERROR(harness.check_journal(*harness.journal));
    }
    return {};
  };
  pool.submit_job([&] { status.set_value(run_model()); });
  const Status result = status.get_future().get();
  ASSERT_OK(result);
}

// Readers check pins and random points while one thread appends and another trims, re-encodes and scrubs.
TEST(JournalConcurrencyTest, ReadsAreExactOrRefusedWhileTrimming) {
  JournalHarness harness(7);
  ASSERT_OK(harness.open());
  StreamJournal& journal = *harness.journal;
  std::set<Gsn> pins;
  for (int index = 1; index <= 900; ++index) {
    if (index % 200 == 0) pins.insert(harness.model.get_highest_gsn());
    harness.model.generate_batch(index % 300 == 0 ? std::optional(*pins.rbegin()) : std::nullopt);
  }
  const std::vector<Point> labels = harness.model.list_labels();
  const auto count_appended_labels = [&] {
    return std::ranges::upper_bound(labels, from_proto(journal.get_summary().highest_gsn()), {}, &Point::gsn) -
           labels.begin();
  };
  std::atomic<bool> has_appended = false;
  std::atomic<uint64_t> exact_read_count = 0;
  const auto read_images = [&](uint64_t seed) {
    SeededRandom random(seed);
    while (!has_appended) {
      const int64_t index = count_appended_labels() - 1 - static_cast<int64_t>(random.draw_below(250));
      if (index < 0) continue;
      const Gsn at = std::min(labels[index].gsn, random.draw_boolean() ? random.draw_element(pins) : kMaximumGsn);
      const VolumeWindow& window = random.draw_element(kVolumeWindows);
      std::vector<uint8_t> image(window.extent.length);
      const Status status = journal.read(window.volume_id, at, window.extent.offset, image);
      if (has_error_code(status, ErrorCode::kTrimmed) && !pins.contains(at)) continue;
      EXPECT_TRUE(status && image == harness.model.compute_image(window, at)) << format_gsn(at);
      ++exact_read_count;
    }
  };
  const std::array<std::jthread, 3> threads{
      std::jthread(read_images, 1), std::jthread(read_images, 2), std::jthread([&] {
        while (!has_appended) {
          EXPECT_TRUE(journal.run_maintenance(labels[std::max<int64_t>(count_appended_labels() - 150, 0)].gsn, pins));
          EXPECT_TRUE(journal.scrub_next(kKibibyte));
        }
      })};
  for (const StreamModel::ModelBatch& batch : harness.model.get_batches()) {
    EXPECT_TRUE(journal.append({&batch.batch, 1}));
    const uint64_t previous_count = exact_read_count;
    while (exact_read_count == previous_count && count_appended_labels() > 0) std::this_thread::yield();
  }
  has_appended = true;
  EXPECT_EQ(journal.get_repair_request(), std::nullopt);
}

}  // namespace
}  // namespace tidemark
