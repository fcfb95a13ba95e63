// The steps that rollback and failback share. Both make the production volumes equal to a cut; see pb::Restore.
#pragma once

#include <string_view>
#include <vector>

#include "coordinator/group/replicated_group.h"
#include "coordinator/points/image_cut.h"

namespace tidemark::coordinator {

// Returns kFailedPrecondition, naming `operation`, unless the source site serves the group and no workflow is running.
Status check_source_is_serving(const pb::GroupSpec& spec, std::string_view operation);
// As check_source_is_serving, and replication must not be paused.
Status check_source_is_replicating(const pb::GroupSpec& spec, std::string_view operation);

// Adds a restore of `stream_ids` to `target`, in PHASE_PREPARE.
void add_restore(GroupDraft& draft, uint64_t id, pb::Restore::Kind kind, const ImageCut& target,
                 const std::vector<StreamId>& stream_ids);
// The same, for a cut that the caller has checked to be readable. No client may be served from it.
void add_restore(GroupDraft& draft, uint64_t id, pb::Restore::Kind kind, Pin pin,
                 const std::vector<StreamId>& stream_ids);
// Starts the next round in `phase`, with the cut of `pin`, which the caller has checked to be readable.
void start_restore_round(GroupDraft& draft, pb::Restore::Phase phase, Pin pin);
// Removes the restore, if there is one, with its intent and pins.
void remove_restore(GroupDraft& draft);

std::vector<StreamId> list_restored_streams(const pb::GroupSpec& spec);

// Returns an empty string once every host has confirmed, or else the reason to cancel.
Task<std::string> wait_for_confirmations(ReplicatedGroup& group, Duration absence_timeout);
// Waits for every host's confirmation. If one refuses, or is absent for `absence_timeout`, cancels the restore and
// returns kFailedPrecondition naming it.
Task<Status> confirm_restore(ReplicatedGroup& group, Duration absence_timeout);
// Removes a restore in PHASE_PREPARE, or a rollback that the source site has aborted. Returns kFailedPrecondition with
// `reason`.
Task<Status> cancel_restore(ReplicatedGroup& group, std::string reason);
// Waits without limit until every host has finished the current round. If an old disk has lost the round's cut, it
// suspends a rollback or cancels a failback, and returns kPointNotOffered. An error of `check_round` also ends the
// wait.
Task<Status> wait_for_restore_round(ReplicatedGroup& group, std::function<Status()> check_round = {});

// Removes the restore in one transaction with `finish`, and waits until production serves again. Returns `result` with
// the fields that the results of rollback and failback share, or kFailedPrecondition if a stream was lost meanwhile.
Task<Result<Json>> finish_restore(ReplicatedGroup& group, Json result, std::function<void(GroupDraft&)> finish);

// Waits until `hosts` serve their restored volumes and offer a point, and returns `result`, with a warning after a
// timeout.
Task<Json> wait_for_production(ReplicatedGroup& group, HostSet hosts, Json result);

}  // namespace tidemark::coordinator
