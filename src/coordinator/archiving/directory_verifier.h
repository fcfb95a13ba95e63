// Lets a group write to its directory of the archive only if every stream continues the log there, and forks the
// archive otherwise. See docs/internals/archive.md.
#pragma once

#include "coordinator/archiving/archive_forks.h"
#include "coordinator/archiving/archive_progress.h"
#include "coordinator/archiving/definition_log.h"
#include "coordinator/group/restorable_group.h"

namespace tidemark::coordinator {

// Returns false for a record that may be that of a backup, because its appliance has not started since.
bool has_started(const ApplianceContext& context, const pb::ApplianceRecord& record);

// Lives while the group has one directory.
class DirectoryVerifier {
 public:
  DirectoryVerifier(RestorableGroup& group, pb::ArchiveLocation location)
      : group_(group), location_(std::move(location)) {}

  // `report` is from the stream's primary.
  void apply_report(const pb::StreamArchiveReport& report);
  // Sets the fields that permit the streams to write.
  void fill_request(pb::ExchangeArchiveState& request) const;
  // Notified when a stream's state or the result of fill_request has changed.
  Signal& get_change_signal() { return changed_; }
  bool is_verified() const { return is_verified_; }
  // Whether the group may not write the directory, and the last observation has found no other writer.
  bool has_no_writer() const { return has_no_writer_; }
  // Whether a stream of the specification does not continue its log.
  bool has_mismatch() const;

  // Returns whether the group may write `log`, which was just opened. An error says why its journal may not. It forks
  // or adopts another directory when that is due, and then this object is obsolete.
  Task<Result<bool>> verify_directory(archive::Archive opened, const DefinitionLog& log);

 private:
  using State = pb::LogContinuity::State;
  enum class Scope : uint8_t { kAll, kRequired };

  // A period in which the group has had one state, and has written no definition.
  struct Observation {
    State state;
    MonotonicTime start_time;
    uint64_t definition_number = 0;
    std::optional<ArchivedGroups> directories;  // Listed at start_time, unless `state` is unknown.
  };

  State get_stream_state(StreamId stream_id) const;
  // With kRequired, it considers only the streams that a new point requires.
  bool has_stream(std::initializer_list<State> states, Scope scope = Scope::kAll) const;
  State combine_states(const pb::ArchivedGroup& definition) const;
  // Whether this site has other machines or other files than the one that has written `definition`.
  bool is_copy_of_writer(const pb::ArchivedGroup& definition) const;
  bool mark_verified();
  // These three fail with kStaleEpoch after they have changed the directory.
  // For a directory without a definition. A backup can name one that the operator has deleted after a later fork.
  Task<Status> replace_deleted_directory(archive::Archive opened);
  Task<Status> adopt_current_directory(const ArchivedGroups& directories);
  Task<Status> fork_directory(const DefinitionLog& log);
  Task<Status> change_directory(std::function<void(pb::GroupSpec&)> change);

  RestorableGroup& group_;
  const pb::ArchiveLocation location_;
  std::map<StreamId, pb::LogContinuity> continuities_;
  std::optional<Observation> observation_;
  bool is_verified_ = false;
  bool has_no_writer_ = false;
  bool may_restart_logs_ = false;
  Signal changed_;
};

}  // namespace tidemark::coordinator
