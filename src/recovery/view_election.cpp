#include "recovery/view_election.h"

namespace tidemark {
namespace {

constexpr Duration kPollTimeout = 1s;
// How long the preferred primary must be down before another appliance creates the stream.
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

// Returns `progress` if it can hold everything that was committed, and otherwise the lowest rank.
pb::CopyProgress validate_progress(const CopyContext& context, const pb::CopySet& copy_set, pb::CopyProgress progress) {
  const auto checkpoint = context.get_checkpoint();
  if (progress.history_id() != copy_set.history_id() || progress.view() == 0) return {};
  if (checkpoint->history_id() == copy_set.history_id() && get_rank(progress) < get_rank(*checkpoint)) {
    TIDEMARK_PROBE("copy_behind_checkpoint");
    return {};
  }
  return progress;
}

// After a failover no other site has the data, so only the operator may give up on the disks' return.
Status check_history_is_replaceable(const CopyContext& context, const pb::CopySet& copy_set) {
  const auto is_declared_lost = [&](const std::string& member) { return context.is_declared_lost(member); };
  if (context.get_group_spec()->serving_site() == pb::SERVING_SITE_SOURCE ||
      std::ranges::all_of(copy_set.in_sync(), is_declared_lost)) {
    return {};
  }
  return make_error(
      ErrorCode::kUnavailable,
      "the copies on appliances={} are empty, corrupt or old, and the group is failed over; restore their "
      "disks, or discard the data with `tidemark copy declare-lost {} APPLIANCE` for each",
      fmt::join(copy_set.in_sync(), ","), context.identity.group);
}

}  // namespace

ViewProposal propose_takeover(const CopyContext& context, const pb::CopySet& copy_set, std::string reason) {
  std::vector<std::string> members(copy_set.in_sync().begin(), copy_set.in_sync().end());
  if (copy_set.primary() != context.get_appliance_name() &&
      !context.appliance.membership.is_alive(copy_set.primary())) {
    std::erase(members, copy_set.primary());
  }
  return make_proposal(context, copy_set, members, std::move(reason));
}

std::optional<ViewProposal> propose_creation(CopyContext& context, const Versioned<pb::CopySet>& copy_set) {
  const Membership& membership = context.appliance.membership;
  for (const std::string& member : copy_set->in_sync()) {
    if (!context.is_declared_lost(member) || membership.is_alive(member)) return std::nullopt;
  }
  for (const std::string& candidate : context.list_placement()) {
    if (candidate == context.get_appliance_name()) {
      return propose_new_history(context, *copy_set,
                                 copy_set.exists() ? "every in-sync copy was declared lost" : "the stream is new");
    }
    if (membership.get_downtime(candidate) < kCreationDowntime) break;
  }
  return std::nullopt;
}

Task<ReplyResult<pb::GetCopyProgress>> poll_member(CopyContext& context, std::string member, uint64_t view) {
  pb::GetCopyProgress request;
  request.set_stream_id(context.identity.stream_id);
  request.set_sender(context.get_appliance_name());
  request.set_view(view);
  co_return co_await context.get_route(member, ChannelClass::kControl).call(request, kPollTimeout);
}

Task<Result<std::optional<ViewProposal>>> propose_reconciliation(CopyContext& context, pb::CopySet copy_set,
                                                                 pb::CopyProgress own_progress) {
  const std::string& own_name = context.get_appliance_name();
  // Of copies with equal progress, the previous primary wins, and then the highest name.
  const auto get_claim = [&](const std::string& member, const pb::CopyProgress& progress) {
    return std::tuple(get_rank(validate_progress(context, copy_set, progress)), member == copy_set.primary(), member);
  };
  std::vector<std::string> members{own_name};
  bool is_winner = true;
  Status reachability;
  for (const std::string& member : copy_set.in_sync()) {
    if (member == own_name) continue;
    const auto reply = co_await poll_member(context, member, copy_set.view());
    if (reply && reply->is_reconciled()) co_return std::nullopt;
    if (reply) {
      members.push_back(member);
      is_winner = is_winner && get_claim(own_name, own_progress) > get_claim(member, reply->progress());
    } else if (context.is_declared_lost(member)) {
      TIDEMARK_PROBE("copy_declared_lost");
    } else {
      TIDEMARK_PROBE("copy_waiting_for_member");
      reachability = make_error(ErrorCode::kUnavailable,
                                "waiting to reconcile with the copy on appliance={}; start that appliance, or declare "
                                "it lost with `tidemark copy declare-lost {} {}`",
                                member, context.identity.group, member);
    }
  }
  CO_RETURN_IF_ERROR(reachability);
  if (!is_winner) co_return std::nullopt;
  if (validate_progress(context, copy_set, own_progress).history_id() == 0) {
    CO_RETURN_IF_ERROR(check_history_is_replaceable(context, copy_set));
    co_return propose_new_history(context, copy_set,
                                  "every in-sync copy is empty, corrupt or older than its checkpoint");
  }
  TIDEMARK_PROBE("copy_reconciled_after_restart");
  std::ranges::sort(members);
  co_return make_proposal(context, copy_set, members, "it has the longest log after a restart");
}

}  // namespace tidemark
