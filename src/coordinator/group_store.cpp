#include "coordinator/group_store.h"

#include "control/copy_sets.h"
#include "coordinator/legacy_records.h"
#include "protocol/spec_history.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kCommitRetryDelay = 100ms;

}  // namespace

GroupStore::GroupStore(ApplianceContext& appliance, Leadership leadership)
    : runtime_(appliance.runtime),
      mirror_(appliance.mirror),
      leadership_(std::move(leadership)),
      spec_key_(kGroupPrefix + leadership_.group),
      retention_key_(kRetentionPrefix + leadership_.group),
      state_key_(get_state_key(leadership_.group_id)),
      elapsed_time_origin_(runtime_.get_monotonic_time() - Duration(get_state()->elapsed_us())) {}

const GroupStore::Records& GroupStore::get_records() const {
  Records stored{mirror_.get_value<pb::CoordinatorState>(state_key_), mirror_.get_value<pb::Retention>(retention_key_)};
  if (stored.state.value == stored_records_.state.value && stored.retention.value == stored_records_.retention.value)
    return converted_records_;
  converted_records_ = stored_records_ = std::move(stored);
  if (has_legacy_records(*stored_records_.state, *stored_records_.retention)) {
    auto state = std::make_shared<pb::CoordinatorState>(*stored_records_.state);
    auto retention = std::make_shared<pb::Retention>(*stored_records_.retention);
    convert_legacy_records(*get_spec(), *state, *retention);
    converted_records_.state.value = std::move(state);
    converted_records_.retention.value = std::move(retention);
  }
  return converted_records_;
}

Versioned<pb::CopySet> GroupStore::get_copy_set(StreamId stream_id) const {
  return tidemark::get_copy_set(mirror_, stream_id);
}

std::vector<Versioned<pb::ImageRecord>> GroupStore::list_images() const {
  auto images = mirror_.list_values<pb::ImageRecord>(kImagePrefix);
  std::erase_if(images, [&](const auto& image) { return image->group() != leadership_.group; });
  return images;
}

std::vector<Versioned<pb::BookmarkRecord>> GroupStore::list_bookmarks() const {
  return mirror_.list_values<pb::BookmarkRecord>(get_bookmark_prefix(leadership_.group_id));
}

Versioned<pb::BookmarkRecord> GroupStore::get_bookmark(const std::string& name) const {
  return mirror_.get_value<pb::BookmarkRecord>(get_bookmark_prefix(leadership_.group_id) + name);
}

Duration GroupStore::get_elapsed_time() const { return runtime_.get_monotonic_time() - elapsed_time_origin_; }

bool GroupStore::is_leader() const {
  return mirror_.get_value<pb::LeaderRecord>(leadership_.guard.key).revision == leadership_.guard.revision;
}

Transaction GroupStore::build_transaction(GroupDraft draft, uint64_t transaction_id) const {
  Transaction transaction = std::move(draft.other_keys);
  transaction.conditions.push_back(leadership_.guard);
  if (const Records& records = get_records(); records.state.value != stored_records_.state.value) {
    draft.state.edit_value();
    draft.retention.edit_value();
  }
  if (draft.spec.is_edited()) {
    const uint64_t writer_id = mirror_.get_value<pb::LeaderRecord>(leadership_.guard.key)->incarnation();
    record_spec_change(draft.spec.edit_value(), *get_spec(), writer_id);
    transaction.writes.push_back(make_put(draft.spec.get_key(), *draft.spec));
  }
  if (draft.retention.is_edited()) transaction.writes.push_back(make_put(draft.retention.get_key(), *draft.retention));
  if (draft.state.is_edited()) {
    draft.state.edit_value().set_elapsed_us(get_elapsed_time().count());
    transaction.writes.push_back(make_put(draft.state.get_key(), *draft.state));
  }
  if (!transaction.writes.empty() || draft.commands.has_added_barrier())
    draft.commands.add_to_transaction(transaction, transaction_id);
  return transaction;
}

Task<Status> GroupStore::commit_change(Change change) {
  const Semaphore::Reservation lock = co_await commit_mutex_.acquire();
  while (is_leader()) {
    GroupDraft draft = create_draft();
    CO_RETURN_IF_ERROR(change(draft));
    const uint64_t transaction_id = runtime_.generate_random();
    Transaction transaction = build_transaction(std::move(draft), transaction_id);
    if (transaction.writes.empty()) co_return Status{};
    Status status = co_await commit_until_decided(runtime_, mirror_, std::move(transaction));
    if (!is_leader()) break;
    if (!has_error_code(status, ErrorCode::kConflict)) co_return status;
    if (get_commands().get_transaction_id() == transaction_id) {
      TIDEMARK_PROBE("coordinator_commit_confirmed_by_marker");
      co_return Status{};
    }
  }
  co_return make_error(ErrorCode::kUnavailable, "the coordinator of group={} changed during the operation",
                       leadership_.group);
}

Task<Status> GroupStore::commit_change_with_timeout(Change change) {
  return limit_control_wait(runtime_, synchronize_and_commit(std::move(change)));
}

GroupStore::Change GroupStore::order_command(AdminRequest request, Change change) {
  return [request = std::move(request), change = std::move(change)](GroupDraft& draft) -> Status {
    RETURN_IF_ERROR(draft.commands.add_command(request, CommandKind::kBarrier));
    return change(draft);
  };
}

Task<Status> GroupStore::synchronize_and_commit(Change change) {
  while (!co_await mirror_.synchronize()) co_await sleep_for(runtime_, kCommitRetryDelay);
  co_return co_await commit_change(std::move(change));
}

Task<Status> commit_until_decided(Runtime& runtime, ControlMirror& mirror, Transaction transaction) {
  while (true) {
    Status status = co_await mirror.commit(transaction);
    if (status || status.error().code == ErrorCode::kConflict || !is_retryable(status.error())) co_return status;
    co_await sleep_for(runtime, kCommitRetryDelay);
  }
}

Task<Status> limit_control_wait(Runtime& runtime, Task<Status> task) {
  Status status = co_await run_with_timeout(runtime, kControlTimeout, std::move(task));
  if (!has_error_code(status, ErrorCode::kTimeout)) co_return status;
  co_return make_error(ErrorCode::kUnavailable,
                       "the recovery site's etcd did not answer within timeout={}; the change may still take effect",
                       format_duration(kControlTimeout));
}

}  // namespace tidemark::coordinator
