#include "splitter/volume_state/checkpointer.h"

#include "base/log.h"
#include "base/run_all.h"

namespace tidemark::splitter {
namespace {

// The evidence is renewed when the writes pause. While they do not, the interval doubles up to the maximum.
constexpr Duration kWritePause = 25ms;
constexpr Duration kInitialRenewalInterval = 200ms;
constexpr Duration kMaximumRenewalInterval = 5s;
// Beyond a burst of this many, there is at most one renewal per kRenewalCost.
constexpr int kRenewalBurstCount = 8;
constexpr Duration kRenewalCost = 1s;
// Regardless of the limits above, a write that a client has flushed is part of the evidence after this time.
constexpr Duration kFlushRenewalInterval = 250ms;
// A region is unmarked after one to two intervals without a write.
constexpr Duration kUnmarkInterval = 10s;
constexpr Duration kRetirementInterval = 50ms;

void log_checkpoint_error(const Status& status, const StreamWriter& writer) {
  if (status || is_retryable(status.error())) return;
  spdlog::warn("checkpoint_failed stream={:x} error={}", writer.get_stream_id(), status.error().message);
}

bool can_refresh_fingerprints(const StreamVolume& member) {
  return !member.volume.is_refused() && !member.volume.get_file().get_sync_failure();
}

}  // namespace

Task<Status> store_states(const std::vector<StreamVolume*>& members) {
  std::vector<Task<Status>> stores;
  stores.reserve(members.size());
  for (StreamVolume* member : members) stores.push_back(member->volume.get_store().persist_state());
  return run_all(std::move(stores));
}

Checkpointer::Checkpointer(HostContext& host, StreamWriter& writer) : host_(host), writer_(writer) {
  tasks_.spawn(renew_evidence_after_writes());
  tasks_.spawn(renew_evidence_after_flushes());
  tasks_.spawn(unmark_regions_periodically());
  tasks_.spawn(retire_committed_extents());
}

Task<Status> Checkpointer::advance_state_counter(uint64_t minimum) {
  uint64_t counter = std::max(minimum, writer_.get_state_counter());
  for (const StreamVolume* member : writer_.list_volumes()) {
    counter = std::max(counter, member->volume.get_state().state_counter());
  }
  ++counter;
  for (StreamVolume* member : writer_.list_volumes()) member->volume.get_trust().advance_state_counter(counter);
  CO_RETURN_IF_ERROR(co_await store_states(writer_.list_volumes()));
  writer_.raise_state_counter(counter);
  co_return Status();
}

void Checkpointer::update_committed_position() {
  if (!writer_.is_recording()) return;
  for (StreamVolume* member : writer_.list_volumes()) {
    member->volume.get_trust().advance_committed_position(writer_.get_committed_position());
  }
}

Task<> Checkpointer::renew_evidence_after_writes() {
  Runtime& runtime = host_.runtime;
  uint64_t write_count = 0;
  Duration interval = kInitialRenewalInterval;
  MonotonicTime budget_time = runtime.get_monotonic_time();
  while (true) {
    while (writer_.get_write_count() == write_count) co_await writer_.get_written_signal().wait();
    const MonotonicTime deadline = runtime.get_monotonic_time() + interval;
    while (writer_.get_write_count() != write_count && runtime.get_monotonic_time() < deadline) {
      write_count = writer_.get_write_count();
      co_await sleep_for(runtime, kWritePause);
    }
    const bool has_paused = writer_.get_write_count() == write_count;
    interval = has_paused ? kInitialRenewalInterval : std::min(2 * interval, kMaximumRenewalInterval);
    log_checkpoint_error(co_await renew_evidence(writer_.list_volumes(), has_paused), writer_);
    const MonotonicTime now = runtime.get_monotonic_time();
    budget_time = std::max(budget_time, now) + kRenewalCost;
    co_await sleep_for(runtime, std::max(budget_time - now - kRenewalBurstCount * kRenewalCost, 0us));
  }
}

Task<> Checkpointer::renew_evidence_after_flushes() {
  const auto has_new_writes = [](const StreamVolume* member) { return member->volume.get_evidence().has_new_writes(); };
  while (true) {
    while (std::ranges::none_of(writer_.list_volumes(), has_new_writes)) co_await writer_.get_written_signal().wait();
    co_await sleep_for(host_.runtime, kFlushRenewalInterval);
    std::vector<StreamVolume*> members = writer_.list_volumes();
    std::erase_if(members, [](const StreamVolume* member) {
      return !member->volume.get_evidence().has_flushed_writes() || !can_refresh_fingerprints(*member);
    });
    if (!members.empty()) log_checkpoint_error(co_await renew_evidence(std::move(members), /*is_idle=*/false), writer_);
  }
}

Task<Status> Checkpointer::renew_evidence(std::vector<StreamVolume*> members, bool is_idle) {
  std::vector<Task<Status>> refreshes;
  for (StreamVolume* member : members) {
    if (can_refresh_fingerprints(*member))
      refreshes.push_back(member->volume.get_evidence().refresh_fingerprints(is_idle));
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(refreshes)));
  // The counter advances only in an open epoch; otherwise an old disk could catch up with the recovery site's.
  if (!writer_.is_recording()) co_return co_await store_states(writer_.list_volumes());
  update_committed_position();
  co_return co_await advance_state_counter(0);
}

