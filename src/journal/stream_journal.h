// One copy of one stream on disk: a log of batches with its index, and layers with the images at the trim point and
// pins.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "io/files/file_system.h"
#include "protocol/batch.h"
#include "protocol/stream.pb.h"

namespace tidemark {

// Shared by all journals of an appliance: bounds their cached index pages and open files.
class JournalCache;
std::shared_ptr<JournalCache> make_journal_cache(uint64_t capacity_bytes);

// A prefix of the log that one trim can release.
struct TrimCandidate {
  Gsn last_gsn;
  StreamPosition last_position;
  uint64_t bytes = 0;
  int64_t last_time_us = 0;  // The label of last_gsn; 0 if that has left the log.
};

struct PinUsage {
  Gsn pin;
  uint64_t exclusive_bytes = 0;  // Ending this pin alone frees them.
};

// What run_maintenance leaves out.
struct MaintenancePacing {
  bool defers_merges = false;  // To continue_merges, unless trimming waits for them.
  bool skips_reencoding = false;
  bool has_backlog = false;     // Skips re-encoding too, and lets more garbage accumulate before files are copied.
  bool defers_sealing = false;  // Of a segment that is not full, although the trim point is in it.
  uint64_t available_share_bytes = UINT64_MAX;  // Of the disk's available space. A merge's output takes at most half.
};

struct JournalUsage {
  uint64_t log_bytes = 0;           // Log and index.
  uint64_t replica_bytes = 0;       // The layers, without pin_bytes.
  uint64_t pin_bytes = 0;           // The versions that only pins need, as far as compaction has found them.
  uint64_t unmeasured_bytes = 0;    // Bounds what a full merge could add to pin_bytes.
  uint64_t layer_index_bytes = 0;   // What a full merge rewrites.
  uint64_t garbage_bytes = 0;       // The part of replica_bytes that no image needs, and the unused files.
  uint64_t reclaimable_bytes = 0;   // The part of garbage_bytes that compaction frees when the disk is short of space.
  uint64_t working_bytes = 0;       // The available space that trimming and compaction need.
  uint64_t awaited_trim_bytes = 0;  // The available space that a due trim is waiting for, or 0.
  double surviving_fraction = 1;    // Of the bytes that the last trim passed, with its pins as close as they were.
  Gsn floor_gsn;                    // Below it, only pins are readable.
  std::vector<TrimCandidate> candidates;  // Oldest first; the bytes are not cumulative.
};

// Reads the layers for a rebuild, without suspending maintenance. The chunks add up to their state at the last chunk.
// Not thread-safe, and usable only while its journal is open and no call has failed.
class SnapshotReader {
 public:
  enum class Progress : uint8_t {
    kUnfinished,
    kReachedLog,  // This was the last chunk. The snapshot ends where the log begins.
    // Likewise, but it ends at its limit, which trimming has passed. It may lack the versions that later records have
    // replaced, so it is usable only as the base of a suffix that has those.
    kReachedLimit,
  };
  struct Chunk {
    Buffer bytes;  // At most a few MiB.
    Progress progress = Progress::kUnfinished;
  };

  virtual ~SnapshotReader() = default;
  // A chunk can exceed `maximum_bytes` by about as much again.
  virtual Result<Chunk> read_chunk(uint64_t maximum_bytes) = 0;
  Result<Chunk> read_chunk() { return read_chunk(UINT64_MAX); }
};

// Writes the chunks of a SnapshotReader to an empty directory. After `finish`, StreamJournal::open yields a journal
// that ends at the snapshot's position; before it, an empty one.
class SnapshotWriter {
 public:
  static Result<std::unique_ptr<SnapshotWriter>> create(FileSystem& file_system, const std::string& directory);
  // Like create, but begins with hard links to the layers of the closed journal in `base_directory`, which stays
  // intact. Its resume token then asks only for later records. The base must have the same history, and no known
  // damage.
  static Result<std::unique_ptr<SnapshotWriter>> create_from_base(FileSystem& file_system, const std::string& directory,
                                                                  const std::string& base_directory);
  // Continues an unfinished snapshot from its last durable checkpoint. kNotFound if `directory` has none.
  static Result<std::unique_ptr<SnapshotWriter>> resume(FileSystem& file_system, const std::string& directory);
  virtual ~SnapshotWriter() = default;

