#include "splitter/write_path/client_write.h"

#include "splitter/write_path/stream_writer.h"

namespace tidemark::splitter {
namespace {

// Shared by the client's request and the local write, either of which may end first.
struct ClientWrite {
  explicit ClientWrite(LocalVolume& written_volume) : volume(written_volume) {}

  // Runs in the turn in which the local write finishes, so that records keep the order of the local disk.
  void record_result(LocalWrite write, Status status, MonotonicTime now) {
    StreamVolume* member = volume.membership;
    if (!status) {
      TIDEMARK_PROBE("splitter_local_write_failed");
      volume.request_failure.record_failure(write.extent, status.error(), now);
      if (member != nullptr) member->writer.mark_dirty(*member, write.extent, pb::GAP_REASON_LOCAL_WRITE_ERROR);
    } else {
      volume.request_failure.record_successful_write(write.extent);
      // An unprotected write is fingerprinted when the volume joins a group.
      volume.get_evidence().note_write(write);
      if (member != nullptr) status = add_record(*member, std::move(write), now);
    }
    record_time = now;
    local_status = std::move(status);
    finished.notify_all();
  }

  Status add_record(StreamVolume& member, LocalWrite write, MonotonicTime now) {
    entry.volume_id = member.id;
    entry.ticket = member.writer.record_write(member, std::move(write), announcement, now);
    // A restore has begun during the local write. The stream's other volumes keep their clients.
    if (const Error* refusal = member.writer.get_admission().find_client_refusal(member.id))
      return std::unexpected(*refusal);
    queue = member.writer.get_acknowledgements();
    // Reads must find the entry from this turn on.
    if (!queue->is_decided(entry.ticket)) queue->add_entry(entry);
    return {};
  }

  LocalVolume& volume;
  std::optional<WriteAnnouncement> announcement;
  std::optional<Status> local_status;
  MonotonicTime record_time;
  Signal finished;
  std::shared_ptr<AcknowledgementQueue> queue;  // Null for an unprotected volume.
  AcknowledgementQueue::Entry entry;
};

// A synchronous write waits a round trip for its commit anyway. With rounds half of that apart, a sync that takes
// under the other half ends first, and slower syncs follow each other without a pause.
Duration get_sync_interval(const LocalVolume& volume) {
  return volume.membership == nullptr ? 0us : volume.membership->writer.get_network_round_trip() / 2;
}

}  // namespace

Task<Status> execute_client_write(Runtime& runtime, LocalVolume& volume, LocalWrite write, bool force_unit_access) {
  VolumeFile& file = volume.get_file();
  const auto state = std::make_shared<ClientWrite>(volume);
  AcknowledgementQueue::Entry& entry = state->entry;
  entry.extent = write.extent;
  const bool precedes_flush =
      !force_unit_access && !volume.get_config().is_write_through && volume.flush_predictor.record_write();
  write.precedes_flush = precedes_flush;
  if (volume.membership != nullptr) state->announcement = volume.membership->writer.announce_write(*volume.membership);
  volume.active_write_count += 2;  // One for each owner of `state`.
  const ScopeExit finish([&volume] { --volume.active_write_count; });
  file.start_write(std::move(write), [state, &runtime](LocalWrite finished_write, Status status) {
    state->record_result(std::move(finished_write), std::move(status), runtime.get_monotonic_time());
    --state->volume.active_write_count;
  });
  while (!state->local_status) co_await state->finished.wait();
  CO_RETURN_IF_ERROR(*state->local_status);

  // The mode can change during any wait, so the conditions are evaluated again in the turn of the reply.
  AcknowledgementQueue* queue = state->queue.get();
  // The sync then overlaps the grant, the reply and the client's next request.
  if (precedes_flush) file.start_sync();
  WriteTimeRecord& write_times = volume.get_write_time_record();
  uint64_t sync_round = 0;
  bool is_durable = false;
  while (true) {
    const bool syncs_every_write =
        volume.get_config().is_write_through || (queue != nullptr && !queue->is_asynchronous());
    volume.set_sync_policy(syncs_every_write);
    if (sync_round == 0 && (force_unit_access || syncs_every_write || volume.get_store().may_claim_synced_writes())) {
      volume.get_evidence().note_flush();
      const bool awaits_commit = queue != nullptr && queue->is_in_session() && !queue->is_decided(entry.ticket);
      sync_round = file.request_extent_sync(entry.extent, awaits_commit ? get_sync_interval(volume) : 0us);
    }
    if (queue != nullptr && !queue->is_decided(entry.ticket)) {
      if (!entry.is_linked()) queue->add_entry(entry);
      co_await entry.decided.wait();
    } else if (sync_round != 0 && !is_durable) {
      CO_RETURN_IF_ERROR(co_await file.wait_for_extent_sync(sync_round));
      is_durable = true;
    } else if (queue != nullptr && volume.membership != nullptr && queue->get_outcome(entry.ticket) &&
               !write_times.try_record_write(state->record_time, volume.membership->writer.get_unfenced_time())) {
      co_await write_times.wait_for_store();
    } else {
      // The volume that has replaced this one may have undone the write, as after a crash.
      if (volume.is_closed()) co_return std::unexpected(volume.get_refusal());
      if (!is_durable) file.get_cache_record().note_cached_acknowledgement();
      if (queue == nullptr) co_return Status();
      CO_RETURN_IF_ERROR(queue->get_outcome(entry.ticket));
      if (volume.membership != nullptr) volume.membership->writer.note_acknowledged_write(state->record_time);
      co_return Status();
    }
  }
}

}  // namespace tidemark::splitter
