#include "source/attachment_queue.h"

#include <google/protobuf/util/message_differencer.h>

#include "source/coverage_proxy.h"
#include "source/ordering_repair.h"
#include "source/stream_admission.h"

namespace tidemark {
namespace {

// A change of the ordering record gives every attached host a new assignment, so the next batch waits this long for
// each.
constexpr Duration kAssignmentTimePerHost = 500us;

// While the recovery site serves, the epoch stays in an older generation, so that it fences no writer there.
uint64_t choose_epoch(const SourceGroupState& state, uint64_t previous_epoch, uint64_t minimum_epoch) {
  if (!state.is_source_serving()) return previous_epoch + 1;
  const uint32_t generation = state.get_spec()->generation();
  if (get_generation(minimum_epoch) != generation) minimum_epoch = 0;
  return std::max({previous_epoch, minimum_epoch, get_generation_base(generation)}) + 1;
}

// Applies the changes that must be committed together with the attachment.
void update_ordering(const SourceGroupState& state, const std::string& host, const pb::AttachHost& request,
                     pb::OrderingRecord& ordering) {
  repair_ordering(ordering, *state.get_spec(), request.known_ordering());
  if (state.get_attachment(host)->is_detached()) ordering.set_restart_count(ordering.restart_count() + 1);
  if (!state.is_source_serving()) {
    if (ordering.sequencer_host() == host) ordering.clear_sequencer_host();
    return;
  }
  const bool is_only_host = state.get_host_streams().get_active_hosts().size() == 1;
  if (is_only_host || ordering.sequencer_host() == host || request.minimum_term() > ordering.term()) {
    state.advance_term(ordering, request.minimum_term());
    if (is_only_host) ordering.set_sequencer_host(host);
  }
}

}  // namespace

Result<Semaphore::Reservation> AttachmentQueue::reserve_slot() {
  if (std::optional<Semaphore::Reservation> slot = slots_.try_acquire()) return std::move(*slot);
  return make_error(ErrorCode::kLimitExceeded, "group={} is attaching host_count={} others, so this host waits",
                    state_.leadership.group, kSlotCount);
}

Task<Result<uint64_t>> AttachmentQueue::commit_attachment(std::shared_ptr<RpcConnection> connection,
                                                          pb::AttachHost request, uint64_t replaced_process_id) {
  const auto epoch = entries_.emplace_back(std::move(connection), std::move(request), replaced_process_id).epoch;
  if (tasks_.is_empty()) tasks_.spawn(commit_batches());
  return epoch.wait_for_value();
}

Task<> AttachmentQueue::commit_batches() {
  while (!entries_.empty()) {
    if (co_await commit_batch())
      co_await sleep_for(state_.context.runtime, std::ssize(state_.sessions) * kAssignmentTimePerHost);
  }
}

Task<bool> AttachmentQueue::commit_batch() {
  static_assert(kSlotCount <= kMaximumTransactionOperations / 2);
  const auto lock = co_await state_.ordering_mutex.acquire();
  const auto stored = state_.get_ordering();
  pb::OrderingRecord ordering = *stored;
  Transaction transaction{.conditions = {state_.get_spec().get_condition(), stored.get_condition()}};
  std::set<std::string> hosts;
  std::vector<std::pair<Promise<Result<uint64_t>>, Result<uint64_t>>> results;
  for (Entry& entry : std::exchange(entries_, {})) {
    if (hosts.insert(entry.get_host()).second) {
      results.emplace_back(entry.epoch, add_attachment(entry, ordering, transaction));
    } else {
      entries_.push_back(std::move(entry));
    }
  }
  if (transaction.writes.size() > 1) TIDEMARK_PROBE("source_attachments_batched");
  const bool changes_ordering = !google::protobuf::util::MessageDifferencer::Equals(ordering, *stored);
  if (changes_ordering) transaction.writes.push_back(make_put(stored.key, ordering));
  Status status;
  if (std::ranges::any_of(results, [](const auto& result) { return result.second.has_value(); }))
    status = co_await state_.commit(std::move(transaction));
  for (auto& [promise, epoch] : results) {
    if (epoch && !status) epoch = std::unexpected(status.error());
    promise.set_value(std::move(epoch));
  }
  co_return changes_ordering;
}

Result<uint64_t> AttachmentQueue::add_attachment(const Entry& entry, pb::OrderingRecord& ordering,
                                                 Transaction& transaction) {
  const std::string& host = entry.get_host();
  const pb::AttachHost& request = entry.request;
  if (!state_.get_ordering().exists() || !state_.get_host_streams().get_active_hosts().contains(host))
    return make_error(ErrorCode::kUnavailable, "group={} has no volumes of host={}", request.group(), host);
  const auto previous = state_.get_attachment(host);
  if (previous->process_id() != entry.replaced_process_id)
    return make_error(ErrorCode::kConflict, "the attachment of host={} has changed concurrently", host);
  state_.record_contact(entry.connection);
  transaction.conditions.push_back(previous.get_condition());
  if (previous.exists() && previous->attach_id() == request.attach_id()) return previous->epoch();
  pb::AttachmentRecord attachment;
  attachment.set_attach_id(request.attach_id());
  attachment.set_process_id(request.process_id());
  attachment.set_restart_count(previous->restart_count() + (previous->is_detached() ? 1 : 0));
  attachment.set_epoch(choose_epoch(state_, previous->epoch(), request.minimum_epoch()));
  update_ordering(state_, host, request, ordering);
  // A restored etcd can have the ranges of a time in which the host has run.
  if (!previous->is_detached() || (is_detachment_valid(*previous, ordering) && request.known_ordering().was_detached()))
    transfer_unsent_ranges(state_, host, attachment);
  transfer_admission_consent(state_, host, ordering, attachment);
  transaction.writes.push_back(make_put(previous.key, attachment));
  return attachment.epoch();
}

}  // namespace tidemark
