// Makes a backup's test-image overlays equal to the primary's, while the images are being written.
#pragma once

#include <map>
#include <string>

#include "recovery/replication/replication_window.h"
#include "recovery/replication/session_sender.h"

namespace tidemark {

// It overwrites every block that either copy has written with the primary's content. It never discards a block, so an
// interrupted transfer leaves an in-sync backup with every acknowledged write.
class OverlayTransfer {
 public:
  OverlayTransfer(CopyContext& context, CopyStore& store, ReplicationWindow& window, SessionSender& sender,
                  std::string backup);

  // The caller must already forward new writes to the session.
  Task<Status> copy_overlays(const google::protobuf::RepeatedPtrField<pb::OverlayId>& backup_overlays);

 private:
  Task<Status> copy_overlay(pb::OverlayId overlay_id);
  // Returns the next extents that either copy has written, complete up to the end of the last one.
  Task<Result<std::vector<Extent>>> list_written_extents(pb::OverlayId overlay_id, uint64_t offset);
  Task<Status> copy_extent(pb::OverlayId overlay_id, Extent extent);

  CopyContext& context_;
  CopyStore& store_;
  ReplicationWindow& window_;
  SessionSender& sender_;
  const std::string backup_;
};

}  // namespace tidemark
