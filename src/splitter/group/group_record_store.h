// Stores a group's record in the state file of each of its volumes, and tracks the durable version.
#pragma once

#include "splitter/group/stream_set.h"

namespace tidemark::splitter {

// `record` is the version in memory, which the owner edits. It and `streams` must outlive the store.
class GroupRecordStore {
 public:
  // `record` must be durable, or belong to a group without volumes.
  GroupRecordStore(Runtime& runtime, pb::GroupRecord& record, const StreamSet& streams)
      : runtime_(runtime), record_(record), streams_(streams), stored_record_(record) {}

  const pb::GroupRecord& get_record() const { return record_; }
  const pb::GroupRecord& get_stored_record() const { return stored_record_; }
  // Later changes are stored with at least this epoch; see get_record_rank.
  void set_epoch(uint64_t epoch) { epoch_ = epoch; }

  // Replaces both versions with `volume_record`, which is from a state file.
  void replace_record(const pb::GroupRecord& volume_record);
  // Adds `volume` to the restored volumes of both versions, if its state file says that their restore includes it.
  void merge_restored_volume(const LocalVolume& volume);
  // A volume that has missed the change to asynchronous mode is served in that mode before any assignment.
  void propagate_asynchronous_mode();

  // One volume's failed or hung state file does not delay a change that only permits writes. That store is repeated in
  // the background.
  Task<Status> store_record();
  // Repeats store_record until it succeeds.
  void store_record_in_background() { tasks_.spawn(store_record_until_durable()); }
  // Sets `is_detached`, and repeats store_record after each timeout.
  Task<Status> store_detachment();

 private:
  Task<> retry_record_stores();
  Task<> store_record_until_durable();

  Runtime& runtime_;
  pb::GroupRecord& record_;
  const StreamSet& streams_;
  pb::GroupRecord stored_record_;
  pb::GroupRecord storing_record_;  // Of the last attempt, which a repetition continues.
  uint64_t epoch_ = 0;
  TaskScope store_retries_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
