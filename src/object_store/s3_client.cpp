#include "object_store/s3_client.h"

#include <curl/curl.h>

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "base/scope_exit.h"

namespace tidemark {
namespace {

constexpr size_t kMaximumErrorBytes = 16 * kKibibyte;
constexpr long kTransferBufferBytes = 512 * kKibibyte;
constexpr long kStalledBytesPerSecond = 1024;
constexpr long kConnectTimeoutSeconds = 10;

struct Transfer {
  const BufferChain& request_body;
  const std::atomic<bool>& is_cancelled;
  Buffer response_body;
  size_t received_bytes = 0;
  bool is_response_cut_off = false;
  size_t part_index = 0;
  size_t part_offset = 0;
};

size_t send_body_bytes(char* destination, size_t /*item_bytes*/, size_t capacity, void* context) {
  auto& transfer = *static_cast<Transfer*>(context);
  size_t copied_bytes = 0;
  while (copied_bytes < capacity && transfer.part_index < transfer.request_body.size()) {
    const Buffer& part = transfer.request_body[transfer.part_index];
    const size_t length = std::min(capacity - copied_bytes, part.size() - transfer.part_offset);
    std::copy_n(to_text(part.get_span()).begin() + transfer.part_offset, length, destination + copied_bytes);
    copied_bytes += length;
    transfer.part_offset += length;
    if (transfer.part_offset < part.size()) break;
    ++transfer.part_index;
    transfer.part_offset = 0;
  }
  return copied_bytes;
}

// libcurl repeats a request from its start if the server had closed the reused connection.
int rewind_body(void* context, curl_off_t offset, int /*origin*/) {
  auto& transfer = *static_cast<Transfer*>(context);
  transfer.part_index = transfer.part_offset = 0;
  return offset == 0 ? CURL_SEEKFUNC_OK : CURL_SEEKFUNC_FAIL;
}

size_t receive_body_bytes(char* source, size_t /*item_bytes*/, size_t size, void* context) {
  auto& transfer = *static_cast<Transfer*>(context);
  const size_t length = std::min(size, transfer.response_body.size() - transfer.received_bytes);
  std::ranges::copy(to_bytes({source, length}), transfer.response_body.data() + transfer.received_bytes);
  transfer.received_bytes += length;
  transfer.is_response_cut_off = length < size;
  return length;
}

int check_cancellation(void* context, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return static_cast<Transfer*>(context)->is_cancelled ? 1 : 0;
}

// libcurl 7.88 signs the path and the query as they are, so both must be in the canonical form of Signature Version 4.
std::string build_url(const std::string& endpoint, const S3Request& request) {
  using boost::urls::encode;
  using boost::urls::unreserved_chars;
  std::string url = endpoint + (endpoint.ends_with('/') ? "" : "/") + encode(request.path, unreserved_chars + '/');
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, encode(value, unreserved_chars));
  }
  return url;
}

// TLS and the checksum header protect the body, which saves hashing it with SHA-256.
auto build_header_list(const S3Settings& settings, const S3Request& request) {
  std::vector<std::string> headers = request.headers;
  headers.emplace_back("x-amz-content-sha256: UNSIGNED-PAYLOAD");
  if (!settings.session_token.empty()) headers.push_back("x-amz-security-token: " + settings.session_token);
  curl_slist* list = nullptr;
  for (const std::string& header : headers) list = curl_slist_append(list, header.c_str());
  return std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>(list, curl_slist_free_all);
}

ErrorCode classify_transfer_error(CURLcode code) {
  switch (code) {
    case CURLE_OPERATION_TIMEDOUT:
      return ErrorCode::kTimeout;
    case CURLE_UNSUPPORTED_PROTOCOL:
    case CURLE_URL_MALFORMAT:
      return ErrorCode::kInvalidArgument;
    case CURLE_PEER_FAILED_VERIFICATION:
    case CURLE_SSL_CACERT_BADFILE:
      return ErrorCode::kPermissionDenied;
    default:
      return ErrorCode::kUnavailable;
  }
}

void apply_settings(CURL* curl, const S3Settings& settings) {
  curl_easy_setopt(curl, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(curl, CURLOPT_DEFAULT_PROTOCOL, "https");
  curl_easy_setopt(curl, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", settings.region).c_str());
  curl_easy_setopt(curl, CURLOPT_USERNAME, settings.access_key_id.c_str());
  curl_easy_setopt(curl, CURLOPT_PASSWORD, settings.secret_access_key.c_str());
  if (!settings.authority_path.empty()) {
    curl_easy_setopt(curl, CURLOPT_CAINFO, settings.authority_path.c_str());
    // Otherwise libcurl also trusts its built-in directory, which has the system's authorities.
    curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);
  }
  curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, kStalledBytesPerSecond);
  curl_easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, long{settings.stall_timeout / 1s});
  curl_easy_setopt(curl, CURLOPT_BUFFERSIZE, kTransferBufferBytes);
  curl_easy_setopt(curl, CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
}

