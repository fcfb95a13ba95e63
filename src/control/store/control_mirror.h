// A local copy of a site's control store, kept current by a watch.
#pragma once

#include <google/protobuf/message.h>

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <typeinfo>
#include <unordered_map>
#include <vector>

#include "base/check.h"
#include "control/store/control_store.h"
#include "io/execution/runtime.h"

namespace tidemark {

// A value as it was read. If the key is absent, it holds the default message and revision 0.
template <typename Message>
struct Versioned {
  bool exists() const { return revision != 0; }
  const Message& operator*() const { return *value; }
  const Message* operator->() const { return value.get(); }
  // Holds while the key is unchanged.
  Transaction::Condition get_condition() const { return {key, revision}; }

  std::string key;
  std::shared_ptr<const Message> value;
  int64_t revision = 0;
};

inline Transaction::Write make_put(std::string key, const google::protobuf::Message& value) {
  return {std::move(key), value.SerializeAsString()};
}
inline Transaction::Write make_delete(std::string key) { return {std::move(key), std::nullopt}; }

// Its random value distinguishes a new, empty etcd cluster from its predecessor, whose revision it may already have
// reached. Writing it again, with the guard key, fails the pending transactions of every mirror and makes it reload.
inline const std::string kStoreIdKey = "store/id";

// Only the cluster with `store_id` has this key, so a condition on it fails on any other.
inline std::string get_store_guard_key(const std::string& store_id) { return "store/guard-" + store_id; }

// Reads the whole store. It gives a new cluster its identifier first.
Task<Result<StoreSnapshot>> read_identified_store(Runtime& runtime, ControlStore& store);

// The mirror always shows the store at one revision, which may be stale but decreases only if etcd is replaced.
class ControlMirror {
 public:
  using PrefixVersion = std::pair<uint64_t, int64_t>;

  // Receives the whole content of the store, and returns why it must not be used.
  using StoreCheck = std::function<Task<Status>(const StoreSnapshot&)>;

  ControlMirror(Runtime& runtime, ControlStore& store);

  // `check` runs before the first load and after each interruption of the watch. While it fails, the mirror keeps its
  // content, and the store counts as unavailable.
  void set_store_check(StoreCheck check) { store_check_ = std::move(check); }
  // The error of the last check, if it failed.
  const Status& get_store_status() const { return store_status_; }

  // Bypasses the check.
  ControlStore& get_store() { return store_; }

  // Until then the mirror is empty, which says nothing about the store.
  bool is_loaded() const { return revision_ != 0; }
  // Whether the store has confirmed the mirror's revision within the last few seconds.
  bool is_current() const;
  int64_t get_revision() const { return revision_; }
  // Differs between etcd clusters, but not after a restore. Empty until the mirror is loaded.
  std::string get_store_id() const;
  // Returns the revision of the last write of `key`, or 0 if it is absent.
  int64_t get_key_revision(const std::string& key) const;
  // Returns a revision since which no key under `prefix`, a first path component with its slash, has changed.
  int64_t get_prefix_revision(const std::string& prefix) const;
  // Differs from its previous value whenever a key under `prefix` may have changed, also after etcd was replaced.
  PrefixVersion get_prefix_version(const std::string& prefix) const {
    return {replacement_count_, get_prefix_revision(prefix)};
  }
  Signal& get_change_signal() { return changed_; }
  // Notified after changes of the keys whose second path component is `name`, and of few others. So a task per group
  // does not run after every change of any group.
  Signal& get_change_signal(std::string_view name);
  // Increases with each notification of that signal.
  uint64_t get_name_version(std::string_view name) const;
  // Takes constant time. `prefix` is a first path component with its slash.
  size_t count_keys(const std::string& prefix) const;

  template <typename Message>
  Versioned<Message> get_value(const std::string& key) const {
    static const auto default_value = std::make_shared<const Message>();
    const Entry* entry = find_entry(key);
    return entry == nullptr ? Versioned<Message>{key, default_value} : decode_entry<Message>(key, *entry);
  }

  template <typename Message>
  std::vector<Versioned<Message>> list_values(const std::string& prefix) const {
    std::vector<Versioned<Message>> values;
    for (auto entry = entries_.lower_bound(prefix); entry != entries_.end() && entry->first.starts_with(prefix);
         ++entry) {
      values.push_back(decode_entry<Message>(entry->first, entry->second));
    }
    return values;
  }

  std::vector<std::string> list_keys(const std::string& prefix) const {
    std::vector<std::string> keys;
    for (auto entry = entries_.lower_bound(prefix); entry != entries_.end() && entry->first.starts_with(prefix);
         ++entry) {
      keys.push_back(entry->first);
    }
    return keys;
  }

  std::optional<StoreEntry> find_encoded_entry(const std::string& key) const;

  // On success, the mirror holds every transaction that committed before the call.
  Task<Status> synchronize();
  // Commits `transaction`. After success or kConflict, the mirror holds the outcome.
  Task<Status> commit(Transaction transaction);

 private:
  struct Entry {
    std::string bytes;
    int64_t revision = 0;
    mutable std::shared_ptr<const google::protobuf::Message> decoded;
    mutable const std::type_info* decoded_type = nullptr;
  };

  struct NameBucket {
    Signal changed;
    uint64_t version = 0;
  };

  template <typename Message>
  static Versioned<Message> decode_entry(const std::string& key, const Entry& entry) {
    if (entry.decoded_type != &typeid(Message)) {
      auto parsed = std::make_shared<Message>();
      TIDEMARK_CHECK(parsed->ParseFromString(entry.bytes), "malformed value in etcd for key={}", key);
      entry.decoded = std::move(parsed);
      entry.decoded_type = &typeid(Message);
    }
    return {key, std::static_pointer_cast<const Message>(entry.decoded), entry.revision};
  }

  const Entry* find_entry(const std::string& key) const;
  Task<> follow_changes();
  Task<> check_watch();
  void apply_changes(StoreSnapshot changes);
  bool is_from_other_store(const StoreSnapshot& snapshot, int64_t initial_revision) const;
  Task<Status> check_store(const StoreSnapshot& snapshot);
  bool can_resume_watch(const StoreSnapshot& snapshot) const;
  void load_snapshot(StoreSnapshot snapshot);
  Task<Status> reload();
  Task<Status> wait_for_revision(int64_t revision);
  // Reloads, unless the watch or another reload reaches `revision` first.
  Task<Status> reload_until_revision(int64_t revision);
  Task<Status> observe_revision(int64_t revision);
  // After a refusal, waits as long as the attempt since `start_time` took, so that a large store is not read
  // continuously.
  Task<> wait_before_retry(MonotonicTime start_time);

  Runtime& runtime_;
  ControlStore& store_;
  StoreCheck store_check_;
  Status store_status_;
  std::map<std::string, Entry> entries_;
  std::unordered_map<std::string_view, const Entry*> entry_index_;  // Refers to every element of `entries_`.
  int64_t revision_ = 0;
  int64_t reload_revision_ = 0;
  uint64_t replacement_count_ = 0;
  MonotonicTime confirmation_time_;
  std::map<std::string, int64_t> prefix_revisions_;
  Signal changed_;
  std::map<std::string, size_t> prefix_key_counts_;
  std::vector<NameBucket> name_buckets_;  // By the hash of the name.
  TaskScope watch_tasks_;
  TaskScope tasks_;
};

}  // namespace tidemark
