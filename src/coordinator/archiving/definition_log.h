// The one writer of a group's archived definitions.
#pragma once

#include "archive/archive.h"
#include "archive/archive.pb.h"
#include "archive/commit_log.h"
#include "archive/directory_passes.h"
#include "archive/lock_state.h"

namespace tidemark::coordinator {

// Calls must not overlap. After a failure, it must be opened again.
class DefinitionLog {
 public:
  static Task<Result<DefinitionLog>> open_log(archive::Archive archive, uint64_t directory_id);

  const pb::ArchivedGroup& get_definition() const { return definition_; }
  // 0 before the first definition.
  uint64_t get_sequence_number() const { return sequence_number_; }
  // The keys and the needed definitions are locked until then.
  WallTime get_locked_until() const { return lock_.get_locked_until(); }

  bool needs_commit(const pb::ArchivedGroup& next) const;
  Task<Status> commit_definition(pb::ArchivedGroup next);
  Task<Status> extend_lock(WallTime lock_end_time);
  // kStaleEpoch if another writer has a later definition. If the store has lost this one, a commit is needed.
  Task<Status> verify_definition();
  // As StreamWriter::delete_garbage.
  Task<Result<uint64_t>> delete_garbage(WallTime lock_start_time);

 private:
  DefinitionLog(archive::Archive archive, std::string directory, uint64_t sequence_number, pb::ArchivedGroup definition)
      : archive_(std::move(archive)),
        directory_(std::move(directory)),
        sequence_number_(sequence_number),
        definition_(std::move(definition)) {}

  bool has_newest_key() const { return definition_.key_id() == archive_.keyring->get_newest_key_id(); }
  archive::ObjectFilter make_needed_filter(uint64_t oldest_number) const;

  archive::Archive archive_;
  std::string directory_;
  uint64_t sequence_number_;
  pb::ArchivedGroup definition_;
  uint64_t previous_pass_number_ = sequence_number_;
  bool is_definition_lost_ = false;
  archive::LockState lock_{{}, {}};
};

}  // namespace tidemark::coordinator
