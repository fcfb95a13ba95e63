// An overloaded site keeps its copies in the in-sync set.
#include "recovery/replication/overload_monitor.h"
#include "recovery_site.h"

namespace tidemark {
namespace {

class OverloadTest : public RecoverySiteTest {
 protected:
  SimulatedRuntime& get_runtime(const std::string& name) { return get_node(name).process->runtime; }

  // A write of one block then takes over 200 ms.
  void saturate_disk(const std::string& name) {
    get_runtime(name).set_job_delays({.disk_bytes_per_second = 5 * kBlockBytes});
  }

  bool is_site_overloaded() { return get_node("c").process->context.membership.is_site_overloaded(); }
};

TEST_F(OverloadTest, TwoSaturatedDisksOverloadTheSite) {
  saturate_disk("a");
  saturate_disk("b");
  write_blocks(20);
  EXPECT_TRUE(is_site_overloaded());
  EXPECT_EQ(get_copy_set().in_sync_size(), 2);
}

TEST_F(OverloadTest, OneSaturatedDiskDoesNotOverloadTheSite) {
  saturate_disk("b");
  write_blocks(20);
  EXPECT_FALSE(is_site_overloaded());
}

TEST_F(OverloadTest, ApplianceWithALateTimerCountsNoPeerAsSlow) {
  Process& process = *get_node("c").process;
  const OverloadMonitor monitor(process.runtime, process.context.membership);
  world_.scheduler.run_for(1s);
  EXPECT_TRUE(monitor.may_count_peer_as_slow());

  process.runtime.get_process()->event_duration = 10ms;
  EXPECT_TRUE(world_.scheduler.run_until([&] { return !monitor.may_count_peer_as_slow(); }, 1s));
  EXPECT_FALSE(monitor.is_site_overloaded());

  process.runtime.get_process()->event_duration = 0ms;
  EXPECT_TRUE(world_.scheduler.run_until([&] { return monitor.may_count_peer_as_slow(); }, 1s));
}

}  // namespace
}  // namespace tidemark
