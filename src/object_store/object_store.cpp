#include "object_store/object_store.h"

#include <iterator>

namespace tidemark {

Task<Status> check_conditional_creation(ObjectStore& store, uint64_t random_number) {
  const std::string key = fmt::format("probes/{:016x}", random_number);
  CO_ASSIGN_OR_RETURN(const std::string version, co_await store.create_object(key, {Buffer::allocate_zeros(1)}, {}));
  const Result<std::string> second_version = co_await store.create_object(key, {Buffer::allocate_zeros(2)}, {});
  // The bucket's policy may forbid deletion.
  std::ignore = co_await store.delete_object({key, version});
  if (has_error_code(second_version, ErrorCode::kAlreadyExists)) co_return Status();
  CO_RETURN_IF_ERROR(second_version);
  co_return make_error(ErrorCode::kFailedPrecondition, "the store ignores the header If-None-Match");
}

Task<Result<std::string>> find_version(ObjectStore& store, std::string key) {
  CO_ASSIGN_OR_RETURN(const std::vector<ListedObject> versions, co_await store.list_versions(key));
  if (versions.empty()) co_return make_error(ErrorCode::kNotFound, "object={} does not exist", key);
  co_return versions.front().id.version;
}

Task<Result<bool>> has_objects(ObjectStore& store, std::string directory) {
  ObjectListing page;
  do {
    CO_ASSIGN_OR_RETURN(page, co_await store.list_objects(directory, page.next_marker, ObjectStore::kMaximumPageSize));
  } while (page.objects.empty() && page.next_marker);
  co_return !page.objects.empty();
}

Task<Result<ObjectListing>> list_all_objects(ObjectStore& store, std::string directory) {
  ObjectListing listing;
  do {
    CO_ASSIGN_OR_RETURN(ObjectListing page,
                        co_await store.list_objects(directory, listing.next_marker, ObjectStore::kMaximumPageSize));
    std::ranges::move(page.objects, std::back_inserter(listing.objects));
    std::ranges::move(page.subdirectories, std::back_inserter(listing.subdirectories));
    listing.next_marker = std::move(page.next_marker);
  } while (listing.next_marker);
  co_return listing;
}

}  // namespace tidemark
