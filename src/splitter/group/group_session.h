// A host's conversation with one group's source coordinator: attachment, assignments, reports and detachment.
#pragma once

#include "splitter/group/group_member.h"

namespace tidemark::splitter {

class GroupSession {
 public:
  // `record` is the newest stored one, or has only the name and identifier of a group that is new to the host.
  GroupSession(HostContext& host, pb::GroupRecord record);

  GroupMember& get_member() { return member_; }

  // An empty `address` means that the group has no coordinator, or is not listed.
  void set_coordinator(const std::string& address);
  // The host has left the group, so its volumes become unprotected. Only destruction may follow.
  void release();
  // Drains and detaches if it can, in bounded time. Only destruction may follow.
  Task<> stop();

 private:
  bool needs_attachment();
  void handle_superseded_epoch(uint64_t newest_epoch, bool is_joining);

  pb::KnownOrdering get_known_ordering() const;

  Task<> run();
  Task<Status> attach();
  Task<Status> exchange_report();
  Task<Status> apply_assignment();
  // Returns nullopt if `interrupted_` is notified first.
  template <typename Request>
  Task<std::optional<ReplyResult<Request>>> call_coordinator(Request request, Duration timeout);
  Task<> detach(pb::DetachHost request);

  HostContext& host_;
  GroupMember member_;
  std::string coordinator_address_;
  pb::Assignment assignment_;
  bool is_stopping_ = false;
  bool is_assignment_applied_ = false;
  uint64_t epoch_ = 0;                 // 0 while a new attachment is needed.
  uint64_t optional_epoch_ = 0;        // Only the streams that have requested a new epoch open this one.
  uint64_t minimum_stream_epoch_ = 0;  // The last epoch that every stream had to open.
  uint64_t minimum_epoch_ = 0;
  uint64_t acceptance_count_ = 0;                 // See pb::AttachHost.
  int64_t previous_reply_time_us_ = 0;            // See pb::SyncHost.
  std::optional<pb::AttachHost> attach_request_;  // Repeated until it is answered.
  int failure_count_ = 0;                         // Of consecutive requests to this coordinator.
  MonotonicTime next_attach_time_ = MonotonicTime::min();
  Signal interrupted_;
  std::unique_ptr<Timer> superseded_timer_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
