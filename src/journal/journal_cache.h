// The bounded caches of verified index pages and open files that the journals of an appliance share.
#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/release.h"
#include "io/files/file_system.h"

namespace tidemark {
namespace journal {

// Evicts the least recently used values once their costs exceed the capacity. Thread-safe.
template <typename Value>
class alignas(64) LruShard {
 public:
  explicit LruShard(uint64_t capacity) : capacity_(capacity) {}

  // The next insertion evicts any excess.
  void set_capacity(uint64_t capacity) { capacity_ = capacity; }

  std::optional<Value> find(uint64_t file_id, uint64_t index) {
    const std::scoped_lock lock(mutex_);
    const auto iterator = items_by_key_.find({file_id, index});
    if (iterator == items_by_key_.end()) return std::nullopt;
    items_.splice(items_.end(), items_, iterator->second);
    return iterator->second->value;
  }

  void insert(uint64_t file_id, uint64_t index, Value value, uint64_t cost) {
    ItemList evicted;  // Destroyed after the mutex is released, since closing a file can block.
    const std::scoped_lock lock(mutex_);
    const Key key{file_id, index};
    if (items_by_key_.contains(key)) return;
    items_by_key_.emplace(key, items_.insert(items_.end(), Item{key, std::move(value), cost}));
    total_cost_ += cost;
    while (total_cost_ > capacity_) evict(items_.begin(), evicted);
  }

  void erase_file(uint64_t file_id) {
    ItemList evicted;
    const std::scoped_lock lock(mutex_);
    auto iterator = items_by_key_.lower_bound({file_id, 0});
    while (iterator != items_by_key_.end() && iterator->first.first == file_id) evict((iterator++)->second, evicted);
  }

 private:
  using Key = std::pair<uint64_t, uint64_t>;
  struct Item {
    Key key;
    Value value;
    uint64_t cost = 0;
  };
  using ItemList = std::list<Item>;

  void evict(ItemList::iterator item, ItemList& evicted) {
    total_cost_ -= item->cost;
    items_by_key_.erase(item->key);
    evicted.splice(evicted.end(), items_, item);
  }

  std::atomic<uint64_t> capacity_;
  std::mutex mutex_;
  ItemList items_;  // Least recently used first.
  std::map<Key, typename ItemList::iterator> items_by_key_;
  uint64_t total_cost_ = 0;
};

// Divides the keys and the capacity among shards, so that threads rarely wait for each other. Thread-safe.
template <typename Value>
class LruCache {
 public:
  // Far above the cost of one value.
  static constexpr uint64_t kMinimumShardCapacity = uint64_t{16} << 20;
  static constexpr uint64_t kMaximumShardCount = 16;

  explicit LruCache(uint64_t capacity) {
    const uint64_t shard_count = std::clamp<uint64_t>(capacity / kMinimumShardCapacity, 1, kMaximumShardCount);
    while (shards_.size() < shard_count) shards_.emplace_back(capacity / shard_count);
  }

  void set_capacity(uint64_t capacity) {
    for (LruShard<Value>& shard : shards_) shard.set_capacity(capacity / shards_.size());
  }

  std::optional<Value> find(uint64_t file_id, uint64_t index) { return get_shard(file_id, index).find(file_id, index); }
  void insert(uint64_t file_id, uint64_t index, Value value, uint64_t cost) {
    get_shard(file_id, index).insert(file_id, index, std::move(value), cost);
  }
  void erase_file(uint64_t file_id) {
    for (LruShard<Value>& shard : shards_) shard.erase_file(file_id);
  }

 private:
  // Fibonacci hashing, because indexes can be aligned offsets.
  LruShard<Value>& get_shard(uint64_t file_id, uint64_t index) {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    return shards_[(((file_id * kMultiplier + index) * kMultiplier) >> 32) % shards_.size()];
  }

  std::deque<LruShard<Value>> shards_;
};

class CachedFile;

}  // namespace journal

class JournalCache {
 public:
  static constexpr uint64_t kMinimumOpenFileCount = 512;

  struct Capacity {
    uint64_t page_bytes = 0;
    uint64_t open_file_count = 0;
  };

  explicit JournalCache(uint64_t capacity_bytes) : pages_(capacity_bytes), files_(kMinimumOpenFileCount) {}

  // Does not block.
  void set_capacity(Capacity capacity) {
    pages_.set_capacity(capacity.page_bytes);
    files_.set_capacity(capacity.open_file_count);
  }

  // The version of new segments, which follows the cluster version.
  void set_segment_version(uint16_t version) { segment_version_ = version; }
  uint16_t get_segment_version() const { return segment_version_; }

  // While this is set for a directory, an unreadable sector of a file under it reads as bytes that fail their
  // checksums.
  void set_masks_unreadable_sectors(const std::string& directory, bool masks_sectors);
  // The same for only the segment files. The two settings are independent.
  void set_masks_unreadable_log_sectors(const std::string& journal_directory, bool masks_sectors);

 private:
  friend class journal::CachedFile;

  void set_masked_prefix(const std::string& path_prefix, bool masks_sectors);
  bool masks_unreadable_sectors(const std::string& path);

  journal::LruCache<Buffer> pages_;
  // Only keeps files open. A hit does not touch it, since all threads share its mutex, so the oldest is closed first.
  journal::LruCache<std::shared_ptr<File>> files_;
  std::atomic<uint64_t> next_file_id_ = 0;
  std::atomic<uint16_t> segment_version_ =
      get_release().get_format_version(StoredFormat::kSegment, get_release().minimum_cluster_version);
  std::mutex masking_mutex_;
  std::set<std::string> masked_prefixes_;
};

namespace journal {

// A directory, with the means to access its files.
struct Directory {
  std::string get_path(std::string_view name) const { return fmt::format("{}/{}", path, name); }
  // The inverse of get_path.
  std::string get_name(const std::string& file_path) const { return file_path.substr(path.size() + 1); }
  Directory get_subdirectory(std::string_view name) const { return {file_system, cache, get_path(name)}; }
  Status sync() const { return file_system.sync_directory(path); }

  FileSystem& file_system;
  std::shared_ptr<JournalCache> cache;
  std::string path;
};

// Returns a directory with a small cache of its own, which masks unreadable sectors.
Directory make_masked_directory(FileSystem& file_system, const std::string& path);

// A file that is opened on demand. Its descriptor and pages leave the cache when it is destroyed. Thread-safe.
class CachedFile {
 public:
  CachedFile(const Directory& directory, std::string_view name);
  CachedFile(const CachedFile&) = delete;
  ~CachedFile();

  const std::string& get_path() const { return path_; }
  // A missing file is kCorruption. A writer keeps the result until it has synced, so that it sees writeback errors.
  Result<std::shared_ptr<File>> open(OpenMode mode = OpenMode::kExisting) const;
  Status read(uint64_t offset, MutableByteSpan destination) const;
  // Makes later calls of `open` return the current file, even after its path is replaced.
  Status keep_open() const;

  std::optional<Buffer> find_page(uint64_t page_index) const { return cache_->pages_.find(id_, page_index); }
  void insert_page(uint64_t page_index, const Buffer& page) const;

 private:
  FileSystem& file_system_;
  std::shared_ptr<JournalCache> cache_;
  std::string path_;
  uint64_t id_;
  mutable std::mutex mutex_;
  mutable std::weak_ptr<File> file_;  // The cache or kept_file_ owns it.
  mutable std::shared_ptr<File> kept_file_;
};

}  // namespace journal
}  // namespace tidemark
