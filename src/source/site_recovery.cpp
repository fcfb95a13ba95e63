#include "source/site_recovery.h"

#include "control/admin/command_log.h"
#include "control/catalog/site_epoch.h"
#include "control/catalog/site_poll.h"
#include "source/ordering_repair.h"
#include "source/source_keys.h"

namespace tidemark {
namespace {

constexpr Duration kRecoverySiteProbeTimeout = 3s;

struct CatalogedGroup {
  pb::GroupSpec spec;
  pb::OrderingRecord ordering;
  int64_t ordering_revision = 0;

  // The revision comes last, because those of two etcd clusters are not comparable.
  auto get_version() const {
    return std::tuple(spec.revision(), ordering.mode_revision(), ordering.term(), ordering_revision);
  }
};

// Returns the newest records of each group of which no appliance has a tombstone, by name.
std::map<std::string, CatalogedGroup> select_cataloged_groups(const SitePoll& poll) {
  std::set<uint64_t> deleted_ids;
  for (const auto& [name, answer] : poll.answers) {
    for (const pb::GroupSpec& tombstone : answer.reply.site().tombstones()) deleted_ids.insert(tombstone.id());
  }
  std::map<std::string, CatalogedGroup> groups;
  for (const auto& [name, answer] : poll.answers) {
    for (const pb::SourceCatalog::Group& stored : answer.reply.source_catalog().groups()) {
      CatalogedGroup group{.spec = stored.spec(), .ordering_revision = stored.ordering_revision()};
      if (deleted_ids.contains(group.spec.id()) || !group.ordering.ParseFromString(stored.ordering())) continue;
      CatalogedGroup& newest = groups[group.spec.name()];
      if (group.get_version() > newest.get_version()) newest = std::move(group);
    }
  }
  return groups;
}

// The result equals an older etcd without attachments, which the coordinator repairs; see ordering_repair.h.
Task<Status> restore_cataloged_group(ApplianceContext& context, CatalogedGroup group) {
  ControlMirror& mirror = context.mirror;
  const auto spec = mirror.get_value<pb::GroupSpec>(kGroupPrefix + group.spec.name());
  const auto ordering = mirror.get_value<pb::OrderingRecord>(kOrderingPrefix + group.spec.name());
  const auto tombstone = mirror.get_value<pb::GroupSpec>(kDeletedGroupPrefix + format_id(group.spec.id()));
  if (ordering.exists() || tombstone.exists() || (spec.exists() && spec->id() != group.spec.id())) co_return Status();
  group.ordering.clear_sequencer_host();
  Transaction transaction{{spec.get_condition(), ordering.get_condition(), tombstone.get_condition()},
                          {make_put(spec.key, group.spec), make_put(ordering.key, group.ordering)}};
  CommandLog commands(mirror, group.spec.name());
  commands.add_barrier();
  commands.add_to_transaction(transaction, context.runtime.generate_random());
  co_return co_await mirror.commit(std::move(transaction));
}

// A reachable recovery site supplies the current specifications instead.
Task<Status> restore_cataloged_groups(ApplianceContext& context, const SitePoll& poll) {
  std::map<std::string, CatalogedGroup> groups = select_cataloged_groups(poll);
  std::erase_if(groups,
                [&](const auto& entry) { return context.mirror.get_key_revision(kOrderingPrefix + entry.first) != 0; });
  if (groups.empty()) co_return Status();
  RpcCaller& route = context.router.get_site_route(Site::kRecovery);
  const auto directory = co_await route.call(pb::GetSiteDirectory(), kRecoverySiteProbeTimeout);
  if (directory) co_return Status();
  for (const auto& entry : groups) {
    Status status;
    do {
      status = co_await restore_cataloged_group(context, entry.second);
    } while (has_error_code(status, ErrorCode::kConflict));
    CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

// Returns the hosts whose detachments no longer count.
Task<Result<std::vector<std::string>>> revoke_group_detachments(ControlMirror& mirror, std::string group) {
  Status status;
  do {
    const auto stored = mirror.get_value<pb::OrderingRecord>(kOrderingPrefix + group);
    if (!stored.exists()) co_return std::vector<std::string>();
    pb::OrderingRecord ordering = *stored;
    revoke_detachments(ordering);
    Transaction transaction{{stored.get_condition()}, {make_put(stored.key, ordering)}};
    status = co_await mirror.commit(std::move(transaction));
  } while (has_error_code(status, ErrorCode::kConflict));
  CO_RETURN_IF_ERROR(status);
  std::vector<std::string> hosts;
  const std::string prefix = get_attachment_prefix(group);
  for (const auto& attachment : mirror.list_values<pb::AttachmentRecord>(prefix)) {
    if (attachment->is_detached()) hosts.push_back(attachment.key.substr(prefix.size()));
  }
  co_return hosts;
}

Task<Result<Json>> recover_site(ApplianceContext& context, AdminRequest request) {
  ControlMirror& mirror = context.mirror;
  CO_ASSIGN_OR_RETURN(const StoreSnapshot snapshot, co_await read_site_store(context));
  const RecordReader records(snapshot);
  CO_ASSIGN_OR_RETURN(const SitePoll poll, co_await poll_site(context, records, request));
  CO_RETURN_IF_ERROR(co_await mirror.synchronize());
  CO_RETURN_IF_ERROR(co_await restore_cataloged_groups(context, poll));
  Json groups = Json::array();
  for (const std::string& key : mirror.list_keys(kOrderingPrefix)) {
    const std::string group = key.substr(kOrderingPrefix.size());
    CO_ASSIGN_OR_RETURN(const std::vector<std::string> hosts, co_await revoke_group_detachments(mirror, group));
    groups.push_back({{"group", group}, {"silent_hosts", hosts}});
  }
  Transaction transaction{{{kSiteRecordKey, records.get_key_revision(kSiteRecordKey)}},
                          {make_put(kSiteRecordKey, poll.next_record)}};
  CO_RETURN_IF_ERROR(co_await mirror.commit(std::move(transaction)));
  TIDEMARK_PROBE("source_site_recovered");
  Json result = report_site_recovery(context, poll);
  result["groups"] = std::move(groups);
  co_return result;
}

Task<Result<CommandPlan>> describe_recovery(ApplianceContext& context, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const StoreSnapshot snapshot, co_await read_site_store(context));
  CO_ASSIGN_OR_RETURN(const SitePoll poll, co_await poll_site(context, RecordReader(snapshot), request));
  CommandPlan plan;
  plan.consequences.push_back(
      fmt::format("The source site begins site epoch {}, with a short gap. Every stopped host becomes silent, so its "
                  "groups have no new points until it starts.",
                  poll.next_record.epoch()));
  co_return plan;
}

}  // namespace

SourceSiteRecovery::SourceSiteRecovery(ApplianceContext& context) : site_file_(context), catalog_(context) {
  context.admin.add_handler(kSiteRecoveryOperation, std::bind_front(recover_site, std::ref(context)));
  context.admin.add_guard(kSiteRecoveryOperation, {std::bind_front(describe_recovery, std::ref(context))});
  context.dispatcher.add_handler<pb::GetStoredSite>(
      Access::kAppliances, [this](const pb::GetStoredSite&, CallContext&) { return describe_site(); });
  tasks_.spawn(site_file_.follow_mirror());
}

Task<ReplyResult<pb::GetStoredSite>> SourceSiteRecovery::describe_site() {
  // A source appliance works without its disk.
  std::ignore = co_await site_file_.load_file();
  pb::SourceCatalog catalog = co_await catalog_.read_groups();
  pb::GetStoredSite::Reply reply;
  *reply.mutable_source_catalog() = std::move(catalog);
  *reply.mutable_site() = site_file_.refresh_site();
  co_return reply;
}

}  // namespace tidemark
