// The one writer of a stream's part of an archive.
#pragma once

#include "archive/lock_state.h"
#include "archive/snapshot_spans.h"
#include "archive/stream_objects.h"

namespace tidemark::archive {

// Each call stores its objects and then commits a manifest, so a failed or cancelled call leaves at most garbage.
// Different methods may overlap, except append_batches and restart_log. After kStaleEpoch, which can
// also follow a commit whose outcome was unknown, the writer must be opened again.
class StreamWriter {
 public:
  using FetchPredicate = std::function<bool(const pb::ArchiveFetch&)>;
  using ViewCheck = std::function<Task<Status>(std::shared_ptr<const StreamView>)>;

  // Fences every earlier writer. New objects are locked until `lock_end_time`. `check_view` gets the state that the
  // writer would continue, and its error prevents every write.
  static Task<Result<std::unique_ptr<StreamWriter>>> open_stream(Archive archive, std::string stream_directory,
                                                                 SpanLimits limits = {}, WallTime lock_end_time = {},
                                                                 ViewCheck check_view = {});

  const std::shared_ptr<const StreamView>& get_view() const { return view_; }
  const std::string& get_directory() const { return stream_directory_; }

  // The batches are committed ones that follow the view's summary. The log follows a revert to an archived image only
  // if `has_fetched_image` confirms that this stream has that image. Otherwise the later images need a snapshot.
  Task<Status> append_batches(std::vector<Batch> batches, FetchPredicate has_fetched_image = {});
  // Continues the log after `summary`, whose highest_gsn must be above that of any archived batch. The later images are
  // readable from the next snapshot on. `is_unverified` adds the log's end to ArchivedStream.unverified_ends.
  Task<Status> restart_log(uint64_t history_id, pb::StreamSummary summary, bool is_unverified = false);
  // Stores the image at `at`, as its difference from the earlier image at `since`, which must be readable. `source`
  // reads no image after the archived log. `superseded_after_gsn` is as in pb::ArchiveSpan.
  Task<Status> add_snapshot(SnapshotSource& source, std::set<VolumeId> volume_ids, Gsn since, Gsn at,
                            std::optional<Gsn> superseded_after_gsn = {});
  // Returns whether there were logs to merge. Without merges, a read needs requests for every append.
  Task<Result<bool>> merge_next_logs();
  // Removes the spans that neither the images from `floor_gsn` on nor those at `kept_gsns` need.
  Task<Status> expire_spans(Gsn floor_gsn, std::set<Gsn> kept_gsns);
  // Deletes the objects that were already garbage at the previous call, or at open_stream, so that a reader has the
  // time between two calls to use a view. The argument and the result are as in delete_unneeded_objects.
  Task<Result<uint64_t>> delete_garbage(WallTime lock_start_time = WallTime::max());
  // Locks the needed objects, and later ones, until `lock_end_time` at least. It does nothing if they are.
  Task<Status> extend_lock(WallTime lock_end_time);
  // Sets the `damage` of those spans that the stream still has.
  Task<Status> set_damage(std::map<SpanId, std::string> damage_by_span);
  // These two replace the newest manifest or the checkpoint if it is missing or damaged.
  Task<Status> verify_manifest();
  Task<Status> verify_checkpoint();
  // The next commit stores it.
  pb::ArchiveScrub& get_scrub_progress() { return scrub_progress_; }

 private:
  // Keeps the objects of an identifier from being garbage while they are in no manifest.
  class Upload;
  using Change = std::function<Status(pb::ArchivedStream&)>;

  StreamWriter(Archive archive, std::string stream_directory, const SpanLimits& limits, WallTime lock_end_time,
               uint64_t sequence_number, LoadedManifest manifest);

  std::optional<WallTime> choose_object_lock() { return lock_.choose_object_lock(archive_.runtime.get_wall_time()); }
  Task<Status> lock_objects(RequiredObjects objects, WallTime lock_end_time);
  RequiredObjects list_required_objects() const;
  SpanUploader make_uploader(const Upload& upload, ObjectKind kind, Gsn after_gsn = {});
  Task<Status> commit_change(Change change);
  Task<Result<Checkpoint>> write_checkpoint(const Upload& upload, pb::ArchivedStream stream);

  const Archive archive_;
  const std::string stream_directory_;
  const SpanLimits limits_;
  const uint64_t writer_id_ = archive_.runtime.generate_random();
  LockState lock_;
  uint64_t sequence_number_;
  std::shared_ptr<const StreamView> view_;
  Checkpoint checkpoint_;
  SpanId next_id_;
  bool is_checkpoint_damaged_ = false;
  pb::ArchiveScrub scrub_progress_ = view_->stream.scrub();
  std::set<SpanId> upload_ids_;
  Signal upload_ended_;
  RequiredObjects previously_required_ = list_required_objects();
  Semaphore commit_mutex_;
};

}  // namespace tidemark::archive
