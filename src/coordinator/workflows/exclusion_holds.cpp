#include "coordinator/workflows/exclusion_holds.h"

#include <algorithm>

#include "coordinator/stream_calls.h"
#include "coordinator/workflows/holds.h"
#include "coordinator/workflows/journal_tails.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

using Exclusion = pb::CoordinatorState::Exclusion;

constexpr Duration kFenceTimeout = 1s;

// Returns the GSN that ends the generations before the exclusion.
Gsn get_last_gsn(const Exclusion& exclusion) { return {get_generation_base(exclusion.generation()), 0}; }

// Whether the stream's summary may lack batches from before the exclusion. A joining stream is in no point.
bool needs_fence(GroupContext& group, const Exclusion& exclusion, StreamId stream_id) {
  const auto spec = group.store.get_spec();
  const pb::StreamSpec* stream = find_stream(*spec, stream_id);
  if (stream == nullptr || stream->is_joining()) return false;
  const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
  return summary == nullptr || summary->position().epoch() < get_generation_base(exclusion.generation());
}

// Indefinitely holds the newest points that have any excluded stream. Returns the bookmarks' names.
std::vector<std::string> hold_excluded_points(GroupContext& group, GroupDraft& draft, const Exclusion& exclusion) {
  const std::vector<StreamId> stream_ids(exclusion.stream_ids().begin(), exclusion.stream_ids().end());
  const HostSet hosts = list_stream_hosts(*draft.spec, stream_ids);
  const auto is_excluded = [&](StreamId stream_id) { return std::ranges::count(stream_ids, stream_id) > 0; };
  std::vector<std::string> names;
  for (Hold& hold : plan_newest_holds(group, pb::HOLD_CAUSE_EXCLUSION, hosts, get_last_gsn(exclusion))) {
    const std::vector<StreamId> held_ids =
        group.copies.get_points().list_streams_at(hold.point.gsn, hold.excluded_hosts);
    if (std::ranges::none_of(held_ids, is_excluded)) continue;
    hold.is_indefinite = true;
    names.push_back(hold_point(group, draft, hold));
  }
  return names;
}

// Removes the streams that are fenced now from `unfenced_stream_ids`, and returns as hold_journal_tails for them.
std::optional<std::string> hold_fenced_tails(GroupContext& group, GroupDraft& draft, Exclusion& exclusion) {
  TailHold hold{.cause = "exclusion",
                .image_stream_ids = {exclusion.stream_ids().begin(), exclusion.stream_ids().end()},
                .last_gsn = get_last_gsn(exclusion)};
  erase_elements(*exclusion.mutable_unfenced_stream_ids(), [&](StreamId stream_id) {
    if (needs_fence(group, exclusion, stream_id)) return false;
    hold.kept_gsns[stream_id] = find_newest_host_gsn(group, stream_id, hold.last_gsn);
    return true;
  });
  return hold_journal_tails(group, draft, hold);
}

}  // namespace

void hold_excluded_streams(GroupContext& group, GroupDraft& draft) {
  Exclusion& exclusion = *draft.state.edit_value().mutable_exclusions()->rbegin();
  pb::FailoverIntent& intent = *draft.state.edit_value().mutable_failover();
  for (std::string& name : hold_excluded_points(group, draft, exclusion))
    add_unique_element(*intent.mutable_exclusion_bookmarks(), std::move(name));
  if (!group.copies.get_points().list_unknown_streams().empty()) exclusion.set_is_hold_deferred(true);
  *exclusion.mutable_unfenced_stream_ids() = exclusion.stream_ids();
  if (const auto salvage_id = hold_fenced_tails(group, draft, exclusion)) intent.add_salvage_ids(*salvage_id);
}

bool has_deferred_holds(const Exclusion& exclusion) {
  return exclusion.is_hold_deferred() || !exclusion.unfenced_stream_ids().empty();
}

Task<Status> fence_excluded_streams(GroupContext& group) {
  std::map<StreamId, uint64_t> epochs;
  const auto state = group.store.get_state();
  for (const Exclusion& exclusion : state->exclusions()) {
    for (const StreamId stream_id : exclusion.unfenced_stream_ids()) {
      if (needs_fence(group, exclusion, stream_id) && group.copies.is_served(stream_id))
        epochs[stream_id] = get_generation_base(exclusion.generation());
    }
  }
  if (epochs.empty()) co_return Status{};
  std::vector<pb::OpenEpoch> requests;
  for (const auto& [stream_id, epoch] : epochs) {
    pb::OpenEpoch& request = requests.emplace_back();
    request.set_stream_id(stream_id);
    request.set_epoch(epoch);
  }
  CO_RETURN_IF_ERROR(co_await call_primaries(group.appliance, std::move(requests), kFenceTimeout));
  co_return Status{};
}

bool hold_deferred_exclusion(GroupContext& group, GroupDraft& draft) {
  const auto is_due = [&](const Exclusion& exclusion) {
    return exclusion.is_hold_deferred() ||
           std::ranges::any_of(exclusion.unfenced_stream_ids(),
                               [&](StreamId stream_id) { return !needs_fence(group, exclusion, stream_id); });
  };
  if (std::ranges::none_of(draft.state->exclusions(), is_due)) return false;
  Exclusion& exclusion = *std::ranges::find_if(*draft.state.edit_value().mutable_exclusions(), is_due);
  exclusion.clear_is_hold_deferred();
  hold_excluded_points(group, draft, exclusion);
  hold_fenced_tails(group, draft, exclusion);
  return true;
}

}  // namespace tidemark::coordinator
