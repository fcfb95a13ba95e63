// What every ObjectStore must do, including the simulated one.
#include "store_fixture.h"
#include "support/simulated_object_store.h"

namespace tidemark {
namespace {

class ObjectStoreTest : public StoreFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    StoreFixture::SetUp();
    if (GetParam() == "simulated") {
      store = connect_to_bucket(*runtime, bucket_);
    } else if (GetParam() == "directory") {
      open_store("file://" + directory.native());
    } else {
      start_s3_server();
      open_store("s3://" + GetParam() + "/a b+c=d:é&/%41");
    }
  }

 private:
  SimulatedBucket bucket_;
};

using LockingStoreTest = ObjectStoreTest;

TEST_P(ObjectStoreTest, ReadsRangesUpToTheEndOfTheObject) {
  const ObjectId id{"a/b/c", get_value(create_object("a/b/c", "0123456789"))};
  EXPECT_EQ(read_text(id), "0123456789");
  EXPECT_EQ(read_text(id, {2, 3}), "234");
  EXPECT_EQ(read_text(id, {8, 5}), "89");
  EXPECT_EQ(read_text(id, {20, 5}), "");
  EXPECT_EQ(get_value(run_task(find_version(*store, id.key))), id.version);
}

TEST_P(ObjectStoreTest, StoresLargeObjects) {
  std::string text(20 * kMebibyte + 1, 0);
  for (size_t index = 0; index < text.size(); ++index) text[index] = static_cast<char>(index % 251);
  EXPECT_TRUE(read_text({"a/large", get_value(create_object("a/large", text))}, {0, text.size()}) == text);
}

TEST_P(ObjectStoreTest, OneOfConcurrentCreationsSucceeds) {
  std::vector<Task<Result<std::string>>> tasks;
  while (tasks.size() < 8) {
    tasks.push_back(store->create_object("a/key", {Buffer::copy_from(to_bytes(std::to_string(tasks.size())))}, {}));
  }
  const auto results = run_task(wait_for_all(std::move(tasks)));
  const auto has_lost = [](const auto& result) { return has_error_code(result, ErrorCode::kAlreadyExists); };
  ASSERT_EQ(std::ranges::count_if(results, has_lost), 7);
  const auto winner = std::ranges::find_if_not(results, has_lost);
  EXPECT_EQ(read_text({"a/key", get_value(*winner)}), std::to_string(winner - results.begin()));
}

TEST_P(ObjectStoreTest, ListsEveryPageOfOneDirectory) {
  std::vector<std::string> expected_keys;
  std::vector<Task<Result<std::string>>> tasks;
  while (tasks.size() < ObjectStore::kMaximumPageSize + 10) {
    expected_keys.push_back(fmt::format("a/{:04}", tasks.size()));
    tasks.push_back(store->create_object(expected_keys.back(), {Buffer::allocate_zeros(3)}, {}));
  }
  for (const auto& result : run_task(wait_for_all(std::move(tasks)))) get_value(result);
  for (const char* key : {"a/x/1", "a/x/2", "a/y/z/1", "ab/1"}) get_value(create_object(key, "other"));

  const ObjectListing listing = get_value(run_task(list_all_objects(*store, "a")));
  std::vector<std::string> keys;
  for (const ListedObject& object : listing.objects) {
    keys.push_back(object.id.key);
    EXPECT_EQ(object.size_bytes, 3);
    EXPECT_LT(std::chrono::abs(runtime->get_wall_time() - object.creation_time), 30min);
  }
  EXPECT_EQ(keys, expected_keys);
  EXPECT_THAT(listing.subdirectories, testing::ElementsAre("a/x", "a/y"));
  EXPECT_THAT(get_value(run_task(list_all_objects(*store, "missing"))).objects, testing::IsEmpty());
}

TEST_P(ObjectStoreTest, DeletionCanBeRepeated) {
  const ObjectId id{"a/key", get_value(create_object("a/key", "text"))};
  get_value(run_task(store->delete_object(id)));
  get_value(run_task(store->delete_object(id)));
  expect_error(run_task(store->read_object(id, {0, 1})), ErrorCode::kNotFound);
  expect_error(run_task(find_version(*store, id.key)), ErrorCode::kNotFound);
  EXPECT_THAT(get_value(run_task(list_all_objects(*store, "a"))).objects, testing::IsEmpty());
}

