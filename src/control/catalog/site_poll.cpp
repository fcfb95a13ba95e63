#include "control/catalog/site_poll.h"

#include <fmt/ranges.h>

#include <ranges>

#include "control/catalog/lost_groups.h"
#include "control/catalog/site_epoch.h"
#include "control/store/store_site.h"

namespace tidemark {
namespace {

// Fills `poll.answers`, and returns the errors of the other appliances by name. An appliance can have several
// addresses, because the rosters differ in age.
Task<std::map<std::string, std::string>> collect_answers(ApplianceContext& context,
                                                         std::vector<pb::ApplianceRecord> roster, SitePoll& poll) {
  std::map<std::string, std::string> errors;
  std::set<std::pair<std::string, std::string>> polled_addresses;
  while (!roster.empty()) {
    std::vector<pb::ApplianceRecord> appliances;
    std::vector<Task<ReplyResult<pb::GetStoredSite>>> calls;
    for (pb::ApplianceRecord& appliance : std::exchange(roster, {})) {
      if (poll.answers.contains(appliance.name()) ||
          !polled_addresses.emplace(appliance.name(), appliance.address()).second)
        continue;
      calls.push_back(get_poll_route(context, appliance).call(pb::GetStoredSite(), kSitePollTimeout));
      appliances.push_back(std::move(appliance));
    }
    std::vector<ReplyResult<pb::GetStoredSite>> replies = co_await wait_for_all(std::move(calls));
    for (size_t index = 0; index < replies.size(); ++index) {
      const std::string& name = appliances[index].name();
      if (!replies[index]) {
        errors[name] = replies[index].error().message;
        continue;
      }
      std::ranges::copy(replies[index]->site().roster(), std::back_inserter(roster));
      poll.answers.try_emplace(name, appliances[index], std::move(*replies[index]));
    }
  }
  std::erase_if(errors, [&](const auto& entry) { return poll.answers.contains(entry.first); });
  co_return errors;
}

// Returns the source site's groups that neither etcd nor a polled appliance knows.
std::vector<std::string> list_unknown_groups(const ApplianceContext& context, const RecordReader& records,
                                             const SitePoll& poll) {
  std::set<uint64_t> known_ids;
  for (const auto& [name, answer] : poll.answers) {
    known_ids.insert(answer.reply.group_ids().begin(), answer.reply.group_ids().end());
    for (const pb::GroupSpec& tombstone : answer.reply.site().tombstones()) known_ids.insert(tombstone.id());
  }
  std::vector<std::string> names;
  for (const pb::GetSiteDirectory::Reply::Group& group : context.router.get_remote_directory().groups()) {
    if (!known_ids.contains(group.id()) && records.get_key_revision(kGroupPrefix + group.name()) == 0)
      names.push_back(group.name());
  }
  return names;
}

}  // namespace

Task<Result<StoreSnapshot>> read_site_store(ApplianceContext& context) {
  CO_ASSIGN_OR_RETURN(StoreSnapshot snapshot,
                      co_await read_identified_store(context.runtime, context.mirror.get_store()));
  CO_RETURN_IF_ERROR(check_store_site(context.config, snapshot));
  co_return snapshot;
}

RpcCaller& get_poll_route(ApplianceContext& context, const pb::ApplianceRecord& appliance) {
  return context.clients.get_client(appliance.address(), ChannelClass::kControl, 0, appliance.name());
}

Task<Result<SitePoll>> poll_site(ApplianceContext& context, RecordReader records, const AdminRequest& request) {
  std::vector<pb::ApplianceRecord> roster = records.read_values<pb::ApplianceRecord>(kAppliancePrefix);
  pb::ApplianceRecord& own_record = roster.emplace_back();
  own_record.set_name(context.config.name);
  own_record.set_address(context.config.address);
  own_record.set_wan_address(context.config.wan_address);
  SitePoll poll;
  std::map<std::string, std::string> errors = co_await collect_answers(context, std::move(roster), poll);
  if (context.config.site == Site::kRecovery) {
    // An empty disk has no roster.
    const auto placed_names = co_await fetch_placed_appliances(context, list_unknown_groups(context, records, poll));
    for (const std::string& name : placed_names) {
      if (!poll.answers.contains(name)) errors.try_emplace(name, "it has not registered in this etcd");
    }
  }

  auto previous_record = records.read_value<pb::SiteRecord>(kSiteRecordKey);
  uint32_t highest_epoch = previous_record.epoch();
  for (const auto& [name, answer] : poll.answers)
    highest_epoch = std::max(highest_epoch, answer.reply.site().record().epoch());
  if (highest_epoch >= kMaximumSiteEpoch)
    co_return make_error(ErrorCode::kLimitExceeded, "site_epoch={} is the highest possible one", highest_epoch);
  for (const std::string& name : request.get_list_argument("without_appliances")) {
    if (poll.omitted_names.insert(name).second && poll.answers.erase(name) + errors.erase(name) == 0) {
      co_return make_error(ErrorCode::kNotFound, "the {} site has no appliance={}; check --site",
                           get_site_name(context.config.site), name);
    }
  }
  if (!errors.empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "appliances={} did not answer ({}), and may have the newest data, so nothing was changed; "
                         "start them, or repeat the command with --without-appliance NAME for each that is lost",
                         fmt::join(std::views::keys(errors), ","), errors.begin()->second);
  }
  if (poll.answers.empty())
    co_return make_error(ErrorCode::kFailedPrecondition, "--without-appliance names every appliance of the site");

  for (const auto& [name, answer] : poll.answers) {
    if (answer.reply.site().record().epoch() > previous_record.epoch()) previous_record = answer.reply.site().record();
  }
  poll.next_record.set_epoch(highest_epoch + 1);
  for (const auto& [name, answer] : poll.answers) {
    pb::SiteRecord::Member& member = *poll.next_record.add_members();
    member.set_name(name);
    member.set_first_epoch(get_first_valid_epoch(previous_record, name));
  }
  co_return poll;
}

Json report_site_recovery(ApplianceContext& context, const SitePoll& poll) {
  const auto keys = std::views::keys(poll.answers);
  const std::vector<std::string> names(keys.begin(), keys.end());
  context.events.record_event(
      "", "site_recovered",
      fmt::format("site_epoch={} has begun with appliances={}", poll.next_record.epoch(), fmt::join(names, ",")));
  return {{"site", get_site_name(context.config.site)},
          {"site_epoch", poll.next_record.epoch()},
          {"appliances", names},
          {"omitted_appliances", poll.omitted_names}};
}

}  // namespace tidemark