void connect_transfer(CURL* curl, const std::string& method, Transfer& transfer) {
  curl_easy_setopt(curl, CURLOPT_CUSTOMREQUEST, method.c_str());
  if (method == "PUT") {
    curl_easy_setopt(curl, CURLOPT_UPLOAD, 1L);
    curl_easy_setopt(curl, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(get_total_size(transfer.request_body)));
    curl_easy_setopt(curl, CURLOPT_READFUNCTION, send_body_bytes);
    curl_easy_setopt(curl, CURLOPT_READDATA, &transfer);
    curl_easy_setopt(curl, CURLOPT_SEEKFUNCTION, rewind_body);
    curl_easy_setopt(curl, CURLOPT_SEEKDATA, &transfer);
  }
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, receive_body_bytes);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &transfer);
  curl_easy_setopt(curl, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(curl, CURLOPT_XFERINFOFUNCTION, check_cancellation);
  curl_easy_setopt(curl, CURLOPT_XFERINFODATA, &transfer);
}

}  // namespace

S3Settings read_s3_environment() {
  S3Settings settings;
  for (const auto& [name, field] : {std::pair{"AWS_ENDPOINT_URL", &S3Settings::endpoint},
                                    {"AWS_REGION", &S3Settings::region},
                                    {"AWS_ACCESS_KEY_ID", &S3Settings::access_key_id},
                                    {"AWS_SECRET_ACCESS_KEY", &S3Settings::secret_access_key},
                                    {"AWS_SESSION_TOKEN", &S3Settings::session_token},
                                    {"AWS_CA_BUNDLE", &S3Settings::authority_path}}) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') settings.*field = value;
  }
  return settings;
}

std::string get_amazon_endpoint(const std::string& region) {
  for (const auto& [prefix, domain] : {std::pair{"cn-", "amazonaws.com.cn"},
                                       {"eusc-", "amazonaws.eu"},
                                       {"us-iso-", "c2s.ic.gov"},
                                       {"us-isob-", "sc2s.sgov.gov"},
                                       {"eu-isoe-", "cloud.adc-e.uk"},
                                       {"us-isof-", "csp.hci.ic.gov"}}) {
    if (region.starts_with(prefix)) return fmt::format("https://s3.{}.{}", region, domain);
  }
  return fmt::format("https://s3.{}.amazonaws.com", region);
}

S3Client::Handle S3Client::acquire_handle() {
  const std::scoped_lock lock(mutex_);
  if (idle_handles_.empty()) return {curl_easy_init(), curl_easy_cleanup};
  Handle handle = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  return handle;
}

void S3Client::release_handle(Handle handle) {
  curl_easy_reset(handle.get());
  const std::scoped_lock lock(mutex_);
  idle_handles_.push_back(std::move(handle));
}

Result<S3Response> S3Client::send_request(const S3Settings& settings, const S3Request& request) {
  if (is_cancelled_) return make_error(ErrorCode::kUnavailable, "the request was cancelled");
  if (settings.access_key_id.empty() || settings.secret_access_key.empty()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "there are no S3 credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  }
  const std::string endpoint = settings.endpoint.empty() ? get_amazon_endpoint(settings.region) : settings.endpoint;
  const auto headers = build_header_list(settings, request);
  Transfer transfer{request.body, is_cancelled_,
                    Buffer::allocate(std::max(request.maximum_response_bytes, kMaximumErrorBytes))};
  std::array<char, CURL_ERROR_SIZE> error_text{};

  Handle handle = acquire_handle();
  CURL* curl = handle.get();
  if (curl == nullptr) return make_error(ErrorCode::kUnavailable, "curl_easy_init failed");
  const ScopeExit release([&] { release_handle(std::move(handle)); });
  apply_settings(curl, settings);
  connect_transfer(curl, request.method, transfer);
  curl_easy_setopt(curl, CURLOPT_URL, build_url(endpoint, request).c_str());
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(curl, CURLOPT_ERRORBUFFER, error_text.data());
  if (const CURLcode code = curl_easy_perform(curl); code != CURLE_OK && !transfer.is_response_cut_off) {
    return make_error(classify_transfer_error(code), "{} of s3://{} failed at endpoint={}: {}", request.method,
                      request.path, endpoint, error_text[0] == '\0' ? curl_easy_strerror(code) : error_text.data());
  }

  S3Response response{.body = transfer.response_body.get_slice(0, transfer.received_bytes)};
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &response.status);
  curl_header* header = nullptr;
  if (curl_easy_header(curl, "x-amz-version-id", 0, CURLH_HEADER, -1, &header) == CURLHE_OK) {
    response.version = header->value;
  }
  return response;
}

}  // namespace tidemark
