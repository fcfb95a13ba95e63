// An ObjectStore in a bucket of an S3-compatible server.
#pragma once

#include <functional>
#include <memory>

#include "io/files/device_job_queue.h"
#include "object_store/object_store.h"
#include "object_store/s3_client.h"

namespace tidemark {

// Called on a worker thread before each request, so that renewed credentials apply at once.
using S3SettingsLoader = std::function<Result<S3Settings>()>;

// `prefix` is empty or ends with '/'.
std::unique_ptr<ObjectStore> make_s3_store(DeviceJobQueue jobs, std::string bucket, std::string prefix,
                                           S3SettingsLoader load_settings);

}  // namespace tidemark
