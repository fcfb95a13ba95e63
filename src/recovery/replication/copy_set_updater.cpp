#include "recovery/replication/copy_set_updater.h"

#include "base/log.h"
#include "io/ticks.h"
#include "recovery/exports/image_versions.h"
#include "recovery/replication/view_election.h"

namespace tidemark {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kCheckpointInterval = 1s;

}  // namespace

CopySetUpdater::CopySetUpdater(CopyContext& context, const CopyStore& store, Replicator& replicator)
    : context_(context), store_(store), replicator_(replicator) {
  tasks_.spawn(maintain_members());
  tasks_.spawn(checkpoint_periodically());
  tasks_.spawn(write_requested_checkpoints());
}

Task<> CopySetUpdater::maintain_members() {
  while (true) {
    const int64_t revision = context_.get_copy_set().revision;
    const Status status = co_await update_members();
    context_.set_problem(problem_, status ? "" : "the in-sync set cannot be changed: " + status.error().message);
    if (!status) {
      co_await sleep_for(context_.runtime, kPollInterval);
    } else if (context_.get_copy_set().revision == revision) {
      co_await wait_for_signal(context_.runtime, context_.control_changed,
                               get_time_until_tick(context_.runtime, kPollInterval));
    }
  }
}

void CopySetUpdater::update_links(const Versioned<pb::CopySet>& copy_set) {
  if (copy_set.revision != proposal_revision_) proposed_members_.clear();
  std::set<std::string> members = proposed_members_;
  members.insert(copy_set->in_sync().begin(), copy_set->in_sync().end());
  replicator_.update_links(members, context_.list_placement());
}

CopySetUpdater::Plan CopySetUpdater::plan_members(const pb::CopySet& copy_set) const {
  const std::vector<std::string> placement = context_.list_placement();
  Plan plan{.members = {context_.get_appliance_name()}};
  for (const auto& [backup, link] : replicator_.get_links()) {
    if (auto reason = link.find_removal_reason()) {
      plan.removal_reasons[backup] = std::move(*reason);
    } else if (contains_name(copy_set.in_sync(), backup) || (link.is_current() && contains_name(placement, backup))) {
      plan.members.insert(backup);
    }
  }
  const bool is_placement_in_sync = !placement.empty() && std::ranges::all_of(placement, [&](const std::string& name) {
    return plan.members.contains(name) && contains_name(copy_set.in_sync(), name);
  });
  for (const auto& [backup, link] : replicator_.get_links()) {
    if (is_placement_in_sync && !contains_name(placement, backup) && plan.members.erase(backup) > 0) {
      plan.removal_reasons[backup] = "its replacement is in sync";
    }
  }
  return plan;
}

Task<Status> CopySetUpdater::update_members() {
  const auto copy_set = context_.get_copy_set();
  if (copy_set->view() != replicator_.get_view()) co_return Status();
  update_links(copy_set);
  const std::set<std::string> members(copy_set->in_sync().begin(), copy_set->in_sync().end());
  const bool is_adding = !std::ranges::includes(members, plan_members(*copy_set).members);
  // Once an addition is proposed, only etcd can release the primary from waiting for that backup.
  if (is_adding) CO_RETURN_IF_ERROR(co_await context_.appliance.mirror.synchronize());

  Plan plan = plan_members(*copy_set);
  Transaction transaction;
  context_.add_lost_key_deletions(transaction);
  if (plan.members == members && proposed_members_.empty() && transaction.writes.empty()) co_return Status();
  if (context_.get_copy_set().revision != copy_set.revision) co_return Status();
  co_return co_await commit_plan(copy_set, std::move(plan), std::move(transaction));
}

Task<Status> CopySetUpdater::commit_plan(Versioned<pb::CopySet> copy_set, Plan plan, Transaction transaction) {
  proposal_revision_ = copy_set.revision;
  proposed_members_.insert(plan.members.begin(), plan.members.end());
  update_links(copy_set);
  pb::CopySet next_set = *copy_set;
  next_set.mutable_in_sync()->Assign(plan.members.begin(), plan.members.end());
  transaction.conditions.push_back(copy_set.get_condition());
  transaction.writes.push_back(make_put(copy_set.key, next_set));
  if (plan.members.size() == 1) {
    transaction.writes.push_back(
        make_put(context_.get_checkpoint().key, build_checkpoint(context_, store_, get_committed_progress())));
  }
  const Status committed = co_await context_.appliance.mirror.commit(std::move(transaction));
  if (!committed) co_return has_error_code(committed, ErrorCode::kConflict) ? Status() : committed;

  // The transaction may have replaced a later checkpoint.
  if (plan.members.size() == 1) request_checkpoint();
  spdlog::info("in_sync_set_changed stream={} view={} members={}", format_id(context_.identity.stream_id),
               next_set.view(), fmt::join(plan.members, ","));
  for (const auto& [backup, reason] : plan.removal_reasons) {
    if (!contains_name(copy_set->in_sync(), backup)) continue;
    TIDEMARK_PROBE("copy_backup_removed");
    context_.record_event("copy_removed", fmt::format("appliance={} left the in-sync set: {}", backup, reason));
  }
  co_return Status();
}

