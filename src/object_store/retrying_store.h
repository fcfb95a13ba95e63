// Repeats the requests that fail with a retryable error.
#pragma once

#include <memory>

#include "io/execution/runtime.h"
#include "object_store/object_store.h"

namespace tidemark {

// Uses exponential backoff, and starts no attempt later than 10 s after the first failure. create_object succeeds if an
// earlier attempt, whose reply was lost, has created the object.
std::unique_ptr<ObjectStore> make_retrying_store(Runtime& runtime, std::unique_ptr<ObjectStore> store);

}  // namespace tidemark
