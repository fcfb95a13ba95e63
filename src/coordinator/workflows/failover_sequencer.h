// The sequencer of a group whose volumes the recovery site serves.
#pragma once

#include <optional>

#include "coordinator/group/stored_group.h"
#include "sequencer/sequencer.h"

namespace tidemark::coordinator {

// Each coordinator commits a term of its own in each generation that it finds served here.
class FailoverSequencer {
 public:
  explicit FailoverSequencer(StoredGroup& group);

  // Both return kUnavailable unless the recovery site serves the group.
  Task<ReplyResult<pb::RequestGrant>> request_grant(pb::RequestGrant request);
  Task<ReplyResult<pb::WaitForActivity>> wait_for_activity(pb::WaitForActivity request);

 private:
  // The term must not precede or reuse that of `request`.
  bool has_current_sequencer(const pb::RequestGrant& request = {}) const;
  Task<Status> start_sequencer(pb::RequestGrant request = {});

  StoredGroup& group_;
  Semaphore start_mutex_;
  std::optional<Sequencer> sequencer_;
  uint64_t term_id_ = 0;
};

}  // namespace tidemark::coordinator
