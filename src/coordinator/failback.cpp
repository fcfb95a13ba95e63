#include "coordinator/failback.h"

#include "coordinator/command_record.h"
#include "coordinator/exports.h"
#include "coordinator/fencing.h"
#include "coordinator/point_resolver.h"
#include "coordinator/restore_steps.h"

namespace tidemark::coordinator {
namespace {

// The source site may just have been started.
constexpr Duration kAbsenceTimeout = 30s;
// The copy rounds end when one leaves less than this to the cutover, or after kMaximumCopyRounds.
constexpr uint64_t kCutoverBytes = 64 * kMebibyte;
constexpr int kMaximumCopyRounds = 8;
// An appliance needs a moment to notice that a client has disconnected.
constexpr int kClientCheckCount = 10;
constexpr Duration kClientCheckInterval = 200ms;

// Returns the newest point of the served volumes.
Result<Point> get_served_point(GroupContext& group) {
  const std::optional<Point> latest = group.copies.get_points().find_latest_point();
  if (latest && get_generation(latest->gsn.term) == group.store.get_spec()->generation()) return *latest;
  return make_error(ErrorCode::kUnavailable, "group={} offers no point of its failed-over volumes yet",
                    group.get_name());
}

uint64_t sum_written_bytes(GroupContext& group) {
  uint64_t written_bytes = 0;
  for (const StreamId stream_id : list_served_streams(*group.store.get_spec())) {
    const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
    if (summary != nullptr) written_bytes += summary->written_bytes_total();
  }
  return written_bytes;
}

Task<Status> run_copy_rounds(GroupContext& group) {
  // A host relies on the previous round's pin until it has finished the current round.
  CO_RETURN_IF_ERROR(co_await wait_for_restore_round(group));
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  for (int round_index = 0; round_index < kMaximumCopyRounds; ++round_index) {
    const uint64_t initial_written_bytes = sum_written_bytes(group);
    CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
      ASSIGN_OR_RETURN(const Point point, get_served_point(group));
      start_restore_round(draft, pb::Restore::PHASE_COPY, make_pin(kRestorePin, point));
      return {};
    }));
    CO_RETURN_IF_ERROR(co_await wait_for_restore_round(group));
    if (sum_written_bytes(group) < initial_written_bytes + kCutoverBytes) break;
    TIDEMARK_PROBE("coordinator_failback_round_repeated");
  }
  co_return Status{};
}

Task<Result<uint32_t>> count_remaining_clients(GroupContext& group) {
  for (int check_count = 1;; ++check_count) {
    CO_ASSIGN_OR_RETURN(const uint32_t client_count,
                        co_await group.copies.refresh_summaries(list_served_streams(*group.store.get_spec())));
    if (client_count == 0 || check_count == kClientCheckCount) co_return client_count;
    co_await sleep_for(group.runtime, kClientCheckInterval);
  }
}

Task<Status> stop_serving(GroupContext& group) {
  CO_ASSIGN_OR_RETURN(const uint32_t client_count, co_await count_remaining_clients(group));
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    if (client_count > 0) {
      draft.state.edit_value().mutable_restore()->set_is_suspended(true);
    } else {
      draft.spec.edit_value().set_generation(draft.spec->generation() + 1);
      draft.spec.edit_value().set_serving_site(pb::SERVING_SITE_NONE);
    }
    return {};
  }));
  if (client_count == 0) co_return Status{};
  TIDEMARK_PROBE("coordinator_cutover_refused");
  co_return make_error(
      ErrorCode::kFailedPrecondition,
      "the cutover of group={} is refused: client_count={} clients are connected to its volumes at the "
      "recovery site; the data so far is copied, so disconnect them and run `failback` again",
      group.get_name(), client_count);
}

Task<Status> start_last_round(GroupContext& group) {
  const std::vector<StreamId> stream_ids = list_served_streams(*group.store.get_spec());
  CO_RETURN_IF_ERROR(co_await fence_streams(group, stream_ids));
  co_return co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    Pin pin = *find_pin(*draft.retention, kRestorePin);
    for (const StreamId stream_id : stream_ids) {
      const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
      if (summary != nullptr) (*pin.mutable_cut()->mutable_overrides())[stream_id] = summary->highest_gsn();
    }
    start_restore_round(draft, pb::Restore::PHASE_OVERWRITE, std::move(pin));
    return {};
  });
}

void serve_at_source(GroupDraft& draft) {
  pb::GroupSpec& spec = draft.spec.edit_value();
  spec.set_serving_site(pb::SERVING_SITE_SOURCE);
  for (pb::StreamSpec& stream : *spec.mutable_streams()) stream.set_is_excluded(false);
}

}  // namespace

Task<Status> begin_failback(GroupContext& group, AdminRequest request) {
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  const uint64_t restore_id = group.runtime.generate_random();
  co_return co_await group.store.commit_command(request, [&](GroupDraft& draft) -> Status {
    if (draft.spec->serving_site() == pb::SERVING_SITE_SOURCE) {
      return make_error(ErrorCode::kFailedPrecondition, "group={} is not failed over, so there is nothing to fail back",
                        group.get_name());
    }
    record_command(draft, request.get_operation_id());
    if (draft.spec->has_restore()) {
      draft.state.edit_value().mutable_restore()->set_is_suspended(false);
      return {};
    }
    if (draft.spec->serving_site() == pb::SERVING_SITE_NONE) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the failover of group={} has not finished; wait for it or repeat it before the failback",
                        group.get_name());
    }
    ASSIGN_OR_RETURN(const Point point, get_served_point(group));
    add_restore(draft, restore_id, pb::Restore::KIND_FAILBACK, point, list_served_streams(*draft.spec));
    return {};
  });
}

Task<Result<Json>> resume_failback(GroupContext& group) {
  const auto get_phase = [&] { return group.store.get_spec()->restore().phase(); };
  if (get_phase() == pb::Restore::PHASE_PREPARE) CO_RETURN_IF_ERROR(co_await confirm_restore(group, kAbsenceTimeout));
  if (group.store.get_spec()->serving_site() == pb::SERVING_SITE_RECOVERY) {
    CO_RETURN_IF_ERROR(co_await run_copy_rounds(group));
    CO_RETURN_IF_ERROR(co_await stop_serving(group));
  }
  if (get_phase() == pb::Restore::PHASE_COPY) CO_RETURN_IF_ERROR(co_await start_last_round(group));
  CO_RETURN_IF_ERROR(co_await wait_for_restore_round(group));
  CO_ASSIGN_OR_RETURN(Json result, co_await finish_restore(group, Json::object(), serve_at_source));
  group.record_event("failed_back",
                     fmt::format("the source site serves generation={}", group.store.get_spec()->generation()));
  co_return result;
}

}  // namespace tidemark::coordinator
