#include "source/coverage_proxy.h"

#include "base/log.h"
#include "base/run_all.h"
#include "control/peers/primary_call.h"
#include "protocol/group_spec.h"
#include "protocol/history_loss.h"
#include "protocol/stream.pb.h"
#include "source/ordering_repair.h"

namespace tidemark {
namespace {

// A call is repeated through a long outage of the link.
constexpr Duration kCallTimeout = 24h * 30;
constexpr Duration kRestartDelay = 500ms;
constexpr Duration kRecordingRestartDelay = 100ms;
constexpr Duration kPositionCheckInterval = 3s;

Task<Result<pb::StreamSummary>> fetch_summary(ApplianceContext& context, StreamId stream_id) {
  pb::OpenEpoch request;  // Epoch 0 only reads the summary.
  request.set_stream_id(stream_id);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await call_primary(context, request, kCallTimeout));
  co_return reply.summary();
}

// Whether every epoch after `epoch` is only the fence of a failover that has excluded the stream.
bool has_only_fences_after(const pb::StreamSummary& summary, uint64_t epoch) {
  const auto is_allowed = [epoch](const pb::StreamPosition& end) {
    return end.epoch() <= epoch ||
           (end.epoch() == get_generation_base(get_generation(end.epoch())) && end.sequence() == 0);
  };
  return is_allowed(summary.position()) && std::ranges::all_of(summary.previous_epochs(), is_allowed) &&
         (summary.previous_epochs().empty() || summary.previous_epochs(0).epoch() <= epoch);
}

// A stream whose disks went back in time would wait for the lost batches forever.
Task<Status> append_to_stream(ApplianceContext& context, BatchHeader header) {
  pb::AppendBatch request;
  request.set_stream_id(header.stream_id);
  while (true) {
    const auto reply = co_await call_primary(context, request, kPositionCheckInterval, BatchBuilder().encode(header));
    if (reply) co_return Status();
    if (!is_retryable(reply.error())) co_return std::unexpected(reply.error());
    CO_ASSIGN_OR_RETURN(const pb::StreamSummary summary, co_await fetch_summary(context, header.stream_id));
    if (from_proto(summary.position()) < StreamPosition{header.epoch, header.sequence - 1}) {
      co_return make_error(ErrorCode::kFailedPrecondition, "stream={:x} has lost committed batches", header.stream_id);
    }
  }
}

// No point needs a joining stream, so the others must not wait for its copies.
std::vector<StreamId> list_required_stream_ids(const pb::GroupSpec& spec, const std::string& host) {
  std::vector<StreamId> stream_ids;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (stream.host() == host && is_active(stream) && !stream.is_joining()) stream_ids.push_back(stream.id());
  }
  return stream_ids;
}

Gsn get_offered_gsn(const SourceGroupState& state) {
  return state.recovery_report ? from_proto(state.recovery_report->latest_point().gsn()) : Gsn();
}

// The streams of a detached host once had this GSN.
Gsn get_committed_gsn(const SourceGroupState& state, const std::string& host) {
  const auto covered = state.covered_gsns.find(host);
  return std::max(get_offered_gsn(state), covered == state.covered_gsns.end() ? Gsn() : covered->second);
}

bool is_drained(const pb::AttachmentRecord& attachment, StreamId stream_id) {
  return std::ranges::count(attachment.undrained_stream_ids(), stream_id) == 0;
}

}  // namespace

// A failover or a site recovery ends the history of a term base.
bool is_coverage_needed(const SourceGroupState& state, const pb::DetachedCoverage& coverage) {
  const auto& ranges = coverage.ranges();
  return !ranges.empty() && ranges.begin()->last().gsn().term() > state.get_term_base() &&
         from_proto(ranges.rbegin()->last().gsn()) > get_offered_gsn(state);
}

