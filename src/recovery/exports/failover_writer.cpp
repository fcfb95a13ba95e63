#include "recovery/exports/failover_writer.h"

#include "base/log.h"
#include "control/copy_restarts.h"
#include "protocol/compression.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

constexpr size_t kMaximumWritesPerBatch = 1024;
constexpr uint64_t kBatchDataBytes = 2 * kMebibyte;
constexpr Duration kGrantTimeout = 500ms;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kIdleWatermarkInterval = 500ms;
constexpr Duration kMinimumWatermarkInterval = 20ms;

}  // namespace

FailoverWriter::FailoverWriter(CopyContext& context, CopyStore& store, Replicator& replicator, uint32_t generation)
    : context_(context), store_(store), replicator_(replicator), generation_(generation) {
  tasks_.spawn(run());
  tasks_.spawn(request_idle_watermarks());
}

Status FailoverWriter::check_serving() const {
  RETURN_IF_ERROR(store_.check_ready());
  const StreamPosition tail_position = store_.get_tail_position();
  if (tidemark::get_generation(tail_position.epoch) > generation_) {
    return make_error(ErrorCode::kStaleEpoch, "generation={} is fenced by position={}", generation_, tail_position);
  }
  if (tail_position < StreamPosition{get_generation_base(generation_), 1}) {
    return make_error(ErrorCode::kFailedPrecondition, "stream={} has lost the image of generation={}",
                      format_id(context_.identity.stream_id), generation_);
  }
  return status_;
}

Task<Status> FailoverWriter::write(Write write) {
  co_return co_await run_in_scope(tasks_, enqueue_write(std::move(write)));
}

Task<Status> FailoverWriter::enqueue_write(Write write) {
  CO_RETURN_IF_ERROR(check_serving());
  const Promise<Status> completion;
  queue_.push_back({std::move(write), completion});
  work_added_.notify_all();
  co_return co_await completion.wait_for_value();
}

Task<> FailoverWriter::run() {
  status_ = check_serving();
  // The view keeps the epoch distinct from those that a replaced disk has lost, which a copy outside the set may hold.
  position_ = {
      std::max(store_.get_tail_position().epoch + 1, get_generation_base(generation_) + replicator_.get_view()), 0};
  if (status_) status_ = replicator_.append(make_epoch_batch(context_.identity.stream_id, position_.epoch));
  // Another primary may choose the same epoch until this batch is committed.
  while (status_ && !co_await replicator_.wait_for_commit(position_)) continue;
  while (status_) {
    while (queue_.empty() && !needs_watermark_) co_await work_added_.wait();
    // The failover waits for the first watermark, so a full disk must not withhold it.
    const bool is_first_watermark = position_.sequence == 0 && queue_.empty();
    const BatchPlan plan = plan_batch();
    if (is_first_watermark || co_await replicator_.wait_for_credit(plan.record_bytes))
      status_ = co_await write_batch(take_writes(plan.write_count));
  }
  spdlog::info("failover_writer_stopped stream={} reason={}", format_id(context_.identity.stream_id),
               status_.error().message);
  for (const PendingWrite& pending : std::exchange(queue_, {})) pending.completion.set_value(status_);
}

FailoverWriter::BatchPlan FailoverWriter::plan_batch() const {
  BatchPlan plan;
  while (plan.write_count < std::min(queue_.size(), kMaximumWritesPerBatch) && plan.record_bytes < kBatchDataBytes) {
    plan.record_bytes += sizeof(RecordHeader) + queue_[plan.write_count++].write.data.size();
  }
  return plan;
}

std::vector<FailoverWriter::PendingWrite> FailoverWriter::take_writes(size_t write_count) {
  std::vector<PendingWrite> writes;
  for (; writes.size() < write_count; queue_.pop_front()) writes.push_back(std::move(queue_.front()));
  return writes;
}

