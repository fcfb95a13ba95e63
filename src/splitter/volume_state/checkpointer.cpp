#include "splitter/volume_state/checkpointer.h"

#include "base/log.h"
#include "base/run_all.h"
#include "io/execution/ticks.h"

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
// A flush usually follows its writes within this time.
constexpr Duration kFlushDelay = 10ms;
// The state counter advances at most once per batch, and takes at most a fifth of the time.
constexpr Duration kMinimumCounterInterval = 40ms;
constexpr int kPausePerCounterTime = 4;
constexpr Duration kCheckpointInterval = 10s;
constexpr Duration kMinimumCheckpointInterval = 100ms;
// Marking this many takes about a millisecond of the event loop.
constexpr size_t kExtentsPerTurn = 1024;
constexpr Duration kRetirementInterval = 50ms;

void log_checkpoint_error(const Status& status, const StreamWriter& writer) {
  if (status || is_retryable(status.error())) return;
  spdlog::warn("checkpoint_failed stream={:x} error={}", writer.get_stream_id(), status.error().message);
}

bool is_usable(const StreamVolume& member) {
  return !member.volume.is_refused() && !member.volume.get_file().get_sync_failure();
}

WriteIntents& get_intents(const StreamVolume& member) { return member.volume.get_store().get_intents(); }

// A block that leaves the backlog meanwhile has a record afterwards, and one that enters it is marked anyway.
Task<> mark_backlog_again(Runtime& runtime, StreamVolume& member) {
  const auto mark_extents = [&member](std::span<const Extent> extents) {
    const uint64_t size_bytes = member.volume.get_size();
    for (const Extent extent : extents) {
      if (!member.is_member() || extent.offset >= size_bytes) return;
      get_intents(member).mark_backlog({extent.offset, std::min(extent.length, size_bytes - extent.offset)});
    }
  };
  for (const AddedPart& part : member.added_parts) mark_extents({&part.extent, 1});
  const std::vector<Extent> unverified = member.unverified.list_extents();
  for (size_t index = 0; index < unverified.size(); index += kExtentsPerTurn) {
    mark_extents(std::span(unverified).subspan(index, std::min(kExtentsPerTurn, unverified.size() - index)));
    co_await sleep_for(runtime, 0us);
  }
  for (std::vector<Extent> dirty = member.dirty.list_extents(0, kExtentsPerTurn); !dirty.empty();
       dirty = member.dirty.list_extents(dirty.back().get_end(), kExtentsPerTurn)) {
    mark_extents(dirty);
    co_await sleep_for(runtime, 0us);
  }
  for (const ExtentSet* extents : member.resync_reads) mark_extents(extents->list_extents());
}

Task<Status> sync_volume(StreamVolume& member) {
  const Status status = co_await member.volume.get_file().sync();
  member.volume.get_store().finish_checkpoint_sync();
  co_return status;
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
  tasks_.spawn(advance_counter_after_flushes());
  tasks_.spawn(run_checkpoints());
  tasks_.spawn(retire_committed_extents());
}

Task<Status> Checkpointer::advance_state_counter(uint64_t minimum) {
  uint64_t counter = std::max(minimum, writer_.get_state_counter());
  for (const StreamVolume* member : writer_.list_recorded_volumes()) {
    counter = std::max(counter, member->volume.get_state().state_counter());
  }
  ++counter;
  for (StreamVolume* member : writer_.list_recorded_volumes())
    member->volume.get_trust().advance_state_counter(counter);
  CO_RETURN_IF_ERROR(co_await store_states(writer_.list_recorded_volumes()));
  writer_.raise_state_counter(counter);
  co_return Status();
}

void Checkpointer::update_committed_position() {
  if (!writer_.is_recording()) return;
  for (StreamVolume* member : writer_.list_recorded_volumes()) {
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
    log_checkpoint_error(co_await renew_evidence(writer_.list_recorded_volumes(), has_paused), writer_);
    const MonotonicTime now = runtime.get_monotonic_time();
    budget_time = std::max(budget_time, now) + kRenewalCost;
    co_await sleep_for(runtime, std::max(budget_time - now - kRenewalBurstCount * kRenewalCost, 0us));
  }
}

Task<> Checkpointer::renew_evidence_after_flushes() {
  const auto has_new_writes = [](const StreamVolume* member) { return member->volume.get_evidence().has_new_writes(); };
  while (true) {
    while (std::ranges::none_of(writer_.list_recorded_volumes(), has_new_writes))
      co_await writer_.get_written_signal().wait();
    co_await sleep_until_tick(host_.runtime, kFlushRenewalInterval);
    std::vector<StreamVolume*> members = writer_.list_recorded_volumes();
    std::erase_if(members, [](const StreamVolume* member) {
      return !member->volume.get_evidence().has_flushed_writes() || !is_usable(*member);
    });
    if (!members.empty()) log_checkpoint_error(co_await renew_evidence(std::move(members), /*is_idle=*/false), writer_);
  }
}

