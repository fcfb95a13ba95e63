// The interface to a store of immutable objects, such as an S3 bucket. Use it on the runtime's thread only.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/extent.h"
#include "base/result.h"
#include "base/task.h"
#include "base/time.h"

namespace tidemark {

// The version of every object in a store without versioning.
inline const std::string kNullVersion = "null";

// A later version or a delete marker under the same key does not change what this names.
struct ObjectId {
  auto operator<=>(const ObjectId&) const = default;

  std::string key;  // Relative to the store's URL, with '/' between its components.
  std::string version;
};

struct ListedObject {
  ObjectId id;
  uint64_t size_bytes = 0;
  WallTime creation_time;   // By the store's clock.
  bool is_offline = false;  // Its storage class allows no read unless somebody has restored it.
};

struct ObjectListing {
  std::vector<ListedObject> objects;        // By ascending key, and the newest version of each key first.
  std::vector<std::string> subdirectories;  // Like keys, without a trailing '/'.
  std::optional<ObjectId> next_marker;      // Present if another page follows.
};

// Must outlive its calls. A call that fails with a retryable error or is cancelled may still take effect.
class ObjectStore {
 public:
  static constexpr size_t kMaximumPageSize = 1000;

  virtual ~ObjectStore() = default;

  // Returns the version of the new, durable object, or kAlreadyExists. Nobody can delete it before `lock_end_time`, if
  // check_object_lock passes.
  virtual Task<Result<std::string>> create_object(std::string key, BufferChain content,
                                                  std::optional<WallTime> lock_end_time) = 0;
  // Likewise, for a small object that a deletion must follow. It may use space that the store has reserved for those.
  virtual Task<Result<std::string>> create_metadata_object(std::string key, BufferChain content,
                                                           std::optional<WallTime> lock_end_time) {
    return create_object(std::move(key), std::move(content), lock_end_time);
  }
  // Returns every version of `key`, newest first.
  virtual Task<Result<std::vector<ListedObject>>> list_versions(std::string key) = 0;
  // Returns fewer bytes if the object ends within `range`, which is not empty. kNotFound only if the store has lost
  // it, or has moved it offline.
  virtual Task<Result<Buffer>> read_object(ObjectId id, Extent range) = 0;
  // Lists what is directly in `directory`. A page can be empty although another follows.
  virtual Task<Result<ObjectListing>> list_objects(std::string directory, std::optional<ObjectId> marker,
                                                   size_t page_size) = 0;
  // A missing object is no error. A locked one is kPermissionDenied.
  virtual Task<Status> delete_object(ObjectId id) = 0;
  // Does nothing if the object's lock already ends later.
  virtual Task<Status> extend_lock(ObjectId id, WallTime lock_end_time) = 0;
  // kFailedPrecondition if the store does not enforce locks.
  virtual Task<Status> check_object_lock() = 0;
  // Returns the space for new objects, or UINT64_MAX if the store does not report it.
  virtual Task<Result<uint64_t>> get_available_bytes() { co_return UINT64_MAX; }
};

// Creates and deletes an object under "probes". It fails if the store would let a second creation replace it.
Task<Status> check_conditional_creation(ObjectStore& store, uint64_t random_number);

// Returns the newest version of `key`, or kNotFound.
Task<Result<std::string>> find_version(ObjectStore& store, std::string key);

// Whether `directory` directly contains an object. Delete markers can fill any number of pages.
Task<Result<bool>> has_objects(ObjectStore& store, std::string directory);

// Returns every page of `directory` as one.
Task<Result<ObjectListing>> list_all_objects(ObjectStore& store, std::string directory);

}  // namespace tidemark
