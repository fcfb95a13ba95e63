#include "support/simulated_object_store.h"

#include "support/seeded_random.h"

namespace tidemark {
namespace {

class SimulatedObjectStore final : public ObjectStore {
 public:
  SimulatedObjectStore(Runtime& runtime, SimulatedBucket& bucket) : runtime_(runtime), bucket_(bucket) {}

  Task<Result<std::string>> create_object(std::string key, BufferChain content,
                                          std::optional<WallTime> lock_end_time) override {
    return run_request([=, this]() -> Result<std::string> {
      if (!find_versions(key).empty()) return make_error(ErrorCode::kAlreadyExists, "key={} exists", key);
      return bucket_.add_version(
          key, {concatenate_buffers(content), runtime_.get_wall_time(), lock_end_time.value_or(WallTime())});
    });
  }

  Task<Result<std::vector<ListedObject>>> list_versions(std::string key) override {
    return run_request([=, this]() -> Result<std::vector<ListedObject>> { return find_versions(key); });
  }

  Task<Result<Buffer>> read_object(ObjectId id, Extent range) override {
    return run_request([=, this]() -> Result<Buffer> {
      ASSIGN_OR_RETURN(const SimulatedBucket::Version* version, find_object(id));
      const Buffer suffix = version->content.get_suffix(std::min(range.offset, version->content.size()));
      bucket_.read_bytes += std::min(range.length, suffix.size());
      return suffix.get_slice(0, std::min(range.length, suffix.size()));
    });
  }

  Task<Result<ObjectListing>> list_objects(std::string directory, std::optional<ObjectId> marker,
                                           size_t page_size) override {
    return run_request([=, this]() -> Result<ObjectListing> { return list_page(directory + "/", marker, page_size); });
  }

  Task<Status> delete_object(ObjectId id) override {
    return run_request([=, this]() -> Status {
      if (const auto version = find_object(id); version && (*version)->lock_end_time > runtime_.get_wall_time()) {
        return make_error(ErrorCode::kPermissionDenied, "key={} is locked", id.key);
      }
      bucket_.versions.erase(id);
      return {};
    });
  }

  Task<Status> extend_lock(ObjectId id, WallTime lock_end_time) override {
    return run_request([=, this]() -> Status {
      ASSIGN_OR_RETURN(SimulatedBucket::Version* const version, find_object(id));
      version->lock_end_time = std::max(version->lock_end_time, lock_end_time);
      return {};
    });
  }

  Task<Status> check_object_lock() override {
    return run_request([] { return Status(); });
  }

 private:
  template <typename Function>
  Task<std::invoke_result_t<Function>> run_request(Function apply_request) {
    const SimulatedBucket::Faults faults = bucket_.faults;
    const Duration latency = random_.draw_duration(faults.minimum_latency, faults.maximum_latency);
    co_await sleep_for(runtime_, latency / 2);
    ++bucket_.request_count;
    if (random_.draw_boolean(faults.request_loss_probability)) {
      co_return make_error(ErrorCode::kUnavailable, "the simulated bucket lost the request");
    }
    auto result = apply_request();
    co_await sleep_for(runtime_, latency / 2);
    if (random_.draw_boolean(faults.reply_loss_probability)) {
      co_return make_error(ErrorCode::kTimeout, "the simulated bucket lost the reply");
    }
    co_return result;
  }

  Result<SimulatedBucket::Version*> find_object(const ObjectId& id) {
    const auto entry = bucket_.versions.find(id);
    if (entry == bucket_.versions.end()) return make_error(ErrorCode::kNotFound, "key={} does not exist", id.key);
    return &entry->second;
  }

  std::vector<ListedObject> find_versions(const std::string& key) const {
    std::vector<ListedObject> versions;
    for (auto entry = bucket_.versions.lower_bound({key, ""});
         entry != bucket_.versions.end() && entry->first.key == key; ++entry)
      versions.push_back({entry->first, entry->second.content.size(), entry->second.creation_time});
    return versions;
  }

  ObjectListing list_page(const std::string& prefix, const std::optional<ObjectId>& marker, size_t page_size) const {
    ObjectListing listing;
    ObjectId position = marker.value_or(ObjectId{prefix, ""});
    while (listing.objects.size() + listing.subdirectories.size() < page_size) {
      const auto entry = bucket_.versions.upper_bound(position);
      if (entry == bucket_.versions.end() || !entry->first.key.starts_with(prefix)) return listing;
      position = entry->first;
      if (const size_t separator = position.key.find('/', prefix.size()); separator != std::string::npos) {
        listing.subdirectories.push_back(position.key.substr(0, separator));
        position = {listing.subdirectories.back() + "/\x7f", ""};
      } else {
        listing.objects.push_back({position, entry->second.content.size(), entry->second.creation_time});
      }
    }
    listing.next_marker = position;
    return listing;
  }

  Runtime& runtime_;
  SimulatedBucket& bucket_;
  SeededRandom random_{runtime_.generate_random()};
};

}  // namespace

std::string SimulatedBucket::add_version(const std::string& key, Version version) {
  const ObjectId id{key, fmt::format("{:016x}", ~version_count++)};
  versions.emplace(id, std::move(version));
  return id.version;
}

uint64_t SimulatedBucket::measure_bytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [id, version] : versions) total_bytes += version.content.size();
  return total_bytes;
}

std::unique_ptr<ObjectStore> connect_to_bucket(Runtime& runtime, SimulatedBucket& bucket) {
  return std::make_unique<SimulatedObjectStore>(runtime, bucket);
}

}  // namespace tidemark