Task<Status> FailoverWriter::write_batch(std::vector<PendingWrite> writes) {
  needs_watermark_ = false;
  const auto grant_count = static_cast<uint32_t>(std::max<size_t>(writes.size(), 1));
  const pb::RequestGrant::Reply grant = co_await request_grant(grant_count, !writes.empty());
  const Point first = from_proto(grant.first());

  BatchBuilder builder;
  Point point = first;
  for (const PendingWrite& pending : writes) {
    const Write& write = pending.write;
    if (write.data.empty()) {
      builder.add_zeros(point, write.volume_id, write.extent);
    } else {
      builder.add_write(point, write.volume_id, write.extent.offset, write.data);
    }
    ++point.gsn.index;
  }
  point.gsn.index = first.gsn.index + grant_count - 1;
  const BatchHeader header = make_header(first, point, grant.term_id());
  const Codec codec = context_.get_group_spec()->settings().uses_zstd() ? Codec::kZstd : Codec::kLz4;
  const Batch batch = co_await run_job(context_.runtime, [builder = std::move(builder), header, codec] {
    return build_compressed_batch(builder, header, codec);
  });

  Status appended = check_serving();
  if (appended) appended = replicator_.append(batch);
  if (!appended) {
    TIDEMARK_PROBE("copy_failover_writer_fenced");
    for (const PendingWrite& pending : writes) pending.completion.set_value(appended);
    co_return appended;
  }
  position_ = header.get_position();
  for (PendingWrite& pending : writes) {
    *pending.write.record.mutable_applied_write()->mutable_position() = to_proto(position_);
    replicator_.change_connections(pending.write.record);
  }
  if (!writes.empty()) tasks_.spawn(complete_writes(std::move(writes), position_));
  co_return Status();
}

BatchHeader FailoverWriter::make_header(Point first_granted, Point last_granted, uint64_t term_id) const {
  BatchHeader header{
      .stream_id = context_.identity.stream_id, .epoch = position_.epoch, .sequence = position_.sequence + 1};
  // A range of this term continues across primaries: what the previous one left uncommitted was never acknowledged. It
  // ends at a restart, whose disk may lack writes that were.
  const auto& ranges = store_.get_tail().ranges();
  const Point previous_first = ranges.empty() ? Point() : from_proto(ranges.rbegin()->first());
  const bool is_same_term = previous_first.gsn.term == first_granted.gsn.term;
  const bool has_restarted =
      previous_first.gsn <= from_proto(get_newest_restart(*context_.get_copy_set()).highest_gsn());
  set_watermark(header, is_same_term && !has_restarted ? previous_first : first_granted, last_granted);
  header.term_id = term_id;
  header.gap_reason = is_same_term ? pb::GAP_REASON_COPY_CHANGE : pb::GAP_REASON_TERM_CHANGE;
  if (previous_first.gsn.term == get_generation_base(generation_)) header.gap_reason = pb::GAP_REASON_FAILOVER;
  return header;
}

RpcCaller& FailoverWriter::get_sequencer() const {
  return context_.appliance.router.get_coordinator_route(Site::kRecovery, context_.identity.group);
}

Task<pb::RequestGrant::Reply> FailoverWriter::request_grant(uint32_t count, bool is_activity) {
  pb::RequestGrant request;
  request.set_group(context_.identity.group);
  request.set_count(count);
  request.set_is_activity(is_activity);
  while (true) {
    const auto grant = co_await get_sequencer().call(request, kGrantTimeout);
    const Gsn first = grant ? from_proto(grant->first().gsn()) : Gsn();
    if (tidemark::get_generation(first.term) == generation_ && first > from_proto(store_.get_tail().highest_gsn())) {
      co_return *grant;
    }
    TIDEMARK_PROBE("copy_failover_grant_retried");
    co_await sleep_for(context_.runtime, kRetryDelay);
  }
}

Task<> FailoverWriter::complete_writes(std::vector<PendingWrite> writes, StreamPosition position) {
  while (!co_await replicator_.wait_for_commit(position)) continue;
  for (const PendingWrite& pending : writes) pending.completion.set_value(Status());
}

Task<> FailoverWriter::request_idle_watermarks() {
  pb::WaitForActivity request;
  request.set_group(context_.identity.group);
  request.set_hold_us(kIdleWatermarkInterval.count());
  while (status_) {
    co_await sleep_for(context_.runtime, kMinimumWatermarkInterval);
    const StreamPosition position = position_;
    *request.mutable_after() = store_.get_tail().highest_gsn();
    const auto activity = co_await get_sequencer().call(request, kIdleWatermarkInterval + kGrantTimeout);
    if (!activity || position_ != position) continue;
    needs_watermark_ = true;
    work_added_.notify_all();
  }
}

}  // namespace tidemark