// Only the counter tells a snapshot of the volume and its state file from a disk that has lost its cache, so it follows
// a flushed write to the recovery site at once. In synchronous mode, the journal repairs such a snapshot.
Task<> Checkpointer::advance_counter_after_flushes() {
  Runtime& runtime = host_.runtime;
  for (uint64_t write_count = 0;;) {
    while (writer_.get_write_count() == write_count) co_await writer_.get_written_signal().wait();
    write_count = writer_.get_write_count();
    co_await sleep_for(runtime, kFlushDelay);
    bool has_flush = false;
    for (StreamVolume* member : writer_.list_recorded_volumes())
      has_flush |= member->volume.get_evidence().take_flush();
    if (!has_flush || !writer_.has_open_epoch() || !writer_.get_acknowledgements()->is_asynchronous()) continue;
    const MonotonicTime start_time = runtime.get_monotonic_time();
    // The renewal of the evidence reports an error.
    std::ignore = co_await advance_state_counter(0);
    const Duration store_time = runtime.get_monotonic_time() - start_time;
    co_await sleep_for(runtime, std::max(kMinimumCounterInterval, kPausePerCounterTime * store_time));
  }
}

Task<Status> Checkpointer::renew_evidence(std::vector<StreamVolume*> members, bool is_idle) {
  std::vector<Task<Status>> refreshes;
  for (StreamVolume* member : members) {
    if (is_usable(*member)) refreshes.push_back(member->volume.get_evidence().refresh_fingerprints(is_idle));
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(refreshes)));
  // The counter advances only in an open epoch; otherwise an old disk could catch up with the recovery site's.
  if (!writer_.has_open_epoch()) co_return co_await store_states(writer_.list_recorded_volumes());
  update_committed_position();
  co_return co_await advance_state_counter(0);
}

Task<> Checkpointer::run_checkpoints() {
  Runtime& runtime = host_.runtime;
  MonotonicTime due_time = runtime.get_monotonic_time() + kCheckpointInterval;
  while (true) {
    co_await wait_for_signal(runtime, host_.intent_policy->checkpoint_needed,
                             std::max(due_time - runtime.get_monotonic_time(), 0us));
    const bool is_periodic = runtime.get_monotonic_time() >= due_time;
    if (is_periodic) due_time = runtime.get_monotonic_time() + kCheckpointInterval;
    for (StreamVolume* member : writer_.list_recorded_volumes()) {
      if (!checkpoints_[member->id].is_empty() || !is_usable(*member) || writer_.is_suspended()) continue;
      WriteIntents& intents = get_intents(*member);
      const uint64_t backlog_bytes = member->dirty.get_total_bytes() + member->unverified.get_total_bytes();
      const bool is_due = is_periodic && intents.expire_chunks(backlog_bytes);
      // Each volume has its own task, so that hung storage keeps only its own marks.
      if (is_due || intents.needs_early_checkpoint()) checkpoints_[member->id].spawn(run_logged_checkpoint(*member));
    }
    co_await sleep_for(runtime, kMinimumCheckpointInterval);
  }
}

Task<> Checkpointer::run_logged_checkpoint(StreamVolume& member) {
  log_checkpoint_error(co_await run_checkpoint(member), writer_);
}

Task<Status> Checkpointer::run_final_checkpoints() {
  tasks_.cancel_all();
  checkpoints_.clear();
  std::vector<Task<Status>> checkpoints;
  for (StreamVolume* member : writer_.list_recorded_volumes()) {
    if (!member->volume.is_refused())
      checkpoints.push_back(run_in_scope(member->volume.get_tasks(), run_checkpoint(*member)));
  }
  return run_all(std::move(checkpoints));
}

// Retires the marks of the blocks that are durable at both sites.
Task<Status> Checkpointer::run_checkpoint(StreamVolume& member) {
  const auto get_open_epoch = [this] { return writer_.is_recording() ? writer_.get_committed_position().epoch : 0; };
  const uint64_t epoch = get_open_epoch();
  WriteIntents& intents = get_intents(member);
  {
    intents.begin_checkpoint(/*retains_chunks=*/epoch != 0);
    // A final checkpoint on hung storage is cancelled with its volume, after the destruction of `member`.
    const ScopeExit release_budget([&store = member.volume.get_store()] { store.finish_checkpoint_sync(); });
    // Each of them becomes a record, or marks its blocks again.
    co_await member.volume.get_file().wait_for_current_writes();
    co_await mark_backlog_again(host_.runtime, member);
    std::vector<Task<Status>> steps;
    steps.push_back(sync_volume(member));
    if (epoch != 0) steps.push_back(writer_.wait_for_commit());
    CO_RETURN_IF_ERROR(co_await run_all(std::move(steps)));
  }
  CO_RETURN_IF_ERROR(co_await member.volume.get_store().persist_state());
  if (!member.is_member() || get_open_epoch() != epoch || writer_.is_suspended()) co_return Status();
  TIDEMARK_PROBE("splitter_regions_unmarked");
  update_committed_position();
  intents.finish_checkpoint();
  co_return co_await member.volume.get_store().persist_state();
}

Task<> Checkpointer::retire_committed_extents() {
  uint64_t retired_sequence_sum = 0;
  while (true) {
    co_await writer_.get_progress_signal().wait();
    std::vector<std::pair<StreamVolume*, UncommittedExtents::Position>> positions;
    uint64_t sequence_sum = 0;
    for (StreamVolume* member : writer_.list_recorded_volumes()) {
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
    co_await sleep_until_tick(host_.runtime, kRetirementInterval);
  }
}

}  // namespace tidemark::splitter
