#include "recovery/exports/failover_writer.h"

#include "base/log.h"
#include "control/copy_restarts.h"
#include "control/group_pacing.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

constexpr size_t kMaximumWritesPerGrant = 1024;
constexpr size_t kMaximumPendingGrants = 8;
constexpr uint64_t kBatchDataBytes = 2 * kMebibyte;
constexpr Duration kGrantTimeout = 500ms;
constexpr Duration kFailoverWriterRetryDelay = 20ms;
constexpr Duration kMinimumWatermarkInterval = 20ms;

// Returns the offset of a view's epoch in its generation. Copies take equal positions for equal batches, so an epoch
// must differ from those that only a copy outside the set has. The view separates it from the epochs that a replaced
// disk has lost, and the random part from those of the same view before a restore of etcd.
uint64_t generate_epoch_offset(Runtime& runtime, uint64_t view) {
  constexpr uint64_t kEpochsPerView = 1 << 16;
  constexpr uint64_t kRandomizedViewCount = 1 << 15;  // They use half of a generation's epochs.
  if (view >= kRandomizedViewCount) return kRandomizedViewCount * kEpochsPerView + view;
  return view * kEpochsPerView + runtime.generate_random() % kEpochsPerView;
}

}  // namespace

FailoverWriter::FailoverWriter(const HostedCopy& stream, CopyStore& store, Replicator& replicator,
                               CommitRecorder& recorder, uint32_t generation)
    : stream_(stream), store_(store), replicator_(replicator), recorder_(recorder), generation_(generation) {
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
                      format_id(stream_.identity.stream_id), generation_);
  }
  return status_;
}

Task<Status> FailoverWriter::write_all(std::vector<VolumeWrite> writes) {
  co_return co_await run_in_scope(tasks_, enqueue_writes(std::move(writes)));
}

Task<Status> FailoverWriter::enqueue_writes(std::vector<VolumeWrite> writes) {
  CO_RETURN_IF_ERROR(check_serving());
  const Promise<Status> completion;
  queue_.push_back({std::move(writes), completion});
  work_added_.notify_all();
  co_return co_await completion.wait_for_value();
}

Task<> FailoverWriter::run() {
  status_ = check_serving();
  const uint64_t epoch_offset = generate_epoch_offset(stream_.runtime, replicator_.get_view());
  position_ = {std::max(store_.get_tail_position().epoch + 1, get_generation_base(generation_) + epoch_offset), 0};
  if (status_) status_ = replicator_.append(make_epoch_batch(stream_.identity.stream_id, position_.epoch));
  // Another primary may choose the same epoch until this batch is committed.
  while (status_ && !co_await replicator_.wait_for_commit(position_)) continue;
  tasks_.spawn(request_grants());
  while (status_) {
    while (grants_.empty() || !grants_.front()->is_answered) co_await grant_answered_.wait();
    std::vector<Grant> grants = list_usable_grants();
    if (grants.empty()) {
      TIDEMARK_PROBE("copy_failover_grant_retried");
      co_await sleep_for(stream_.runtime, kFailoverWriterRetryDelay);
      grants_.clear();  // The repeated grant will be above the later ones.
      needs_watermark_ = true;
      work_added_.notify_all();
      continue;
    }
    uint64_t record_bytes = 0;
    for (const Grant& grant : grants) record_bytes += grant.record_bytes;
    const SpaceClass space_class =
        record_bytes == 0 ? stream_.classify_watermark(position_.sequence + 1) : SpaceClass::kWrites;
    if (co_await replicator_.wait_for_credit(space_class, record_bytes))
      status_ = co_await write_batch(std::move(grants));
  }
  spdlog::info("failover_writer_stopped stream={} reason={}", format_id(stream_.identity.stream_id),
               status_.error().message);
  for (const WriteRequest& request : std::exchange(queue_, {})) request.completion.set_value(status_);
}

Point FailoverWriter::Grant::get_point(uint32_t index) const {
  Point point = from_proto(reply.first());
  point.gsn.index += index;
  return point;
}

Task<> FailoverWriter::request_grants() {
  while (status_) {
    size_t index = 0;
    for (const auto& grant : grants_) index += grant->request_count;
    // The failover waits for the first watermark, so that must not share a batch with writes that a full disk refuses.
    const bool defers_writes = position_.sequence == 0 && stream_.resources.is_disk_full;
    const size_t end_index = defers_writes ? index : queue_.size();
    if (grants_.size() == kMaximumPendingGrants || (index == end_index && !needs_watermark_)) {
      co_await work_added_.wait();
      continue;
    }
    needs_watermark_ = false;
    const std::shared_ptr<Grant> grant = grants_.emplace_back(std::make_shared<Grant>());
    while (index < end_index && grant->write_count < kMaximumWritesPerGrant && grant->record_bytes < kBatchDataBytes) {
      for (const VolumeWrite& write : queue_[index].writes)
        grant->record_bytes += sizeof(RecordHeader) + write.data.size();
      grant->write_count += queue_[index++].writes.size();
      ++grant->request_count;
    }
    tasks_.spawn(request_grant(grant));
  }
}

