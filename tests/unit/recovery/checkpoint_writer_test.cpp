#include "recovery/witness/checkpoint_writer.h"

#include <list>

#include "recovery_site.h"

namespace tidemark {
namespace {

using CheckpointWriterTest = RecoverySiteTest;

Task<> write_continuously(CheckpointWriter& writer, std::string key) {
  while (true) {
    std::ignore =
        co_await writer.write_checkpoint([&key](Transaction& transaction) { transaction.writes.push_back({key, ""}); });
  }
}

TEST_F(CheckpointWriterTest, AppliancesShareOneBoundedRate) {
  std::list<CheckpointWriter> writers;
  TaskScope tasks;
  for (const std::string name : {"a", "b", "c"}) {
    tasks.spawn(write_continuously(writers.emplace_back(get_node(name).process->context), "test/" + name));
    const int64_t first_revision = etcd_.read_prefix("test/").revision;
    world_.scheduler.run_for(2s);
    EXPECT_THAT((etcd_.read_prefix("test/").revision - first_revision) / 2,
                testing::AllOf(testing::Gt(150), testing::Lt(250)))
        << name;
  }
}

TEST_F(CheckpointWriterTest, IsLateForEveryStreamUntilEtcdReturns) {
  CheckpointWriter writer(get_node("a").process->context);
  TaskScope tasks;
  tasks.spawn(write_continuously(writer, "test/a"));
  world_.scheduler.run_for(2s);
  EXPECT_FALSE(writer.is_late());
  etcd_.set_quorum(false);
  for (int count = 0; count < 10; ++count) {
    world_.scheduler.run_for(kCheckpointTimeout + 100ms);
    EXPECT_TRUE(writer.is_late());
  }
  etcd_.set_quorum(true);
  world_.scheduler.run_for(10s);
  EXPECT_FALSE(writer.is_late());
}

}  // namespace
}  // namespace tidemark
