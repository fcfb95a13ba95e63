// Commits the attachments of a group's hosts in batches, and bounds how many are in progress.
#pragma once

#include <list>

#include "source/group_state.h"

namespace tidemark {

class AttachmentQueue {
 public:
  explicit AttachmentQueue(SourceGroupState& state) : state_(state) {}

  // A request holds a slot while it uses etcd. It runs to its end even if its host has timed out and repeated it, so
  // an unbounded queue would never drain. kLimitExceeded: the host must try again later.
  Result<Semaphore::Reservation> reserve_slot();
  // Returns the epoch of the attachment. kConflict unless the host's previous one still has `replaced_process_id`.
  Task<Result<uint64_t>> commit_attachment(std::shared_ptr<RpcConnection> connection, pb::AttachHost request,
                                           uint64_t replaced_process_id);

 private:
  static constexpr size_t kSlotCount = 64;

  struct Entry {
    const std::string& get_host() const { return connection->get_peer().name; }

    std::shared_ptr<RpcConnection> connection;
    pb::AttachHost request;
    uint64_t replaced_process_id = 0;
    Promise<Result<uint64_t>> epoch;
  };

  Task<> commit_batches();
  // Returns whether it has changed the ordering record.
  Task<bool> commit_batch();
  // Returns the epoch.
  Result<uint64_t> add_attachment(const Entry& entry, pb::OrderingRecord& ordering, Transaction& transaction);

  SourceGroupState& state_;
  Semaphore slots_{kSlotCount};
  std::list<Entry> entries_;
  TaskScope tasks_;
};

}  // namespace tidemark
