// Opens the archives of one process, which share connections and a cache.
#pragma once

#include <map>

#include "archive/archive.h"
#include "object_store/store_url.h"

namespace tidemark::archive {

using StoreFactory = std::function<std::unique_ptr<ObjectStore>(const StoreUrl&)>;

StoreFactory make_store_factory(Runtime& runtime, S3SettingsLoader load_settings);

// The space that the streams of the groups with a copy on this appliance need for their next snapshots.
class StreamReserves {
 public:
  // It lapses unless it is repeated.
  void set_reserve(uint64_t stream_id, uint64_t reserved_bytes, MonotonicTime now);
  uint64_t sum_other_reserved_bytes(uint64_t stream_id, MonotonicTime now);

 private:
  struct Reserve {
    uint64_t bytes = 0;
    MonotonicTime expiry_time;
  };

  std::map<uint64_t, Reserve> reserves_;  // By stream identifier.
};

// What the archivers of one bucket or directory share. One that hangs therefore delays no other.
struct DeviceLimits {
  Semaphore upload_memory{256 * kMebibyte};
  Semaphore snapshot_slots{4};
  StreamReserves reserves;
};

class ArchivePool {
 public:
  ArchivePool(Runtime& runtime, std::string key_path, StoreFactory open_store)
      : runtime_(runtime), key_path_(std::move(key_path)), open_store_(std::move(open_store)) {}

  // Reads the key file, and not the store. Pass the result to a function of key_store.h.
  Task<Result<Archive>> locate_archive(std::string url);
  // `url` must be valid.
  DeviceLimits& get_limits(const std::string& url) { return limits_[get_store_device(parse_store_url(url).value())]; }

  // Appends `key` to the key file, durably.
  Task<Status> add_key(Key key, bool is_imported);
  void announce_rotation(const std::string& url) { rotations_[url].notify_all(); }
  // Cancels `writer` with kStaleEpoch at the next announce_rotation, after which it must load the keys again.
  Task<Status> run_until_rotation(std::string url, Task<Status> writer);

 private:
  static constexpr uint64_t kCacheBytes = 128 * kMebibyte;

  Status check_key_path() const;

  Runtime& runtime_;
  const std::string key_path_;
  const StoreFactory open_store_;
  const std::shared_ptr<BlockCache> cache_ = std::make_shared<BlockCache>(kCacheBytes);
  std::map<std::string, std::weak_ptr<ObjectStore>> stores_;  // By URL.
  std::map<std::string, Signal> rotations_;                   // By URL.
  std::map<std::string, DeviceLimits> limits_;                // By device.
};

}  // namespace tidemark::archive
