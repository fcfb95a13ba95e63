#include "object_store/s3_store.h"

#include <bit>
#include <pugixml.hpp>
#include <set>

#include "base/checksum.h"
#include "base/object_bytes.h"
#include "io/http/base64.h"

namespace tidemark {
namespace {

constexpr long kPartialContentStatus = 206;
constexpr long kUnsatisfiableRangeStatus = 416;

ErrorCode classify_error_response(long status, const std::string& s3_code) {
  // The settings may have new credentials at the next attempt, and a stalled request gets a new signature.
  static const std::set<std::string> kTransientCodes{
      "BadDigest",           "ExpiredToken", "IncompleteBody",
      "RequestTimeout",      "SlowDown",     "XAmzContentChecksumMismatch",
      "RequestTimeTooSkewed"};
  if (kTransientCodes.contains(s3_code)) return ErrorCode::kUnavailable;
  if (s3_code == "NoSuchBucket" || status == 501) return ErrorCode::kIoError;
  if (s3_code == "InvalidObjectState") return ErrorCode::kNotFound;
  // Without a code, that status is from a proxy or a wrong endpoint.
  if (status == 404) return s3_code.empty() ? ErrorCode::kIoError : ErrorCode::kNotFound;
  if (status == 412) return ErrorCode::kAlreadyExists;
  if (status == 200 || status == 408 || status == 409 || status == 429 || status >= 500) return ErrorCode::kUnavailable;
  // MinIO refuses to delete a locked version with status 400.
  if (status == 401 || status == 403 || s3_code == "InvalidRequest") return ErrorCode::kPermissionDenied;
  return ErrorCode::kIoError;
}

Status check_response(const S3Request& request, const S3Response& response) {
  // A server that has already sent the status of an upload reports a failure in the body.
  const bool has_late_error = request.method == "PUT" && to_text(response.body.get_span()).contains("<Error");
  if ((response.status / 100 == 2 && !has_late_error) || response.status == kUnsatisfiableRangeStatus) return {};
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node error = document.child("Error");
  const std::string s3_code = error.child_value("Code");
  return make_error(classify_error_response(response.status, s3_code), "{} of s3://{} failed with status={}{}{}",
                    request.method, request.path, response.status,
                    s3_code.empty() ? "" : fmt::format(" code={}: {}", s3_code, error.child_value("Message")),
                    s3_code == "RequestTimeTooSkewed" ? " Correct this machine's clock." : "");
}

Result<pugi::xml_document> parse_response(const S3Response& response, std::string_view root_name) {
  pugi::xml_document document;
  if (!document.load_buffer(response.body.data(), response.body.size()) ||
      document.document_element().name() != root_name) {
    // The server sends the status 200 before it has produced the whole document.
    return make_error(ErrorCode::kUnavailable, "the S3 endpoint's response is not an XML document with the root {}",
                      root_name);
  }
  return document;
}

// A listing without one of these would pass for that of fewer objects.
bool has_required_elements(const pugi::xml_node& root) {
  const auto has_value = [](const pugi::xml_node& node, const char* name) { return *node.child_value(name) != '\0'; };
  for (const pugi::xml_node version : root.children("Version")) {
    if (!has_value(version, "Key") || !has_value(version, "Size") || !has_value(version, "LastModified")) return false;
  }
  for (const pugi::xml_node common_prefix : root.children("CommonPrefixes")) {
    if (!has_value(common_prefix, "Prefix")) return false;
  }
  return has_value(root, "IsTruncated") &&
         (!root.child("IsTruncated").text().as_bool() || has_value(root, "NextKeyMarker"));
}

Result<ObjectListing> parse_listing(const S3Response& response, const std::string& prefix) {
  ASSIGN_OR_RETURN(const pugi::xml_document document, parse_response(response, "ListVersionsResult"));
  const pugi::xml_node root = document.document_element();
  if (!has_required_elements(root))
    return make_error(ErrorCode::kUnavailable, "the S3 endpoint's listing lacks a required element");
  const auto remove_prefix = [&](std::string_view key) {
    return std::string(key.substr(std::min(key.size(), prefix.size())));
  };
  ObjectListing listing;
  for (const pugi::xml_node version : root.children("Version")) {
    ASSIGN_OR_RETURN(const WallTime creation_time, parse_time(version.child_value("LastModified")));
    const std::string_view storage_class = version.child_value("StorageClass");
    listing.objects.push_back({{remove_prefix(version.child_value("Key")), version.child_value("VersionId")},
                               version.child("Size").text().as_ullong(),
                               creation_time,
                               storage_class == "GLACIER" || storage_class == "DEEP_ARCHIVE"});
  }
  for (const pugi::xml_node common_prefix : root.children("CommonPrefixes")) {
    const std::string path = remove_prefix(common_prefix.child_value("Prefix"));
    listing.subdirectories.push_back(path.substr(0, path.rfind('/')));
  }
  if (root.child("IsTruncated").text().as_bool()) {
    listing.next_marker = {root.child_value("NextKeyMarker"), root.child_value("NextVersionIdMarker")};
  }
  return listing;
}

// S3 requires a checksum of every request that sets a lock.
void add_body_checksum(S3Request& request) {
  uint32_t checksum = 0;
  for (const Buffer& part : request.body) checksum = compute_crc32c(part.get_span(), checksum);
  request.headers.emplace_back("x-amz-sdk-checksum-algorithm: CRC32C");
  request.headers.push_back("x-amz-checksum-crc32c: " +
                            encode_base64(to_text(get_object_bytes(std::byteswap(checksum)))));
}

// Servers differ in the fractions of a second that they keep.
std::string format_lock_time(WallTime time) { return format_time(std::chrono::ceil<std::chrono::seconds>(time)); }

// Whether the store has refused a lock because its clock, which enforces locks, has passed the deadline. That error has
// no code of its own.
bool has_lock_ended(const Result<S3Response>& response) {
  return !response && response.error().message.contains("retain until date must be in the future");
}

std::string get_version(const S3Response& response) {
  return response.version.empty() ? kNullVersion : response.version;
}

class S3Store final : public ObjectStore {
 public:
  S3Store(DeviceJobQueue jobs, std::string bucket, std::string prefix, S3SettingsLoader load_settings)
      : bucket_(std::move(bucket)),
        prefix_(std::move(prefix)),
        load_settings_(std::move(load_settings)),
        jobs_(std::move(jobs)) {}
  ~S3Store() override { client_->cancel_requests(); }

