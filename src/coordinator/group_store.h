// A group's durable state in etcd, as its coordinator reads and changes it.
#pragma once

#include <functional>
#include <optional>

#include "control/admin/command_log.h"
#include "control/catalog/site_epoch.h"
#include "control/peers/group_election.h"
#include "coordinator/coordinator.pb.h"
#include "coordinator/keys.h"
#include "protocol/pair_epoch.h"

namespace tidemark::coordinator {

// The time that an admin operation waits for etcd.
inline constexpr Duration kControlTimeout = 15s;

// A stored value that is copied at its first modification.
template <typename Message>
class DraftValue {
 public:
  explicit DraftValue(Versioned<Message> stored) : stored_(std::move(stored)) {}

  const Message& operator*() const { return edited_ ? *edited_ : *stored_; }
  const Message* operator->() const { return &**this; }
  Message& edit_value() { return edited_ ? *edited_ : edited_.emplace(*stored_); }
  bool is_edited() const { return edited_.has_value(); }
  const std::string& get_key() const { return stored_.key; }

 private:
  Versioned<Message> stored_;
  std::optional<Message> edited_;
};

// The content of one transaction.
struct GroupDraft {
  uint32_t get_next_generation() const {
    return std::max(spec->generation(),
                    get_first_generation(get_pair_epoch(*spec)) + get_generation_offset(site_epoch)) +
           1;
  }

  DraftValue<pb::GroupSpec> spec;
  DraftValue<pb::Retention> retention;
  DraftValue<pb::CoordinatorState> state;
  CommandLog commands;
  Transaction other_keys;
  uint32_t site_epoch = 0;
};

class GroupStore {
 public:
  // Edits a draft of the current values, or returns an error to change nothing. It may run more than once.
  using Change = std::function<Status(GroupDraft&)>;

  GroupStore(ApplianceContext& appliance, Leadership leadership);

  const std::string& get_group_name() const { return leadership_.group; }
  uint64_t get_group_id() const { return leadership_.group_id; }
  Versioned<pb::GroupSpec> get_spec() const { return mirror_.get_value<pb::GroupSpec>(spec_key_); }
  // These two convert the values of earlier releases. The next commit stores the result.
  Versioned<pb::Retention> get_retention() const { return get_records().retention; }
  Versioned<pb::CoordinatorState> get_state() const { return get_records().state; }
  const Transaction::Condition& get_leadership_guard() const { return leadership_.guard; }
  CommandLog get_commands() const { return {mirror_, leadership_.group}; }
  Versioned<pb::CopySet> get_copy_set(StreamId stream_id) const;
  std::vector<Versioned<pb::ImageRecord>> list_images() const;
  std::vector<Versioned<pb::BookmarkRecord>> list_bookmarks() const;
  Versioned<pb::BookmarkRecord> get_bookmark(const std::string& name) const;
  // Returns the current value of pb::CoordinatorState::elapsed_us.
  Duration get_elapsed_time() const;
  GroupDraft create_draft() const {
    return {DraftValue(get_spec()), DraftValue(get_retention()), DraftValue(get_state()), get_commands(), {},
            get_site_epoch(mirror_)};
  }

  // Commits `change` exactly once, under the leadership guard and after the changes that were started earlier. It waits
  // for etcd without limit. If the caller is cancelled, the change may still commit, but not after a later one.
  // On success the store shows no change of a later coordinator; kUnavailable leaves the outcome unknown.
  Task<Status> commit_change(Change change);
  // As commit_change, for commands. It returns kUnavailable after kControlTimeout, and first reads etcd, because a
  // change that writes nothing would otherwise succeed on the outdated values of a deposed coordinator.
  Task<Status> commit_change_with_timeout(Change change);
  // Returns `change` as the effect of the barrier command `request`, also if it changes nothing else.
  static Change order_command(AdminRequest request, Change change);
  Task<Status> commit_command(AdminRequest request, Change change) {
    return commit_change_with_timeout(order_command(std::move(request), std::move(change)));
  }

 private:
  struct Records {
    Versioned<pb::CoordinatorState> state;
    Versioned<pb::Retention> retention;
  };

  const Records& get_records() const;
  bool is_leader() const;
  Task<Status> synchronize_and_commit(Change change);
  // It has no writes if `draft` changes nothing.
  Transaction build_transaction(GroupDraft draft, uint64_t transaction_id) const;

  Runtime& runtime_;
  ControlMirror& mirror_;
  Leadership leadership_;
  std::string spec_key_;
  std::string retention_key_;
  std::string state_key_;
  mutable Records stored_records_;
  mutable Records converted_records_;  // Shares the values of stored_records_ if they need no conversion.
  MonotonicTime elapsed_time_origin_;
  Semaphore commit_mutex_;
};

// Repeats `transaction` until it succeeds or fails a condition. After kConflict, an earlier attempt may have committed.
// The transaction must invalidate one of its own conditions.
Task<Status> commit_until_decided(Runtime& runtime, ControlMirror& mirror, Transaction transaction);

// Returns the result of `task`, or kUnavailable after kControlTimeout.
Task<Status> limit_control_wait(Runtime& runtime, Task<Status> task);

}  // namespace tidemark::coordinator
