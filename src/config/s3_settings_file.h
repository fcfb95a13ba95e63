// The file with an appliance's S3 endpoint and credentials.
#pragma once

#include "object_store/s3_client.h"

namespace tidemark {

// A key that the file lacks has the value of its environment variable. `path` may be empty.
Result<S3Settings> load_s3_settings(const std::string& path);

}  // namespace tidemark
