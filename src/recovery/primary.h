// The requests that a stream's primary copy serves: those of stream.proto, and block requests for its exports.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "recovery/exports/connection_fencer.h"
#include "recovery/exports/failover_writer.h"
#include "recovery/exports/write_deduplicator.h"
#include "recovery/history/archive_fetcher.h"
#include "recovery/images/child_writer.h"
#include "recovery/replication/copy_set_updater.h"

namespace tidemark {

// Lives for one view. Run its coroutines with `run_request`, because it is destroyed when the view ends. No reply rests
// on uncommitted batches, or on state that a later view had changed when the request arrived.
class Primary {
 public:
  Primary(HostedCopy& copy, CopyStore& store, CopyMaintenance& maintenance, CommitMarker& commit_marker,
          UnwitnessedMarker& unwitnessed_marker, const pb::CopySet& copy_set);

  template <typename T>
  Task<Result<T>> run_request(Task<Result<T>> request) {
    return run_in_scope(requests_, std::move(request));
  }

  Task<ReplyResult<pb::OpenEpoch>> open_epoch(pb::OpenEpoch request);
  Task<ReplyResult<pb::AppendBatch>> append_batch(pb::CreditDemand demand, Buffer payload);
  Task<ReplyResult<pb::BeginGeneration>> begin_generation(pb::BeginGeneration request);
  Task<ReplyResult<pb::HashExtents>> hash_extents(pb::HashExtents request);
  Task<ReplyResult<pb::ListChangedExtents>> list_changed_extents(pb::ListChangedExtents request);
  Task<ReplyResult<pb::WriteSalvage>> write_salvage(pb::WriteSalvage request, Buffer payload);
  Task<ReplyResult<pb::ConfirmReplacement>> confirm_replacement(pb::ConfirmReplacement request);
  Task<ReplyResult<pb::CheckArchivedImage>> check_archived_image(pb::CheckArchivedImage request);
  Task<Result<Buffer>> read_committed(pb::QueryCopy query) { return history_.run_query(std::move(query)); }
  Task<Result<Buffer>> access_volume(pb::AccessVolume request, BufferChain data);

  // Returns kTrimmed for an unpinned `gsn` below the first range. A stream that has begun a new history reads as zeros
  // there until its first trim, while the archive may still offer that point.
  Status check_gsn_is_in_history(Gsn gsn);

  Replicator& get_replicator() { return replicator_; }
  pb::CommitWitness get_commit_witness() const { return recorder_.get_commit_witness(); }
  const std::string& get_problem() const;

 private:
  Task<Result<Batch>> parse_batch(Buffer payload);
  Task<Status> append_in_order(Batch batch);
  // Explains why a batch of `epoch` cannot follow the tail.
  Error make_epoch_error(uint64_t epoch) const;
  // Limits `query` to the committed state. Returns the barrier that the reply must await.
  Task<Result<uint64_t>> prepare_query(pb::QueryCopy& query);
  // Reads the committed state, from a backup if this copy cannot.
  Task<Result<Buffer>> read_journal(pb::QueryCopy query);
  Task<Result<Buffer>> query_any_copy(pb::QueryCopy query);
  Task<Result<Buffer>> query_backup(std::string backup, pb::QueryCopy query);
  Task<Status> write_volume(pb::AccessVolume request, BufferChain data);
  Task<Result<Buffer>> read_volume(pb::AccessVolume request);
  // Fails if a stale disk has lost the image at `gsn`. kMaximumGsn, the head, always passes.
  Status check_gsn_is_held(Gsn gsn) const;
  // Returns the GSN at which `request` sees this stream. Fails unless its export is open and that GSN is held.
  Result<Gsn> find_export_gsn(const pb::AccessVolume& request);
  Result<FailoverWriter*> find_failover_writer(uint32_t generation, VolumeId volume_id);
  Task<> follow_serving_site();

  HostedCopy& copy_;
  CopyStore& store_;
  Replicator replicator_;
  CommitRecorder recorder_;
  CopySetUpdater updater_{copy_, replicator_, recorder_};
  std::optional<ChildWriter> child_writer_;  // Present in a child stream.
  HistoryReader history_{copy_, store_, replicator_, std::bind_front(&Primary::read_journal, this)};
  std::unique_ptr<FailoverWriter> failover_writer_;
  std::optional<ArchiveFetcher> fetcher_;  // Present with `failover_writer_`.
  ConnectionFencer fencer_{copy_, store_.get_connections(), replicator_};
  WriteDeduplicator deduplicator_{copy_.runtime, store_.get_connections(), replicator_, recorder_};
  pb::CreditDemand credit_demand_;  // Of the batch that arrived last.
  // No later batch has a write that is acknowledged synchronously.
  std::optional<StreamPosition> synchronous_position_;
  TaskScope requests_;
};

}  // namespace tidemark
