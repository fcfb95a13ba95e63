// Signed HTTP requests to an S3 server, through libcurl.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/time.h"
#include "base/units.h"

namespace tidemark {

struct S3Settings {
  std::string endpoint;  // "https://HOST[:PORT]". Empty for the endpoint of Amazon S3 in `region`.
  std::string region = "us-east-1";
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
  std::string authority_path;    // Of the server's certificate. Empty for the system's authorities.
  Duration stall_timeout = 20s;  // A request fails once it has transferred almost nothing for this long.
};

// Reads AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_SESSION_TOKEN and AWS_CA_BUNDLE.
S3Settings read_s3_environment();
// Returns the endpoint of Amazon S3, whose domain depends on the partition of `region`.
std::string get_amazon_endpoint(const std::string& region);

struct S3Request {
  std::string method;
  std::string path;  // "BUCKET" or "BUCKET/KEY". It and `query` are not percent-encoded.
  std::map<std::string, std::string> query;
  std::vector<std::string> headers;
  BufferChain body;
  // The body of the response is cut off at this size, or at 16 KiB if that is more.
  size_t maximum_response_bytes = 8 * kMebibyte;
};

struct S3Response {
  long status = 0;
  std::string version;  // Empty without the header x-amz-version-id.
  Buffer body;
};

// Keeps connections open between requests. Thread-safe.
class S3Client {
 public:
  // Blocks. It fails only if there is no HTTP response.
  Result<S3Response> send_request(const S3Settings& settings, const S3Request& request);
  // Makes the running requests fail within about a second, and later ones at once.
  void cancel_requests() { is_cancelled_ = true; }

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;

  Handle acquire_handle();
  void release_handle(Handle handle);

  std::atomic<bool> is_cancelled_ = false;
  std::mutex mutex_;
  std::vector<Handle> idle_handles_;
};

}  // namespace tidemark
