#include "object_store/retrying_store.h"

#include <gtest/gtest.h>

#include "support/simulated_object_store.h"
#include "support/simulated_runtime.h"

namespace tidemark {
namespace {

class RetryingStoreTest : public testing::Test {
 protected:
  Result<std::string> create_object(const std::string& key, std::string_view text) {
    return world.scheduler.run_until_complete(store->create_object(key, {Buffer::copy_from(to_bytes(text))}, {}));
  }

  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime runtime{world, disk};
  SimulatedBucket bucket;
  std::unique_ptr<ObjectStore> store = make_retrying_store(runtime, connect_to_bucket(runtime, bucket));
};

TEST_F(RetryingStoreTest, RepeatedCreationSucceedsOnlyForItsOwnContent) {
  bucket.faults.reply_loss_probability = 0.2;
  for (int index = 0; index < 100; ++index) {
    const std::string key = std::to_string(index);
    EXPECT_TRUE(create_object(key, "text 1"));
    EXPECT_TRUE(has_error_code(create_object(key, "text 2"), ErrorCode::kAlreadyExists));
    EXPECT_TRUE(has_error_code(create_object(key, "text"), ErrorCode::kAlreadyExists));
  }
  EXPECT_EQ(bucket.versions.size(), 100);
}

TEST_F(RetryingStoreTest, UnavailableStoreGetsFewRequests) {
  bucket.faults.request_loss_probability = 1;
  EXPECT_TRUE(has_error_code(create_object("key", "text"), ErrorCode::kUnavailable));
  EXPECT_GE(bucket.request_count, 5);
  EXPECT_LE(bucket.request_count, 10);
}

}  // namespace
}  // namespace tidemark
