#include "control/store/etcd_store.h"

#include <deque>
#include <map>
#include <set>

#include "base/log.h"
#include "control/store/etcd_messages.h"
#include "io/http/http_client.h"

namespace tidemark {
namespace {

constexpr Duration kCallTimeout = 4s;
// How long a read waits for one member before it also asks the next.
constexpr Duration kHedgeDelay = 250ms;
constexpr Duration kEtcdStoreRetryDelay = 100ms;
// A member that has been silent for this long is probed, because a suspended one keeps its connections open.
constexpr Duration kEtcdStoreProbeInterval = 500ms;
constexpr Duration kMembershipInterval = 3s;
// The preferred member is replaced if another answers this much faster in consecutive comparisons.
constexpr Duration kSlowMemberMargin = 25ms;
constexpr int kSlowMemberComparisonCount = 4;
constexpr Duration kComparisonInterval = 1s;
// Each concurrent request needs a connection. Hundreds of TLS handshakes at once would occupy the event loop until the
// other appliances took over its groups, with as many transactions.
constexpr size_t kMaximumConcurrentWriteCount = 8;
// etcd limits a page only by its key count, and scans the index of the whole remaining range for each one. So the count
// adapts to the size of the values.
constexpr size_t kTargetPageBytes = size_t{4} << 20;
constexpr size_t kMinimumPageKeyCount = 16;
constexpr size_t kInitialPageKeyCount = 1024;
constexpr size_t kMaximumPageKeyCount = 16384;
// A full page takes longer than kHedgeDelay on a busy member.
constexpr Duration kPageHedgeDelay = 1500ms;

constexpr const char* kRangePath = "/v3/kv/range";
constexpr const char* kTransactionPath = "/v3/kv/txn";
constexpr const char* kWatchPath = "/v3/watch";
constexpr const char* kMemberListPath = "/v3/cluster/member/list";
constexpr int kHttpOk = 200;

std::string get_endpoint_address(std::string_view endpoint) {
  constexpr std::string_view kScheme = "https://";
  if (endpoint.starts_with(kScheme)) endpoint.remove_prefix(kScheme.size());
  if (endpoint.ends_with('/')) endpoint.remove_suffix(1);
  return std::string(endpoint);
}

HttpRequest create_request(const char* path, std::string body) {
  // A member without a leader refuses such requests and ends such watches, instead of leaving them unanswered.
  return {.method = "POST", .target = path, .headers = {{"grpc-metadata-hasleader", "true"}}, .body = std::move(body)};
}

// Callers must assume that a transaction may have committed, whatever the transport's error was.
std::unexpected<Error> make_transport_error(const Error& error) {
  return make_error(ErrorCode::kUnavailable, "etcd is unreachable: {}", error.message);
}

Result<std::string> get_reply_body(Result<HttpResponse> response) {
  if (!response) return make_transport_error(response.error());
  if (response->status != kHttpOk) return std::unexpected(decode_error_reply(response->status, response->body));
  return std::move(response->body);
}

// Reads are hedged across the members. A transaction with writes is sent only once, because a duplicate could commit
// after the call has returned; it goes to a member that has just answered.
class EtcdStore final : public ControlStore {
 public:
  EtcdStore(SystemRuntime& runtime, const std::vector<std::string>& endpoints) : runtime_(runtime) {
    TIDEMARK_CHECK(!endpoints.empty(), "no etcd endpoints");
    for (const std::string& endpoint : endpoints) configured_indexes_.push_back(find_or_add_member(endpoint));
    current_indexes_ = configured_indexes_;
    preferred_index_ = runtime.generate_random() % members_.size();
    tasks_.spawn(follow_membership());
    tasks_.spawn(avoid_slow_member());
  }

  Task<Result<StoreSnapshot>> read_prefix(std::string prefix) override {
    SharedRead& read = shared_reads_[prefix];
    const uint64_t required_number = read.started_count + 1;
    const Semaphore::Reservation lock = co_await read.mutex.acquire();
    if (read.result_number < required_number) {
      ++read.started_count;
      read.result = co_await read_pages(prefix);
      read.result_number = read.started_count;
    }
    co_return read.result;
  }

