#include "source/group_discovery.h"

#include "control/admin/command_log.h"
#include "control/rebalancing.h"
#include "control/store/tombstones.h"
#include "protocol/group.pb.h"
#include "source/source.pb.h"
#include "source/source_keys.h"

namespace tidemark {
namespace {

constexpr Duration kGroupDiscoveryCheckInterval = 1s;
constexpr Duration kGroupDiscoveryRetryDelay = 100ms;
constexpr Duration kGroupDiscoveryConfirmationTimeout = 2s;
// Each takes three of a transaction's conditions.
constexpr size_t kMaximumGroupsPerTransaction = 32;

struct Change {
  Transaction transaction;
  std::optional<pb::GetSiteDirectory::Reply::Group> successor;  // Of a group that is removed without a tombstone.
};

pb::GroupSpec make_placeholder(const std::string& name, uint64_t id) {
  pb::GroupSpec spec;
  spec.set_name(name);
  spec.set_id(id);
  return spec;
}

// The attachments go first, in as many transactions as they need.
Transaction make_removal_step(const ControlMirror& mirror, const Versioned<pb::GroupSpec>& spec) {
  Transaction transaction{.conditions = {spec.get_condition()}};
  std::vector<Transaction::Write> final_writes = build_tombstone_writes(mirror, *spec);
  for (const std::string& prefix : {kGroupPrefix, kLeaderPrefix, kOrderingPrefix, kReportPrefix, kCommandPrefix,
                                    kSequencerLoadPrefix, kBookmarkQueuePrefix}) {
    final_writes.push_back(make_delete(prefix + spec->name()));
  }
  for (const auto& attachment : mirror.list_values<pb::AttachmentRecord>(get_attachment_prefix(spec->name()))) {
    if (transaction.writes.size() + final_writes.size() == kMaximumTransactionOperations) return transaction;
    transaction.writes.push_back(make_delete(attachment.key));
  }
  transaction.writes.insert(transaction.writes.end(), final_writes.begin(), final_writes.end());
  return transaction;
}

std::optional<Change> find_next_change(const ControlMirror& mirror, const pb::GetSiteDirectory::Reply& directory) {
  for (const auto& spec : mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    if (std::ranges::count(directory.deleted_group_ids(), spec->id()) != 0)
      return Change{make_removal_step(mirror, spec)};
  }
  Transaction transaction;
  size_t group_count = 0;
  for (const auto& group : directory.groups()) {
    const auto spec = mirror.get_value<pb::GroupSpec>(kGroupPrefix + group.name());
    if (spec->id() == group.id()) continue;
    const auto tombstone = mirror.get_value<pb::GroupSpec>(kDeletedGroupPrefix + format_id(group.id()));
    if (tombstone.exists()) continue;
    // A recovery site that has lost its etcd cannot list the previous group of this name as deleted.
    if (spec.exists()) return Change{make_removal_step(mirror, spec), group};
    transaction.conditions.insert(transaction.conditions.end(), {spec.get_condition(), tombstone.get_condition()});
    transaction.writes.push_back(make_put(spec.key, make_placeholder(group.name(), group.id())));
    CommandLog commands(mirror, group.name());
    commands.add_barrier();
    commands.add_to_transaction(transaction, group.id());
    if (++group_count == kMaximumGroupsPerTransaction) break;
  }
  if (group_count == 0) return std::nullopt;
  return Change{std::move(transaction)};
}

}  // namespace

Task<bool> confirm_group_id(ApplianceContext& context, std::string name, uint64_t group_id) {
  const auto directory = co_await context.router.get_site_route(Site::kRecovery)
                             .call(pb::GetSiteDirectory(), kGroupDiscoveryConfirmationTimeout);
  co_return directory&& std::ranges::any_of(
      directory->groups(), [&](const auto& group) { return group.name() == name && group.id() == group_id; });
}

bool has_every_group(const ApplianceContext& context) {
  const auto specs = context.mirror.list_values<pb::GroupSpec>(kGroupPrefix);
  const auto is_placeholder = [](const auto& spec) { return spec->revision() == 0; };
  if (!context.mirror.is_current() || std::ranges::any_of(specs, is_placeholder)) return false;
  const pb::GetSiteDirectory::Reply& directory = context.router.get_remote_directory();
  if (directory.version() == 0) return !specs.empty();
  return std::ranges::all_of(directory.groups(), [&](const auto& group) {
    return context.mirror.get_value<pb::GroupSpec>(kGroupPrefix + group.name())->id() == group.id();
  });
}

Task<> follow_recovery_groups(ApplianceContext& context) {
  while (!context.mirror.is_loaded()) co_await context.mirror.get_change_signal().wait();
  while (true) {
    std::optional<Change> change = find_next_change(context.mirror, context.router.get_remote_directory());
    if (change && change->successor) {
      const auto& successor = *change->successor;
      if (!co_await confirm_group_id(context, successor.name(), successor.id())) change.reset();
    }
    if (!change) {
      co_await wait_for_signal(context.runtime, context.router.get_remote_change_signal(),
                               kGroupDiscoveryCheckInterval);
    } else if (!co_await context.mirror.commit(std::move(change->transaction))) {
      co_await sleep_for(context.runtime, kGroupDiscoveryRetryDelay);
    }
  }
}

}  // namespace tidemark
