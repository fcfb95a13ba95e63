#include "recovery/replication/view_election.h"

#include "protocol/group_spec.h"

namespace tidemark {
namespace {

constexpr Duration kPollTimeout = 1s;
// How long the preferred primary must be unfit before another appliance creates the stream.
constexpr Duration kCreationDowntime = 1s;

ViewProposal make_proposal(const CopyContext& context, pb::CopySet copy_set, const std::vector<std::string>& members,
                           std::string reason) {
  copy_set.set_view(copy_set.view() + 1);
  copy_set.set_primary(context.get_appliance_name());
  copy_set.mutable_in_sync()->Assign(members.begin(), members.end());
  return {std::move(copy_set), std::move(reason)};
}

ViewProposal propose_new_history(CopyContext& context, pb::CopySet copy_set, std::string reason) {
  copy_set.set_history_id(context.runtime.generate_random() | 1);
  return make_proposal(context, std::move(copy_set), {context.get_appliance_name()}, std::move(reason));
}

// Asks those of `names` that have not answered yet. Returns whether the poll then lacks a reconciled member.
Task<Result<bool>> poll_copies(CopyContext& context, uint64_t view, std::vector<std::string> names,
                               ReconciliationPoll& poll) {
  for (const std::string& name : names) {
    if (poll.has_answer(name)) continue;
    if (const auto answer = co_await poll_member(context, name, view)) {
      poll.record_answer(name, *answer);
    } else if (context.is_declared_lost(name)) {
      TIDEMARK_PROBE("copy_declared_lost");
    } else {
      poll.record_missing_answer(name);
    }
    if (poll.get_state() == ReconciliationPoll::State::kHasReconciledMember) co_return false;
  }
  if (poll.get_state() == ReconciliationPoll::State::kLacksReconciledMember) co_return true;
  co_return make_error(ErrorCode::kUnavailable,
                       "waiting to reconcile with the copy on appliance={0}; start that appliance, or declare "
                       "it lost with `tidemark copy declare-lost {1} {0}`",
                       poll.get_awaited_copy(), context.identity.group);
}

// A disk that is empty, or from an earlier view, may be what lies below a mount point, and after a failover no other
// site has what an old disk lacks. Only the operator may give up on their return.
Status check_loss_is_acceptable(const CopyContext& context, const pb::CopySet& copy_set,
                                const ReconciliationPoll& poll) {
  const bool is_failed_over = context.get_group_spec()->serving_site() != pb::SERVING_SITE_SOURCE;
  const bool was_served = was_history_served(context, copy_set);
  std::vector<std::string> names = list_holders(context.appliance.mirror, context.identity.stream_id);
  std::erase_if(names, [&](const std::string& name) {
    const bool is_member = contains_name(copy_set.in_sync(), name);
    const bool may_be_unmounted = !poll.has_answer(name) || !poll.has_data(name) ||
                                  (is_member && poll.precedes_committed_view(name, *context.get_checkpoint()));
    const bool needs_consent = (is_failed_over && is_member) || (was_served && may_be_unmounted);
    return !needs_consent || context.is_declared_lost(name);
  });
  if (names.empty()) return {};
  TIDEMARK_PROBE("copy_waiting_for_consent");
  return make_error(ErrorCode::kUnavailable,
                    "the copies on appliances={} are empty, corrupt or old{}; mount or restore their disks, or give up "
                    "what they held with `tidemark copy declare-lost {} APPLIANCE` for each",
                    fmt::join(names, ","), is_failed_over ? ", and the group is failed over" : "",
                    context.identity.group);
}

// No member is complete. `poll` has the members that have answered, and this copy.
Task<Result<std::optional<ViewProposal>>> propose_salvage(CopyContext& context, pb::CopySet copy_set,
                                                          ReconciliationPoll poll) {
  if (was_history_served(context, copy_set)) {
    std::vector<std::string> names = list_holders(context.appliance.mirror, context.identity.stream_id);
    std::ranges::copy(context.list_placement(), std::back_inserter(names));
    CO_ASSIGN_OR_RETURN(const bool lacks_reconciled_member,
                        co_await poll_copies(context, copy_set.view(), names, poll));
    if (!lacks_reconciled_member) co_return std::nullopt;
  }
  CO_RETURN_IF_ERROR(check_loss_is_acceptable(context, copy_set, poll));
  const std::string& own_name = context.get_appliance_name();
  if (poll.find_most_recent_copy() != own_name) co_return std::nullopt;
  if (!poll.has_data(own_name) && !poll.has_intact_prefix(own_name)) {
    co_return propose_new_history(context, copy_set, "every copy is empty, corrupt or declared lost");
  }
  TIDEMARK_PROBE("copy_salvaged");
  ViewProposal proposal = make_proposal(context, copy_set, {own_name}, "every more recent copy was lost");
  proposal.is_salvage = true;
  proposal.discards_damaged_tail = poll.has_intact_prefix(own_name);
  proposal.marked_overlay_version = poll.get_marked_overlay_version();
  co_return proposal;
}

// For a stream that etcd had lost. A copy with data starts its own view; see propose_later_view.
Task<Status> check_stream_has_no_copy(CopyContext& context) {
  const std::vector<std::string> placement = context.list_placement();
  for (const pb::ApplianceRecord& appliance : context.appliance.membership.list_appliances()) {
    if (appliance.name() == context.get_appliance_name()) continue;
    const auto answer = co_await poll_member(context, appliance.name(), 0);
    const bool has_no_copy =
        has_error_code(answer, ErrorCode::kWrongNode) && !contains_name(placement, appliance.name());
    if (has_no_copy || (answer && answer->progress().view() == 0)) continue;
    co_return make_error(ErrorCode::kUnavailable,
                         "etcd had lost the stream, and appliance={0} may have a copy; start it, or run "
                         "`tidemark appliance remove {0}`",
                         appliance.name());
  }
  co_return Status();
}

// Whether another copy has continued in an epoch that the log of `own_summary` lacks.
bool has_diverged(const pb::GetCopyProgress::Reply& answer, bool is_member, const pb::StreamSummary& own_summary) {
  const pb::StreamPosition& position = answer.progress().position();
  // Only a later batch proves that the epoch was committed, so that only a salvage or a restore omits it.
  if (!answer.is_reconciled() && (!is_member || position.sequence() == 0)) return false;
  const auto& previous_epochs = own_summary.previous_epochs();
  if (!previous_epochs.empty() && position.epoch() < previous_epochs[0].epoch()) return answer.is_reconciled();
  return position.epoch() != own_summary.position().epoch() &&
         std::ranges::count(previous_epochs, position.epoch(), &pb::StreamPosition::epoch) == 0;
}

// For a diverged copy with an earlier view. Either a salvage has superseded it, or it has superseded this copy after a
// restore of the site, which is kStaleEpoch.
Status check_diverged_copy_was_lost(const CopyContext& context, const std::string& appliance_name,
                                    const pb::GetCopyProgress::Reply& answer, const pb::StoredCopyState& own_state) {
  if (answer.is_reconciled() ||
      (own_state.has_salvage_view() && own_state.salvage_view() <= answer.progress().view())) {
    return make_error(ErrorCode::kStaleEpoch, "appliance={} has continued the stream from a restored state",
                      appliance_name);
  }
  if (answer.progress().position().epoch() == own_state.lost_epoch()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the copies on appliances={},{} have diverged, and etcd does not show which is current; stop each "
                    "appliance whose writes you discard, move copies/*-{} out of its data directory, and start it",
                    context.get_appliance_name(), appliance_name, format_id(context.identity.stream_id));
}

}  // namespace

bool was_history_served(const CopyContext& context, const pb::CopySet& copy_set) {
  return copy_set.in_sync_size() > 1 || context.get_checkpoint().exists();
}

ViewProposal propose_takeover(const CopyContext& context, const pb::CopySet& copy_set, Takeover takeover) {
  std::vector<std::string> members(copy_set.in_sync().begin(), copy_set.in_sync().end());
  if (takeover.cause != Takeover::Cause::kHandover) std::erase(members, copy_set.primary());
  return make_proposal(context, copy_set, members, std::move(takeover.reason));
}

Task<Result<std::optional<ViewProposal>>> propose_creation(CopyContext& context) {
  const auto spec = context.get_group_spec();
  const pb::StreamSpec* stream = find_stream(*spec, context.identity.stream_id);
  for (const std::string& candidate : context.list_placement()) {
    if (candidate == context.get_appliance_name()) {
      if (stream->is_recovered()) CO_RETURN_IF_ERROR(co_await check_stream_has_no_copy(context));
      co_return propose_new_history(context, {}, "the stream is new");
    }
    if (context.appliance.membership.get_unfit_duration(candidate) < kCreationDowntime) break;
  }
  co_return std::nullopt;
}

Task<ReplyResult<pb::GetCopyProgress>> poll_member(CopyContext& context, std::string member, uint64_t view) {
  pb::GetCopyProgress request;
  request.set_stream_id(context.identity.stream_id);
  request.set_sender(context.get_appliance_name());
  request.set_view(view);
  co_return co_await context.get_route(member, ChannelClass::kControl).call(request, kPollTimeout);
}

Task<Result<std::optional<ViewProposal>>> propose_later_view(CopyContext& context, pb::CopySet copy_set,
                                                             pb::CopyProgress own_progress,
                                                             pb::StreamSummary own_summary,
                                                             pb::StoredCopyState own_state) {
  const std::string& own_name = context.get_appliance_name();
  for (const pb::ApplianceRecord& appliance : context.appliance.membership.list_appliances()) {
    if (appliance.name() == own_name) continue;
    const auto answer = co_await poll_member(context, appliance.name(), 0);
    if (!answer && answer.error().code != ErrorCode::kWrongNode) {
      co_return make_error(ErrorCode::kUnavailable,
                           "etcd is older than this copy, and appliance={0} may have a newer one; start it, or run "
                           "`tidemark appliance remove {0}`",
                           appliance.name());
    }
    if (!answer) continue;
    if (answer->is_reconciled() && answer->progress().history_id() != own_progress.history_id()) {
      co_return make_error(
          ErrorCode::kUnavailable,
          "etcd is older than this copy, and appliance={} serves another history of the stream; delete "
          "this copy's directory to have it rebuilt",
          appliance.name());
    }
    if (answer->progress().history_id() == own_progress.history_id() &&
        answer->progress().view() < own_progress.view() &&
        has_diverged(*answer, contains_name(copy_set.in_sync(), appliance.name()), own_summary)) {
      CO_RETURN_IF_ERROR(check_diverged_copy_was_lost(context, appliance.name(), *answer, own_state));
    }
    if (std::pair(get_rank(answer->progress()), appliance.name()) > std::pair(get_rank(own_progress), own_name))
      co_return std::nullopt;
  }
  copy_set.set_history_id(own_progress.history_id());
  copy_set.set_view(own_progress.view());
  ViewProposal proposal =
      make_proposal(context, std::move(copy_set), {own_name}, "it has the latest view, which etcd lacks");
  proposal.marked_overlay_version = context.commit_marker.read_overlay_version();
  co_return proposal;
}

Task<Status> check_view_is_latest(CopyContext& context, uint64_t view) {
  for (const pb::ApplianceRecord& appliance : context.appliance.membership.list_appliances()) {
    if (appliance.name() == context.get_appliance_name()) continue;
    const auto answer = co_await poll_member(context, appliance.name(), 0);
    if (answer ? answer->progress().view() <= view : answer.error().code == ErrorCode::kWrongNode) continue;
    co_return make_error(ErrorCode::kUnavailable,
                         "etcd was restored, and appliance={0} may have a newer copy; start it, or run "
                         "`tidemark appliance remove {0}`",
                         appliance.name());
  }
  co_return Status();
}

Task<bool> has_reconciled_member(CopyContext& context, pb::CopySet copy_set) {
  ReconciliationPoll poll(copy_set);
  poll.record_answer(context.get_appliance_name(), {});
  const std::vector<std::string> members(copy_set.in_sync().begin(), copy_set.in_sync().end());
  co_return !(co_await poll_copies(context, copy_set.view(), members, poll)).value_or(true);
}

Task<Result<std::optional<ViewProposal>>> propose_reconciliation(CopyContext& context, pb::CopySet copy_set,
                                                                 pb::GetCopyProgress::Reply own_answer) {
  const std::string& own_name = context.get_appliance_name();
  const std::vector<std::string> members(copy_set.in_sync().begin(), copy_set.in_sync().end());
  ReconciliationPoll poll(copy_set);
  poll.record_answer(own_name, own_answer);
  CO_ASSIGN_OR_RETURN(const bool lacks_reconciled_member,
                      co_await poll_copies(context, copy_set.view(), members, poll));
  if (!lacks_reconciled_member) co_return std::nullopt;
  const std::optional<std::string> member = poll.find_most_recent_complete_member(*context.get_checkpoint());
  if (!member) co_return co_await propose_salvage(context, std::move(copy_set), std::move(poll));
  if (*member != own_name) co_return std::nullopt;
  TIDEMARK_PROBE("copy_reconciled_after_restart");
  ViewProposal proposal =
      make_proposal(context, copy_set, poll.list_answering_copies(), "it has the longest log after a restart");
  proposal.marked_overlay_version = poll.get_marked_overlay_version();
  co_return proposal;
}

}  // namespace tidemark
