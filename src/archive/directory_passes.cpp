#include "archive/directory_passes.h"

#include "base/run_all.h"

namespace tidemark::archive {
namespace {

// Leaves most of the store's concurrency to uploads and reads.
constexpr size_t kConcurrentRequestCount = 4;

Task<Status> visit_remaining_objects(std::vector<ListedObject>& objects, const ObjectVisitor& visit_object) {
  while (!objects.empty()) {
    ListedObject object = std::move(objects.back());
    objects.pop_back();
    CO_RETURN_IF_ERROR(co_await visit_object(std::move(object)));
  }
  co_return Status();
}

Task<Status> delete_object(ObjectStore& store, WallTime lock_start_time, uint64_t& refused_bytes, ListedObject object) {
  if (object.creation_time < lock_start_time) {
    const Status status = co_await store.delete_object(object.id);
    if (!has_error_code(status, ErrorCode::kPermissionDenied)) co_return status;
  }
  refused_bytes += object.size_bytes;
  co_return Status();
}

// The object may have become garbage since it was listed.
Task<Status> lock_object(ObjectStore& store, WallTime lock_end_time, ListedObject object) {
  const Status status = co_await store.extend_lock(object.id, lock_end_time);
  co_return has_error_code(status, ErrorCode::kNotFound) ? Status() : status;
}

}  // namespace

Task<Status> visit_objects(ObjectStore& store, std::string directory, ObjectFilter filter, ObjectVisitor visit_object) {
  CO_ASSIGN_OR_RETURN(ObjectListing page, co_await store.list_objects(directory, {}, ObjectStore::kMaximumPageSize));
  while (!page.objects.empty() || page.next_marker) {
    // A visit may delete the version that the marker names.
    ObjectListing next_page;
    if (page.next_marker) {
      CO_ASSIGN_OR_RETURN(next_page,
                          co_await store.list_objects(directory, page.next_marker, ObjectStore::kMaximumPageSize));
    }
    std::erase_if(page.objects, [&](const ListedObject& object) { return !filter(object.id.key); });
    std::vector<Task<Status>> tasks;
    while (tasks.size() < kConcurrentRequestCount) tasks.push_back(visit_remaining_objects(page.objects, visit_object));
    CO_RETURN_IF_ERROR(co_await run_all(std::move(tasks)));
    page = std::move(next_page);
  }
  co_return Status();
}

Task<Result<uint64_t>> delete_unneeded_objects(ObjectStore& store, std::string directory, ObjectFilter is_needed,
                                               WallTime lock_start_time) {
  uint64_t refused_bytes = 0;
  CO_RETURN_IF_ERROR(co_await visit_objects(
      store, std::move(directory), std::not_fn(std::move(is_needed)),
      std::bind_front(delete_object, std::ref(store), lock_start_time, std::ref(refused_bytes))));
  co_return refused_bytes;
}

Task<Status> lock_needed_objects(ObjectStore& store, std::string directory, ObjectFilter is_needed,
                                 WallTime lock_end_time) {
  return visit_objects(store, std::move(directory), std::move(is_needed),
                       std::bind_front(lock_object, std::ref(store), lock_end_time));
}

}  // namespace tidemark::archive
