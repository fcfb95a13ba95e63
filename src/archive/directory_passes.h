// Visits, deletes or locks the objects of a directory, in memory that does not depend on their number.
#pragma once

#include <functional>

#include "object_store/object_store.h"

namespace tidemark::archive {

using ObjectFilter = std::function<bool(const std::string& key)>;

using ObjectVisitor = std::function<Task<Status>(ListedObject)>;

// Visits a few objects at a time.
Task<Status> visit_objects(ObjectStore& store, std::string directory, ObjectFilter filter, ObjectVisitor visit_object);
// Returns the bytes that stay: those whose deletion the store has refused, and those that it received from
// `lock_start_time` on, for which it gets no request.
Task<Result<uint64_t>> delete_unneeded_objects(ObjectStore& store, std::string directory, ObjectFilter is_needed,
                                               WallTime lock_start_time);
Task<Status> lock_needed_objects(ObjectStore& store, std::string directory, ObjectFilter is_needed,
                                 WallTime lock_end_time);

}  // namespace tidemark::archive
