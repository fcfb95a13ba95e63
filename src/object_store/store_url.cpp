#include "object_store/store_url.h"

#include <boost/algorithm/string/predicate.hpp>
#include <filesystem>

#include "object_store/directory_store.h"
#include "object_store/retrying_store.h"

namespace tidemark {
namespace {

constexpr std::string_view kS3Scheme = "s3://";
constexpr std::string_view kFileScheme = "file:///";
// An S3 key has at most 1,024 bytes, and the store's own keys need the rest.
constexpr size_t kMaximumUrlBytes = 700;

}  // namespace

Result<StoreUrl> parse_store_url(std::string_view text) {
  if (text.size() > kMaximumUrlBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the URL has {} bytes; the limit is {}", text.size(),
                      kMaximumUrlBytes);
  }
  const auto reject = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument, "invalid url={:?}: {}", text, cause);
  };
  if (std::ranges::any_of(text, [](unsigned char character) { return std::iscntrl(character) != 0; })) {
    return reject("it has a control character");
  }
  StoreUrl url;
  std::string_view path;
  if (boost::istarts_with(text, kS3Scheme)) {
    path = text.substr(kS3Scheme.size());
    url.bucket = path.substr(0, path.find('/'));
    path.remove_prefix(url.bucket.size());
    if (const Status status = validate_name("bucket", url.bucket); !status) return reject(status.error().message);
  } else if (boost::istarts_with(text, kFileScheme)) {
    path = text.substr(kFileScheme.size());
  } else {
    return reject("expected s3://BUCKET/PREFIX or file:///DIRECTORY");
  }
  for (const std::filesystem::path& component : std::filesystem::path(path).relative_path()) {
    if (component == "..") return reject("it has the component \"..\"");
    if (!component.empty() && component != ".") url.path += component.native() + "/";
  }
  if (url.bucket.empty() && url.path.empty()) return reject("it names no directory");
  return url;
}

std::string format_store_url(const StoreUrl& url) {
  std::string text = url.bucket.empty() ? fmt::format("{}{}", kFileScheme, url.path)
                                        : fmt::format("{}{}/{}", kS3Scheme, url.bucket, url.path);
  text.pop_back();
  return text;
}

std::string get_store_device(const StoreUrl& url) {
  return format_store_url(url.bucket.empty() ? url : StoreUrl{url.bucket});
}

std::unique_ptr<ObjectStore> open_object_store(Runtime& runtime, DeviceJobQueue jobs, const StoreUrl& url,
                                               S3SettingsLoader load_settings) {
  if (url.bucket.empty()) return make_directory_store(runtime, std::move(jobs), "/" + url.path);
  return make_retrying_store(runtime, make_s3_store(std::move(jobs), url.bucket, url.path, std::move(load_settings)));
}

}  // namespace tidemark
