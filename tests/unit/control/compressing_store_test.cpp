#include "control/store/compressing_store.h"

#include <gtest/gtest.h>

#include "support/simulated_etcd.h"
#include "support/simulated_runtime.h"

namespace tidemark {
namespace {

TEST(CompressingStoreTest, ReadsAndWatchesAValueAboveTheRequestLimit) {
  SimulatedWorld world;
  SimulatedEtcd etcd(world, "recovery");
  MemoryFileSystem disk;
  SimulatedRuntime runtime(world, disk, {.name = "a", .site = "recovery"});
  const std::unique_ptr<ControlStore> client = etcd.create_client(runtime);
  CompressingStore store(*client);
  const std::string value(size_t{4} << 20, 'x');
  const int64_t revision = world.scheduler.run_until_complete(store.commit({.writes = {{"large", value}}})).value();
  EXPECT_TRUE(world.scheduler.run_until_complete(store.read_prefix("large")).value().entries.at(0).value == value);
  EXPECT_TRUE(world.scheduler.run_until_complete(store.wait_for_changes(revision - 1)).value().entries.at(0).value ==
              value);
}

TEST(CompressingStoreTest, StoresASmallValueUnchanged) { EXPECT_EQ(encode_store_value("small"), "small"); }

TEST(CompressingStoreTest, DecodesALargeValueOfAnEarlierRelease) {
  const std::string value(size_t{1} << 20, 'x');
  EXPECT_TRUE(decode_store_value(value).value() == value);
}

TEST(CompressingStoreTest, PreservesAValueThatLooksCompressed) {
  const std::string value = encode_store_value(std::string(size_t{1} << 20, 'x'));
  EXPECT_EQ(decode_store_value(encode_store_value(value)).value(), value);
}

TEST(CompressingStoreTest, RejectsATruncatedValue) {
  std::string stored_value = encode_store_value(std::string(size_t{1} << 20, 'x'));
  stored_value.pop_back();
  EXPECT_TRUE(has_error_code(decode_store_value(stored_value), ErrorCode::kCorruption));
}

}  // namespace
}  // namespace tidemark
