#include "coordinator/workflows/fencing.h"

#include <algorithm>

#include "coordinator/points/final_cut.h"
#include "coordinator/stream_calls.h"

namespace tidemark::coordinator {
namespace {

// The recovery site acknowledges a write only after its commit, so the fenced heads hold every acknowledged write.
void record_served_heads(GroupDraft& draft, const OfferedPoints& points, std::vector<StreamId> stream_ids) {
  if (draft.state->tail_rule() != pb::CoordinatorState::TAIL_RULE_HEADS) return;
  // A stream on which an interrupted failover has begun its generation already has its entry.
  std::erase_if(stream_ids, [&](StreamId stream_id) {
    const pb::StreamSummary* summary = points.find_summary(stream_id);
    return summary == nullptr || get_generation(summary->highest_gsn().term()) != draft.state->served_generation();
  });
  const Point trim_point{from_proto(draft.retention->trim_point()), {}};
  advance_minimum_gsn(draft.retention.edit_value(), points, points.find_latest_point().value_or(trim_point),
                      stream_ids);
}

}  // namespace

Task<Status> fence_streams(JournaledGroup& group, std::vector<StreamId> stream_ids) {
  const uint64_t epoch = get_generation_base(group.store.get_spec()->generation());
  pb::OpenEpoch request;
  request.set_epoch(epoch);
  CO_RETURN_IF_ERROR(co_await call_primaries(group.appliance, address_to_streams(request, stream_ids), kStepTimeout));
  const auto is_fenced = [&](StreamId stream_id) {
    const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
    return summary != nullptr && summary->position().epoch() >= epoch;
  };
  if (!co_await wait_until(group.runtime, group.changed, kStepTimeout,
                           [&] { return std::ranges::all_of(stream_ids, is_fenced); })) {
    co_return make_error(ErrorCode::kUnavailable, "some copies have not reported epoch={}", epoch);
  }
  co_return co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    record_served_heads(draft, group.copies.get_points(), stream_ids);
    return {};
  });
}

}  // namespace tidemark::coordinator
