// An ObjectStore whose objects are the files below one directory. It has neither versions nor locks.
#pragma once

#include <memory>

#include "io/files/device_job_queue.h"
#include "object_store/object_store.h"

namespace tidemark {

// `root_directory` must exist, on a file system with hard links. It is never created, because it may be unmounted. Once
// the store has seen its marker file "tidemark-store", every call fails while that is missing. Its size
// is the space that is reserved for create_metadata_object. A crash in create_object can leave an object whose key has
// the further suffix ".partial-NUMBER".
std::unique_ptr<ObjectStore> make_directory_store(Runtime& runtime, DeviceJobQueue jobs, std::string root_directory);

}  // namespace tidemark