  Task<Result<int64_t>> commit(Transaction transaction) override {
    std::string body = encode_transaction_request(transaction);
    CO_ASSIGN_OR_RETURN(
        const std::string reply,
        co_await (transaction.writes.empty() ? send_read(kTransactionPath, std::move(body))
                                             : run_with_timeout(runtime_, kCallTimeout, send_write(std::move(body)))));
    co_return decode_transaction_reply(reply);
  }

  Task<Result<StoreSnapshot>> wait_for_changes(int64_t after_revision) override {
    if (watch_ && watch_->revision != after_revision) watch_.reset();
    while (true) {
      if (!watch_) {
        CO_ASSIGN_OR_RETURN(watch_, co_await open_watch(after_revision));
      }
      Result<StoreSnapshot> changes = co_await wait_for_first(read_watch(*watch_), detect_stalled_watch(*watch_));
      if (changes) co_return changes;
      watch_.reset();
      if (changes.error().code != ErrorCode::kWrongNode) co_return changes;
    }
  }

 private:
  struct Watch {
    size_t member_index = 0;
    std::unique_ptr<HttpConnection> connection;
    int64_t revision = 0;  // Of the last modification returned.
    std::string unparsed_text;
  };

  // The callers that waited for one read share the next, which began after their calls and so is linearizable for each.
  struct SharedRead {
    Semaphore mutex;
    uint64_t started_count = 0;
    uint64_t result_number = 0;
    Result<StoreSnapshot> result;
  };

  struct HedgedRead {
    std::optional<Result<std::string>> reply;
    size_t member_index = 0;          // Of `reply`.
    std::vector<std::string> errors;  // By member.
    Signal changed;
  };

  size_t find_or_add_member(std::string_view endpoint) {
    const std::string address = get_endpoint_address(endpoint);
    const size_t index = std::ranges::find(members_, address, &HttpClient::get_address) - members_.begin();
    if (index == members_.size()) members_.emplace_back(runtime_, address, ServerVerification::kHostName);
    return index;
  }

  Task<> follow_membership() {
    while (true) {
      co_await sleep_for(runtime_, kMembershipInterval);
      const Result<std::string> reply = co_await send_read(kMemberListPath, "{}");
      const auto urls = reply ? decode_member_list_reply(*reply) : std::unexpected(reply.error());
      if (urls) apply_member_urls(*urls);
    }
  }

  void apply_member_urls(const std::vector<std::string>& urls) {
    const auto is_known = [&](const std::string& url) {
      return std::ranges::count(members_, get_endpoint_address(url), &HttpClient::get_address) != 0;
    };
    // Otherwise the configuration names proxies, which the members' own addresses must not bypass.
    if (std::ranges::none_of(urls, is_known)) return;
    std::set<size_t> indexes(configured_indexes_.begin(), configured_indexes_.end());
    for (const std::string& url : urls) {
      if (!is_known(url)) spdlog::info("etcd_member_discovered url={:?}", url);
      indexes.insert(find_or_add_member(url));
    }
    current_indexes_.assign(indexes.begin(), indexes.end());
  }

  // Every synchronous write waits for etcd, so a lag below kHedgeDelay matters too.
  Task<> avoid_slow_member() {
    for (int slower_count = 0;;) {
      co_await sleep_for(runtime_, kComparisonInterval);
      const size_t compared_index = preferred_index_;
      HedgedRead read;
      co_await run_hedged_read(create_request(kTransactionPath, encode_transaction_request({})), kSlowMemberMargin,
                               read);
      const bool is_slower = read.reply && read.reply->has_value() && read.member_index != compared_index;
      slower_count = is_slower && preferred_index_ == compared_index ? slower_count + 1 : 0;
      if (slower_count < kSlowMemberComparisonCount) continue;
      spdlog::warn("etcd_member_slow member={} replacement={}", members_[compared_index].get_address(),
                   members_[read.member_index].get_address());
      preferred_index_ = read.member_index;
      slower_count = 0;
    }
  }

  void record_reply(size_t member_index) {
    if (member_index == preferred_index_) next_probe_time_ = runtime_.get_monotonic_time() + kEtcdStoreProbeInterval;
  }

