#include "recovery/catalog/recovery_plan.h"

#include <fmt/ranges.h>

#include "control/catalog/group_catalog.h"
#include "control/catalog/site_epoch.h"
#include "recovery/catalog/archived_epochs.h"

namespace tidemark {
namespace {

Task<Result<GroupAnswers>> poll_group(ApplianceContext& context, const SitePoll& poll, uint64_t group_id) {
  pb::GetStoredGroup request;
  request.set_group_id(group_id);
  std::vector<Task<ReplyResult<pb::GetStoredGroup>>> calls;
  calls.reserve(poll.answers.size());
  for (const auto& [name, answer] : poll.answers)
    calls.push_back(get_poll_route(context, answer.appliance).call(request, kSitePollTimeout));
  std::vector<ReplyResult<pb::GetStoredGroup>> replies = co_await wait_for_all(std::move(calls));
  GroupAnswers answers;
  for (const auto& [name, answer] : poll.answers) {
    ReplyResult<pb::GetStoredGroup>& reply = replies[answers.size()];
    if (!reply) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "appliance={0} did not return its catalog ({1}), so nothing was changed; repair it, or "
                           "repeat the command with --without-appliance {0}",
                           name, reply.error().message);
    }
    answers[name] = std::move(*reply);
  }
  co_return answers;
}

// Returns the appliances that know of each deletion, by group id.
std::map<uint64_t, std::set<std::string>> collect_tombstones(RecoveryPlan& plan, const RecordReader& records) {
  std::map<uint64_t, std::set<std::string>> witnesses;
  for (const auto& [name, answer] : plan.poll.answers) {
    if (answer.reply.site().record().epoch() < get_first_valid_epoch(plan.poll.next_record, name)) continue;
    for (const pb::GroupSpec& tombstone : answer.reply.site().tombstones()) {
      if (records.get_key_revision(kDeletedGroupPrefix + format_id(tombstone.id())) != 0) continue;
      plan.tombstones[tombstone.id()] = tombstone;
      witnesses[tombstone.id()].insert(name);
    }
  }
  return witnesses;
}

std::set<std::string> list_appliances_with_copies(const GroupAnswers& answers) {
  std::set<std::string> names;
  for (const auto& [name, answer] : answers) {
    if (!answer.copies().empty()) names.insert(name);
  }
  return names;
}

// The site may have been restored in order to undo the deletion.
Status check_deletion_is_complete(const std::string& group, const std::set<std::string>& witnesses,
                                  const GroupAnswers& answers) {
  std::set<std::string> holders = list_appliances_with_copies(answers);
  std::erase_if(holders, [&](const std::string& name) { return witnesses.contains(name); });
  if (holders.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the catalogs of group={} have diverged: appliances={} have deleted it, and appliances={} have its "
                    "copies; nothing was changed, so repeat the command with --without-appliance NAME for each "
                    "appliance of the side that you discard",
                    group, fmt::join(witnesses, ","), fmt::join(holders, ","));
}

// The epoch must also exceed those of an interrupted import, of a lost site file, and of a view counter that
// overflowed.
void raise_epoch_above(pb::SiteRecord& record, const pb::GroupCatalog& catalog, const GroupAnswers& answers) {
  uint64_t view = get_view_base(catalog.site_epoch());
  for (const pb::GroupCatalog::Stream& stream : catalog.streams()) view = std::max(view, stream.copy_set().view());
  for (const auto& [name, answer] : answers) {
    for (const pb::GetStoredGroup::Reply::Copy& copy : answer.copies()) view = std::max(view, copy.view());
  }
  record.set_epoch(std::max(record.epoch(), static_cast<uint32_t>(view / kViewsPerSiteEpoch) + 1));
}

// Adds a warning if it returns false.
bool can_restore_absent_group(RecoveryPlan& plan, const RecordReader& records, const pb::GroupSpec& spec) {
  const uint64_t other_id = records.read_value<pb::GroupSpec>(kGroupPrefix + spec.name()).id();
  const bool is_name_used =
      (other_id != 0 && !plan.tombstones.contains(other_id)) || plan.restored_catalogs.contains(spec.name());
  if (!is_name_used && !list_appliances_with_copies(plan.answers.at(spec.id())).empty()) return true;
  plan.warnings.push_back(fmt::format("group={} with group_id={} is not restored, because {}", spec.name(),
                                      format_id(spec.id()),
                                      is_name_used ? "another group has its name" : "no appliance has a copy of it"));
  return false;
}

