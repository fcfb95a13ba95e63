#include "recovery/replication/view_election.h"

#include "control/catalog/site_epoch.h"
#include "recovery/images/child_creation.h"
#include "recovery/images/child_loss.h"

namespace tidemark {
namespace {

constexpr Duration kViewElectionPollTimeout = 1s;
// How long the preferred primary must be unfit before another appliance creates the stream.
constexpr Duration kCreationDowntime = 1s;
constexpr int kMaximumViewIdCount = 32;

ViewProposal make_proposal(const RecordedStream& stream, pb::CopySet copy_set, const std::vector<std::string>& members,
                           std::string reason) {
  copy_set.set_view(std::max(copy_set.view(), get_view_base(get_site_epoch(stream.appliance.mirror))) + 1);
  auto& view_ids = *copy_set.mutable_view_ids();
  if (view_ids.size() >= kMaximumViewIdCount) view_ids.erase(view_ids.begin());
  pb::CopySet::ViewId& view_id = *view_ids.Add();
  view_id.set_view(copy_set.view());
  view_id.set_id(stream.runtime.generate_random());
  copy_set.set_primary(stream.get_appliance_name());
  copy_set.mutable_in_sync()->Assign(members.begin(), members.end());
  copy_set.clear_partial_members();
  return {std::move(copy_set), std::move(reason)};
}

ViewProposal propose_new_history(const RecordedStream& stream, pb::CopySet copy_set, std::string reason) {
  copy_set.set_history_id(stream.runtime.generate_random() | 1);
  copy_set.clear_witnesses();
  return make_proposal(stream, std::move(copy_set), {stream.get_appliance_name()}, std::move(reason));
}

bool is_primary_of_parent(const RecordedStream& stream) {
  return stream.is_child() && get_copy_set(stream.appliance.mirror, stream.get_specified_stream_id())->primary() ==
                                  stream.get_appliance_name();
}

// Asks those of `names` that have not answered yet. Returns whether the poll then lacks a reconciled member.
Task<Result<bool>> poll_copies(const RecordedStream& stream, uint64_t view, std::vector<std::string> names,
                               ReconciliationPoll& poll) {
  for (const std::string& name : names) {
    if (poll.has_answer(name)) continue;
    if (const auto answer = co_await poll_member(stream, name, view)) {
      poll.record_answer(name, *answer);
    } else if (stream.is_declared_lost(name) && !has_error_code(answer, ErrorCode::kConflict)) {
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
                       poll.get_awaited_copy(), stream.identity.group);
}

// Either witness may have the only record of the last acknowledged write.
Task<Status> poll_witnesses(const RecordedStream& stream, pb::CopySet copy_set, ReconciliationPoll& poll) {
  pb::GetRecordedCommit request;
  request.set_stream_id(stream.identity.stream_id);
  request.set_history_id(copy_set.history_id());
  for (const std::string& name : copy_set.witnesses()) {
    const auto answer =
        co_await stream.appliance.router.get_any_route(Site::kRecovery, name).call(request, kViewElectionPollTimeout);
    if (answer) {
      poll.record_witness_answer(answer->progress());
    } else if (!stream.is_declared_lost(name) &&
               stream.appliance.mirror.get_key_revision(kAppliancePrefix + name) != 0) {
      TIDEMARK_PROBE("copy_waiting_for_witness");
      co_return make_error(ErrorCode::kUnavailable,
                           "waiting for the witness on appliance={0}, which shows whether the disks have every "
                           "acknowledged write; start that appliance, or continue without it with `tidemark copy "
                           "declare-lost {1} {0}`",
                           name, stream.identity.group);
    }
  }
  co_return Status();
}

void add_poll_evidence(const ReconciliationPoll& poll, ViewProposal& proposal) {
  proposal.marked_position = poll.get_marked_position();
  proposal.has_empty_witness = poll.has_empty_witness();
}

// A disk that is empty, or from an earlier view, may be what lies below a mount point, and after a failover no other
// site has what an old disk lacks. Only the operator may give up on their return.
Status check_loss_is_acceptable(const RecordedStream& stream, const pb::CopySet& copy_set,
                                const ReconciliationPoll& poll) {
  const bool is_failed_over = !stream.is_child() && stream.get_group_spec()->serving_site() != pb::SERVING_SITE_SOURCE;
  const bool was_served = was_history_served(stream, copy_set);
  std::vector<std::string> names = list_holders(stream.appliance.mirror, stream.identity.stream_id);
  std::erase_if(names, [&](const std::string& name) {
    const bool is_member = contains_name(copy_set.in_sync(), name);
    const bool may_be_unmounted = !poll.has_answer(name) || !poll.has_data(name) ||
                                  (is_member && poll.precedes_committed_view(name, *stream.get_checkpoint()));
    const bool needs_consent =
        ((is_failed_over || is_child_irreplaceable(stream)) && is_member) || (was_served && may_be_unmounted);
    return !needs_consent || stream.is_declared_lost(name);
  });
  if (names.empty()) return {};
  TIDEMARK_PROBE("copy_waiting_for_consent");
  return make_error(ErrorCode::kUnavailable,
                    "the copies on appliances={} are empty, corrupt or old{}; mount or restore their disks, or give up "
                    "what they held with `tidemark copy declare-lost {} APPLIANCE` for each",
                    fmt::join(names, ","), is_failed_over ? ", and the group is failed over" : "",
                    stream.identity.group);
}

// No member is complete. `poll` has the members that have answered, and this copy.
Task<Result<std::optional<ViewProposal>>> propose_salvage(const RecordedStream& stream, pb::CopySet copy_set,
                                                          ReconciliationPoll poll, pb::StreamSummary own_log) {
  if (was_history_served(stream, copy_set)) {
    std::vector<std::string> names = list_holders(stream.appliance.mirror, stream.identity.stream_id);
    std::ranges::copy(stream.list_placement(), std::back_inserter(names));
    if (!copy_set.active_standby().empty() && stream.appliance.membership.is_alive(copy_set.active_standby()))
      names.push_back(copy_set.active_standby());
    CO_ASSIGN_OR_RETURN(const bool lacks_reconciled_member, co_await poll_copies(stream, copy_set.view(), names, poll));
    if (!lacks_reconciled_member) co_return std::nullopt;
  }
  if (!co_await may_give_up_child(stream)) CO_RETURN_IF_ERROR(check_loss_is_acceptable(stream, copy_set, poll));
  const std::string& own_name = stream.get_appliance_name();
  if (poll.find_most_recent_copy() != own_name) co_return std::nullopt;
  for (const std::string& name : poll.list_extending_suffixes(own_name, own_log, are_members_declared_lost(stream))) {
    if (stream.is_declared_lost(name)) continue;
    co_return make_error(ErrorCode::kUnavailable, "waiting for the backfill of appliance={}, which has later writes",
                         name);
  }
  if (!poll.has_data(own_name) && !poll.has_intact_prefix(own_name)) {
    co_return propose_new_history(stream, copy_set, "every copy is empty, corrupt or declared lost");
  }
  TIDEMARK_PROBE("copy_salvaged");
  copy_set.clear_witnesses();  // Their records are of the writes that are given up.
  ViewProposal proposal = make_proposal(stream, copy_set, {own_name}, "every more recent copy was lost");
  proposal.is_salvage = true;
  proposal.discards_damaged_tail = poll.has_intact_prefix(own_name);
  add_poll_evidence(poll, proposal);
  co_return proposal;
}

}  // namespace

bool was_history_served(const RecordedStream& stream, const pb::CopySet& copy_set) {
  return copy_set.in_sync_size() > 1 || stream.get_checkpoint().exists();
}

bool are_members_declared_lost(const RecordedStream& stream) {
  return std::ranges::all_of(stream.get_copy_set()->in_sync(),
                             std::bind_front(&RecordedStream::is_declared_lost, &stream));
}

ViewProposal propose_takeover(const RecordedStream& stream, const pb::CopySet& copy_set, Takeover takeover) {
  std::vector<std::string> members(copy_set.in_sync().begin(), copy_set.in_sync().end());
  if (takeover.cause != Takeover::Cause::kHandover) std::erase(members, copy_set.primary());
  if (!contains_name(members, stream.get_appliance_name())) {
    TIDEMARK_PROBE("copy_partial_member_took_over");
    members.push_back(stream.get_appliance_name());
  }
  return make_proposal(stream, copy_set, members, std::move(takeover.reason));
}

Task<Result<std::optional<ViewProposal>>> propose_creation(const RecordedStream& stream) {
  if (stream.is_child()) {
    if (!is_primary_of_parent(stream)) co_return std::nullopt;
    if (!co_await is_parent_served(stream)) co_return std::nullopt;
    if (is_copy_set_swept(stream.appliance.mirror, *stream.identity.child))
      co_return make_error(ErrorCode::kUnavailable, "waiting for an upgraded appliance that has the image's writes");
    co_return propose_new_history(stream, {}, "the stream is new");
  }
  for (const std::string& candidate : stream.list_placement()) {
    if (candidate == stream.get_appliance_name()) {
      co_return propose_new_history(stream, {}, "the stream is new");
    }
    if (stream.appliance.membership.get_unfit_duration(candidate) < kCreationDowntime) break;
  }
  co_return std::nullopt;
}

Task<ReplyResult<pb::GetCopyProgress>> poll_member(const RecordedStream& stream, std::string member, uint64_t view) {
  pb::GetCopyProgress request;
  request.set_stream_id(stream.identity.stream_id);
  request.set_sender(stream.get_appliance_name());
  request.set_view(view);
  co_return co_await stream.get_route(member, ChannelClass::kControl).call(request, kViewElectionPollTimeout);
}

Task<bool> has_reconciled_member(const RecordedStream& stream, pb::CopySet copy_set) {
  ReconciliationPoll poll(copy_set);
  poll.record_answer(stream.get_appliance_name(), {});
  const std::vector<std::string> members(copy_set.in_sync().begin(), copy_set.in_sync().end());
  co_return !(co_await poll_copies(stream, copy_set.view(), members, poll)).value_or(true);
}

Task<Result<std::optional<ViewProposal>>> propose_reconciliation(const RecordedStream& stream, pb::CopySet copy_set,
                                                                 pb::GetCopyProgress::Reply own_answer,
                                                                 pb::StreamSummary own_log) {
  const bool is_new_child = stream.is_child() && !was_history_served(stream, copy_set);
  if (is_new_child) {
    if (!co_await is_parent_served(stream)) co_return std::nullopt;
  }
  // A child stream takes no write before it counts as served, so its image need not wait for its first primary.
  // A restored etcd may lack that fact, but then this copy has a log.
  const bool has_log = from_proto(own_answer.progress().position()) != StreamPosition();
  if (is_primary_of_parent(stream) && !was_history_served(stream, copy_set) && !has_log)
    co_return propose_new_history(stream, std::move(copy_set), "its creation was interrupted");
  const std::string& own_name = stream.get_appliance_name();
  const std::vector<std::string> members(copy_set.in_sync().begin(), copy_set.in_sync().end());
  ReconciliationPoll poll(copy_set);
  poll.record_answer(own_name, own_answer);
  CO_ASSIGN_OR_RETURN(const bool lacks_reconciled_member, co_await poll_copies(stream, copy_set.view(), members, poll));
  if (!lacks_reconciled_member) co_return std::nullopt;
  if (poll.needs_witnesses()) CO_RETURN_IF_ERROR(co_await poll_witnesses(stream, copy_set, poll));
  const std::optional<std::string> member = poll.find_most_recent_complete_member(*stream.get_checkpoint());
  if (!member) co_return co_await propose_salvage(stream, std::move(copy_set), std::move(poll), std::move(own_log));
  if (*member != own_name) co_return std::nullopt;
  TIDEMARK_PROBE("copy_reconciled_after_restart");
  ViewProposal proposal =
      make_proposal(stream, copy_set, poll.list_answering_copies(), "it has the longest log after a restart");
  add_poll_evidence(poll, proposal);
  co_return proposal;
}

}  // namespace tidemark
