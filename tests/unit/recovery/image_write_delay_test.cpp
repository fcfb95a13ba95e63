// A slow copy outside the in-sync set must not make the writes to a test image time out.
#include "recovery_site.h"

namespace tidemark {
namespace {

class ImageWriteDelayTest : public RecoverySiteTest {
 protected:
  static Task<Status> write_repeatedly(BlockDevice& device, uint64_t offset) {
    for (int write_count = 0; write_count < 20; ++write_count)
      CO_RETURN_IF_ERROR(co_await device.write(offset, make_block(1), false));
    co_return Status();
  }
};

TEST_F(ImageWriteDelayTest, SlowCatchUpFailsNoImageWrite) {
  write_blocks(kBlockCount);
  create_image("image0", get_last_gsn());
  const std::unique_ptr<BlockDevice> device = open_device("a", "image/image0/volume0");
  get_node("b").process->runtime.suspend();
  wait_for_members("a", {"a"});
  get_node("a").process->runtime.set_job_delays({.maximum_delay = 2ms});
  get_node("b").process->runtime.set_job_delays({.maximum_delay = 50ms});
  get_node("b").process->runtime.resume();
  std::vector<Task<Status>> writers;
  while (writers.size() < 3000)
    writers.push_back(write_repeatedly(*device, writers.size() % kBlockCount * kBlockBytes));
  for (const Status& status : run_task(wait_for_all(std::move(writers)))) ASSERT_TRUE(status);
  get_node("b").process->runtime.set_job_delays({});
  wait_for_members("a", {"a", "b"});
}

}  // namespace
}  // namespace tidemark