std::set<std::string> list_members_with_data(const pb::GroupCatalog& catalog) {
  std::set<std::string> names;
  for (const pb::GroupCatalog::Stream& stream : catalog.streams()) {
    const auto& members = stream.copy_set().in_sync();
    if (members.size() > 1 || stream.checkpoint().view() != 0) names.insert(members.begin(), members.end());
  }
  return names;
}

// An unmounted disk may have a later catalog than all the others.
Status check_members_have_copies(const RecoveryPlan& plan, std::set<std::string> members) {
  for (const auto& [group_id, answers] : plan.answers) {
    for (const std::string& name : list_appliances_with_copies(answers)) members.erase(name);
  }
  std::erase_if(members, [&](const std::string& name) { return !plan.poll.answers.contains(name); });
  if (members.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "appliances={} had in-sync copies and now have none, so nothing was changed; mount their disks and "
                    "restart them, or repeat the command with --without-appliance NAME for each whose disk is lost",
                    fmt::join(members, ","));
}

}  // namespace

Task<Result<RecoveryPlan>> compute_recovery_plan(ApplianceContext& context, RecordReader records,
                                                 const AdminRequest& request) {
  RecoveryPlan plan;
  CO_ASSIGN_OR_RETURN(plan.poll, co_await poll_site(context, records, request));
  const auto deletion_witnesses = collect_tombstones(plan, records);
  std::map<uint64_t, std::optional<pb::GroupSpec>> etcd_specs;  // For every group that etcd or an appliance has.
  for (const auto& [name, answer] : plan.poll.answers) {
    for (const uint64_t group_id : answer.reply.group_ids()) etcd_specs.try_emplace(group_id);
  }
  for (const pb::GroupSpec& spec : records.read_values<pb::GroupSpec>(kGroupPrefix)) etcd_specs[spec.id()] = spec;

  std::set<std::string> members;
  std::vector<pb::GroupSpec> recovered_specs;
  for (const auto& [group_id, spec] : etcd_specs) {
    const bool is_deleted = plan.tombstones.contains(group_id);
    if (!spec && (is_deleted || records.get_key_revision(kDeletedGroupPrefix + format_id(group_id)) != 0)) continue;
    GroupAnswers& answers = plan.answers[group_id];
    CO_ASSIGN_OR_RETURN(answers, co_await poll_group(context, plan.poll, group_id));
    if (spec && is_deleted) {
      CO_RETURN_IF_ERROR(check_deletion_is_complete(spec->name(), deletion_witnesses.at(group_id), answers));
      continue;
    }
    std::optional<pb::GroupCatalog> etcd_catalog;
    if (spec) etcd_catalog = export_group_catalog(records, *spec, CatalogScope::kWithoutBookmarks);
    CO_ASSIGN_OR_RETURN(std::optional<pb::GroupCatalog> selected, select_catalog(etcd_catalog, answers));
    for (auto& [name, answer] : answers) {
      if (answer.has_stored()) answer.mutable_stored()->clear_catalog();
    }
    if (selected && !spec && !can_restore_absent_group(plan, records, selected->spec())) continue;
    if (const std::optional<pb::GroupCatalog>& catalog = selected ? selected : etcd_catalog) {
      raise_epoch_above(plan.poll.next_record, *catalog, answers);
      members.merge(list_members_with_data(*catalog));
      recovered_specs.push_back(catalog->spec());
    }
    if (selected) plan.restored_catalogs[selected->spec().name()] = *selected;
  }
  CO_RETURN_IF_ERROR(check_members_have_copies(plan, std::move(members)));
  CO_RETURN_IF_ERROR(co_await raise_epoch_above_archives(context, std::move(recovered_specs), plan));
  co_return plan;
}

}  // namespace tidemark
