#include "recovery/catalog/site_recovery.h"

#include <fmt/ranges.h>

#include <ranges>

#include "control/catalog/catalog_importer.h"
#include "control/catalog/site_epoch.h"
#include "control/copy_sets.h"
#include "control/stale_clients.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"
#include "protocol/spec_history.h"
#include "recovery/catalog/recovery_plan.h"
#include "recovery/exports/unversioned_clients.h"

namespace tidemark {
namespace {

// An omitted appliance may alone have writes that the clients have cached, so their URIs must stop working. Returns
// whether the group has exports.
bool replace_export_generations(Runtime& runtime, pb::GroupSpec& spec) {
  if (spec.serving_site() == pb::SERVING_SITE_SOURCE) return false;
  const pb::GroupSpec previous = spec;
  const bool is_served = spec.serving_site() == pb::SERVING_SITE_RECOVERY;
  for (pb::StreamSpec& stream : *spec.mutable_streams())
    stream.set_export_generation(is_served ? runtime.generate_random() | 1 : 0);
  record_spec_change(spec, previous, runtime.generate_random());
  return is_served;
}

// A site that is restored whole looks like one that has restarted, and only this command says that data may be missing.
// Returns whether a loss of etcd explains the command instead. An appliance may not have noticed that loss yet.
bool has_lost_etcd(const RecoveryPlan& plan) {
  return !plan.restored_catalogs.empty() || std::ranges::any_of(plan.poll.answers, [](const auto& entry) {
    return entry.second.reply.has_outlived_store();
  });
}

// Returns the streams whose hosts have seen the present disks. Only a restore with the machines' memory could falsify
// that, so it counts only if `is_etcd_lost`.
std::set<StreamId> list_confirmed_streams(const GroupAnswers& answers, bool is_etcd_lost) {
  std::set<StreamId> stream_ids;
  if (!is_etcd_lost) return stream_ids;
  for (const auto& [name, answer] : answers)
    stream_ids.insert(answer.continued_stream_ids().begin(), answer.continued_stream_ids().end());
  return stream_ids;
}

// Whether an appliance may have accepted writes of `group_id` on its present disk.
bool may_have_served_group(const RecoveryPlan& plan, uint64_t group_id) {
  return std::ranges::any_of(plan.answers.at(group_id), [&](const auto& entry) {
    return plan.poll.answers.at(entry.first).reply.has_started_with_groups() ||
           !entry.second.continued_stream_ids().empty();
  });
}

// The backup may precede synchronous writes, and a failover whose clients have cached its volumes.
void record_possible_restore(RecoveryPlan& plan, pb::GroupCatalog& catalog, bool is_etcd_lost) {
  const pb::GroupSpec& spec = catalog.spec();
  if (spec.serving_site() != pb::SERVING_SITE_SOURCE) return;
  const std::set<StreamId> confirmed_ids = list_confirmed_streams(plan.answers.at(spec.id()), is_etcd_lost);
  // Otherwise the source site has reported any lost failover that it knows.
  if (confirmed_ids.empty())
    std::ranges::move(list_failover_export_names(spec), std::back_inserter(plan.unrecorded_export_names));
  // A single host reports its own loss, but no switchover that has left it behind.
  if (list_active_hosts(spec).size() < 2 && !spec.has_pairing()) return;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (!is_active(stream) || confirmed_ids.contains(stream.id())) continue;
    pb::Retention::PossibleRestore& restore = *catalog.mutable_retention()->mutable_possible_restore();
    restore.set_generation(spec.generation());
    if (may_have_served_group(plan, spec.id())) restore.set_may_have_later_writes(true);
    add_unique_element(*restore.mutable_unconfirmed_stream_ids(), stream.id());
  }
}

// Merges the newest stored records of unversioned clients into those of etcd, which a serving site may have changed
// since the poll.
std::vector<Transaction::Write> list_client_writes(const RecoveryPlan& plan, const RecordReader& records) {
  // An empty disk has only the revisions of the new etcd cluster.
  const auto get_rank = [](const auto& entry) {
    const pb::GetStoredSite::Reply& reply = entry.second.reply;
    return std::tuple(!reply.group_ids().empty(), reply.site().record().epoch(),
                      reply.site().unversioned_clients_revision());
  };
  const pb::StoredSite& newest = std::ranges::max_element(plan.poll.answers, {}, get_rank)->second.reply.site();
  std::map<std::string, pb::UnversionedClients> export_clients;
  for (const pb::StoredSite::ExportClients& stored : newest.unversioned_clients()) {
    TIDEMARK_CHECK(export_clients[stored.export_name()].ParseFromString(stored.record()),
                   "malformed clients of export={}", stored.export_name());
  }
  for (const std::string& name : plan.unrecorded_export_names) add_unknown_stale_client(export_clients[name]);
  std::vector<Transaction::Write> writes;
  for (const auto& [name, clients] : export_clients) {
    const std::string key = kUnversionedClientsPrefix + name;
    writes.push_back(make_put(key, merge_clients(clients, records.read_value<pb::UnversionedClients>(key))));
  }
  return writes;
}

std::vector<Transaction::Write> list_site_writes(const RecoveryPlan& plan, const RecordReader& records) {
  std::vector<Transaction::Write> writes;
  writes.reserve(plan.tombstones.size());
  for (const auto& [group_id, tombstone] : plan.tombstones)
    writes.push_back(make_put(kDeletedGroupPrefix + format_id(group_id), tombstone));
  for (const auto& [name, answer] : plan.poll.answers) {
    if (records.get_key_revision(kAppliancePrefix + name) == 0)
      writes.push_back(make_put(kAppliancePrefix + name, answer.appliance));
  }
  pb::SiteRecord omission;
  omission.set_epoch(plan.poll.next_record.epoch());
  for (const std::string& name : plan.poll.omitted_names)
    writes.push_back(make_put(kOmittedAppliancePrefix + name, omission));
  std::ranges::move(list_client_writes(plan, records), std::back_inserter(writes));
  return writes;
}

// A site that still serves commits changes between the plan and the fence. `records` is etcd's content after the fence.
bool is_catalog_superseded(const pb::GroupCatalog& catalog, const RecordReader& records) {
  if (records.get_key_revision(kDeletedGroupPrefix + format_id(catalog.spec().id())) != 0) return true;
  const auto spec = records.read_value<pb::GroupSpec>(kGroupPrefix + catalog.spec().name());
  return spec.id() == catalog.spec().id() &&
         !find_missing_change(export_group_catalog(records, spec, CatalogScope::kWithoutBookmarks), catalog);
}

// Returns the result's `groups`.
Task<Result<Json>> import_groups(ApplianceContext& context, CatalogImporter& importer, RecoveryPlan& plan) {
  const RecordReader records = importer.get_initial_records();
  std::erase_if(plan.restored_catalogs,
                [&](const auto& entry) { return is_catalog_superseded(entry.second, records); });
  const bool is_etcd_lost = has_lost_etcd(plan);
  std::map<std::string, pb::GroupSpec> specs;
  for (const pb::GroupSpec& spec : records.read_values<pb::GroupSpec>(kGroupPrefix)) specs[spec.name()] = spec;
  for (const auto& [name, catalog] : plan.restored_catalogs) specs[name] = catalog.spec();
  Json groups = Json::array();
  for (const auto& [name, spec] : specs) {
    if (plan.tombstones.contains(spec.id())) {
      CO_RETURN_IF_ERROR(co_await importer.remove_group(spec));
      groups.push_back({{"group", name}, {"catalog", "deleted"}});
      continue;
    }
    auto restored = plan.restored_catalogs.extract(name);
    groups.push_back({{"group", name}, {"catalog", restored ? "restored" : "current"}});
    pb::GroupCatalog catalog = restored ? std::move(restored.mapped()) : export_group_catalog(records, spec);
    rebase_copy_sets(catalog, plan.answers[spec.id()], plan.poll.next_record, plan.poll.omitted_names);
    if (!plan.poll.omitted_names.empty() && replace_export_generations(context.runtime, *catalog.mutable_spec())) {
      plan.warnings.push_back(fmt::format(
          "group={} is failed over and may lack writes; attach its volumes again with the URIs of `group status`",
          name));
    }
    record_possible_restore(plan, catalog, is_etcd_lost);
    CO_RETURN_IF_ERROR(co_await importer.import_group(catalog));
  }
  co_return groups;
}

Task<Result<Json>> execute_plan(ApplianceContext& context, const StoreSnapshot& snapshot, RecoveryPlan plan) {
  CatalogImporter importer(context.runtime, context.mirror.get_store());
  CO_RETURN_IF_ERROR(co_await importer.begin_import(snapshot));
  CO_ASSIGN_OR_RETURN(Json groups, co_await import_groups(context, importer, plan));
  CO_RETURN_IF_ERROR(co_await importer.commit_writes(list_site_writes(plan, importer.get_initial_records())));
  CO_RETURN_IF_ERROR(co_await importer.finish_import(plan.poll.next_record));
  TIDEMARK_PROBE("site_recovered");
  // Otherwise the mirror reloads within seconds.
  std::ignore = co_await context.mirror.synchronize();
  Json result = report_site_recovery(context, plan.poll);
  result["groups"] = std::move(groups);
  result["warnings"] = plan.warnings;
  co_return result;
}

Task<Result<Json>> recover_site(ApplianceContext& context, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const StoreSnapshot snapshot, co_await read_site_store(context));
  CO_ASSIGN_OR_RETURN(RecoveryPlan plan, co_await compute_recovery_plan(context, RecordReader(snapshot), request));
  Result<Json> result = co_await execute_plan(context, snapshot, std::move(plan));
  if (result) co_return result;
  co_return make_error(ErrorCode::kUnavailable, "the import was interrupted ({}); repeat the command",
                       result.error().message);
}