void transfer_unsent_ranges(const SourceGroupState& state, const std::string& host, pb::AttachmentRecord& attachment) {
  const auto previous = state.get_attachment(host);
  if (!previous->is_detached()) {
    if (is_coverage_needed(state, previous->detached_coverage()))
      *attachment.mutable_detached_coverage() = previous->detached_coverage();
    return;
  }
  pb::DetachedCoverage coverage;
  for (const pb::CoverageRange& range : previous->unsent_ranges()) {
    if (range.last().gsn().term() > state.get_term_base()) *coverage.add_ranges() = range;
  }
  if (!CoverageProxy::is_needed(state, host) || !is_coverage_needed(state, coverage)) return;
  for (const StreamId stream_id : list_required_stream_ids(*state.get_spec(), host)) {
    if (is_drained(*previous, stream_id)) coverage.add_stream_ids(stream_id);
  }
  *coverage.mutable_committed_gsn() =
      to_proto(std::max(get_committed_gsn(state, host), from_proto(previous->highest_gsn())));
  coverage.set_epoch(attachment.epoch());
  attachment.set_epoch(attachment.epoch() + 1);
  *attachment.mutable_detached_coverage() = std::move(coverage);
}

CoverageProxy::CoverageProxy(SourceGroupState& state, std::string host) : state_(state), host_(std::move(host)) {
  tasks_.spawn(run_detachments());
}

bool CoverageProxy::is_needed(const SourceGroupState& state, const std::string& host) {
  const auto spec = state.get_spec();
  const uint32_t generation = get_generation(state.get_attachment(host)->epoch());
  const auto has_missed_failback = [&](const pb::StreamSpec& stream) {
    return stream.host() == host && stream.restore_generation() > generation;
  };
  return state.is_detached(host) && state.is_source_serving() && generation <= spec->generation() &&
         std::ranges::none_of(spec->streams(), has_missed_failback) &&
         spec->restore().phase() == pb::Restore::PHASE_PREPARE;
}

Task<> CoverageProxy::run_detachments() {
  while (true) {
    if (is_needed(state_, host_)) {
      DetachedRanges ranges(state_, host_);
      const Status status = co_await wait_for_first(ranges.record_ranges(), run_epochs(ranges));
      spdlog::debug("proxy_recording_ended host={} error={:?}", host_, status.error().message);
    }
    co_await sleep_for(state_.context.runtime, kRecordingRestartDelay);
  }
}

// Never returns.
Task<Status> CoverageProxy::run_epochs(DetachedRanges& ranges) {
  while (true) {
    const Status status = co_await run_epoch(ranges);
    spdlog::debug("proxy_epoch_ended host={} error={:?}", host_, status.error().message);
    co_await sleep_for(state_.context.runtime, kRestartDelay);
  }
}

// Ends only with an error.
Task<Status> CoverageProxy::run_epoch(DetachedRanges& ranges) {
  required_stream_ids_ = list_required_stream_ids(*state_.get_spec(), host_);
  CO_RETURN_IF_ERROR(co_await check_detachment(ranges.get_attachment().epoch(), ranges.get_attachment().attach_id()));
  CO_RETURN_IF_ERROR(co_await ranges.advance_epoch());
  const pb::AttachmentRecord attachment = ranges.get_attachment();
  CO_RETURN_IF_ERROR(co_await open_streams(attachment));
  // The flag must follow every GSN that the lost history had.
  if (has_history_loss_) ranges.discard_ranges();

  const auto is_new = [this](StreamId stream_id) { return std::ranges::count(required_stream_ids_, stream_id) == 0; };
  while (true) {
    const pb::CoverageRange range = co_await ranges.wait_for_unsent_range();
    if (std::ranges::any_of(list_required_stream_ids(*state_.get_spec(), host_), is_new))
      co_return make_error(ErrorCode::kStaleEpoch, "a stream was admitted after the detachment");
    const BatchHeader header{.gap_reason = pb::GAP_REASON_HOST_STOPPED,
                             .sync_revision = ranges.get_sync_revision(),
                             .epoch = attachment.epoch()};
    if (const Status status = co_await append_watermark(header, range); !status) {
      ranges.discard_ranges();
      co_return status;
    }
    const Gsn last_gsn = from_proto(range.last().gsn());
    ranges.note_sent_gsn(last_gsn);
    has_history_loss_ = false;
    if (streams_.size() == required_stream_ids_.size()) state_.covered_gsns[host_] = last_gsn;
    TIDEMARK_PROBE("proxy_watermark_committed");
  }
}

