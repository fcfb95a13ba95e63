#include "recovery/witness/checkpoint_writer.h"

#include <algorithm>

#include "base/log.h"

namespace tidemark {
namespace {

// The mirror adds one condition of its own.
constexpr size_t kMaximumRequestsPerTransaction = (kMaximumTransactionOperations - 1) / 2;
// A site spends 1 s of these costs per second. They bound etcd's CPU time, and the size of its uncompacted revisions.
constexpr Duration kTransactionCost = 4ms;
constexpr Duration kKeyCost = 400us;
constexpr Duration kByteCost = 2us;
constexpr Duration kCheckpointWriterRetryDelay = 100ms;

Duration compute_cost(const Transaction& transaction) {
  Duration cost = kTransactionCost;
  for (const Transaction::Write& write : transaction.writes)
    cost += kKeyCost + kByteCost * std::ssize(write.value.value_or(""));
  return cost;
}

}  // namespace

CheckpointWriter::CheckpointWriter(ApplianceContext& context) : context_(context) { tasks_.spawn(commit_requests()); }

Task<Status> CheckpointWriter::write_checkpoint(TransactionBuilder builder) {
  const auto request = std::make_shared<Request>(std::move(builder));
  requests_.push_back(request);
  request_added_.notify_all();
  co_return co_await request->completion.wait_for_value();
}

bool CheckpointWriter::is_stalled() const {
  return first_attempt_time_ && context_.runtime.get_monotonic_time() - *first_attempt_time_ >= kCheckpointTimeout;
}

Task<> CheckpointWriter::commit_requests() {
  int64_t previous_revision = 0;
  while (true) {
    if (requests_.empty()) {
      first_attempt_time_.reset();
      was_last_commit_late_ = false;
    }
    while (requests_.empty()) co_await request_added_.wait();
    Transaction transaction;
    std::vector<Promise<Status>> completions;
    for (; !requests_.empty() && completions.size() < kMaximumRequestsPerTransaction; requests_.pop_front()) {
      const std::shared_ptr<Request> request = requests_.front().lock();
      if (!request) continue;
      request->builder(transaction);
      completions.push_back(request->completion);
    }
    const MonotonicTime start_time = context_.runtime.get_monotonic_time();
    Status status;
    Duration interval = 0us;
    if (!transaction.writes.empty()) {
      const Duration cost = compute_cost(transaction);
      if (!first_attempt_time_) first_attempt_time_ = start_time;
      status = co_await context_.mirror.commit(std::move(transaction));
      if (status) {
        first_attempt_time_.reset();
        was_last_commit_late_ = context_.runtime.get_monotonic_time() - start_time >= kCheckpointTimeout;
      }
      // The revisions since this appliance's previous transaction count the appliances that share the budget now.
      const int64_t revision = context_.mirror.get_revision();
      const int64_t writer_count = std::min<int64_t>(revision - std::exchange(previous_revision, revision),
                                                     std::ssize(context_.membership.list_appliances()));
      interval = cost * std::max<int64_t>(writer_count, 1);
    }
    if (!status && status.error().code != ErrorCode::kConflict) {
      spdlog::debug("checkpoint_failed error={}", status.error().message);
      interval = std::max(interval, kCheckpointWriterRetryDelay);
    }
    for (const Promise<Status>& completion : completions) completion.set_value(status);
    co_await sleep_for(context_.runtime,
                       std::max<Duration>(start_time + interval - context_.runtime.get_monotonic_time(), 0us));
  }
}

}  // namespace tidemark
