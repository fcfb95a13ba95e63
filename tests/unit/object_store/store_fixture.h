// Tests of an ObjectStore on a real runtime, optionally with their own S3 server.
#pragma once

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>

#include "io/system/child_process.h"
#include "object_store/store_url.h"
#include "support/system_runtime_fixture.h"

namespace tidemark {

class StoreFixture : public SystemRuntimeFixture {
 protected:
  void TearDown() override {
    store.reset();
    if (server_pid != 0) {
      kill(server_pid, SIGKILL);
      waitpid(server_pid, nullptr, 0);
    }
    SystemRuntimeFixture::TearDown();
  }

  // Creates the buckets "plain" and "locked".
  void start_s3_server() {
    if (!is_existing_path(TIDEMARK_S3_SERVER)) GTEST_SKIP() << "scripts/install-s3-server has not installed a server";
    const std::string address = find_free_address();
    const FileDescriptor log(open((directory / "server.log").c_str(), O_WRONLY | O_CREAT, S_IRUSR));
    settings.endpoint = "http://" + address;
    server_pid = get_value(spawn_process(
        {TIDEMARK_S3_SERVER, "server", "--quiet", "--address", address, directory / "server"},
        {.output_descriptor = log.get(),
         .environment = {{"MINIO_ROOT_USER=" + settings.access_key_id,
                          "MINIO_ROOT_PASSWORD=" + settings.secret_access_key, "MINIO_UPDATE=off", "MINIO_BROWSER=off",
                          "MINIO_CALLHOME_ENABLE=off", "HOME=" + directory.native()}}}));
    ASSERT_TRUE(run_until([&] { return send_request({"GET", ""}) == 200; }));
    ASSERT_EQ(send_request({"PUT", "plain"}), 200);
    ASSERT_EQ(send_request({"PUT", "locked", {}, {"x-amz-bucket-object-lock-enabled: true"}}), 200);
  }

  // Returns the status, or 0.
  long send_request(const S3Request& request) const {
    return S3Client().send_request(settings, request).value_or(S3Response()).status;
  }

  void open_store(const std::string& url) {
    store = open_object_store(*runtime, DeviceJobQueue(*runtime), get_value(parse_store_url(url)),
                              [this] { return settings; });
  }

  Result<std::string> create_object(const std::string& key, const std::string& text,
                                    std::optional<WallTime> lock_end_time = {}) {
    const Buffer bytes = Buffer::copy_from(to_bytes(text));
    const size_t middle = bytes.size() / 2;
    return run_task(store->create_object(key, {bytes.get_slice(0, middle), bytes.get_suffix(middle)}, lock_end_time));
  }

  std::string read_text(const ObjectId& id, Extent range = {0, 1000}) {
    return std::string(to_text(get_value(run_task(store->read_object(id, range))).get_span()));
  }

  template <typename T>
  static void expect_error(const Result<T>& result, ErrorCode code, const std::string& message_part = "") {
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, code) << result.error().message;
    EXPECT_THAT(result.error().message, testing::HasSubstr(message_part));
  }

  S3Settings settings{
      .endpoint = "http://" + find_free_address(), .access_key_id = "test-key", .secret_access_key = "test:secret/+"};
  int server_pid = 0;
  std::unique_ptr<ObjectStore> store;
};

}  // namespace tidemark