  Task<> run_hedged_read(HttpRequest request, Duration hedge_delay, HedgedRead& read) {
    const MonotonicTime deadline = runtime_.get_monotonic_time() + kCallTimeout;
    std::vector<size_t> indexes = current_indexes_;
    std::ranges::rotate(indexes, std::ranges::find(indexes, preferred_index_));
    read.errors.resize(members_.size());
    TaskScope attempts;
    for (const size_t index : indexes) {
      if (read.reply) break;
      attempts.spawn(retry_read(index, request, read));
      co_await wait_until(runtime_, read.changed, hedge_delay,
                          [&] { return read.reply || !read.errors[index].empty(); });
    }
    co_await wait_until(runtime_, read.changed, deadline - runtime_.get_monotonic_time(),
                        [&] { return read.reply.has_value(); });
  }

  // Every page is read at the revision of the first, and has its own timeout.
  Task<Result<StoreSnapshot>> read_pages(std::string prefix) {
    RangeRequest request{.prefix = prefix, .first_key = prefix, .key_limit = kInitialPageKeyCount};
    StoreSnapshot snapshot;
    while (true) {
      const bool is_first_page = request.revision == 0;
      const Result<std::string> reply =
          co_await send_read(kRangePath, encode_range_request(request), is_first_page ? kHedgeDelay : kPageHedgeDelay);
      if (!reply) {
        if (is_first_page || request.key_limit == kMinimumPageKeyCount) co_return std::unexpected(reply.error());
        // The page may have reached much larger values.
        request.key_limit = kMinimumPageKeyCount;
        continue;
      }
      CO_ASSIGN_OR_RETURN(RangePage page, decode_range_reply(*reply));
      if (is_first_page) snapshot.revision = request.revision = page.snapshot.revision;
      std::ranges::move(page.snapshot.entries, std::back_inserter(snapshot.entries));
      if (!page.has_more_keys) co_return snapshot;
      request.first_key = snapshot.entries.back().key + '\0';
      request.key_limit = std::clamp(request.key_limit * kTargetPageBytes / reply->size(), kMinimumPageKeyCount,
                                     std::min(4 * request.key_limit, kMaximumPageKeyCount));
    }
  }

  Task<Result<std::string>> send_read(const char* path, std::string body, Duration hedge_delay = kHedgeDelay) {
    const size_t first_index = preferred_index_;
    HedgedRead read;
    co_await run_hedged_read(create_request(path, std::move(body)), hedge_delay, read);
    // A member answers from its own copy of the list, which shows nothing about its quorum.
    if (read.reply && std::string_view(path) != kMemberListPath) {
      if (read.member_index != first_index) preferred_index_ = read.member_index;
      record_reply(read.member_index);
    }
    if (read.reply) co_return std::move(*read.reply);
    std::erase(read.errors, "");
    read.errors.insert(read.errors.begin(),
                       fmt::format("no etcd member answered within timeout_s={}", kCallTimeout / 1s));
    co_return make_error(ErrorCode::kUnavailable, "{}", fmt::join(read.errors, "; "));
  }

  Task<> retry_read(size_t member_index, HttpRequest request, HedgedRead& read) {
    while (true) {
      Result<std::string> reply = get_reply_body(co_await members_[member_index].send_request(request));
      read.changed.notify_all();
      if (reply || !is_retryable(reply.error())) {
        read.member_index = member_index;
        read.reply = std::move(reply);
        co_return;
      }
      read.errors[member_index] = reply.error().message;
      co_await sleep_for(runtime_, kEtcdStoreRetryDelay);
    }
  }

  // Makes a responsive member the preferred one, and returns the store's revision.
  Task<Result<int64_t>> probe_members() { return commit({}); }

  // Returns a connection to a member that has just answered, and that member's index.
  Task<Result<std::pair<size_t, std::unique_ptr<HttpConnection>>>> connect_to_responsive_member() {
    for (size_t attempt = 1;; ++attempt) {
      if (runtime_.get_monotonic_time() >= next_probe_time_) CO_RETURN_IF_ERROR(co_await probe_members());
      const size_t index = preferred_index_;
      auto connection =
          co_await run_with_timeout(runtime_, 2 * kEtcdStoreProbeInterval, members_[index].acquire_connection());
      if (connection) co_return std::pair(index, std::move(*connection));
      next_probe_time_ = {};
      if (attempt > current_indexes_.size()) co_return make_transport_error(connection.error());
    }
  }

