#include "support/simulated_etcd.h"

#include <algorithm>
#include <set>

namespace tidemark {
namespace {

constexpr Duration kRequestTimeout = 3s;
constexpr size_t kMaximumRequestBytes = 1536 * 1024;
constexpr size_t kMaximumHistoryEntries = 10'000;

void check_transaction_limits(const Transaction& transaction) {
  TIDEMARK_CHECK(std::max(transaction.conditions.size(), transaction.writes.size()) <= kMaximumTransactionOperations,
                 "condition_count={} write_count={}", transaction.conditions.size(), transaction.writes.size());
  std::set<std::string_view> keys;
  size_t request_bytes = 0;
  for (const Transaction::Write& write : transaction.writes) {
    TIDEMARK_CHECK(keys.insert(write.key).second, "key={} is written twice in one transaction", write.key);
    request_bytes += write.key.size() + (write.value ? write.value->size() : 0);
  }
  TIDEMARK_CHECK(request_bytes <= kMaximumRequestBytes, "request_bytes={}", request_bytes);
}

}  // namespace

class SimulatedEtcd::Client final : public ControlStore {
 public:
  Client(SimulatedEtcd& etcd, SimulatedRuntime& runtime)
      : etcd_(etcd), runtime_(runtime), random_(etcd.world_.scheduler.get_random()) {}

  Task<Result<StoreSnapshot>> read_prefix(std::string prefix) override {
    co_await sleep_for(runtime_, draw_latency());
    if (!can_send() || draw_request_failure()) co_return co_await fail_request();
    co_return co_await deliver_reply<StoreSnapshot>(etcd_.read_prefix(prefix));
  }

  Task<Result<int64_t>> commit(Transaction transaction) override {
    check_transaction_limits(transaction);
    const bool is_failing = draw_request_failure() || !etcd_.has_quorum_;
    if (runtime_.get_process()->is_dead() || (is_failing && random_.draw_boolean()) ||
        etcd_.world_.network.is_blocked(runtime_.get_identity(), etcd_.identity_)) {
      co_return co_await fail_request();
    }
    // The request is on its way, and takes effect even if the caller is cancelled or its process dies.
    const Promise<Result<int64_t>> outcome;
    const Duration delay =
        is_failing ? random_.draw_duration(0us, etcd_.conditions_.maximum_commit_delay) : draw_latency();
    etcd_.world_.scheduler.schedule(
        delay, nullptr,
        [&etcd = etcd_, erasure_count = etcd_.erasure_count_, outcome, transaction = std::move(transaction)] {
          if (etcd.has_quorum_ && etcd.erasure_count_ == erasure_count) outcome.set_value(etcd.commit(transaction));
        });
    if (!is_failing) co_await sleep_for(runtime_, delay);
    if (!outcome.has_value()) co_return co_await fail_request();
    co_return co_await deliver_reply(co_await outcome.wait_for_value());
  }

  Task<Result<StoreSnapshot>> wait_for_changes(int64_t after_revision) override {
    const uint64_t erasure_count = etcd_.erasure_count_;
    while (etcd_.revision_ <= after_revision && etcd_.erasure_count_ == erasure_count) co_await etcd_.changed_.wait();
    const bool is_stalled = random_.draw_boolean(etcd_.conditions_.watch_stall_probability);
    co_await sleep_for(
        runtime_, is_stalled ? random_.draw_duration(0us, etcd_.conditions_.maximum_commit_delay) : draw_latency());
    if (!can_receive() || etcd_.erasure_count_ != erasure_count ||
        random_.draw_boolean(etcd_.conditions_.watch_failure_probability)) {
      co_return co_await fail_request();
    }
    if (after_revision < etcd_.compacted_revision_) {
      co_return make_error(ErrorCode::kUnavailable, "revision={} was compacted", after_revision);
    }
    const auto first = std::ranges::upper_bound(etcd_.history_, after_revision, {}, &StoreEntry::revision);
    co_return StoreSnapshot{{first, etcd_.history_.end()}, etcd_.revision_};
  }

 private:
  bool can_send() const {
    return etcd_.has_quorum_ && !etcd_.world_.network.is_blocked(runtime_.get_identity(), etcd_.identity_);
  }
  bool can_receive() const { return !etcd_.world_.network.is_blocked(etcd_.identity_, runtime_.get_identity()); }
  bool draw_request_failure() { return random_.draw_boolean(etcd_.conditions_.request_failure_probability); }
  Duration draw_latency() { return random_.draw_duration(10us, etcd_.conditions_.maximum_latency); }

  Task<std::unexpected<Error>> fail_request() {
    const bool is_timeout = random_.draw_boolean();
    co_await sleep_for(runtime_, is_timeout ? kRequestTimeout : draw_latency());
    co_return make_error(is_timeout ? ErrorCode::kTimeout : ErrorCode::kUnavailable, "no reply from {}",
                         etcd_.get_name());
  }

  template <typename T>
  Task<Result<T>> deliver_reply(Result<T> reply) {
    if (!can_receive()) co_return co_await fail_request();
    co_await sleep_for(runtime_, draw_latency());
    co_return reply;
  }

  SimulatedEtcd& etcd_;
  SimulatedRuntime& runtime_;
  SeededRandom& random_;
};

std::unique_ptr<ControlStore> SimulatedEtcd::create_client(SimulatedRuntime& runtime) {
  return std::make_unique<Client>(*this, runtime);
}

void SimulatedEtcd::compact_history() {
  history_.clear();
  compacted_revision_ = revision_;
}

void SimulatedEtcd::erase_data() { restore_data({.revision = 1}); }

void SimulatedEtcd::restore_data(const StoreSnapshot& snapshot) {
  ++erasure_count_;
  entries_.clear();
  for (const StoreEntry& entry : snapshot.entries) entries_[entry.key] = entry;
  revision_ = snapshot.revision;
  compact_history();
  changed_.notify_all();
}

Task<> SimulatedEtcd::wait_for_change(std::string prefix) {
  do {
    co_await changed_.wait();
  } while (std::ranges::none_of(read_prefix(prefix).entries,
                                [this](const StoreEntry& entry) { return entry.revision == revision_; }));
}

StoreSnapshot SimulatedEtcd::read_prefix(const std::string& prefix) const {
  StoreSnapshot snapshot{.revision = revision_};
  for (auto entry = entries_.lower_bound(prefix); entry != entries_.end() && entry->first.starts_with(prefix);
       ++entry) {
    snapshot.entries.push_back(entry->second);
  }
  return snapshot;
}

Result<int64_t> SimulatedEtcd::commit(const Transaction& transaction) {
  for (const Transaction::Condition& condition : transaction.conditions) {
    const auto entry = entries_.find(condition.key);
    if ((entry == entries_.end() ? 0 : entry->second.revision) != condition.revision) {
      return make_error(ErrorCode::kConflict, "key={} is not at revision={}", condition.key, condition.revision);
    }
  }
  if (history_.size() > kMaximumHistoryEntries) compact_history();
  const int64_t new_revision = revision_ + 1;
  for (const Transaction::Write& write : transaction.writes) {
    const StoreEntry entry{write.key, write.value.value_or(""), new_revision, !write.value};
    if (write.value) {
      entries_[write.key] = entry;
    } else if (entries_.erase(write.key) == 0) {
      continue;
    }
    written_bytes_total_ += entry.value.size();
    history_.push_back(entry);
    revision_ = new_revision;
    changed_.notify_all();
  }
  return revision_;
}

}  // namespace tidemark
