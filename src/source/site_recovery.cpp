#include "source/site_recovery.h"

#include "control/catalog/site_epoch.h"
#include "control/catalog/site_poll.h"
#include "source/ordering_repair.h"
#include "source/source_keys.h"

namespace tidemark {
namespace {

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

SourceSiteRecovery::SourceSiteRecovery(ApplianceContext& context) : site_file_(context) {
  context.admin.add_handler(kSiteRecoveryOperation, std::bind_front(recover_site, std::ref(context)));
  context.admin.add_guard(kSiteRecoveryOperation, {std::bind_front(describe_recovery, std::ref(context))});
  context.dispatcher.add_handler<pb::GetStoredSite>(
      Access::kAppliances, [this](const pb::GetStoredSite&, CallContext&) { return describe_site(); });
  tasks_.spawn(site_file_.follow_mirror());
}

Task<ReplyResult<pb::GetStoredSite>> SourceSiteRecovery::describe_site() {
  // A source appliance works without its disk.
  std::ignore = co_await site_file_.load_file();
  pb::GetStoredSite::Reply reply;
  *reply.mutable_site() = site_file_.refresh_site();
  co_return reply;
}

}  // namespace tidemark