  // For StreamJournal::open_snapshot, to receive the chunks that follow those written so far. Does no I/O.
  virtual std::string get_resume_token() const = 0;
  // Whether later chunks may have superseded the records of earlier ones, or of the base. Does no I/O.
  virtual bool may_have_garbage() const = 0;
  virtual Status write_chunk(const Buffer& chunk) = 0;
  virtual Status finish() = 0;
};

// Every method blocks and is thread-safe, except that the caller runs at most one of {append, truncate} and at most one
// of {run_maintenance, continue_merges, check_next_files, scrub_next, apply_repair} at a time. No method returns bytes
// that fail their checksum: it returns kCorruption and records the damage. After a failed write or sync, append fails
// until the journal is opened again.
//
// Volumes are sparse and unbounded: bytes that were never written read as zeros. The image at GSN `at` is readable if
// `at` is at or above the trim point, or pinned; otherwise the error is kTrimmed.
class StreamJournal {
 public:
  // Opens or creates the journal in `directory`, discarding a torn tail. What it recovers is durable on return.
  static Result<std::shared_ptr<StreamJournal>> open(FileSystem& file_system, const std::string& directory,
                                                     std::shared_ptr<JournalCache> cache);
  // Replaces the content of `directory` with a suffix that continues `start`; see suffix.h. The journal in
  // `base_directory`, if there is one, may become its base.
  static Status create_suffix(FileSystem& file_system, const std::string& directory, const pb::StreamSummary& start,
                              const std::string& base_directory);
  virtual ~StreamJournal() = default;

  // Returns nullopt unless this is a suffix. Does no I/O.
  virtual std::optional<pb::StreamSummary> get_suffix_start() = 0;
  // Atomically completes this suffix with hard links to the files of `base`, which then accepts no change. Appends
  // continue meanwhile. kUnavailable if a later call may succeed.
  virtual Status attach_base(StreamJournal& base) = 0;

  // Durable on return. The batches must pass validate_next_batch in order.
  virtual Status append(std::span<const Batch> batches) = 0;
  // Durably removes the batches after `last`. kTrimmed if some of them are already in the replica.
  virtual Status truncate(StreamPosition last) = 0;
  // Returns the batches that follow `after`, at least one if there is any. kTrimmed if they have left the log.
  virtual Result<std::vector<Batch>> read_batches(StreamPosition after, size_t maximum_bytes) = 0;
  // Returns the summary before the first batch of the log.
  virtual Result<pb::StreamSummary> read_start_summary() = 0;

  // These do no I/O and may be called on the runtime's thread.
  virtual pb::StreamSummary get_summary() = 0;
  // A candidate ends at the higher of `trim_point` and that of the last run_maintenance, and the next ones are small.
  virtual JournalUsage get_usage(Gsn trim_point) = 0;
  JournalUsage get_usage() { return get_usage({}); }
  // Returns the readable GSNs below JournalUsage::floor_gsn.
  virtual std::set<Gsn> list_retained_pins() = 0;
  // Returns the GSNs that the journal pins by itself, for its reverts and archive fetches.
  virtual std::set<Gsn> list_implicit_pins() = 0;
  // Returns the pins below the trim point, ascending.
  virtual std::vector<PinUsage> list_pin_usage() = 0;
  // Returns the part of JournalUsage::pin_bytes that some of `pins` need.
  virtual uint64_t measure_pinned_bytes(const std::set<Gsn>& pins) = 0;
  // The free space of the disk. Maintenance starts only work that fits.
  virtual void set_available_bytes(uint64_t available_bytes) = 0;
  // By how much this journal's layers may grow, into free space or into that of trimmed log. With less, compaction
  // tolerates less garbage and trimming waits for compaction sooner. The default is all available space.
  virtual void set_spare_bytes(uint64_t spare_bytes) = 0;
  // A log segment is the unit of trimming. It is sealed at this size, or when its time labels span this duration.
  virtual void set_segment_bytes(uint64_t segment_bytes) = 0;
  virtual void set_segment_duration(Duration duration) = 0;
  // Lets run_maintenance free the storage of every other volume, once its records have left the log.
  virtual void set_retained_volumes(std::set<VolumeId> volume_ids) = 0;
  // Keeps later steps of run_maintenance from trimming the batches after `position`. nullopt holds nothing.
  virtual void set_held_position(std::optional<StreamPosition> position) = 0;
  // Makes compaction keep the zeros records that hide no other record: in a child stream, they hide the parent's data.
  virtual void keep_zeros_records() = 0;

