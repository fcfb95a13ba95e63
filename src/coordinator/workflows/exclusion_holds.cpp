#include "coordinator/workflows/exclusion_holds.h"

#include <algorithm>

#include "coordinator/points/history_withdrawal.h"
#include "coordinator/stream_calls.h"
#include "coordinator/workflows/holds.h"
#include "coordinator/workflows/journal_tails.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

using Exclusion = pb::CoordinatorState::Exclusion;

constexpr Duration kFenceTimeout = 1s;

// Whether the stream's summary may lack batches from before the exclusion. A joining stream is in no point.
bool needs_fence(JournaledGroup& group, const Exclusion& exclusion, StreamId stream_id) {
  const auto spec = group.store.get_spec();
  const pb::StreamSpec* stream = find_stream(*spec, stream_id);
  if (stream == nullptr || stream->is_joining()) return false;
  const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
  return summary == nullptr || summary->position().epoch() < get_generation_base(exclusion.generation());
}

// Indefinitely holds the newest cuts that have any excluded stream. Returns the bookmarks' names.
std::vector<std::string> hold_excluded_cuts(JournaledGroup& group, GroupDraft& draft, const Exclusion& exclusion,
                                            const std::optional<ImageCut>& final_cut) {
  const std::vector<StreamId> stream_ids(exclusion.stream_ids().begin(), exclusion.stream_ids().end());
  std::vector<Hold> holds = plan_newest_holds(group.get_snapshot(), pb::HOLD_CAUSE_EXCLUSION, stream_ids,
                                              get_generation_boundary(exclusion.generation()));
  std::erase_if(holds, [&](const Hold& hold) {
    return std::ranges::all_of(stream_ids, [&](StreamId stream_id) {
      return hold.cut.find_stream_gsn(stream_id) <= (final_cut ? final_cut->find_stream_gsn(stream_id) : std::nullopt);
    });
  });
  if (final_cut) holds.push_back({pb::HOLD_CAUSE_EXCLUSION, *final_cut});
  std::vector<std::string> names;
  for (Hold& hold : holds) {
    hold.is_indefinite = true;
    names.push_back(hold_point(group, draft, hold));
  }
  return names;
}

// Returns the stream's highest GSN up to `last_gsn` that a held bookmark has, or zero.
Gsn find_newest_held_gsn(const GroupSnapshot& group, const pb::StreamSpec& stream, Gsn last_gsn) {
  Gsn newest_gsn;
  for (const Pin& pin : group.retention.pins()) {
    const Gsn gsn = get_stream_gsn(pin.cut(), stream.id());
    if (pin.owner() == pb::PIN_OWNER_BOOKMARK && newest_gsn < gsn && gsn <= last_gsn &&
        is_stream_pinned(pin, stream, group.points))
      newest_gsn = gsn;
  }
  return newest_gsn;
}

// Removes the streams that are fenced now from `unfenced_stream_ids`, and returns as hold_journal_tails for them.
std::optional<std::string> hold_fenced_tails(JournaledGroup& group, GroupDraft& draft, Exclusion& exclusion) {
  TailHold hold{.cause = "exclusion",
                .image_stream_ids = {exclusion.stream_ids().begin(), exclusion.stream_ids().end()},
                .last_gsn = get_generation_boundary(exclusion.generation())};
  std::map<std::string, Point> host_points = group.copies.get_points().list_latest_host_points(hold.last_gsn);
  erase_elements(*exclusion.mutable_unfenced_stream_ids(), [&](StreamId stream_id) {
    if (needs_fence(group, exclusion, stream_id)) return false;
    if (const pb::StreamSpec* stream = find_stream(*draft.spec, stream_id)) {
      hold.kept_gsns[stream_id] = find_newest_held_gsn(group.get_snapshot(draft), *stream, hold.last_gsn);
      hold.offered_gsns[stream_id] = host_points[stream->host()].gsn;
    }
    return true;
  });
  return hold_journal_tails(group, draft, hold);
}

}  // namespace

void hold_excluded_streams(JournaledGroup& group, GroupDraft& draft, const std::optional<ImageCut>& final_cut) {
  Exclusion& exclusion = *draft.state.edit_value().mutable_exclusions()->rbegin();
  pb::FailoverIntent& intent = *draft.state.edit_value().mutable_failover();
  for (std::string& name : hold_excluded_cuts(group, draft, exclusion, final_cut))
    add_unique_element(*intent.mutable_exclusion_bookmarks(), std::move(name));
  if (!group.copies.get_points().list_unknown_streams().empty()) exclusion.set_is_hold_deferred(true);
  *exclusion.mutable_unfenced_stream_ids() = exclusion.stream_ids();
  if (const auto salvage_id = hold_fenced_tails(group, draft, exclusion)) intent.add_salvage_ids(*salvage_id);
}

bool has_deferred_holds(const Exclusion& exclusion) {
  return exclusion.is_hold_deferred() || !exclusion.unfenced_stream_ids().empty();
}

Task<Status> fence_excluded_streams(JournaledGroup& group) {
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

bool hold_deferred_exclusion(JournaledGroup& group, GroupDraft& draft) {
  const auto is_due = [&](const Exclusion& exclusion) {
    return exclusion.is_hold_deferred() ||
           std::ranges::any_of(exclusion.unfenced_stream_ids(),
                               [&](StreamId stream_id) { return !needs_fence(group, exclusion, stream_id); });
  };
  if (std::ranges::none_of(draft.state->exclusions(), is_due)) return false;
  Exclusion& exclusion = *std::ranges::find_if(*draft.state.edit_value().mutable_exclusions(), is_due);
  exclusion.clear_is_hold_deferred();
  hold_excluded_cuts(group, draft, exclusion, std::nullopt);
  hold_fenced_tails(group, draft, exclusion);
  return true;
}

}  // namespace tidemark::coordinator
