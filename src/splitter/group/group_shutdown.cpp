#include "splitter/group/group_shutdown.h"

#include "base/log.h"
#include "base/run_all.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kDrainPollInterval = 5ms;
constexpr Duration kDrainTimeout = 15s;
constexpr Duration kDrainSilenceTimeout = 2500ms;
// A stop measures for this long whether the spill would drain within kDrainTimeout.
constexpr Duration kDrainSampleTime = 1s;
constexpr Duration kBacklogStoreTimeout = 15s;
// For each of the final checkpoints and the detached record.
constexpr Duration kStopStorageTimeout = 5s;

Task<Status> run_final_checkpoints(Runtime& runtime, const std::vector<Stream*>& streams) {
  std::vector<Task<Status>> checkpoints;
  checkpoints.reserve(streams.size());
  for (Stream* stream : streams) checkpoints.push_back(stream->get_checkpointer().run_final_checkpoints());
  return run_with_timeout(runtime, kStopStorageTimeout, run_all(std::move(checkpoints)));
}

Task<> store_backlogs(Runtime& runtime, std::vector<Stream*> streams) {
  std::vector<Task<Status>> stores;
  stores.reserve(streams.size());
  for (Stream* stream : streams) stores.push_back(stream->store_backlog());
  const Status status = co_await run_with_timeout(runtime, kBacklogStoreTimeout, run_all(std::move(stores)));
  if (!status) spdlog::warn("backlog_not_stored error={}", status.error().message);
}

uint64_t count_spilled_bytes(const std::vector<Stream*>& streams) {
  uint64_t total_bytes = 0;
  for (const Stream* stream : streams) total_bytes += stream->get_spilled_bytes();
  return total_bytes;
}

}  // namespace

Task<bool> GroupShutdown::wait_while_committing(std::function<bool()> is_finished) {
  const MonotonicTime deadline = runtime_.get_monotonic_time() + kDrainTimeout;
  MonotonicTime silence_deadline;
  std::optional<uint64_t> previous_sequence_sum;
  while (!is_finished()) {
    const MonotonicTime now = runtime_.get_monotonic_time();
    uint64_t sequence_sum = 0;
    for (Stream* stream : streams_.list_streams())
      sequence_sum += stream->get_writer().get_committed_position().sequence;
    if (std::exchange(previous_sequence_sum, sequence_sum) != sequence_sum)
      silence_deadline = now + kDrainSilenceTimeout;
    if (now >= std::min(deadline, silence_deadline)) co_return false;
    co_await sleep_for(runtime_, kDrainPollInterval);
  }
  co_return true;
}

Task<> GroupShutdown::drain_streams() {
  const auto is_settled = [](Stream* stream) {
    const StreamWriter& writer = stream->get_writer();
    if (std::ranges::any_of(writer.list_volumes(), &StreamVolume::has_active_write)) return false;
    if (writer.is_before_admission() || writer.is_standby()) return true;
    const bool can_open_range =
        writer.is_recording() && !writer.is_paused() && !writer.is_suspended() && !writer.is_incomplete();
    return can_open_range ? writer.is_drained() : writer.get_buffered_bytes() == 0;
  };
  // The next process sends the rest, and clients wait until it runs.
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  const auto initial_bytes = static_cast<double>(count_spilled_bytes(streams_.list_streams()));
  const auto is_spill_too_large = [&] {
    const Duration elapsed = runtime_.get_monotonic_time() - start_time;
    const double scheduled_bytes = initial_bytes * (1 - to_seconds(elapsed) / to_seconds(kDrainTimeout));
    return elapsed >= kDrainSampleTime &&
           static_cast<double>(count_spilled_bytes(streams_.list_streams())) > scheduled_bytes;
  };
  co_await wait_while_committing(
      [&] { return std::ranges::all_of(streams_.list_streams(), is_settled) || is_spill_too_large(); });
}

Task<std::optional<pb::DetachHost>> GroupShutdown::stop_streams(bool may_detach) {
  pb::DetachHost request;
  std::vector<Stream*> streams;
  for (Stream* stream : streams_.list_streams()) {
    StreamWriter& writer = stream->get_writer();
    stream->get_tasks().cancel_all();
    writer.get_acknowledgements()->fail(UINT64_MAX, {ErrorCode::kUnavailable, "the splitter is stopping"});
    for (const StreamVolume* member : writer.list_volumes()) {
      if (!member->mismatched.is_empty())
        (*request.mutable_mismatch_bytes())[stream->get_id()] += member->mismatched.get_total_bytes();
    }
    if (writer.is_joining() && !writer.is_drained()) {
      request.add_undrained_stream_ids(stream->get_id());
      undrained_streams_.push_back(stream);
    } else {
      streams.push_back(stream);
    }
  }
  // A write that hung storage still holds is never acknowledged, so no point needs it.
  may_detach = may_detach && !is_restoring() &&
               std::ranges::all_of(streams, [](Stream* stream) { return stream->get_writer().is_drained(); });
  if (may_detach) {
    for (Stream* stream : streams) stream->get_writer().seal_batch();
    may_detach = co_await wait_while_committing([&streams] {
      return std::ranges::none_of(streams,
                                  [](Stream* stream) { return stream->get_writer().has_uncommitted_batches(); });
    });
  }
  co_await store_backlogs(runtime_, streams_.list_streams());  // It marks the blocks of uncommitted records dirty.
  if (is_restoring()) co_return std::nullopt;
  // A checkpoint that is late only keeps its volume's marks.
  const Status status = co_await run_final_checkpoints(runtime_, streams);
  if (!may_detach || (!status && !has_error_code(status, ErrorCode::kTimeout))) co_return std::nullopt;
  if (!co_await run_with_timeout(runtime_, kStopStorageTimeout, record_store_.store_detachment()))
    co_return std::nullopt;
  *request.mutable_highest_gsn() = to_proto(pipeline_.get_highest_gsn());
  co_return request;
}

Task<> GroupShutdown::checkpoint_undrained_streams() {
  if (is_restoring() || undrained_streams_.empty()) co_return;
  std::ignore = co_await run_final_checkpoints(runtime_, undrained_streams_);
}

}  // namespace tidemark::splitter