  Task<Result<std::string>> create_object(std::string key, BufferChain content,
                                          std::optional<WallTime> lock_end_time) override {
    S3Request request{"PUT", get_path(key), {}, {"If-None-Match: *"}, content};
    if (lock_end_time) {
      request.headers.emplace_back("x-amz-object-lock-mode: COMPLIANCE");
      request.headers.push_back("x-amz-object-lock-retain-until-date: " + format_lock_time(*lock_end_time));
    }
    const Result<S3Response> response = co_await send_request(std::move(request));
    if (lock_end_time && has_lock_ended(response)) co_return co_await create_object(key, content, std::nullopt);
    CO_RETURN_IF_ERROR(response);
    co_return get_version(*response);
  }

  Task<Result<std::vector<ListedObject>>> list_versions(std::string key) override {
    std::vector<ListedObject> versions;
    ObjectListing page;
    do {
      CO_ASSIGN_OR_RETURN(page, co_await list_prefix(key, page.next_marker, kMaximumPageSize));
      std::ranges::copy_if(page.objects, std::back_inserter(versions),
                           [&](const ListedObject& object) { return object.id.key == key; });
    } while (page.next_marker);
    co_return versions;
  }

  Task<Result<Buffer>> read_object(ObjectId id, Extent range) override {
    S3Request request = make_version_request("GET", id);
    request.headers.push_back(fmt::format("Range: bytes={}-{}", range.offset, range.get_end() - 1));
    request.maximum_response_bytes = range.length;
    CO_ASSIGN_OR_RETURN(const S3Response response, co_await send_version_request(id, std::move(request)));
    if (response.status == kUnsatisfiableRangeStatus) co_return Buffer();
    if (response.status != kPartialContentStatus && range.offset != 0) {
      co_return make_error(ErrorCode::kIoError, "the S3 endpoint ignored the Range header for key={}", id.key);
    }
    co_return response.body.get_slice(0, std::min(response.body.size(), range.length));
  }

  Task<Result<ObjectListing>> list_objects(std::string directory, std::optional<ObjectId> marker,
                                           size_t page_size) override {
    return list_prefix(directory + "/", std::move(marker), page_size);
  }

  Task<Status> delete_object(ObjectId id) override {
    const Result<S3Response> response = co_await send_request(make_version_request("DELETE", id));
    if (response || has_error_code(response, ErrorCode::kNotFound)) co_return Status();
    co_return std::unexpected(response.error());
  }

  Task<Status> extend_lock(ObjectId id, WallTime lock_end_time) override {
    S3Request request = make_version_request("PUT", id);
    request.query["retention"] = "";
    request.body = {Buffer::copy_from(
        to_bytes(fmt::format(R"(<Retention xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Mode>COMPLIANCE</Mode>)"
                             "<RetainUntilDate>{}</RetainUntilDate></Retention>",
                             format_lock_time(lock_end_time))))};
    const Result<S3Response> response = co_await send_version_request(id, std::move(request));
    if (response || has_lock_ended(response)) co_return Status();
    if (!is_retryable(response.error())) {
      const Result<WallTime> current_end_time = co_await read_compliance_end_time(id);
      if (current_end_time && *current_end_time >= lock_end_time) co_return Status();
    }
    co_return std::unexpected(response.error());
  }

