#include "control/upgrade/versioned_store.h"

#include "base/units.h"

namespace tidemark {
namespace {

constexpr std::string_view kVersionKeyPrefix = "versions/";
constexpr Duration kVersionKeyRetryDelay = 200ms;

Task<bool> wait_for_notification(Signal& signal) {
  co_await signal.wait();
  co_return true;
}

std::string get_version_key(uint16_t cluster_version) {
  return fmt::format("{}{}", kVersionKeyPrefix, cluster_version);
}

}  // namespace

Task<Status> commit_version_key(ControlMirror& mirror, uint16_t cluster_version) {
  Transaction transaction;
  transaction.writes.push_back({get_version_key(cluster_version), ""});
  return mirror.commit(std::move(transaction));
}

Task<Result<StoreSnapshot>> VersionedStore::read_prefix(std::string prefix) {
  return adopt_version(store_.read_prefix(std::move(prefix)));
}

Task<Result<int64_t>> VersionedStore::commit(Transaction transaction) {
  CO_RETURN_IF_ERROR(Status(status_));
  co_return co_await store_.commit(std::move(transaction));
}

Task<Result<StoreSnapshot>> VersionedStore::wait_for_changes(int64_t after_revision) {
  return adopt_version(store_.wait_for_changes(after_revision));
}

Task<Status> VersionedStore::wait_for_refusal() {
  while (status_) co_await refused_.wait();
  // The code gives exit status 2, after which systemd does not restart the process.
  co_return std::unexpected(Error{ErrorCode::kInvalidArgument, status_.error().message});
}

Task<Result<StoreSnapshot>> VersionedStore::adopt_version(Task<Result<StoreSnapshot>> read) {
  CO_ASSIGN_OR_RETURN(StoreSnapshot snapshot, co_await std::move(read));
  uint64_t highest_version = 0;
  for (const StoreEntry& entry : snapshot.entries) {
    if (!entry.key.starts_with(kVersionKeyPrefix) || entry.is_deleted) continue;
    highest_version = std::max(highest_version, parse_count(entry.key.substr(kVersionKeyPrefix.size())).value_or(0));
  }
  if (status_ && highest_version > (accepts_older_store_ ? version_.get_message_version() : 0U)) {
    status_ = check_version_support(version_.get_release(), highest_version, "this site's etcd");
    if (status_) version_.raise_message_version(static_cast<uint16_t>(highest_version));
    if (!status_) refused_.notify_all();
    accepts_older_store_ = true;
  }
  CO_RETURN_IF_ERROR(Status(status_));
  co_return snapshot;
}

Task<> maintain_version_key(Runtime& runtime, ControlMirror& mirror) {
  ClusterVersion& version = runtime.get_cluster_version();
  while (true) {
    if (!mirror.is_loaded() || mirror.get_key_revision(get_version_key(version.get_message_version())) != 0) {
      co_await wait_for_mirror_or_version(mirror, version);
    } else if (!co_await commit_version_key(mirror, version.get_message_version())) {
      co_await sleep_for(runtime, kVersionKeyRetryDelay);
    }
  }
}

Task<> wait_for_mirror_or_version(ControlMirror& mirror, ClusterVersion& version) {
  co_await wait_for_first(wait_for_notification(mirror.get_change_signal()),
                          wait_for_notification(version.get_change_signal()));
}

}  // namespace tidemark
