// The sealed and uncommitted batches of one epoch of a stream, in memory and in the spill.
#pragma once

#include "protocol/batch.h"
#include "splitter/host_context.h"
#include "splitter/shipping/compression_sampler.h"
#include "splitter/shipping/spill_log.h"
#include "splitter/write_path/stream_record.h"

namespace tidemark::splitter {

struct QueuedBatch {
  EncodedBatch encoded;                 // Its bytes are empty until the encoding has finished.
  std::vector<RecordedExtent> extents;  // They move to StreamVolume::spilled when the batch is spilled.
  RecordBuffer::Charge charge;
  bool has_resync_records = false;
  bool was_spilled = false;
  uint64_t size_bytes = 0;
};

// From the oldest to the newest, the batches are in `sent_`, `loaded_`, `log_` and `recent_`. They move from `recent_`
// to the log while the buffer is half full or the log has content. No caller waits for that, and a batch can be sent
// while it is being written.
class BatchQueue {
 public:
  // `parts` hold the batches after `committed_position` up to `last_sequence`.
  BatchQueue(HostContext& host, StreamId stream_id, StreamPosition committed_position, uint64_t last_sequence = 0,
             std::vector<SpillLog::Part> parts = {});
  BatchQueue(const BatchQueue&) = delete;
  ~BatchQueue() { --host_.spill_store.queue_count; }

  StreamId get_stream_id() const { return stream_id_; }
  StreamPosition get_committed_position() const { return committed_position_; }
  uint64_t get_last_sequence() const { return last_sequence_; }
  bool is_empty() const { return committed_position_.sequence == last_sequence_; }
  // It is called when take_next_batch may return a batch, and after a failure. It must not destroy the queue.
  void set_listener(std::function<void()> listener) { listener_ = std::move(listener); }

  // Sets the stream and position of `header`, and encodes the batch.
  void append_batch(QueuedBatch batch, BatchHeader header, BatchBuilder builder, Codec codec);
  // Returns the first unsent batch if it is in memory, or nullptr. It stays valid until its commit.
  const QueuedBatch* take_next_batch();
  // Removes the oldest sent batch, and releases its charge.
  QueuedBatch take_committed_batch();

  uint64_t get_unsent_bytes() const { return loaded_bytes_ + log_.get_size_bytes() + recent_bytes_; }
  // Of the uncommitted batches that are or were on disk.
  uint64_t get_spilled_bytes() const { return spilled_bytes_; }
  // The queue keeps about this much of its unsent batches in memory at each end.
  uint64_t get_read_ahead_bytes() const;

  // Deletes the spilled batches. No further batch is returned, so the epoch must end.
  void discard_spill(Error cause);
  const std::optional<Error>& get_failure() const { return failure_; }

  // Ends the transfers to and from the disk. Returns the extents that StreamVolume::spilled does not have.
  std::vector<RecordedExtent> stop_transfers();
  // Makes every batch durable, and returns their locations. Requires stop_transfers.
  Task<Result<std::deque<SpillLog::Part>>> store_batches();

 private:
  Task<> encode_in_job(QueuedBatch& batch, BatchHeader header, BatchBuilder builder, Codec codec);
  void set_encoded_bytes(QueuedBatch& batch, BufferChain bytes);
  void notify_listener() const;

  void start_transfers();
  bool should_load() const { return !log_.is_empty() && loaded_bytes_ <= get_read_ahead_bytes(); }
  Task<> load_batches();
  std::vector<EncodedBatch> select_batches_to_spill() const;
  Task<> spill_batches();
  void release_spilled_batch();
  Task<> watch_disk_space();
  void record_failure(Error cause);

  HostContext& host_;
  StreamId stream_id_;
  StreamPosition committed_position_;
  uint64_t last_sequence_;
  CompressionSampler compression_sampler_;
  std::deque<QueuedBatch> sent_;
  std::deque<QueuedBatch> loaded_;
  SpillLog log_;
  std::deque<QueuedBatch> recent_;
  uint64_t loaded_bytes_ = 0;
  uint64_t recent_bytes_ = 0;
  uint64_t spilled_bytes_ = 0;
  bool is_stopped_ = false;
  std::optional<Error> failure_;
  std::function<void()> listener_;
  TaskScope encodings_;
  TaskScope loading_;
  TaskScope spilling_;
  TaskScope space_watch_;
};

}  // namespace tidemark::splitter