  Task<Status> check_object_lock() override {
    const Result<S3Response> response = co_await send_request({"GET", bucket_, {{"object-lock", ""}}});
    if (response) {
      CO_ASSIGN_OR_RETURN(const pugi::xml_document document, parse_response(*response, "ObjectLockConfiguration"));
      const std::string_view state = document.document_element().child_value("ObjectLockEnabled");
      const pugi::xml_node retention = document.document_element().child("Rule").child("DefaultRetention");
      if (std::string_view(retention.child_value("Mode")) == "GOVERNANCE") {
        co_return make_error(ErrorCode::kFailedPrecondition,
                             "bucket={} has a default retention in GOVERNANCE mode, so its objects refuse a lock in "
                             "COMPLIANCE mode; remove that default, or change its mode",
                             bucket_);
      }
      if (state == "Enabled") co_return Status();
    } else if (response.error().code != ErrorCode::kNotFound) {
      co_return std::unexpected(response.error());
    }
    co_return make_error(ErrorCode::kFailedPrecondition, "bucket={} does not have object lock enabled", bucket_);
  }

 private:
  std::string get_path(const std::string& key) const { return fmt::format("{}/{}{}", bucket_, prefix_, key); }
  S3Request make_version_request(std::string method, const ObjectId& id) const {
    return {std::move(method), get_path(id.key), {{"versionId", id.version}}};
  }

  Task<Result<ObjectListing>> list_prefix(std::string key_prefix, std::optional<ObjectId> marker, size_t page_size) {
    S3Request request{"GET",
                      bucket_,
                      {{"versions", ""},
                       {"delimiter", "/"},
                       {"max-keys", std::to_string(page_size)},
                       {"prefix", prefix_ + key_prefix}}};
    if (marker) request.query["key-marker"] = marker->key;
    if (marker && !marker->version.empty()) request.query["version-id-marker"] = marker->version;
    const Result<S3Response> response = co_await send_request(std::move(request));
    // A prefix without objects has an empty listing, so this status does not mean that.
    if (has_error_code(response, ErrorCode::kNotFound))
      co_return make_error(ErrorCode::kIoError, "{}", response.error().message);
    CO_RETURN_IF_ERROR(response);
    CO_ASSIGN_OR_RETURN(ObjectListing listing,
                        co_await run_job(jobs_, std::bind_front(parse_listing, *response, prefix_)));
    if (marker && listing.next_marker == marker) {
      co_return make_error(ErrorCode::kIoError, "the S3 endpoint repeated the page after key={}", marker->key);
    }
    co_return listing;
  }

  // No status alone decides that `id` is absent. Its request can fail with 404, with 403 if the credentials lack
  // s3:ListBucket, and with 400 if the version is from another server.
  Task<Result<S3Response>> send_version_request(ObjectId id, S3Request request) {
    Result<S3Response> response = co_await send_request(request);
    if (response || is_retryable(response.error())) co_return response;
    const bool is_reported_absent = response.error().code == ErrorCode::kNotFound;
    const Result<std::vector<ListedObject>> versions = co_await list_versions(id.key);
    if (!versions)
      co_return is_reported_absent || is_retryable(versions.error()) ? std::unexpected(versions.error()) : response;
    if (std::ranges::count(*versions, id, &ListedObject::id) == 0)
      co_return make_error(ErrorCode::kNotFound, "the bucket lacks version={} of object={}", id.version, id.key);
    if (!is_reported_absent) co_return response;
    // A store can list an object whose data it has lost, and that needs a repair.
    co_return co_await send_request(std::move(request));
  }

  Task<Result<WallTime>> read_compliance_end_time(ObjectId id) {
    S3Request request = make_version_request("GET", id);
    request.query["retention"] = "";
    CO_ASSIGN_OR_RETURN(const S3Response response, co_await send_request(std::move(request)));
    CO_ASSIGN_OR_RETURN(const pugi::xml_document document, parse_response(response, "Retention"));
    const pugi::xml_node root = document.document_element();
    if (std::string_view(root.child_value("Mode")) != "COMPLIANCE") co_return WallTime();
    co_return parse_time(root.child_value("RetainUntilDate"));
  }

  Task<Result<S3Response>> send_request(S3Request request) {
    return run_job(jobs_,
                   [client = client_, load_settings = load_settings_,
                    request = std::move(request)]() mutable -> Result<S3Response> {
                     ASSIGN_OR_RETURN(const S3Settings settings, load_settings());
                     if (request.method == "PUT") add_body_checksum(request);
                     ASSIGN_OR_RETURN(S3Response response, client->send_request(settings, request));
                     RETURN_IF_ERROR(check_response(request, response));
                     return response;
                   });
  }

  const std::string bucket_;
  const std::string prefix_;
  const S3SettingsLoader load_settings_;
  const std::shared_ptr<S3Client> client_ = std::make_shared<S3Client>();
  DeviceJobQueue jobs_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_s3_store(DeviceJobQueue jobs, std::string bucket, std::string prefix,
                                           S3SettingsLoader load_settings) {
  return std::make_unique<S3Store>(std::move(jobs), std::move(bucket), std::move(prefix), std::move(load_settings));
}

}  // namespace tidemark
