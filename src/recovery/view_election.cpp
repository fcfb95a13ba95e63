#include "recovery/view_election.h"

#include <ranges>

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

// The progress of the copies that have answered a poll, by appliance. That of another history is empty.
using ProgressMap = std::map<std::string, pb::CopyProgress>;

pb::CopyProgress validate_history(const pb::CopySet& copy_set, pb::CopyProgress progress) {
  return progress.history_id() == copy_set.history_id() ? std::move(progress) : pb::CopyProgress();
}

// What the copies that have answered a poll know.
struct Poll {
  void add_copy(const pb::CopySet& copy_set, const std::string& name, pb::CopyProgress progress,
                pb::CopyProgress witnessed) {
    copies[name] = validate_history(copy_set, std::move(progress));
    witnessed = validate_history(copy_set, std::move(witnessed));
    if (get_rank(witnessed) > get_rank(witnessed_progress)) witnessed_progress = std::move(witnessed);
  }

  ProgressMap copies;
  pb::CopyProgress witnessed_progress;  // The highest of their witnesses.
  uint64_t witnessed_overlay_version = 0;
};

// Whether a member with `progress` can hold everything that was committed.
bool is_complete(const CopyContext& context, const Poll& poll, const pb::CopyProgress& progress) {
  if (progress.view() == 0) return false;
  const auto checkpoint = context.get_checkpoint();
  if (checkpoint->history_id() == progress.history_id() && get_rank(progress) < get_rank(*checkpoint)) {
    TIDEMARK_PROBE("copy_behind_checkpoint");
    return false;
  }
  if (get_rank(progress) >= get_rank(poll.witnessed_progress)) return true;
  TIDEMARK_PROBE("copy_behind_witness");
  return false;
}

// Of copies with equal progress, the previous primary wins, and then the highest name.
const std::string& find_most_recent_copy(const pb::CopySet& copy_set, const ProgressMap& copies) {
  return std::ranges::max_element(copies, {},
                                  [&](const auto& entry) {
                                    const auto& [name, progress] = entry;
                                    return std::tuple(get_rank(progress), progress.history_id() != 0,
                                                      name == copy_set.primary(), name);
                                  })
      ->first;
}

// Adds the progress of those of `names` that `poll` lacks. Returns false if one of them is a reconciled member.
Task<Result<bool>> poll_copies(CopyContext& context, const pb::CopySet& copy_set, std::vector<std::string> names,
                               Poll& poll) {
  Status reachability;
  for (const std::string& name : names) {
    if (poll.copies.contains(name)) continue;
    const auto reply = co_await poll_member(context, name, copy_set.view());
    if (reply && reply->is_reconciled() && contains_name(copy_set.in_sync(), name)) co_return false;
    if (reply) {
      poll.add_copy(copy_set, name, reply->progress(), reply->witnessed_progress());
      poll.witnessed_overlay_version = std::max(poll.witnessed_overlay_version, reply->witnessed_overlay_version());
    } else if (context.is_declared_lost(name)) {
      TIDEMARK_PROBE("copy_declared_lost");
    } else {
      TIDEMARK_PROBE("copy_waiting_for_member");
      reachability = make_error(ErrorCode::kUnavailable,
                                "waiting to reconcile with the copy on appliance={}; start that appliance, or declare "
                                "it lost with `tidemark copy declare-lost {} {}`",
                                name, context.identity.group, name);
    }
  }
  CO_RETURN_IF_ERROR(reachability);
  co_return true;
}

// After a failover no other site has the data, so only the operator may give up on the disks' return.
Status check_loss_is_acceptable(const CopyContext& context, const pb::CopySet& copy_set) {
  const auto is_declared_lost = [&](const std::string& member) { return context.is_declared_lost(member); };
  if (context.get_group_spec()->serving_site() == pb::SERVING_SITE_SOURCE ||
      std::ranges::all_of(copy_set.in_sync(), is_declared_lost)) {
    return {};
  }
  return make_error(
      ErrorCode::kUnavailable,
      "the copies on appliances={} are empty, corrupt or old, and the group is failed over; restore their "
      "disks, or give up what they lack with `tidemark copy declare-lost {} APPLIANCE` for each",
      fmt::join(copy_set.in_sync(), ","), context.identity.group);
}

