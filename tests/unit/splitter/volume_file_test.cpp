#include "splitter/write_path/volume_file.h"

#include <gmock/gmock.h>

#include "support/simulated_runtime.h"

namespace tidemark::splitter {
namespace {

class VolumeFileTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(world.scheduler.run_until_complete(file.open(OpenMode::kCreateIfMissing))); }

  static LocalWrite make_write(uint8_t value) {
    LocalWrite write{.extent = {0, 512}, .data = Buffer::allocate(512)};
    std::ranges::fill(write.data.get_span(), value);
    return write;
  }

  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime runtime{world, disk};
  VolumeFile file{runtime, "/volume"};
};

TEST_F(VolumeFileTest, OverlappingSmallWritesFinishInOrderWithoutWaiting) {
  std::vector<uint8_t> finished_values;
  for (const uint8_t value : {1, 2, 3}) {
    ASSERT_FALSE(file.must_delay_write(make_write(value)));
    file.start_write(make_write(value), [&](const LocalWrite& write, const Status& status) {
      EXPECT_TRUE(status);
      finished_values.push_back(*write.data.data());
    });
  }
  EXPECT_TRUE(file.must_delay_write({.extent = {0, 512}}));
  const Result<Buffer> data = world.scheduler.run_until_complete(file.read({0, 512}));
  ASSERT_TRUE(data);
  EXPECT_EQ(*data->data(), 3);
  EXPECT_THAT(finished_values, testing::ElementsAre(1, 2, 3));
}

TEST_F(VolumeFileTest, BlockedWritesMoveToJobsForAWhile) {
  // Only the writes in jobs delay an overlapping small write.
  const auto write_uses_job = [this] {
    Task<Status> write = file.write(make_write(1));
    const bool uses_job = file.must_delay_write(make_write(2));
    EXPECT_TRUE(world.scheduler.run_until_complete(std::move(write)));
    return uses_job;
  };
  for (int index = 0; index < 100; ++index) ASSERT_FALSE(write_uses_job());

  runtime.set_job_delays({.stall_probability = 1, .maximum_stall = 10ms});
  int inline_count = 0;
  while (inline_count < 10 && !write_uses_job()) ++inline_count;
  EXPECT_LT(inline_count, 10);

  runtime.set_job_delays({});
  world.scheduler.run_until_complete(sleep_for(runtime, 1s));
  EXPECT_FALSE(write_uses_job());
}

}  // namespace
}  // namespace tidemark::splitter
