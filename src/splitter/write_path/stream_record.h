// A stream's volumes and records, as its writer holds them in memory.
#pragma once

#include <list>

#include "splitter/local_volume.h"
#include "splitter/resync/dirty_blocks.h"

namespace tidemark::splitter {

class StreamWriter;

// The memory of a record or batch beyond its data.
inline constexpr uint64_t kRecordOverheadBytes = 192;

// Returns a bit for each field of `record` that keeps a start from acknowledging writes on its own.
inline uint32_t get_restrictions(const pb::GroupRecord& record) {
  if (record.takeover_id() != 0) return 0;
  return (record.mode() != pb::MODE_ASYNC ? 1 : 0) | (record.is_fenced() ? 2 : 0) | (record.is_quiesced() ? 4 : 0) |
         (record.is_detached() ? 8 : 0) | (record.is_standby() ? 16 : 0);
}

struct AddedPart {
  Extent extent;
  ExtentSet unread;
};

// A volume in a stream. It lives as long as the writer, also after the volume has left the stream. Each byte of the
// volume is dirty, unverified, being read by a resync, in an added part, or equal to the image after the stream's last
// record.
struct StreamVolume {
  bool has_active_write() const { return volume.active_write_count != 0; }
  bool is_member() const { return volume.membership == this; }
  bool is_clean() const { return !has_marked_blocks() && added_parts.empty(); }
  bool has_marked_blocks() const { return !dirty.is_empty() || !unverified.is_empty(); }
  bool prevents_range() const { return has_marked_blocks() && !has_deferred_resync; }
  // Call it when the volume gets other content.
  void forget_salvage() {
    salvage_id.clear();
    is_saved = false;
  }

  LocalVolume& volume;
  StreamWriter& writer;
  VolumeId id = 0;
  DirtyBlocks dirty;
  DirtyBlocks spilled;   // A superset of the blocks in uncommitted batches that were spilled.
  ExtentSet unverified;  // To be compared by hash.
  // Only a rollback has marked blocks, and the stream still has all of the volume's content from before it.
  bool has_deferred_resync = false;
  bool are_marks_in_backlog = false;  // `unverified` has only blocks that the stored batches make current.
  std::vector<const ExtentSet*> resync_reads;
  ExtentSet mismatched;  // They differed from a copy at their last verification.
  ExtentSet lost;        // A copy could not read them then.
  // The parts that growths have added, until their copy is committed. No client sees them, so ranges stay open.
  std::list<AddedPart> added_parts;
  // The size before a growth. Clients keep it until a failover would have all of the added part.
  std::optional<uint64_t> served_size_bytes;
  uint64_t buffered_bytes = 0;
  bool is_overflowing = false;                    // Its last write was dropped for lack of buffer space.
  std::optional<uint64_t> stored_record_version;  // Of the pb::GroupRecord that its state file is known to hold.
  uint32_t stored_restrictions = 0;               // Those of get_restrictions that its state file certainly has.
  std::string salvage_id;  // The image, perhaps incomplete, in which `volume accept` has saved the refused volume.
  bool is_saved = false;   // That image is complete.
};

enum class RecordKind : uint8_t { kClientWrite, kResync, kRevert };

// What remains of a record in memory until it is committed.
struct RecordedExtent {
  StreamVolume* member = nullptr;
  Extent extent;
  uint64_t charged_bytes = 0;
};

// A record that has no GSN yet.
struct StreamRecord {
  uint64_t get_charged_bytes() const { return write.data.size() + kRecordOverheadBytes; }
  RecordedExtent get_recorded_extent() const { return {member, write.extent, get_charged_bytes()}; }

  RecordKind kind = RecordKind::kClientWrite;
  MonotonicTime time;
  StreamVolume* member = nullptr;  // Null for kRevert.
  LocalWrite write;
  Gsn revert_target;
  uint64_t ticket = 0;
  uint64_t first_request_number = 0;  // Earlier grant requests were sent before the write was received.
};

}  // namespace tidemark::splitter
