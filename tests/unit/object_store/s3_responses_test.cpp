// The responses that a real S3 server rarely gives.
#include <thread>

#include "store_fixture.h"

namespace tidemark {
namespace {

struct ScriptedResponse {
  int status = 200;
  std::string s3_code;
};

class S3ResponsesTest : public StoreFixture {
 protected:
  // Uploads an object to a loopback server that gives each request the next of `responses`. A read gets kContent.
  Result<std::string> upload_object(std::vector<ScriptedResponse> responses) {
    const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    TIDEMARK_CHECK(bind(listener.get(), generic_address, length) == 0 && listen(listener.get(), 1) == 0, "errno={}",
                   errno);
    getsockname(listener.get(), generic_address, &length);
    settings.endpoint = fmt::format("http://127.0.0.1:{}", ntohs(address.sin_port));
    const std::jthread server([&] {
      for (const ScriptedResponse& response : responses)
        answer_request(FileDescriptor(accept(listener.get(), nullptr, nullptr)), response);
    });
    Result<std::string> version = create_object("key", kContent);
    shutdown(listener.get(), SHUT_RDWR);
    return version;
  }

  void answer_request(const FileDescriptor& connection, const ScriptedResponse& response) {
    std::string request;
    for (char byte = 0; !request.ends_with(request.starts_with("PUT") ? kContent : "\r\n\r\n"); request += byte) {
      if (read(connection.get(), &byte, 1) != 1) return;
    }
    requests.push_back(request);
    std::string body = request.starts_with("GET") ? kContent : "";
    if (!response.s3_code.empty()) body = fmt::format("<Error><Code>{}</Code></Error>", response.s3_code);
    const std::string text = fmt::format("HTTP/1.1 {} Status\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}",
                                         response.status, body.size(), body);
    send(connection.get(), text.data(), text.size(), MSG_NOSIGNAL);
  }

  static constexpr const char* kContent = "the object's content";
  std::vector<std::string> requests;
};

TEST_F(S3ResponsesTest, TransientErrorsAreRepeatedWithTheCurrentCredentials) {
  int attempt_count = 0;
  store = open_object_store(*runtime, DeviceJobQueue(*runtime), {"bucket", ""}, [&] {
    settings.session_token = fmt::format("token-{}", ++attempt_count);
    return settings;
  });
  EXPECT_TRUE(upload_object({{503, "SlowDown"},
                             {409, "ConditionalRequestConflict"},
                             {200, "InternalError"},
                             {400, "ExpiredToken"},
                             {403, "RequestTimeTooSkewed"},
                             {}}));
  ASSERT_EQ(requests.size(), 6);
  EXPECT_THAT(requests.back(), testing::HasSubstr("token-6"));
}

TEST_F(S3ResponsesTest, FailedPreconditionAfterAnAttemptThatWonIsSuccess) {
  open_store("s3://bucket");
  EXPECT_TRUE(upload_object({{500, "InternalError"}, {412, "PreconditionFailed"}, {}, {}}));
  expect_error(upload_object({{412, "PreconditionFailed"}}), ErrorCode::kAlreadyExists);
}

TEST_F(S3ResponsesTest, SkewedTimeNamesTheClock) {
  store = make_s3_store(DeviceJobQueue(*runtime), "bucket", "", [this] { return settings; });
  expect_error(upload_object({{403, "RequestTimeTooSkewed"}}), ErrorCode::kUnavailable, "clock");
}

}  // namespace
}  // namespace tidemark
