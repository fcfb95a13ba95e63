#include "control/store/control_mirror.h"

#include "base/log.h"

namespace tidemark {
namespace {

constexpr Duration kControlMirrorRetryDelay = 100ms;
constexpr Duration kWatchCheckInterval = 2s;
constexpr Duration kConfirmationLifetime = kWatchCheckInterval + 1s;
constexpr Duration kWatchDelayLimit = 500ms;
constexpr size_t kNameBucketCount = 8192;

size_t get_bucket_index(std::string_view name) { return std::hash<std::string_view>()(name) % kNameBucketCount; }

}  // namespace

Task<Result<StoreSnapshot>> read_identified_store(Runtime& runtime, ControlStore& store) {
  while (true) {
    CO_ASSIGN_OR_RETURN(StoreSnapshot snapshot, co_await store.read_prefix(""));
    if (std::ranges::count(snapshot.entries, kStoreIdKey, &StoreEntry::key) != 0) co_return snapshot;
    const std::string store_id = std::to_string(runtime.generate_random());
    Transaction transaction{{{kStoreIdKey, 0}}, {{kStoreIdKey, store_id}, {get_store_guard_key(store_id), ""}}};
    const Result<int64_t> revision = co_await store.commit(std::move(transaction));
    if (!revision && revision.error().code != ErrorCode::kConflict) co_return std::unexpected(revision.error());
  }
}

ControlMirror::ControlMirror(Runtime& runtime, ControlStore& store)
    : runtime_(runtime), store_(store), name_buckets_(kNameBucketCount) {
  tasks_.spawn(check_watch());
}

bool ControlMirror::is_current() const {
  return is_loaded() && runtime_.get_monotonic_time() < confirmation_time_ + kConfirmationLifetime;
}

std::string ControlMirror::get_store_id() const {
  const Entry* entry = find_entry(kStoreIdKey);
  return entry == nullptr ? "" : entry->bytes;
}

int64_t ControlMirror::get_key_revision(const std::string& key) const {
  const Entry* entry = find_entry(key);
  return entry == nullptr ? 0 : entry->revision;
}

const ControlMirror::Entry* ControlMirror::find_entry(const std::string& key) const {
  const auto entry = entry_index_.find(key);
  return entry == entry_index_.end() ? nullptr : entry->second;
}

std::optional<StoreEntry> ControlMirror::find_encoded_entry(const std::string& key) const {
  const Entry* entry = find_entry(key);
  return entry == nullptr ? std::nullopt : std::optional(StoreEntry{key, entry->bytes, entry->revision});
}

Signal& ControlMirror::get_change_signal(std::string_view name) {
  return name_buckets_[get_bucket_index(name)].changed;
}

uint64_t ControlMirror::get_name_version(std::string_view name) const {
  return name_buckets_[get_bucket_index(name)].version;
}

size_t ControlMirror::count_keys(const std::string& prefix) const {
  const auto entry = prefix_key_counts_.find(prefix);
  return entry == prefix_key_counts_.end() ? 0 : entry->second;
}

int64_t ControlMirror::get_prefix_revision(const std::string& prefix) const {
  const auto entry = prefix_revisions_.find(prefix);
  return entry == prefix_revisions_.end() ? reload_revision_ : entry->second;
}

Task<Status> ControlMirror::synchronize() {
  const int64_t initial_revision = revision_;
  CO_ASSIGN_OR_RETURN(const StoreSnapshot snapshot, co_await store_.read_prefix(kStoreIdKey));
  if (!is_loaded()) co_return co_await reload_until_revision(snapshot.revision);
  if (!store_status_ || is_from_other_store(snapshot, initial_revision)) co_return co_await reload();
  co_return co_await wait_for_revision(snapshot.revision);
}

Task<Status> ControlMirror::commit(Transaction transaction) {
  if (store_check_ && !is_loaded()) CO_RETURN_IF_ERROR(co_await synchronize());
  CO_RETURN_IF_ERROR(store_status_);
  // Only a restored etcd could accept a transaction whose condition the mirror has passed, and would then look current.
  const auto is_passed = [this](const Transaction::Condition& condition) {
    return condition.revision != 0 && get_key_revision(condition.key) > condition.revision;
  };
  if (const auto passed = std::ranges::find_if(transaction.conditions, is_passed);
      passed != transaction.conditions.end()) {
    CO_RETURN_IF_ERROR(co_await synchronize());
    co_return make_error(ErrorCode::kConflict, "key={} is no longer at revision={}", passed->key, passed->revision);
  }
  // The revisions in the other conditions can also occur in a new cluster.
  if (const auto id = entries_.find(kStoreIdKey); id != entries_.end()) {
    transaction.conditions.push_back({get_store_guard_key(id->second.bytes), id->second.revision});
  }
  const auto put = std::ranges::find_if(transaction.writes, [](const auto& write) { return write.value.has_value(); });
  const bool has_put = put != transaction.writes.end();
  const std::string put_key = has_put ? put->key : "";
  const size_t put_hash = has_put ? std::hash<std::string>()(*put->value) : 0;
  const int64_t minimum_revision = revision_ + (has_put ? 1 : 0);
  const uint64_t replacement_count = replacement_count_;
  const int64_t reload_revision = reload_revision_;
  const Result<int64_t> revision = co_await store_.commit(std::move(transaction));
  // The conditions can hold in a restored etcd that the watch has not noticed yet.
  if (revision && *revision < minimum_revision) {
    CO_RETURN_IF_ERROR(co_await reload());
    if (replacement_count_ != replacement_count) co_return Status();
    co_return make_error(ErrorCode::kUnavailable, "etcd has committed at revision={}, which the mirror has passed",
                         *revision);
  }
  if (revision) {
    CO_RETURN_IF_ERROR(co_await wait_for_revision(*revision));
    const int64_t put_revision = get_key_revision(put_key);
    // Only the watch shows that an absent key was created and deleted again.
    const bool may_be_absent = !has_put || reload_revision_ == reload_revision;
    const bool has_put_value =
        put_revision == *revision && std::hash<std::string>()(find_entry(put_key)->bytes) == put_hash;
    if (revision_ >= *revision && (put_revision == 0 ? may_be_absent : has_put_value || put_revision > *revision))
      co_return Status();
    co_return make_error(ErrorCode::kUnavailable, "etcd was replaced after it committed revision={}", *revision);
  }
  if (revision.error().code == ErrorCode::kConflict) CO_RETURN_IF_ERROR(co_await synchronize());
  co_return std::unexpected(revision.error());
}

Task<Status> ControlMirror::wait_for_revision(int64_t revision) {
  if (co_await wait_until(runtime_, changed_, kWatchDelayLimit, [&] { return revision_ >= revision; })) {
    co_return Status();
  }
  TIDEMARK_PROBE("mirror_watch_stalled");
  co_return co_await reload_until_revision(revision);
}

// Hundreds of callers can wait at once, and each completed reload copies the whole store.
Task<Status> ControlMirror::reload_until_revision(int64_t revision) {
  return wait_for_first(observe_revision(revision), reload());
}

Task<Status> ControlMirror::observe_revision(int64_t revision) {
  while (revision_ < revision) co_await changed_.wait();
  co_return Status();
}

Task<> ControlMirror::wait_before_retry(MonotonicTime start_time) {
  const Duration duration = store_status_ ? 0us : runtime_.get_monotonic_time() - start_time;
  co_await sleep_for(runtime_, std::max(kControlMirrorRetryDelay, duration));
}

// Loads the mirror, and later detects a watch that has stalled without an error.
Task<> ControlMirror::check_watch() {
  bool was_reachable = true;
  while (true) {
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    const Status status = co_await synchronize();
    if (!status && was_reachable) spdlog::warn("etcd_unavailable error={:?}", status.error().message);
    if (status && !was_reachable) spdlog::info("etcd_available");
    was_reachable = status.has_value();
    if (status) {
      confirmation_time_ = runtime_.get_monotonic_time();
      co_await sleep_for(runtime_, kWatchCheckInterval);
    } else {
      co_await wait_before_retry(start_time);
    }
  }
}

// `snapshot` includes kStoreIdKey if it exists, and was requested when the mirror had `initial_revision`.
bool ControlMirror::is_from_other_store(const StoreSnapshot& snapshot, int64_t initial_revision) const {
  const auto known_id = entries_.find(kStoreIdKey);
  if (initial_revision == 0) return false;
  if (snapshot.revision < initial_revision || known_id == entries_.end()) return true;
  const auto id = std::ranges::find(snapshot.entries, kStoreIdKey, &StoreEntry::key);
  return id == snapshot.entries.end() || id->value != known_id->second.bytes ||
         id->revision != known_id->second.revision;
}

Task<> ControlMirror::follow_changes() {
  while (true) {
    Result<StoreSnapshot> changes = co_await store_.wait_for_changes(revision_);
    if (changes && std::ranges::count(changes->entries, kStoreIdKey, &StoreEntry::key) == 0) {
      apply_changes(std::move(*changes));
      continue;
    }
    // The changes of a new cluster must not be applied to the entries of the old one; check_watch reloads them.
    Result<StoreSnapshot> snapshot;
    MonotonicTime start_time = runtime_.get_monotonic_time();
    do {
      co_await wait_before_retry(start_time);
      start_time = runtime_.get_monotonic_time();
      snapshot = co_await store_.read_prefix("");
    } while (!snapshot || is_from_other_store(*snapshot, revision_) || !co_await check_store(*snapshot));
    if (can_resume_watch(*snapshot)) continue;
    TIDEMARK_PROBE("mirror_reloaded_after_interruption");
    ++replacement_count_;
    load_snapshot(std::move(*snapshot));
  }
}

// A restored etcd may have passed the mirror's revision by other changes, which its watch would omit. A key that is
// missing from `snapshot` may also have been deleted since, but nothing proves that.
bool ControlMirror::can_resume_watch(const StoreSnapshot& snapshot) const {
  size_t known_key_count = 0;
  for (const StoreEntry& stored : snapshot.entries) {
    const Entry* entry = find_entry(stored.key);
    if (entry != nullptr) ++known_key_count;
    const bool is_equal = entry != nullptr && entry->revision == stored.revision && entry->bytes == stored.value;
    if (!is_equal && stored.revision <= revision_) return false;
  }
  return known_key_count == entries_.size();
}

void ControlMirror::apply_changes(StoreSnapshot changes) {
  for (StoreEntry& change : changes.entries) {
    const size_t prefix_length = change.key.find('/') + 1;
    const std::string prefix = change.key.substr(0, prefix_length);
    prefix_revisions_[prefix] = change.revision;
    const std::string_view suffix = std::string_view(change.key).substr(prefix_length);
    NameBucket& bucket = name_buckets_[get_bucket_index(suffix.substr(0, suffix.find('/')))];
    ++bucket.version;
    bucket.changed.notify_all();
    if (change.is_deleted) {
      entry_index_.erase(change.key);
      prefix_key_counts_[prefix] -= entries_.erase(change.key);
    } else {
      const auto entry = entries_.insert_or_assign(change.key, Entry{std::move(change.value), change.revision}).first;
      if (entry_index_.emplace(entry->first, &entry->second).second) ++prefix_key_counts_[prefix];
    }
  }
  revision_ = changes.revision;
  changed_.notify_all();
}

Task<Status> ControlMirror::check_store(const StoreSnapshot& snapshot) {
  if (!store_check_) co_return Status();
  const Status status = co_await store_check_(snapshot);
  if (!status && store_status_) spdlog::error("etcd_refused error={:?}", status.error().message);
  store_status_ = status;
  co_return status;
}

// Replaces the content with a snapshot and restarts the watch from there.
Task<Status> ControlMirror::reload() {
  const int64_t initial_revision = revision_;
  CO_ASSIGN_OR_RETURN(StoreSnapshot snapshot, co_await read_identified_store(runtime_, store_));
  const auto is_outdated = [&] {
    return is_loaded() && snapshot.revision <= revision_ && !is_from_other_store(snapshot, initial_revision);
  };
  if (!store_status_ || !is_outdated()) CO_RETURN_IF_ERROR(co_await check_store(snapshot));
  if (is_outdated()) co_return Status();
  if (is_from_other_store(snapshot, initial_revision)) {
    ++replacement_count_;
    spdlog::warn("etcd_replaced revision={} previous_revision={}", snapshot.revision, initial_revision);
  }
  watch_tasks_.cancel_all();
  load_snapshot(std::move(snapshot));
  watch_tasks_.spawn(follow_changes());
  co_return Status();
}

void ControlMirror::load_snapshot(StoreSnapshot snapshot) {
  confirmation_time_ = runtime_.get_monotonic_time();
  entry_index_.clear();
  entries_.clear();
  prefix_key_counts_.clear();
  for (NameBucket& bucket : name_buckets_) {
    ++bucket.version;
    bucket.changed.notify_all();
  }
  reload_revision_ = snapshot.revision;
  apply_changes(std::move(snapshot));
  prefix_revisions_.clear();
}

}  // namespace tidemark