  Task<Result<std::string>> send_write(std::string body) {
    const Semaphore::Reservation slot = co_await write_slots_.acquire();
    CO_ASSIGN_OR_RETURN(auto member, co_await connect_to_responsive_member());
    auto& [index, connection] = member;
    Result<std::string> reply = get_reply_body(
        co_await wait_for_first(connection->send_request(create_request(kTransactionPath, std::move(body))),
                                detect_unresponsive_member(index)));
    if (reply) {
      record_reply(index);
      members_[index].release_connection(std::move(connection));
    } else {
      next_probe_time_ = {};
    }
    co_return reply;
  }

  // Returns only with an error, once another member answers and this one does not.
  Task<Result<HttpResponse>> detect_unresponsive_member(size_t member_index) {
    do {
      co_await sleep_for(runtime_, kEtcdStoreProbeInterval);
      CO_RETURN_IF_ERROR(co_await probe_members());
    } while (preferred_index_ == member_index);
    co_return make_error(ErrorCode::kUnavailable, "member={} is not responding", members_[member_index].get_address());
  }

  Task<Result<Watch>> open_watch(int64_t after_revision) {
    CO_ASSIGN_OR_RETURN(auto member, co_await connect_to_responsive_member());
    auto& [index, connection] = member;
    const Result<HttpResponse> response = co_await wait_for_first(
        run_with_timeout(
            runtime_, kCallTimeout,
            connection->start_streaming_request(create_request(kWatchPath, encode_watch_request(after_revision)))),
        detect_unresponsive_member(index));
    if (!response) co_return make_transport_error(response.error());
    if (response->status != kHttpOk) {
      next_probe_time_ = {};
      co_return make_error(ErrorCode::kUnavailable, "etcd refused the watch with http_status={}", response->status);
    }
    co_return Watch{.member_index = index, .connection = std::move(connection), .revision = after_revision};
  }

  // Cancellation loses no modification unless the result is already computed; watch.revision then reveals that.
  Task<Result<StoreSnapshot>> read_watch(Watch& watch) {
    size_t searched_bytes = 0;
    while (true) {
      const size_t line_end = watch.unparsed_text.find('\n', searched_bytes);
      if (line_end == std::string::npos) {
        searched_bytes = watch.unparsed_text.size();
        const Result<std::string> part = co_await watch.connection->read_body_part();
        if (!part) co_return make_transport_error(part.error());
        if (part->empty()) co_return make_error(ErrorCode::kUnavailable, "etcd ended the watch stream");
        watch.unparsed_text += *part;
        continue;
      }
      CO_ASSIGN_OR_RETURN(
          StoreSnapshot changes,
          decode_watch_reply(std::string_view(watch.unparsed_text).substr(0, line_end), watch.revision));
      watch.unparsed_text.erase(0, line_end + 1);
      searched_bytes = 0;
      if (changes.entries.empty()) continue;
      watch.revision = changes.revision;
      co_return changes;
    }
  }

  // Returns only with an error: kWrongNode if the watch should be reopened.
  Task<Result<StoreSnapshot>> detect_stalled_watch(Watch& watch) {
    const int64_t watch_revision = watch.revision;
    int overdue_probe_count = 0;
    while (preferred_index_ == watch.member_index && overdue_probe_count < kCallTimeout / kEtcdStoreProbeInterval) {
      co_await sleep_for(runtime_, kEtcdStoreProbeInterval);
      CO_ASSIGN_OR_RETURN(const int64_t revision, co_await probe_members());
      if (revision < watch_revision) {
        co_return make_error(ErrorCode::kUnavailable, "etcd is at revision={}, before watched revision={}", revision,
                             watch_revision);
      }
      if (revision > watch_revision) ++overdue_probe_count;
    }
    co_return make_error(ErrorCode::kWrongNode, "the watch on member={} has stalled",
                         members_[watch.member_index].get_address());
  }

  SystemRuntime& runtime_;
  std::deque<HttpClient> members_;  // Every one that was ever known, so that indexes and references stay valid.
  std::vector<size_t> configured_indexes_;
  std::vector<size_t> current_indexes_;  // The configured ones, and those of etcd's last member list.
  size_t preferred_index_ = 0;
  MonotonicTime next_probe_time_;
  std::optional<Watch> watch_;
  std::map<std::string, SharedRead> shared_reads_;  // By prefix.
  Semaphore write_slots_{kMaximumConcurrentWriteCount};
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<ControlStore> create_etcd_store(SystemRuntime& runtime, const std::vector<std::string>& endpoints) {
  return std::make_unique<EtcdStore>(runtime, endpoints);
}

}  // namespace tidemark
