// A slow copy outside the in-sync set must not make the writes to a test image time out.
#include "recovery_site.h"

namespace tidemark {
namespace {

using ImageWriteDelayTest = RecoverySiteTest;

TEST_F(ImageWriteDelayTest, SlowCatchUpFailsNoImageWrite) {
  write_blocks(kBlockCount);
  create_image("image0", get_last_gsn());
  const std::unique_ptr<BlockDevice> device = open_device("a", "image/image0/volume0");
  get_node("b").process->runtime.suspend();
  wait_for_members("a", {"a"});
  ASSERT_TRUE(run_task(device->write(0, make_block(1), false)));
  get_node("b").process->runtime.set_job_delays({.maximum_delay = 1s});
  get_node("b").process->runtime.resume();
  std::vector<Task<Status>> writes;
  while (writes.size() < 1000) {
    writes.push_back(device->write(writes.size() % kBlockCount * kBlockBytes, make_block(2), false));
  }
  world_.scheduler.run_for(1s);
  for (const Status& status : run_task(wait_for_all(std::move(writes)))) ASSERT_TRUE(status);
  get_node("b").process->runtime.set_job_delays({});
  wait_for_members("a", {"a", "b"});
}

}  // namespace
}  // namespace tidemark
