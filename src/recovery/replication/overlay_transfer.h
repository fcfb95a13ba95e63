// Makes a backup's test-image overlays equal to the primary's, while the images are being written.
#pragma once

#include <map>
#include <set>
#include <string>

#include "recovery/replication/replication_window.h"
#include "recovery/replication/session_sender.h"

namespace tidemark {

using OverlayStates = google::protobuf::RepeatedPtrField<pb::OverlayState>;

// In each overlay that may differ, it overwrites every block that either copy has written with the primary's content.
// It never discards a block, so an interrupted transfer leaves an in-sync backup with every acknowledged write. An
// overlay that awaits a replacement on either copy is left to that copy's OverlayRepairer.
class OverlayTransfer {
 public:
  OverlayTransfer(CopyContext& context, CopyStore& store, ReplicationWindow& window, SessionSender& sender,
                  std::string backup);

  // These two need a ready store and the overlay mutex. select_overlays returns whether there is anything to copy.
  bool select_overlays(const OverlayStates& backup_states);
  std::vector<pb::OverlayState> list_final_states() const;
  // The caller must already forward new writes to the session.
  Task<Status> copy_overlays();

 private:
  bool is_open(const pb::OverlayId& overlay_id) const;
  Task<Status> copy_overlay(pb::OverlayId overlay_id);
  // Sends the primary's content for the extents that the backup has written and the primary has not.
  Task<Status> revert_backup_writes(pb::OverlayId overlay_id);
  // These two return the offset at which to continue, which for the first is 0 at the end of the overlay.
  Task<Result<uint64_t>> copy_written_blocks(pb::OverlayId overlay_id, uint64_t offset);
  Task<Result<uint64_t>> copy_unwritten_blocks(pb::OverlayId overlay_id, Extent extent);

  CopyContext& context_;
  CopyStore& store_;
  ReplicationWindow& window_;
  SessionSender& sender_;
  const std::string backup_;
  // These two are by directory name.
  std::map<std::string, pb::OverlayId> differing_overlays_;
  std::set<std::string> damaged_overlays_;
};

// Returns, as incomplete, the overlays that a member with `backup_states` has from before overlays were listed, and
// that `store` lacks.
std::vector<pb::OverlayState> list_missing_unlisted_overlays(const CopyStore& store,
                                                             const OverlayStates& backup_states);
// Fails while a backup with `backup_states` has an overlay that `store` needs as a replacement.
Status check_overlays_are_dispensable(const CopyStore& store, const OverlayStates& backup_states);

}  // namespace tidemark