// No member is complete. `poll` has the members that have answered, and this copy.
Task<Result<std::optional<ViewProposal>>> propose_salvage(CopyContext& context, pb::CopySet copy_set, Poll poll) {
  if (was_history_served(context, copy_set)) {
    CO_ASSIGN_OR_RETURN(const bool is_vacant, co_await poll_copies(context, copy_set, context.list_placement(), poll));
    if (!is_vacant) co_return std::nullopt;
  }
  CO_RETURN_IF_ERROR(check_loss_is_acceptable(context, copy_set));
  const std::string& own_name = context.get_appliance_name();
  if (find_most_recent_copy(copy_set, poll.copies) != own_name) co_return std::nullopt;
  if (poll.copies.at(own_name).history_id() == 0) {
    co_return propose_new_history(context, copy_set, "every copy is empty, corrupt or declared lost");
  }
  TIDEMARK_PROBE("copy_salvaged");
  ViewProposal proposal = make_proposal(context, copy_set, {own_name}, "every more recent copy was lost");
  proposal.is_salvage = true;
  proposal.witnessed_overlay_version = poll.witnessed_overlay_version;
  co_return proposal;
}

}  // namespace

bool was_history_served(const CopyContext& context, const pb::CopySet& copy_set) {
  return copy_set.in_sync_size() > 1 || context.get_checkpoint().exists();
}

ViewProposal propose_takeover(const CopyContext& context, const pb::CopySet& copy_set, std::string reason) {
  std::vector<std::string> members(copy_set.in_sync().begin(), copy_set.in_sync().end());
  if (copy_set.primary() != context.get_appliance_name() &&
      !context.appliance.membership.is_alive(copy_set.primary())) {
    std::erase(members, copy_set.primary());
  }
  return make_proposal(context, copy_set, members, std::move(reason));
}

std::optional<ViewProposal> propose_creation(CopyContext& context) {
  for (const std::string& candidate : context.list_placement()) {
    if (candidate == context.get_appliance_name()) return propose_new_history(context, {}, "the stream is new");
    if (context.appliance.membership.get_downtime(candidate) < kCreationDowntime) break;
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

Task<bool> has_reconciled_member(CopyContext& context, pb::CopySet copy_set) {
  Poll poll{.copies = {{context.get_appliance_name(), {}}}};
  const std::vector<std::string> members(copy_set.in_sync().begin(), copy_set.in_sync().end());
  co_return !(co_await poll_copies(context, copy_set, members, poll)).value_or(true);
}

Task<Result<std::optional<ViewProposal>>> propose_reconciliation(CopyContext& context, pb::CopySet copy_set,
                                                                 pb::CopyProgress own_progress) {
  const std::string& own_name = context.get_appliance_name();
  const std::vector<std::string> members(copy_set.in_sync().begin(), copy_set.in_sync().end());
  Poll poll{.witnessed_overlay_version = context.witness.read_overlay_version()};
  poll.add_copy(copy_set, own_name, std::move(own_progress), context.witness.read_progress());
  CO_ASSIGN_OR_RETURN(const bool is_vacant, co_await poll_copies(context, copy_set, members, poll));
  if (!is_vacant) co_return std::nullopt;
  ProgressMap complete_members = poll.copies;
  std::erase_if(complete_members, [&](const auto& entry) {
    return !contains_name(members, entry.first) || !is_complete(context, poll, entry.second);
  });
  if (complete_members.empty()) co_return co_await propose_salvage(context, std::move(copy_set), std::move(poll));
  if (find_most_recent_copy(copy_set, complete_members) != own_name) co_return std::nullopt;
  TIDEMARK_PROBE("copy_reconciled_after_restart");
  const auto names = std::views::keys(poll.copies);
  ViewProposal proposal =
      make_proposal(context, copy_set, {names.begin(), names.end()}, "it has the longest log after a restart");
  proposal.witnessed_overlay_version = poll.witnessed_overlay_version;
  co_return proposal;
}

}  // namespace tidemark
