#include "recovery/replication/copy_set_updater.h"

#include <ranges>

#include "base/log.h"
#include "control/pacing.h"
#include "io/execution/ticks.h"

namespace tidemark {
namespace {

constexpr Duration kCopySetUpdaterPollInterval = 200ms;

MemberKinds list_member_kinds(const pb::CopySet& copy_set) {
  MemberKinds members;
  for (const std::string& name : copy_set.partial_members()) members[name] = MemberKind::kPartial;
  for (const std::string& name : copy_set.in_sync()) members[name] = MemberKind::kInSync;
  return members;
}

void raise_member_kinds(MemberKinds& members, const MemberKinds& minimum_kinds) {
  for (const auto& [name, kind] : minimum_kinds) members[name] = std::max(members[name], kind);
}

// Skips ticks while no batch is uncommitted, because a backup can then delay nothing.
Task<> wait_for_review(LocalCopy& copy, Replicator& replicator) {
  for (int tick_count = get_pacing_factor(copy.appliance); tick_count > 0; --tick_count) {
    const Duration delay = get_time_until_tick(copy.runtime, kCopySetUpdaterPollInterval);
    const MonotonicTime tick_time = copy.get_time() + delay;
    co_await wait_for_signal(copy.runtime, copy.control_changed, delay);
    if (copy.get_time() < tick_time || replicator.has_uncommitted_batches()) break;
  }
}

}  // namespace

CopySetUpdater::CopySetUpdater(LocalCopy& copy, Replicator& replicator, CommitRecorder& recorder)
    : copy_(copy), replicator_(replicator), recorder_(recorder) {
  tasks_.spawn(maintain_members());
}

Task<> CopySetUpdater::maintain_members() {
  while (true) {
    const int64_t revision = copy_.get_copy_set().revision;
    const Status status = co_await update_members();
    copy_.set_problem(problem_, status ? "" : "the in-sync set cannot be changed: " + status.error().message);
    if (!status) {
      co_await sleep_for(copy_.runtime, kCopySetUpdaterPollInterval);
    } else if (copy_.get_copy_set().revision == revision) {
      co_await wait_for_review(copy_, replicator_);
    }
  }
}

void CopySetUpdater::update_links(const Versioned<pb::CopySet>& copy_set) {
  if (copy_set.revision != proposal_revision_) proposed_members_.clear();
  MemberKinds copies = list_member_kinds(*copy_set);
  raise_member_kinds(copies, proposed_members_);
  for (const std::string& name : copy_.list_placement()) copies.try_emplace(name);
  if (!copy_set->active_standby().empty()) copies.try_emplace(copy_set->active_standby());
  replicator_.update_links(copies);
}

CopySetUpdater::Plan CopySetUpdater::plan_members(const pb::CopySet& copy_set) const {
  const std::vector<std::string> placement = copy_.list_placement();
  Plan plan{.members = {{copy_.get_appliance_name(), MemberKind::kInSync}}};
  for (const auto& [backup, link] : replicator_.get_links()) {
    if (auto reason = link.find_removal_reason()) {
      plan.removal_reasons[backup] = std::move(*reason);
    } else if (contains_name(copy_set.in_sync(), backup) ||
               (link.is_current() && !link.has_suffix() && contains_name(placement, backup))) {
      plan.members[backup] = MemberKind::kInSync;
    } else if (contains_name(copy_set.partial_members(), backup) || link.is_current()) {
      plan.members[backup] = MemberKind::kPartial;
    }
  }
  plan.standby = plan_standby(copy_set, plan.members);
  const bool is_placement_in_sync = !placement.empty() && std::ranges::all_of(placement, [&](const std::string& name) {
    return plan.members.contains(name) && contains_name(copy_set.in_sync(), name);
  });
  for (const auto& [backup, link] : replicator_.get_links()) {
    if (contains_name(placement, backup) || backup == plan.standby) continue;
    if ((is_placement_in_sync || !contains_name(copy_set.in_sync(), backup)) && plan.members.erase(backup) > 0)
      plan.removal_reasons[backup] = "its replacement is in sync";
  }
  return plan;
}

std::string CopySetUpdater::plan_standby(const pb::CopySet& copy_set, const MemberKinds& members) const {
  const std::vector<std::string> placement = copy_.list_placement();
  if (std::ranges::count(std::views::values(members), MemberKind::kInSync) >= std::ssize(placement)) return "";
  const auto is_eligible = [&](const std::string& name) {
    return !name.empty() && !contains_name(placement, name) && !contains_name(copy_set.in_sync(), name);
  };
  const std::string& active_standby = copy_set.active_standby();
  const Membership& membership = copy_.appliance.membership;
  const auto is_usable = [&](const std::string& name) {
    // A suffix would fill a disk without spare space, which removes that appliance's own copies.
    const bool lacks_space = membership.find_disk_capacity(name).transform(&pb::DiskCapacity::spare_bytes) == 0;
    return is_eligible(name) && membership.is_fit(name) && !lacks_space;
  };
  const auto missing = std::ranges::find_if(placement, [&](const auto& name) { return !members.contains(name); });
  std::string standby = copy_.get_specified_standby(missing == placement.end() ? "" : *missing);
  if (!is_usable(standby)) standby = copy_.get_specified_standby();
  if (is_eligible(active_standby) && (members.contains(active_standby) || active_standby == standby))
    return active_standby;
  const bool lacks_copy =
      members.size() < placement.size() &&
      std::ranges::any_of(
          replicator_.get_links(),
          [&](const auto& entry) { return !members.contains(entry.first) && entry.second.is_unavailable(); });
  return lacks_copy && is_usable(standby) ? standby : "";
}

Task<Status> CopySetUpdater::update_members() {
  const auto copy_set = copy_.get_copy_set();
  if (copy_set->view() != replicator_.get_view()) co_return Status();
  update_links(copy_set);
  const MemberKinds members = list_member_kinds(*copy_set);
  Plan plan = plan_members(*copy_set);
  // Once an addition is proposed, only etcd can release the primary from waiting for that backup.
  if (!std::ranges::includes(std::views::keys(members), std::views::keys(plan.members))) {
    CO_RETURN_IF_ERROR(co_await copy_.appliance.mirror.synchronize());
    plan = plan_members(*copy_set);
  }

  Transaction transaction;
  copy_.add_lost_key_deletions(transaction);
  const bool is_unchanged = plan.members == members && plan.standby == copy_set->active_standby();
  if (is_unchanged && proposed_members_.empty() && transaction.writes.empty()) co_return Status();
  if (copy_.get_copy_set().revision != copy_set.revision) co_return Status();
  co_return co_await commit_plan(copy_set, std::move(plan), std::move(transaction));
}

Task<Status> CopySetUpdater::commit_plan(Versioned<pb::CopySet> copy_set, Plan plan, Transaction transaction) {
  proposal_revision_ = copy_set.revision;
  raise_member_kinds(proposed_members_, plan.members);
  update_links(copy_set);
  pb::CopySet next_set = *copy_set;
  next_set.clear_in_sync();
  next_set.clear_partial_members();
  for (const auto& [name, kind] : plan.members)
    *(kind == MemberKind::kInSync ? next_set.add_in_sync() : next_set.add_partial_members()) = name;
  next_set.set_active_standby(plan.standby);
  transaction.conditions.push_back(copy_set.get_condition());
  transaction.writes.push_back(make_put(copy_set.key, next_set));
  if (next_set.in_sync_size() == 1) {
    transaction.writes.push_back(make_put(copy_.get_checkpoint().key, recorder_.get_committed_progress()));
  }
  const Status committed = co_await copy_.appliance.mirror.commit(std::move(transaction));
  if (!committed) co_return has_error_code(committed, ErrorCode::kConflict) ? Status() : committed;

  // The transaction may have replaced a later checkpoint.
  if (next_set.in_sync_size() == 1) recorder_.request_checkpoint();
  spdlog::info("in_sync_set_changed stream={} view={} members={} partial_members={} standby={}",
               format_id(copy_.identity.stream_id), next_set.view(), fmt::join(next_set.in_sync(), ","),
               fmt::join(next_set.partial_members(), ","), plan.standby);
  for (const auto& [backup, reason] : plan.removal_reasons) {
    if (!contains_name(copy_set->in_sync(), backup)) continue;
    TIDEMARK_PROBE("copy_backup_removed");
    copy_.record_event("copy_removed", fmt::format("appliance={} left the in-sync set: {}", backup, reason));
  }
  co_return Status();
}

}  // namespace tidemark
