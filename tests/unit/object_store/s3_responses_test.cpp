// The responses that a real S3 server rarely gives.
#include <thread>

#include "store_fixture.h"

namespace tidemark {
namespace {

struct ScriptedResponse {
  int status = 200;
  std::string s3_code;
  std::string body;
};

ScriptedResponse make_listing(const std::string& elements) {
  return {.body = fmt::format("<ListVersionsResult>{}</ListVersionsResult>", elements)};
}

const std::string kLastPage = "<IsTruncated>false</IsTruncated>";
const std::string kListedVersion =
    "<Version><Key>key</Key><VersionId>null</VersionId><Size>20</Size>"
    "<LastModified>2027-01-01T00:00:00.000Z</LastModified></Version>";
const std::string kTruncatedPageOfMarkers =
    "<DeleteMarker><Key>key</Key><VersionId>1</VersionId></DeleteMarker><IsTruncated>true</IsTruncated>"
    "<NextKeyMarker>key</NextKeyMarker><NextVersionIdMarker>1</NextVersionIdMarker>";

class S3ResponsesTest : public StoreFixture {
 protected:
  Result<std::string> upload_object(std::vector<ScriptedResponse> responses) {
    return run_with_responses(store->create_object("key", {Buffer::copy_from(to_bytes(kContent))}, {}), responses);
  }

  Result<Buffer> read_object(std::vector<ScriptedResponse> responses) {
    return run_with_responses(store->read_object({"key", kNullVersion}, {0, 100}), responses);
  }

  // A loopback server gives each request of `task` the next of `responses`. A read gets kContent by default.
  template <typename T>
  T run_with_responses(Task<T> task, const std::vector<ScriptedResponse>& responses) {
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
    T result = run_task(std::move(task));
    shutdown(listener.get(), SHUT_RDWR);
    return result;
  }

  void answer_request(const FileDescriptor& connection, const ScriptedResponse& response) {
    std::string request;
    for (char byte = 0; !request.ends_with(request.starts_with("PUT") ? kContent : "\r\n\r\n"); request += byte) {
      if (read(connection.get(), &byte, 1) != 1) return;
    }
    requests.push_back(request);
    std::string body = request.starts_with("GET") && response.body.empty() ? kContent : response.body;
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
  EXPECT_TRUE(upload_object(
      {{500, "InternalError"}, {412, "PreconditionFailed"}, make_listing(kListedVersion + kLastPage), {}}));
  expect_error(upload_object({{412, "PreconditionFailed"}}), ErrorCode::kAlreadyExists);
}

TEST_F(S3ResponsesTest, IncompleteListingsAreRepeated) {
  open_store("s3://bucket");
  const ScriptedResponse complete = make_listing(kListedVersion + kLastPage);
  const std::vector<ScriptedResponse> responses{{.body = complete.body.substr(0, complete.body.size() / 2)},
                                                {200, "InternalError"},
                                                make_listing(""),
                                                make_listing("<IsTruncated>true</IsTruncated>"),
                                                complete};
  EXPECT_EQ(get_value(run_with_responses(list_all_objects(*store, "a"), responses)).objects.size(), 1);
  expect_error(run_with_responses(list_all_objects(*store, "a"), {{404, "NotFound"}}), ErrorCode::kIoError);
}

TEST_F(S3ResponsesTest, OnlyACompleteListingDecidesAbsence) {
  store = make_s3_store(DeviceJobQueue(*runtime), "bucket", "", [this] { return settings; });
  const ScriptedResponse denial{403, "AccessDenied"};
  const ScriptedResponse markers = make_listing(kTruncatedPageOfMarkers);
  const ScriptedResponse listing = make_listing(kListedVersion + kLastPage);
  for (const ScriptedResponse& failure : {denial, {404, "NoSuchVersion"}, {400, "InvalidArgument"}}) {
    expect_error(read_object({failure, markers, make_listing(kLastPage)}), ErrorCode::kNotFound);
    expect_error(read_object({failure, {.body = "<ListVersionsResult>"}}), ErrorCode::kUnavailable);
  }
  expect_error(read_object({denial, markers, listing}), ErrorCode::kPermissionDenied);
  expect_error(read_object({{404, "NoSuchVersion"}, denial}), ErrorCode::kPermissionDenied);
  expect_error(read_object({{404}, listing}), ErrorCode::kIoError);
  EXPECT_TRUE(read_object({{404, "NoSuchVersion"}, listing, {}}));
  expect_error(read_object({{404, "NoSuchVersion"}, listing, {404, "NoSuchVersion"}}), ErrorCode::kNotFound);
}

TEST_F(S3ResponsesTest, PageOfDeleteMarkersDecidesNothing) {
  open_store("s3://bucket");
  const ScriptedResponse markers = make_listing(kTruncatedPageOfMarkers);
  EXPECT_FALSE(get_value(run_with_responses(has_objects(*store, "a"), {markers, make_listing(kLastPage)})));
  EXPECT_TRUE(
      get_value(run_with_responses(has_objects(*store, "a"), {markers, make_listing(kListedVersion + kLastPage)})));
}

TEST_F(S3ResponsesTest, SkewedTimeNamesTheClock) {
  store = make_s3_store(DeviceJobQueue(*runtime), "bucket", "", [this] { return settings; });
  expect_error(upload_object({{403, "RequestTimeTooSkewed"}}), ErrorCode::kUnavailable, "clock");
}

}  // namespace
}  // namespace tidemark
