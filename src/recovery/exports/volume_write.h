// A write that a primary turns into records itself: to a failed-over volume, or to an image.
#pragma once

#include "recovery/witness/commit_recorder.h"

namespace tidemark {

struct VolumeWrite {
  void add_to_batch(BatchBuilder& builder, Point point) const;

  VolumeId volume_id = 0;
  Extent extent;                // If it is empty, the write adds no record.
  Buffer data;                  // Empty for zeros.
  pb::ConnectionChange record;  // See make_write_record. Only in the first write of an AccessVolume request.
  uint16_t record_flags = 0;
  uint8_t batch_flags = 0;  // Of a failed-over stream.
};

// Writes that must be in one batch.
struct WriteRequest {
  std::vector<VolumeWrite> writes;
  Promise<Status> completion;
};

// Returns at least one write. `data` has one buffer per write, or one for all.
Result<std::vector<VolumeWrite>> decode_volume_writes(const pb::AccessVolume& request, BufferChain data);

// Builds the batch with the group's codec.
Task<Batch> compress_writes(const RecordedStream& stream, BatchBuilder builder, BatchHeader header);

// Start it as soon as `requests` are appended at `position`. It records them in the connection table before it
// suspends, and completes them when that position is committed and recorded. It holds `commit_slot` until the commit.
Task<> acknowledge_requests(Replicator& replicator, CommitRecorder& recorder, std::vector<WriteRequest> requests,
                            StreamPosition position, Semaphore::Reservation commit_slot = {});

}  // namespace tidemark
