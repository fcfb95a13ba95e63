#include "splitter/volume_state/write_intents.h"

#include <gtest/gtest.h>

#include <random>

namespace tidemark::splitter {
namespace {

constexpr uint64_t kSizeBytes = 500 * 1024 * kMebibyte;
constexpr uint64_t kBudgetBytes = 2048 * kMebibyte;
constexpr uint64_t kWriteBytes = 8192;
constexpr Duration kStoreTime = 200us;

class WriteIntentsTest : public testing::Test {
 protected:
  WriteIntentsTest() {
    state.set_size_bytes(kSizeBytes);
    intents.reset(state);
    intents.unmark_all();
    store_state();
  }

  void store_state() {
    for (const ExtentSector& sector : intents.save(state)) sectors[sector.sequence % ExtentLog::kSectorCount] = sector;
    intents.confirm_save(now, now + kStoreTime);
    now += kStoreTime;
    ++store_count;
  }

  void write_page(uint64_t page_index, Duration pause) {
    const Extent extent{page_index % (kSizeBytes / kWriteBytes) * kWriteBytes, kWriteBytes};
    while (!intents.mark_write(extent)) store_state();
    unsynced.add(extent);
    now += pause;
  }

  void run_checkpoint(const std::function<void()>& write_meanwhile = [] {}) {
    const auto checkpoint = intents.begin_checkpoint(now);
    unsynced = {};
    write_meanwhile();
    store_state();
    if (checkpoint) intents.finish_checkpoint(*checkpoint);
    store_state();
  }

  // Returns the bytes that a start after a power loss would compare, which must include the unsynced writes.
  uint64_t count_recovered_bytes() const {
    std::vector<ExtentSector> stored_sectors;
    stored_sectors.reserve(sectors.size());
    for (const auto& [index, sector] : sectors) stored_sectors.push_back(sector);
    WriteIntents recovered(std::make_shared<IntentPolicy>());
    recovered.load(state, stored_sectors);
    ExtentSet unmarked = unsynced;
    unmarked.remove(recovered.get_marked_extents());
    EXPECT_TRUE(unmarked.is_empty());
    return recovered.get_marked_extents().get_total_bytes();
  }

  std::shared_ptr<IntentPolicy> policy = std::make_shared<IntentPolicy>(kBudgetBytes);
  WriteIntents intents{policy};
  pb::VolumeState state;
  std::map<uint64_t, ExtentSector> sectors;
  ExtentSet unsynced;
  MonotonicTime now;
  int store_count = 0;
  std::mt19937_64 random{1};
};

TEST_F(WriteIntentsTest, ModerateUniformWritesStayWithinTheBudget) {
  for (int round = 0; round < 40; ++round) {
    run_checkpoint([this] {
      for (int count = 0; count < 2500; ++count) write_page(random(), 4ms);
    });
    EXPECT_LE(count_recovered_bytes(), kBudgetBytes);
  }
  run_checkpoint();
  run_checkpoint();
  EXPECT_EQ(count_recovered_bytes(), 0);
  EXPECT_EQ(policy->available_chunk_bytes, kBudgetBytes);
}

TEST_F(WriteIntentsTest, UniformWritesAtFullRateStopWaitingUntilTheLoadEnds) {
  for (int round = 0; round < 3; ++round) {
    run_checkpoint();
    store_count = 0;
    for (int count = 0; count < 20000; ++count) write_page(random(), 100us);
    EXPECT_LE(store_count, round == 0 ? 1200 : 0);
  }
  EXPECT_EQ(count_recovered_bytes(), kSizeBytes);
  run_checkpoint();
  run_checkpoint();
  EXPECT_EQ(count_recovered_bytes(), 0);
}

TEST_F(WriteIntentsTest, SequentialWritesWaitOncePerChunkAndHotChunksOutlastCheckpoints) {
  constexpr int kChunkCount = 10;
  const auto write_chunks = [this] {
    store_count = 0;
    for (uint64_t index = 0; index < kChunkCount * WriteIntents::kChunkBytes / kWriteBytes; ++index) {
      write_page(index, 100us);
    }
    return store_count;
  };
  EXPECT_EQ(write_chunks(), kChunkCount);
  run_checkpoint();
  EXPECT_EQ(write_chunks(), 0);
  EXPECT_EQ(count_recovered_bytes(), kChunkCount * WriteIntents::kChunkBytes);
}

TEST_F(WriteIntentsTest, FullLogFallsBackToTheBitmap) {
  for (uint64_t count = 0; count < ExtentLog::kSectorCount * ExtentSector::kEntryCount + 1000; ++count) {
    write_page(random(), 4ms);
  }
  EXPECT_GT(count_recovered_bytes(), kSizeBytes / 2);
}

}  // namespace
}  // namespace tidemark::splitter