Task<> Checkpointer::unmark_regions_periodically() {
  while (true) {
    co_await sleep_for(host_.runtime, kUnmarkInterval);
    if (has_every_record()) {
      log_checkpoint_error(co_await unmark_idle_regions(), writer_);
    }
  }
}

// The stream is clean, so each write to an idle region has a record. The region is unmarked when those writes are
// durable at both sites.
Task<Status> Checkpointer::unmark_idle_regions() {
  std::vector<StreamVolume*> members;
  std::vector<WriteIntents::Checkpoint> checkpoints;
  for (StreamVolume* member : writer_.list_volumes()) {
    const auto checkpoint =
        member->volume.get_store().get_intents().begin_checkpoint(host_.runtime.get_monotonic_time());
    if (!checkpoint || member->volume.get_file().get_sync_failure()) continue;
    members.push_back(member);
    checkpoints.push_back(*checkpoint);
  }
  if (members.empty()) co_return Status();
  const uint64_t epoch = writer_.get_committed_position().epoch;
  // Each of them becomes a record, or marks its blocks again.
  for (StreamVolume* member : members) co_await member->volume.get_file().wait_for_current_writes();
  CO_RETURN_IF_ERROR(co_await store_states(members));
  CO_RETURN_IF_ERROR(co_await writer_.wait_for_commit());
  for (StreamVolume* member : members) CO_RETURN_IF_ERROR(co_await member->volume.get_file().sync());
  if (!writer_.is_recording() || writer_.get_committed_position().epoch != epoch) co_return Status();
  TIDEMARK_PROBE("splitter_regions_unmarked");
  update_committed_position();
  for (size_t index = 0; index < members.size(); ++index) {
    if (members[index]->is_member())
      members[index]->volume.get_store().get_intents().finish_checkpoint(checkpoints[index]);
  }
  co_return co_await store_states(members);
}

Task<> Checkpointer::retire_committed_extents() {
  uint64_t retired_sequence_sum = 0;
  while (true) {
    co_await writer_.get_progress_signal().wait();
    std::vector<std::pair<StreamVolume*, UncommittedExtents::Position>> positions;
    uint64_t sequence_sum = 0;
    for (StreamVolume* member : writer_.list_volumes()) {
      positions.emplace_back(member,
                             member->volume.get_file().get_write_log().get_uncommitted_extents().get_position());
      sequence_sum += positions.back().second.sequence;
    }
    if (sequence_sum == retired_sequence_sum) continue;
    const uint64_t epoch = writer_.get_committed_position().epoch;
    for (const auto& entry : positions) co_await entry.first->volume.get_file().wait_for_current_writes();
    if (!has_every_record()) continue;
    const Status committed = co_await writer_.wait_for_commit();
    if (!committed || writer_.get_committed_position().epoch != epoch) continue;
    for (const auto& [member, position] : positions) {
      VolumeFile& file = member->volume.get_file();
      if (member->is_member() && !file.get_sync_failure()) file.get_write_log().set_first_uncommitted(position);
    }
    retired_sequence_sum = sequence_sum;
    co_await sleep_for(host_.runtime, kRetirementInterval);
  }
}

}  // namespace tidemark::splitter
