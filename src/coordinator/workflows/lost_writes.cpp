#include "coordinator/workflows/lost_writes.h"

#include "base/log.h"
#include "control/copy_restarts.h"

namespace tidemark::coordinator {

std::vector<StreamId> list_unrecorded_write_losses(ReplicatedGroup& group) {
  std::vector<StreamId> stream_ids;
  for (const auto& [stream_id, gsn] : group.source.lost_write_gsns) {
    const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
    if (summary != nullptr && from_proto(summary->state_write_gsn()) < from_proto(gsn) &&
        from_proto(get_adoption(*group.store.get_retention(), stream_id).highest_lost_gsn()) < from_proto(gsn))
      stream_ids.push_back(stream_id);
  }
  std::ranges::sort(stream_ids);
  return stream_ids;
}

Task<Status> record_lost_writes(ReplicatedGroup& group) {
  const std::vector<StreamId> stream_ids = list_unrecorded_write_losses(group);
  if (stream_ids.empty()) co_return Status();
  const auto lost_write_gsns = group.source.lost_write_gsns;
  // An earlier coordinator may have reported a newer summary than this one has.
  CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(stream_ids));
  std::vector<StreamId> lost_ids;
  std::ranges::set_intersection(stream_ids, list_unrecorded_write_losses(group), std::back_inserter(lost_ids));
  if (lost_ids.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    for (const StreamId stream_id : lost_ids) {
      pb::Gsn& gsn = *(*draft.retention.edit_value().mutable_adoptions())[stream_id].mutable_highest_lost_gsn();
      gsn = to_proto(std::max(from_proto(gsn), from_proto(lost_write_gsns.at(stream_id))));
    }
    return {};
  }));
  spdlog::warn("lost_writes_recorded group={} stream_count={}", group.get_name(), lost_ids.size());
  co_return Status();
}

}  // namespace tidemark::coordinator
