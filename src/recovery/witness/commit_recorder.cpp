#include "recovery/witness/commit_recorder.h"

#include "base/log.h"
#include "base/wait_for_either.h"
#include "control/pacing.h"
#include "io/execution/ticks.h"
#include "recovery/replication/reconciliation_poll.h"

namespace tidemark {
namespace {

constexpr Duration kCheckpointInterval = 1s;
// After this long without a reply of a witness, a checkpoint is requested too.
constexpr Duration kSlowWitnessLatency = 25ms;

}  // namespace

CommitRecorder::CommitRecorder(HostedCopy& copy, const CopyStore& store, Replicator& replicator,
                               UnwitnessedMarker& unwitnessed_marker)
    : copy_(copy), unwitnessed_marker_(unwitnessed_marker), store_(store), replicator_(replicator) {
  tasks_.spawn(follow_witnesses());
  tasks_.spawn(record_periodically());
  tasks_.spawn(write_requested_checkpoints());
}

pb::CopyProgress CommitRecorder::get_committed_progress() const {
  pb::CopyProgress progress;
  progress.set_history_id(replicator_.get_history_id());
  progress.set_view(replicator_.get_view());
  *progress.mutable_position() = to_proto(replicator_.get_committed_position());
  return progress;
}

bool CommitRecorder::needs_witnesses() const {
  // Without a checkpoint, another appliance can repeat the creation of an unwritten child.
  if (copy_.is_child()) return !store_.is_unwritten_child();
  const auto& sessions = store_.get_tail().sync_sessions();
  return (!sessions.empty() && !sessions.rbegin()->has_ended()) ||
         is_served_at_recovery_site(*copy_.get_group_spec(), copy_.identity.stream_id);
}

pb::CommitWitness CommitRecorder::get_commit_witness() const {
  if (!needs_witnesses()) return pb::COMMIT_WITNESS_NONE;
  const bool has_fast_witness = witnesses_.find_expected_latency().value_or(Duration::max()) < kSlowWitnessLatency;
  return has_fast_witness ? pb::COMMIT_WITNESS_APPLIANCE : pb::COMMIT_WITNESS_ETCD;
}

bool CommitRecorder::has_record(StreamPosition position) const {
  if (witnesses_.has_record(position)) return true;
  const auto checkpoint = copy_.get_checkpoint();
  return checkpoint->view() == replicator_.get_view() && from_proto(checkpoint->position()) >= position;
}

Task<> CommitRecorder::wait_for_record(StreamPosition position) {
  if (has_record(position)) co_return;
  witnesses_.request_record(get_committed_progress());
  expect_commit_step();
  const auto has_witness = [this] { return witnesses_.find_expected_latency().has_value(); };
  if (witnesses_.find_expected_latency().value_or(Duration::max()) < kSlowWitnessLatency) {
    co_await wait_until(copy_.runtime, answered_, kSlowWitnessLatency,
                        [&] { return witnesses_.has_record(position) || !has_witness(); });
    if (has_record(position)) co_return;
    TIDEMARK_PROBE("copy_witness_late");
  }
  prepare_witnesses();
  request_checkpoint();
  co_await wait_until(copy_.runtime, answered_, kCheckpointTimeout, [&] {
    return has_record(position) || (copy_.resources.checkpoint_writer.is_late() && !has_witness());
  });
  if (has_record(position)) co_return;
  TIDEMARK_PROBE("copy_checkpoint_late");
  // No host can verify an image after a power loss, and no production waits for it.
  while (copy_.is_child() && !has_record(position)) {
    witnesses_.request_record(get_committed_progress());
    co_await wait_until(copy_.runtime, answered_, kCheckpointTimeout, [&] { return has_record(position); });
  }
  if (has_record(position)) co_return;
  co_await unwitnessed_marker_.record_acknowledgement(get_committed_progress());
}

void CommitRecorder::prepare_witnesses() {
  if (has_prepared_witnesses_) return;
  review_witnesses();
  if (has_prepared_witnesses_) review_requested_.notify_all();
}

std::optional<std::vector<std::string>> CommitRecorder::plan_witness_change() const {
  const auto copy_set = copy_.get_copy_set();
  // After a proposal, only etcd can make a removed witness count again.
  if (!copy_set->witnesses().empty() && copy_.resources.checkpoint_writer.is_stalled()) return std::nullopt;
  std::vector<std::string> names = needs_witnesses() ? witnesses_.plan_witnesses() : std::vector<std::string>();
  if (std::ranges::equal(names, copy_set->witnesses()) && proposal_revision_ != copy_set.revision) return std::nullopt;
  return names;
}

void CommitRecorder::review_witnesses() {
  if (!replicator_.is_established()) return;
  has_prepared_witnesses_ = needs_witnesses();
  if (has_prepared_witnesses_) witnesses_.probe_appliances(get_committed_progress());
  if (plan_witness_change()) request_checkpoint();
}

Task<> CommitRecorder::follow_witnesses() {
  while (true) {
    co_await review_requested_.wait();
    review_witnesses();
  }
}

Task<> CommitRecorder::record_periodically() {
  ActivityTracker activity(copy_.appliance, copy_.identity.stream_id);
  Gsn last_write_gsn;
  uint64_t tick_number = copy_.identity.stream_id;
  for (bool has_work = true;;) {
    if (has_work) {
      co_await sleep_for(copy_.runtime, get_time_until_tick(copy_.runtime, kCheckpointInterval));
      const Gsn write_gsn = from_proto(store_.get_tail().last_write().gsn());
      if (std::exchange(last_write_gsn, write_gsn) != write_gsn ||
          store_.get_tail_position() != replicator_.get_committed_position())
        activity.record_activity();
      // The position of an idle stream advances only by watermarks.
      if (activity.is_idle() && ++tick_number % get_pacing_factor(copy_.appliance) != 0) continue;
    } else {
      const Duration delay = get_time_until_paced_tick(copy_.appliance, kCheckpointInterval, copy_.identity.stream_id);
      co_await wait_for_either(wait_for_signal(copy_.runtime, review_requested_, delay),
                               wait_for_signal(copy_.runtime, copy_.control_changed, delay));
    }
    if (store_.is_unwritten_child()) continue;
    review_witnesses();
    // After a reboot, only the checkpoint shows that a disk is from an earlier view. It also bounds what an old disk of
    // a witness can hide.
    const bool is_view_new = copy_.get_checkpoint()->view() < replicator_.get_view();
    has_work = is_view_new || needs_witnesses() || copy_.get_copy_set()->in_sync_size() == 1;
    if (has_work) request_checkpoint();
  }
}

void CommitRecorder::request_checkpoint() {
  is_checkpoint_requested_ = true;
  checkpoint_requested_.notify_all();
}

Task<> CommitRecorder::write_requested_checkpoints() {
  while (true) {
    while (!is_checkpoint_requested_) co_await checkpoint_requested_.wait();
    const Status status = co_await copy_.resources.checkpoint_writer.write_checkpoint(
        std::bind_front(&CommitRecorder::add_checkpoint, this));
    if (!status) is_checkpoint_requested_ = true;
    answered_.notify_all();
  }
}

void CommitRecorder::add_checkpoint(Transaction& transaction) {
  is_checkpoint_requested_ = false;
  const auto copy_set = copy_.get_copy_set();
  if (copy_set->view() != replicator_.get_view() || !replicator_.is_established() || !store_.is_ready()) return;
  const auto checkpoint = copy_.get_checkpoint();
  const pb::CopyProgress progress = get_committed_progress();
  const bool has_advanced = get_rank(progress) > get_rank(*checkpoint);
  const std::optional<std::vector<std::string>> names = plan_witness_change();
  if (!has_advanced && !names) return;
  transaction.conditions.push_back(copy_set.get_condition());
  // A transaction that has timed out may still commit, and must not replace a later one.
  transaction.conditions.push_back(checkpoint.get_condition());
  if (has_advanced) transaction.writes.push_back(make_put(checkpoint.key, progress));
  if (!names) return;
  TIDEMARK_PROBE("copy_witnesses_changed");
  if (std::exchange(proposal_revision_, copy_set.revision) != copy_set.revision) {
    spdlog::info("witnesses_proposed stream={} witnesses={}", format_id(copy_.identity.stream_id),
                 fmt::join(*names, ","));
  }
  witnesses_.begin_proposal(copy_set.revision, *names);
  pb::CopySet next_set = *copy_set;
  next_set.mutable_witnesses()->Assign(names->begin(), names->end());
  transaction.writes.push_back(make_put(copy_set.key, next_set));
}

}  // namespace tidemark