pb::CopyProgress CopySetUpdater::get_committed_progress() const {
  pb::CopyProgress progress = store_.get_progress();
  *progress.mutable_position() = to_proto(replicator_.get_committed_position());
  return progress;
}

Task<> CopySetUpdater::checkpoint_periodically() {
  while (true) {
    co_await sleep_for(context_.runtime, get_time_until_tick(context_.runtime, kCheckpointInterval));
    const bool is_failed_over = is_served_at_recovery_site(*context_.get_group_spec(), context_.identity.stream_id);
    // A failover takes the end of a synchronous stream for its last acknowledged write.
    const auto& sessions = store_.get_tail().sync_sessions();
    const bool is_synchronous = !sessions.empty() && !sessions.rbegin()->has_ended();
    const bool has_image_writes = std::ranges::any_of(store_.get_committed_image_versions(), [this](const auto& entry) {
      return context_.find_overlay_id(entry.first, 0).has_value();
    });
    // After a reboot, only the checkpoint shows that a disk is from an earlier view.
    const bool is_view_new = context_.get_checkpoint()->view() < replicator_.get_view();
    if (is_view_new || is_failed_over || is_synchronous || has_image_writes ||
        context_.get_copy_set()->in_sync_size() == 1)
      request_checkpoint();
  }
}

void CopySetUpdater::request_checkpoint() {
  is_checkpoint_requested_ = true;
  checkpoint_requested_.notify_all();
}

Task<> CopySetUpdater::wait_for_position_checkpoint(StreamPosition position) {
  return wait_for_checkpoint([this, position](const pb::CopyProgress& checkpoint) {
    return checkpoint.view() == replicator_.get_view() && from_proto(checkpoint.position()) >= position;
  });
}

Task<> CopySetUpdater::wait_for_image_checkpoint(std::string image_id) {
  const auto& committed_versions = store_.get_committed_image_versions();
  const uint64_t version = committed_versions.contains(image_id) ? committed_versions.at(image_id) : 0;
  return wait_for_checkpoint([this, image_id = std::move(image_id), version](const pb::CopyProgress& checkpoint) {
    if (!context_.find_overlay_id(image_id, 0)) return true;
    return checkpoint.view() == replicator_.get_view() && get_image_versions(checkpoint)[image_id] >= version;
  });
}

Task<> CopySetUpdater::wait_for_checkpoint(std::function<bool(const pb::CopyProgress&)> predicate) {
  const auto is_satisfied = [&] { return predicate(*context_.get_checkpoint()); };
  if (is_satisfied()) co_return;
  request_checkpoint();
  co_await wait_until(context_.runtime, checkpoint_written_, kCheckpointTimeout,
                      [&] { return context_.resources.checkpoint_writer.is_late() || is_satisfied(); });
  if (!is_satisfied()) TIDEMARK_PROBE("copy_checkpoint_late");
}

Task<> CopySetUpdater::write_requested_checkpoints() {
  while (true) {
    while (!is_checkpoint_requested_) co_await checkpoint_requested_.wait();
    const Status status = co_await context_.resources.checkpoint_writer.write_checkpoint(
        std::bind_front(&CopySetUpdater::add_checkpoint, this));
    if (!status) is_checkpoint_requested_ = true;
    checkpoint_written_.notify_all();
  }
}

void CopySetUpdater::add_checkpoint(Transaction& transaction) {
  is_checkpoint_requested_ = false;
  const auto copy_set = context_.get_copy_set();
  if (copy_set->view() != replicator_.get_view() || !replicator_.is_established() || !store_.is_ready()) return;
  const auto checkpoint = context_.get_checkpoint();
  pb::CopyProgress progress = get_committed_progress();
  // A backup may not have stored the primary's overlay version yet.
  if (copy_set->in_sync_size() > 1) progress.clear_overlay_version();
  progress = build_checkpoint(context_, store_, get_rank(progress) > get_rank(*checkpoint) ? progress : *checkpoint);
  if (progress.SerializeAsString() == checkpoint->SerializeAsString()) return;
  transaction.conditions.push_back(copy_set.get_condition());
  // A transaction that has timed out may still commit, and must not replace a later one.
  transaction.conditions.push_back(checkpoint.get_condition());
  transaction.writes.push_back(make_put(checkpoint.key, progress));
}

}  // namespace tidemark