Task<Result<CommandPlan>> describe_recovery(ApplianceContext& context, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const StoreSnapshot snapshot, co_await read_site_store(context));
  const RecordReader records(snapshot);
  CO_ASSIGN_OR_RETURN(RecoveryPlan plan, co_await compute_recovery_plan(context, records, request));
  std::vector<std::string> consequences{
      fmt::format("The recovery site begins site epoch {} in this etcd, and its appliances refuse any earlier data of "
                  "etcd afterwards. Replication and exports pause briefly.",
                  plan.poll.next_record.epoch())};
  if (!plan.restored_catalogs.empty()) {
    consequences.push_back(fmt::format("These groups are restored from the appliances' catalogs: {}.",
                                       fmt::join(std::views::keys(plan.restored_catalogs), ", ")));
  }
  for (const pb::GroupSpec& spec : records.read_values<pb::GroupSpec>(kGroupPrefix)) {
    if (plan.tombstones.contains(spec.id()))
      consequences.push_back(fmt::format("Group {} was deleted, and is removed from etcd again.", spec.name()));
  }
  const bool is_etcd_lost = has_lost_etcd(plan);
  if (std::ranges::any_of(std::views::values(plan.answers), [&](const GroupAnswers& answers) {
        return list_confirmed_streams(answers, is_etcd_lost).empty();
      })) {
    consequences.emplace_back(
        "The disks may be from a backup. The next failover of a group can be read-only for clients without a "
        "generation until you confirm that earlier ones have stopped, and a synchronous one can need --at or "
        "--disks-not-restored until every host has reconnected.");
  }
  if (!plan.poll.omitted_names.empty()) {
    consequences.push_back(
        fmt::format("The site continues without the commands and the acknowledged writes that only these appliances "
                    "have: {}. Failed-over volumes get new URIs, and their clients fail.",
                    fmt::join(plan.poll.omitted_names, ", ")));
  }
  co_return CommandPlan{std::move(consequences), std::move(plan.warnings)};
}

}  // namespace

void add_catalog_recovery(ApplianceContext& context, CopyManager& copies) {
  context.dispatcher.add_handler<pb::GetStoredSite>(Access::kAppliances,
                                                    [&copies](const pb::GetStoredSite& request, CallContext&) {
                                                      return copies.get_catalogs().describe_site(request);
                                                    });
  context.dispatcher.add_handler<pb::GetStoredGroup>(Access::kAppliances,
                                                     [&copies](const pb::GetStoredGroup& request, CallContext&) {
                                                       return copies.describe_stored_group(request.group_id());
                                                     });
  context.admin.set_lost_group_query(std::bind_front(&CatalogStore::list_lost_groups, &copies.get_catalogs()));
  context.admin.add_handler(kSiteRecoveryOperation, std::bind_front(recover_site, std::ref(context)));
  context.admin.add_guard(kSiteRecoveryOperation, {std::bind_front(describe_recovery, std::ref(context))});
}

}  // namespace tidemark
