// A first-in, first-out queue of encoded batches on disk. docs/internals/spill.md specifies the format.
#pragma once

#include <deque>
#include <set>

#include "protocol/gsn.h"
#include "splitter/shipping/spill_store.h"

namespace tidemark::splitter {

// What the commit of a batch means for its stream.
struct BatchProgress {
  uint64_t last_ticket = 0;     // The stream holds the records up to this ticket, or dropped them.
  uint64_t session_number = 0;  // See AcknowledgementQueue.
  uint64_t range_number = 0;    // Of its watermark, or 0.
  Gsn last_gsn;
};

struct EncodedBatch {
  StreamPosition position;
  BatchProgress progress;
  BufferChain bytes;
};

// Its memory is proportional to the number of segments, not of batches. One read and one write may run concurrently,
// and cancelling either leaves the content unchanged.
class SpillLog {
 public:
  // Consecutive batches in one segment.
  struct Part {
    std::shared_ptr<SpillStore::Segment> segment;
    Extent extent;
  };

  enum class WriteKind : uint8_t {
    kAppend,  // Continues the last segment if possible.
    kFinal,   // For a stop. It takes a new segment, and may use half of the reserve.
  };

  // The size on disk of a batch with `batch_bytes`.
  static uint64_t get_stored_bytes(uint64_t batch_bytes);

  SpillLog(SpillStore& store, StreamId stream_id) : store_(store), stream_id_(stream_id) {}

  bool is_empty() const { return parts_.empty(); }
  uint64_t get_size_bytes() const { return size_bytes_; }
  const std::deque<Part>& list_parts() const { return parts_; }

  // The result becomes content with append_part or prepend_part.
  Task<Result<Part>> write_batches(std::vector<EncodedBatch> batches, WriteKind kind);
  void append_part(Part part);
  void prepend_part(Part part);
  // Removes and returns the first batches: at least one, and no more once they have `target_bytes`. kCorruption unless
  // they are intact and consecutive from `first_position`.
  Task<Result<std::vector<EncodedBatch>>> take_batches(StreamPosition first_position, uint64_t target_bytes,
                                                       Duration timeout);
  Task<Status> sync_segments();
  void remove_parts();

 private:
  Task<> sync_in_background();
  Task<Status> sync_written_segments();

  SpillStore& store_;
  StreamId stream_id_;
  std::deque<Part> parts_;
  uint64_t size_bytes_ = 0;
  std::set<std::string> unsynced_paths_;
  uint64_t unsynced_bytes_ = 0;
  TaskScope background_sync_;
};

}  // namespace tidemark::splitter
