#include "control/catalog/lost_groups.h"

#include <fmt/ranges.h>

#include "control/catalog/site_epoch.h"
#include "control/catalog/site_poll.h"
#include "control/spec_query.pb.h"

namespace tidemark {
namespace {

constexpr Duration kLostGroupPollTimeout = 2s;
constexpr Duration kPlacementQueryTimeout = 4s;

struct LostGroupPoll {
  std::map<std::string, pb::CatalogLabel> labels;  // By group name.
  std::set<std::string> answered_appliances;
};

// Asks the appliances that are alive or among `required_appliances`.
Task<LostGroupPoll> poll_lost_groups(ApplianceContext& context, std::set<std::string> required_appliances) {
  pb::GetStoredSite request;
  request.set_current_store_id(context.mirror.get_store_id());
  std::vector<std::string> names;
  std::vector<Task<ReplyResult<pb::GetStoredSite>>> calls;
  for (const pb::ApplianceRecord& record : context.membership.list_appliances()) {
    if (!context.membership.is_alive(record.name()) && !required_appliances.contains(record.name())) continue;
    names.push_back(record.name());
    calls.push_back(get_poll_route(context, record).call(request, kLostGroupPollTimeout));
  }
  const std::vector<ReplyResult<pb::GetStoredSite>> replies = co_await wait_for_all(std::move(calls));
  LostGroupPoll poll;
  for (const pb::CatalogLabel& label : context.admin.list_local_lost_groups()) poll.labels[label.group()] = label;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index]) continue;
    poll.answered_appliances.insert(names[index]);
    for (const pb::CatalogLabel& label : replies[index]->foreign_catalogs()) {
      if (is_group_lost(context.mirror, label)) poll.labels.try_emplace(label.group(), label);
    }
  }
  co_return poll;
}

bool was_appliance_omitted(const ControlMirror& mirror, const std::string& appliance) {
  const auto omission = mirror.get_value<pb::SiteRecord>(kOmittedAppliancePrefix + appliance);
  return omission.exists() && omission->epoch() == get_site_epoch(mirror);
}

}  // namespace

bool is_group_lost(const ControlMirror& mirror, const pb::CatalogLabel& label) {
  // An appliance refuses its own etcd cluster if that lacks a group which was not deleted.
  if (label.store_id() == mirror.get_store_id() || mirror.get_key_revision(kGroupPrefix + label.group()) != 0 ||
      mirror.get_key_revision(kDeletedGroupPrefix + format_id(label.group_id())) != 0)
    return false;
  const auto record = mirror.get_value<pb::SiteRecord>(kSiteRecordKey);
  const bool has_recovery_skipped_group =
      record->epoch() > label.site_epoch() &&
      std::ranges::count(record->members(), label.appliance(), &pb::SiteRecord::Member::name) != 0;
  return !has_recovery_skipped_group;
}

bool has_export(const pb::CatalogLabel& label, const std::string& export_name) {
  return export_name.starts_with(get_failover_export_name(label.group(), "")) ||
         std::ranges::any_of(label.image_ids(), [&](const std::string& image_id) {
           return export_name.starts_with(get_image_export_name(image_id, ""));
         });
}

Task<std::vector<pb::CatalogLabel>> list_lost_groups(ApplianceContext& context) {
  std::vector<pb::CatalogLabel> labels = context.admin.list_local_lost_groups();
  if (context.config.site == Site::kSource || !labels.empty() || context.mirror.count_keys(kGroupPrefix) != 0)
    co_return labels;
  LostGroupPoll poll = co_await poll_lost_groups(context, {});
  for (auto& [group, label] : poll.labels) labels.push_back(std::move(label));
  co_return labels;
}

std::set<std::string> list_placed_appliances(const pb::GroupSpec& spec) {
  std::set<std::string> names;
  for (const pb::StreamSpec& stream : spec.streams())
    names.insert(stream.appliances().begin(), stream.appliances().end());
  return names;
}

Task<std::set<std::string>> fetch_placed_appliances(ApplianceContext& context, std::vector<std::string> groups) {
  std::vector<Task<ReplyResult<pb::GetGroupSpec>>> calls;
  for (const pb::GetSiteDirectory::Reply::Group& group : context.router.get_remote_directory().groups()) {
    if (std::ranges::count(groups, group.name()) == 0 ||
        context.mirror.get_key_revision(kDeletedGroupPrefix + format_id(group.id())) != 0)
      continue;
    pb::GetGroupSpec request;
    request.set_group(group.name());
    calls.push_back(context.router.get_site_route(Site::kSource).call(request, kPlacementQueryTimeout));
  }
  const std::vector<ReplyResult<pb::GetGroupSpec>> replies = co_await wait_for_all(std::move(calls));
  std::set<std::string> names;
  for (const ReplyResult<pb::GetGroupSpec>& reply : replies) {
    if (reply) names.merge(list_placed_appliances(reply->spec()));
  }
  co_return names;
}

Task<Status> check_no_group_is_lost(ApplianceContext& context, std::set<std::string> required_appliances) {
  std::erase_if(required_appliances,
                [&](const std::string& name) { return was_appliance_omitted(context.mirror, name); });
  const LostGroupPoll poll = co_await poll_lost_groups(context, required_appliances);
  if (!poll.labels.empty())
    co_return std::unexpected(Error{ErrorCode::kFailedPrecondition, describe_lost_group(poll.labels.begin()->second)});
  std::erase_if(required_appliances, [&](const std::string& name) { return poll.answered_appliances.contains(name); });
  if (required_appliances.empty()) co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "the recovery site's etcd lacks the group, and appliances={} had its copies and did not answer; "
                       "start them, or run `tidemark site recover --site recovery` with --without-appliance NAME for "
                       "each that is lost",
                       fmt::join(required_appliances, ","));
}

}  // namespace tidemark
