// Chooses and pins the images that the standby hosts copy from this direction's journal. It does no I/O.
//
// Each stream has an applied GSN, which all its standby volumes have equalled, and a target. A host copies the
// difference between the two, so the target changes only after it has become the applied GSN. Streams advance
// independently: only the cut of a switchover must be consistent.
#pragma once

#include <map>
#include <vector>

#include "coordinator/group_snapshot.h"
#include "coordinator/group_store.h"
#include "protocol/pairing.pb.h"

namespace tidemark::coordinator {

using StandbyVolume = pb::FollowPairedJournal::Volume;

// The standby hosts' reports. The reply must outlive it.
class StandbyProgress {
 public:
  StandbyProgress(const pb::ExchangePairState::Reply& reply, uint64_t follow_id);

  // Returns nullptr if no host reports a volume with that name.
  const StandbyVolume* find_report(const pb::VolumeSpec& volume) const;
  // Returns nullopt until the standby volume has been filled.
  std::optional<Gsn> find_applied_gsn(const pb::VolumeSpec& volume) const;

 private:
  std::map<std::string_view, const StandbyVolume*> reports_;
  uint64_t follow_id_;
};

// Returns the streams whose volumes have standby volumes.
std::vector<const pb::StreamSpec*> list_followed_streams(const pb::GroupSpec& spec);

// Moves the targets that have been applied to `cut`, where it is readable. Returns whether any has moved.
bool advance_follow_targets(GroupDraft& draft, const OfferedPoints& points, const StandbyProgress& progress,
                            const pb::Cut& cut);
// Whether every standby volume equals `cut`.
bool has_applied_cut(const GroupSnapshot& group, const StandbyProgress& progress, const pb::Cut& cut);
// Whether the journal has lost or withdrawn an image that a standby volume may have.
bool is_follow_base_lost(const GroupSnapshot& group);

// Invalidates every applied GSN. The hosts compare whole volumes, except for the streams in `handover_gsns`; see
// pb::PairedVolume.
void restart_following(GroupDraft& draft, uint64_t follow_id,
                       const google::protobuf::Map<uint64_t, pb::Gsn>& handover_gsns = {});
void stop_following(GroupDraft& draft);

// Has an override for each stream with a target.
const pb::Cut& get_follow_targets(const pb::Retention& retention);
// Without the addresses.
pb::FollowOrder build_follow_order(const GroupSnapshot& group);

}  // namespace tidemark::coordinator
