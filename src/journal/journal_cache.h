// The bounded caches of verified index pages and open files that the journals of an appliance share.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "io/file_system.h"

namespace tidemark {
namespace journal {

// Evicts the least recently used values once their costs exceed the capacity. Thread-safe.
template <typename Value>
class LruCache {
 public:
  explicit LruCache(uint64_t capacity) : capacity_(capacity) {}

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

  const uint64_t capacity_;
  std::mutex mutex_;
  ItemList items_;  // Least recently used first.
  std::map<Key, typename ItemList::iterator> items_by_key_;
  uint64_t total_cost_ = 0;
};

class CachedFile;

}  // namespace journal

class JournalCache {
 public:
  explicit JournalCache(uint64_t capacity_bytes) : pages_(capacity_bytes), files_(kMaximumOpenFiles) {}

  // While this is set for a directory, an unreadable sector of a file under it reads as bytes that fail their
  // checksums.
  void set_masks_unreadable_sectors(const std::string& directory, bool masks_sectors);

 private:
  friend class journal::CachedFile;

  static constexpr uint64_t kMaximumOpenFiles = 512;

  bool masks_unreadable_sectors(const std::string& path);

  journal::LruCache<Buffer> pages_;
  // Only keeps files open. A hit does not touch it, since all threads share its mutex, so the oldest is closed first.
  journal::LruCache<std::shared_ptr<File>> files_;
  std::atomic<uint64_t> next_file_id_ = 0;
  std::mutex masking_mutex_;
  std::set<std::string> masking_directories_;
};

namespace journal {

// A directory, with the means to access its files.
struct Directory {
  std::string get_path(std::string_view name) const { return fmt::format("{}/{}", path, name); }
  Directory get_subdirectory(std::string_view name) const { return {file_system, cache, get_path(name)}; }
  Status sync() const { return file_system.sync_directory(path); }

  FileSystem& file_system;
  std::shared_ptr<JournalCache> cache;
  std::string path;
};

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