Task<> FailoverWriter::request_grant(std::shared_ptr<Grant> grant) {
  pb::RequestGrant request;
  request.set_group(stream_.identity.group);
  request.set_count(grant->get_gsn_count());
  request.set_is_activity(grant->write_count != 0);
  request.set_highest_term(store_.get_tail().highest_gsn().term());
  request.set_highest_term_id(store_.get_tail().term_id());
  // No sequencer has term_id=0, so this begins a term above lost_term.
  if (const uint64_t lost_term = stream_.archive_exchange.get_lost_term(stream_.identity.stream_id);
      lost_term >= request.highest_term() && tidemark::get_generation(lost_term) == generation_) {
    request.set_highest_term(lost_term);
    request.set_highest_term_id(0);
  }
  grant->reply = (co_await get_sequencer().call(request, kGrantTimeout)).value_or(pb::RequestGrant::Reply());
  grant->is_answered = true;
  grant_answered_.notify_all();
}

std::vector<FailoverWriter::Grant> FailoverWriter::list_usable_grants() const {
  std::vector<Grant> usable;
  const uint64_t term = grants_.front()->get_point(0).gsn.term;
  if (tidemark::get_generation(term) != generation_) return usable;
  Gsn highest_gsn = from_proto(store_.get_tail().highest_gsn());
  uint64_t record_bytes = 0;
  for (const auto& grant : grants_) {
    const Gsn first_gsn = grant->get_point(0).gsn;
    if (first_gsn.term != term || first_gsn <= highest_gsn || record_bytes >= kBatchDataBytes) break;
    highest_gsn = grant->get_point(grant->get_gsn_count() - 1).gsn;
    record_bytes += grant->record_bytes;
    usable.push_back(*grant);
  }
  return usable;
}

Task<Status> FailoverWriter::write_batch(std::vector<Grant> grants) {
  BatchBuilder builder;
  std::vector<WriteRequest> requests;
  for (const Grant& grant : grants) {
    for (uint32_t index = 0; index < grant.write_count; queue_.pop_front()) {
      for (const VolumeWrite& write : requests.emplace_back(std::move(queue_.front())).writes)
        write.add_to_batch(builder, grant.get_point(index++));
    }
    grants_.pop_front();
  }
  work_added_.notify_all();
  const Point last_point = grants.back().get_point(grants.back().get_gsn_count() - 1);
  BatchHeader header = make_header(grants.front().get_point(0), last_point, grants.front().reply.term_id());
  for (const WriteRequest& request : requests) {
    for (const VolumeWrite& write : request.writes) header.flags |= write.batch_flags;
  }
  const Batch batch = co_await compress_writes(stream_, std::move(builder), header);

  Status appended = check_serving();
  if (appended) appended = replicator_.append(batch);
  if (!appended) {
    TIDEMARK_PROBE("copy_failover_writer_fenced");
    for (const WriteRequest& request : requests) request.completion.set_value(appended);
    co_return appended;
  }
  position_ = header.get_position();
  if (position_.sequence == 1) work_added_.notify_all();
  if (!requests.empty()) tasks_.spawn(acknowledge_requests(replicator_, recorder_, std::move(requests), position_));
  co_return Status();
}

BatchHeader FailoverWriter::make_header(Point first_granted, Point last_granted, uint64_t term_id) const {
  BatchHeader header{
      .stream_id = stream_.identity.stream_id, .epoch = position_.epoch, .sequence = position_.sequence + 1};
  // A range of this term continues across primaries: what the previous one left uncommitted was never acknowledged. It
  // ends at a restart, whose disk may lack writes that were.
  const auto& ranges = store_.get_tail().ranges();
  const Point previous_first = ranges.empty() ? Point() : from_proto(ranges.rbegin()->first());
  const bool is_same_term = previous_first.gsn.term == first_granted.gsn.term;
  const bool has_restarted =
      previous_first.gsn <= from_proto(get_newest_restart(*stream_.get_copy_set()).highest_gsn());
  set_watermark(header, is_same_term && !has_restarted ? previous_first : first_granted, last_granted);
  header.term_id = term_id;
  header.gap_reason = is_same_term ? pb::GAP_REASON_COPY_CHANGE : pb::GAP_REASON_TERM_CHANGE;
  if (previous_first.gsn.term == get_generation_base(generation_)) header.gap_reason = pb::GAP_REASON_FAILOVER;
  return header;
}

RpcCaller& FailoverWriter::get_sequencer() const {
  return stream_.appliance.router.get_coordinator_route(Site::kRecovery, stream_.identity.group);
}

Task<> FailoverWriter::request_idle_watermarks() {
  pb::WaitForActivity request;
  request.set_group(stream_.identity.group);
  while (status_) {
    co_await sleep_for(stream_.runtime, kMinimumWatermarkInterval);
    const StreamPosition position = position_;
    *request.mutable_after() = store_.get_tail().highest_gsn();
    const Duration hold = get_failed_over_idle_interval(stream_.appliance, *stream_.get_group_spec());
    request.set_hold_us(hold.count());
    const auto activity = co_await get_sequencer().call(request, hold + kGrantTimeout);
    if (!activity || position_ != position) continue;
    needs_watermark_ = true;
    work_added_.notify_all();
  }
}

}  // namespace tidemark
