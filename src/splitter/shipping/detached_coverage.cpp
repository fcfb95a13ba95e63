#include "splitter/shipping/detached_coverage.h"

#include "base/log.h"
#include "protocol/stream_summary.h"

namespace tidemark::splitter {
namespace {

// The position is then read again, because a stream whose disks went back in time would never take the batch.
constexpr Duration kDetachedAppendTimeout = 3s;

bool ends_at_detachment(const pb::StreamSummary& summary, const pb::DetachedCoverage& coverage) {
  const Gsn committed_gsn = from_proto(coverage.committed_gsn());
  return summary.position().epoch() == coverage.epoch() && summary.state_epoch() < coverage.epoch() &&
         get_coverage_end(summary).gsn >= committed_gsn && from_proto(summary.last_write().gsn()) <= committed_gsn;
}

}  // namespace

Task<> send_detached_coverage(HostContext& host, const StreamWriter& writer, pb::DetachedCoverage coverage,
                              StoredBacklog::EpochOpener open_epoch) {
  const StreamId stream_id = writer.get_stream_id();
  const AcknowledgementQueue& acknowledgements = *writer.get_acknowledgements();
  pb::AppendBatch request;
  request.set_stream_id(stream_id);
  while (true) {
    const pb::StreamSummary summary = (co_await open_epoch(coverage.epoch())).summary();
    const auto range = std::ranges::find_if(coverage.ranges(), [&summary](const pb::CoverageRange& candidate) {
      return from_proto(candidate.last().gsn()) > from_proto(summary.highest_gsn());
    });
    if (range == coverage.ranges().end() || !ends_at_detachment(summary, coverage)) co_return;
    if (!acknowledgements.is_asynchronous() && !acknowledgements.precedes_first_session(summary)) co_return;
    TIDEMARK_PROBE("splitter_detached_range_sent");
    BatchHeader header{.gap_reason = pb::GAP_REASON_HOST_STOPPED,
                       .stream_id = stream_id,
                       .epoch = coverage.epoch(),
                       .sequence = summary.position().sequence() + 1,
                       .term_id = range->term_id()};
    set_watermark(header, from_proto(range->first()), from_proto(range->last()));
    const auto reply = co_await run_with_timeout(
        host.runtime, kDetachedAppendTimeout,
        host.relays.call_until_answered(request, kDetachedAppendTimeout, BatchBuilder().encode(header)));
    if (reply ? range + 1 == coverage.ranges().end() : !is_retryable(reply.error())) co_return;
  }
}

}  // namespace tidemark::splitter
