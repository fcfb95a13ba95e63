// The errors and the versions of a real S3 server.
#include "store_fixture.h"

namespace tidemark {
namespace {

class S3StoreTest : public StoreFixture {
 protected:
  void SetUp() override {
    StoreFixture::SetUp();
    start_s3_server();
    open_store("s3://locked/prefix");
  }
};

TEST_F(S3StoreTest, ErrorsNameTheirCause) {
  open_store("s3://plain");
  expect_error(run_task(store->check_object_lock()), ErrorCode::kFailedPrecondition, "object lock");
  open_store("s3://missing");
  expect_error(run_task(list_all_objects(*store, "a")), ErrorCode::kIoError, "NoSuchBucket");
  open_store("s3://plain");
  settings.secret_access_key = "wrong-secret";
  expect_error(create_object("a/key", "text"), ErrorCode::kPermissionDenied, "SignatureDoesNotMatch");
  settings.access_key_id = "wrong-key";
  expect_error(run_task(store->read_object({"a/key", kNullVersion}, {0, 1})), ErrorCode::kPermissionDenied,
               "InvalidAccessKeyId");
  settings.access_key_id = "";
  expect_error(create_object("a/key", "text"), ErrorCode::kPermissionDenied, "AWS_ACCESS_KEY_ID");
}

TEST_F(S3StoreTest, NewerVersionAndDeleteMarkerHideNothing) {
  const ObjectId id{"a/key", get_value(create_object("a/key", "original", runtime->get_wall_time() + 1h))};
  ASSERT_EQ(send_request({"PUT", "locked/prefix/a/key", {}, {}, {Buffer::allocate_zeros(5)}}), 200);
  ASSERT_EQ(send_request({"DELETE", "locked/prefix/a/key"}), 204);
  EXPECT_EQ(read_text(id), "original");
  const ObjectListing listing = get_value(run_task(list_all_objects(*store, "a")));
  ASSERT_EQ(listing.objects.size(), 2);
  EXPECT_EQ(listing.objects.back().id, id);
}

TEST_F(S3StoreTest, HungUploadTimesOutAndIsRepeatedWithNewSettings) {
  std::atomic<int> attempt_count = 0;
  kill(server_pid, SIGSTOP);
  store = open_object_store(*runtime, DeviceJobQueue(*runtime), {"locked", ""}, [&] {
    S3Settings attempt_settings = settings;
    if (++attempt_count == 1) {
      attempt_settings.stall_timeout = 1s;
    } else {
      kill(server_pid, SIGCONT);
    }
    return attempt_settings;
  });
  const std::string version = get_value(create_object("a/key", "text"));
  EXPECT_GT(attempt_count, 1);
  EXPECT_EQ(read_text({"a/key", version}), "text");
}

}  // namespace
}  // namespace tidemark
