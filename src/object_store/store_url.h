// The URL of an object store: "s3://BUCKET/PREFIX" or "file:///DIRECTORY". As in S3's own tools, it is not
// percent-encoded.
#pragma once

#include "object_store/s3_store.h"

namespace tidemark {

struct StoreUrl {
  std::string bucket;  // Empty for a directory.
  std::string path;    // Empty, or components that each end with '/'. Relative to the bucket or the root directory.
};

Result<StoreUrl> parse_store_url(std::string_view text);
// Equal stores have equal results.
std::string format_store_url(const StoreUrl& url);
// Returns the URL of the bucket or directory. The stores on one such device hang together.
std::string get_store_device(const StoreUrl& url);
// Does no I/O. `jobs` bounds the threads of the stores that share it.
std::unique_ptr<ObjectStore> open_object_store(Runtime& runtime, DeviceJobQueue jobs, const StoreUrl& url,
                                               S3SettingsLoader load_settings);

}  // namespace tidemark