  // Lists, for a bounded prefix of `range`, exactly the bytes that have a record in (since, at], where no revert is.
  virtual Result<pb::ListChangedExtents::Reply> list_written_extents(VolumeId volume_id, Gsn since, Gsn at,
                                                                     Extent range) = 0;
  virtual Status read(VolumeId volume_id, Gsn at, uint64_t offset, MutableByteSpan destination) = 0;
  // These three are described in stream.proto.
  virtual Result<pb::ListChangedExtents::Reply> list_changed_extents(const pb::ListChangedExtents& request) = 0;
  virtual Result<pb::ListWrites::Reply> list_writes(const pb::ListWrites& request) = 0;
  virtual Result<pb::FindLabel::Reply> find_label(const pb::FindLabel& request) = 0;

  // Does one bounded step of indexing, of moving log records at or below `trim_point` into the layers while preserving
  // the images at `pins`, and of compaction, which frees the storage of other pins. Returns whether more is pending.
  virtual Result<bool> run_maintenance(Gsn trim_point, const std::set<Gsn>& pins, MaintenancePacing pacing) = 0;
  Result<bool> run_maintenance(Gsn trim_point, const std::set<Gsn>& pins) {
    return run_maintenance(trim_point, pins, {});
  }
  // Does one bounded step of the merges that run_maintenance has begun. has_unfinished_merges does no I/O.
  virtual Status continue_merges() = 0;
  virtual bool has_unfinished_merges() = 0;
  // Makes run_maintenance begin a merge of all layers as soon as it can. Does no I/O.
  virtual void request_full_merge() = 0;

  // Looks for deleted and truncated files among the next few thousand. kCorruption if the copy needs a rebuild.
  virtual Status check_next_files() = 0;
  // Verifies about `maximum_bytes` more of the stored data. Returns true when a full pass has ended.
  virtual Result<bool> scrub_next(uint64_t maximum_bytes) = 0;
  // Repair: an opaque request for the oldest recorded damage is answered by read_repair_data on another copy. If that
  // or apply_repair fails with kCorruption or kLostData, that copy lacks the data; after another error that is not
  // retryable, this one needs a rebuild. get_repair_request does no I/O.
  virtual std::optional<std::string> get_repair_request() = 0;
  // Whether run_maintenance has a damaged index to rebuild, which needs no other copy. Does no I/O.
  virtual bool has_index_damage() = 0;
  // A copy that may have uncommitted batches of an earlier view passes false for `is_current`, and then sends only what
  // the receiver can verify.
  virtual Result<Buffer> read_repair_data(const std::string& request, bool is_current) = 0;
  Result<Buffer> read_repair_data(const std::string& request) { return read_repair_data(request, true); }
  virtual Status apply_repair(const std::string& request, const Buffer& data) = 0;
  // Restores a damaged sector of the log from its segment's parity, and returns whether it did. It tries each damage
  // once, and again after a repair. The caller excludes it like apply_repair.
  virtual Result<bool> repair_from_parity() = 0;
  // Otherwise the parity lacks up to 1 MiB of the newest frames until check_next_files. Does no I/O.
  virtual void set_stores_parity_per_commit(bool stores_parity) = 0;
  // Makes get_repair_request return the other damaged records first. It does no I/O.
  virtual void defer_repair(const std::string& request) = 0;

  // While losses are accepted, corrupt data is marked as lost, so that it stops neither trimming nor read_batches nor
  // a snapshot. accept_record_loss applies to the record of one request. These three do no I/O.
  virtual Status accept_record_loss(const std::string& request) = 0;
  virtual void set_accepts_losses(bool accepts_losses) = 0;
  // Whether lost data was met since the previous scrub pass began.
  virtual bool has_lost_data() = 0;

  // A `resume_token` may come from a snapshot of any copy with the same committed history. kTrimmed if that snapshot
  // must start again, which cannot happen while one of its readers still exists. It has no record after `limit`.
  virtual Result<std::unique_ptr<SnapshotReader>> open_snapshot(const std::string& resume_token,
                                                                const pb::StreamSummary& limit) = 0;
  Result<std::unique_ptr<SnapshotReader>> open_snapshot(const std::string& resume_token = {}) {
    pb::StreamSummary no_limit;
    *no_limit.mutable_highest_gsn() = to_proto(kMaximumGsn);
    return open_snapshot(resume_token, no_limit);
  }
};

}  // namespace tidemark