TEST_P(LockingStoreTest, LockedObjectsCannotBeDeleted) {
  get_value(run_task(store->check_object_lock()));
  const WallTime now = runtime->get_wall_time();
  const ObjectId first{"a/1", get_value(create_object("a/1", "first", now + 2h))};
  const ObjectId second{"a/2", get_value(create_object("a/2", "second"))};
  for (const ObjectId& id : {first, second}) {
    get_value(run_task(store->extend_lock(id, now + 1h)));
    expect_error(run_task(store->delete_object(id)), ErrorCode::kPermissionDenied);
    get_value(run_task(store->extend_lock(id, now + 3h)));
  }
  EXPECT_EQ(read_text(first) + read_text(second), "firstsecond");
}

std::string format_test_name(const testing::TestParamInfo<std::string>& parameter) { return parameter.param; }

INSTANTIATE_TEST_SUITE_P(Stores, ObjectStoreTest, testing::Values("simulated", "directory", "plain", "locked"),
                         format_test_name);
INSTANTIATE_TEST_SUITE_P(Stores, LockingStoreTest, testing::Values("simulated", "locked"), format_test_name);

using DirectoryStoreTest = StoreFixture;

TEST_F(DirectoryStoreTest, MissingRootIsNeitherCreatedNorEmpty) {
  open_store("file://" + (directory / "unmounted").native());
  expect_error(create_object("a/key", "text"), ErrorCode::kIoError, "unmounted");
  expect_error(run_task(list_all_objects(*store, "a")), ErrorCode::kIoError, "unmounted");
  expect_error(run_task(store->check_object_lock()), ErrorCode::kFailedPrecondition);
  EXPECT_FALSE(is_existing_path(directory / "unmounted"));
}

TEST_F(DirectoryStoreTest, EmptyMountPointIsNotTakenForTheStore) {
  const Path root = directory / "mount";
  get_value(create_private_directory(root));
  open_store("file://" + root.native());
  get_value(create_object("a/1", "text"));
  open_store("file://" + root.native());
  EXPECT_EQ(read_text({"a/1", kNullVersion}), "text");

  std::filesystem::rename(root, directory / "unmounted");
  get_value(create_private_directory(root));
  expect_error(create_object("a/2", "text"), ErrorCode::kIoError, "not mounted");
  expect_error(run_task(list_all_objects(*store, "a")), ErrorCode::kIoError, "not mounted");
  ASSERT_TRUE(std::filesystem::is_empty(root));

  std::filesystem::rename(directory / "unmounted", root);
  EXPECT_TRUE(create_object("a/2", "text"));
}

using S3LockTest = StoreFixture;

TEST_F(S3LockTest, LockThatHasEndedByTheClockOfTheStoreIsOmitted) {
  start_s3_server();
  open_store("s3://locked");
  const WallTime end_time = runtime->get_wall_time() - 5min;
  const ObjectId id{"a/1", get_value(create_object("a/1", "text", end_time))};
  get_value(run_task(store->extend_lock(id, end_time)));
  EXPECT_EQ(read_text(id), "text");
}

TEST(AmazonEndpointTest, HasTheDomainOfItsPartition) {
  EXPECT_EQ(get_amazon_endpoint("us-gov-west-1"), "https://s3.us-gov-west-1.amazonaws.com");
  EXPECT_EQ(get_amazon_endpoint("cn-north-1"), "https://s3.cn-north-1.amazonaws.com.cn");
  EXPECT_EQ(get_amazon_endpoint("eusc-de-east-1"), "https://s3.eusc-de-east-1.amazonaws.eu");
}

TEST(StoreUrlTest, NormalizesEquivalentForms) {
  for (const auto& [text, expected] : {std::pair{"s3://bucket", "s3://bucket"},
                                       {"S3://bucket/", "s3://bucket"},
                                       {"s3://bucket//a/./b c/", "s3://bucket/a/b c"},
                                       {"file:////srv//archive/", "file:///srv/archive"}}) {
    EXPECT_EQ(format_store_url(get_value(parse_store_url(text))), expected);
  }
}

TEST(StoreUrlTest, RejectsOtherText) {
  for (const char* text : {"", "/srv/archive", "file://srv/archive", "file:///", "s3://", "s3:///a", "s3://a?b/c",
                           "s3://bucket/../other", "https://bucket/a", "s3://bucket/a\nb"}) {
    EXPECT_TRUE(has_error_code(parse_store_url(text), ErrorCode::kInvalidArgument)) << text;
  }
}

}  // namespace
}  // namespace tidemark
