// Drains, checkpoints and detaches a group's streams when the splitter stops.
#pragma once

#include "splitter/group/group_record_store.h"

namespace tidemark::splitter {

// The constructor's arguments must outlive it. Call the functions in the order of their declaration.
class GroupShutdown {
 public:
  GroupShutdown(Runtime& runtime, const StreamSet& streams, const GrantPipeline& pipeline,
                GroupRecordStore& record_store)
      : runtime_(runtime), streams_(streams), pipeline_(pipeline), record_store_(record_store) {}

  // Waits a bounded time for the writes in flight and the commit of every record.
  Task<> drain_streams();
  // Fails the waiting writes and ends the replication. If `may_detach`, every range is open and a last watermark
  // commits, it durably records that the host is detached, and returns the request without its epoch. A joining stream
  // needs no open range. Hung storage delays it for a bounded time. The pipeline must be stopped.
  Task<std::optional<pb::DetachHost>> stop_streams(bool may_detach);
  // Call it after the detachment, which must not wait for the storage of those streams.
  Task<> checkpoint_undrained_streams();

 private:
  bool is_restoring() const { return record_store_.get_record().restore_id() != 0; }
  // Returns false after a timeout.
  Task<bool> wait_while_committing(std::function<bool()> is_finished);

  Runtime& runtime_;
  const StreamSet& streams_;
  const GrantPipeline& pipeline_;
  GroupRecordStore& record_store_;
  std::vector<Stream*> undrained_streams_;
};

}  // namespace tidemark::splitter