// Every epoch is committed in etcd before it is opened. If a stream has a later one, etcd was restored from a backup.
Task<Status> CoverageProxy::check_detachment(uint64_t epoch, uint64_t attach_id) {
  for (const StreamId stream_id : required_stream_ids_) {
    CO_ASSIGN_OR_RETURN(const pb::StreamSummary summary, co_await fetch_summary(state_.context, stream_id));
    const StreamPosition position = from_proto(summary.position());
    if (position.epoch <= epoch || has_only_fences_after(summary, epoch)) continue;
    if (get_generation(position.epoch) == get_generation(epoch)) {
      const auto lock = co_await state_.ordering_mutex.acquire();
      const auto attachment = state_.get_attachment(host_);
      if (attachment->epoch() != epoch || attachment->attach_id() != attach_id)
        co_return make_error(ErrorCode::kConflict, "the attachment of host={} has changed", host_);
      const auto stored = state_.get_ordering();
      pb::OrderingRecord ordering = *stored;
      revoke_detachments(ordering);
      // The commit ends this proxy.
      CO_RETURN_IF_ERROR(co_await state_.commit(
          {{attachment.get_condition(), stored.get_condition()}, {make_put(stored.key, ordering)}}));
    }
    co_return make_error(ErrorCode::kStaleEpoch, "stream={:x} has epoch={}", stream_id, position.epoch);
  }
  co_return Status();
}

// Selects the streams that hold what the host committed before it stopped. Others, such as a stream that lost its
// history, need the host for a resync.
Task<Status> CoverageProxy::open_streams(const pb::AttachmentRecord& attachment) {
  streams_.clear();
  const Gsn committed_gsn = get_committed_gsn(state_, host_);
  for (const StreamId stream_id : required_stream_ids_) {
    if (!is_drained(attachment, stream_id)) continue;
    pb::OpenEpoch request;
    request.set_stream_id(stream_id);
    request.set_epoch(attachment.epoch());
    CO_ASSIGN_OR_RETURN(const auto reply, co_await call_primary(state_.context, request, kCallTimeout));
    const auto& ranges = reply.summary().ranges();
    if (reply.summary().position().epoch() == attachment.epoch() && !ranges.empty() &&
        from_proto(ranges.rbegin()->last().gsn()) >= from_proto(attachment.highest_gsn())) {
      streams_.push_back({.id = stream_id, .highest_gsn = from_proto(reply.summary().highest_gsn())});
      // The new watermarks would hide the loss from the host.
      has_history_loss_ |= lacks_committed_gsn(reply.summary(), committed_gsn);
    }
  }
  co_return Status();
}

Task<Status> CoverageProxy::append_watermark(BatchHeader header, const pb::CoverageRange& range) {
  const Point last = from_proto(range.last());
  set_watermark(header, from_proto(range.first()), last);
  header.term_id = range.term_id();
  if (has_history_loss_) header.flags |= kHistoryLossFlag;
  std::vector<Task<Status>> calls;
  for (CoveredStream& stream : streams_) {
    // An earlier coordinator may have sent a stored range.
    if (last.gsn <= stream.highest_gsn) continue;
    header.stream_id = stream.id;
    header.sequence = ++stream.last_sequence;
    calls.push_back(append_to_stream(state_.context, header));
  }
  co_return co_await run_all(std::move(calls));
}

}  // namespace tidemark
