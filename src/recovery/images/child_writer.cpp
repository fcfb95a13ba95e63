#include "recovery/images/child_writer.h"

#include "protocol/stream_summary.h"
#include "recovery/catalog/catalog_store.h"
#include "recovery/replication/view_election.h"

namespace tidemark {
namespace {

// Above the epochs of a converted image.
constexpr uint64_t kFirstEpoch = uint64_t{1} << 63;
constexpr uint64_t kEpochsPerView = uint64_t{1} << 32;
// Further writes wait and form larger batches, so that a busy image does not delay the appends of other streams.
constexpr uint64_t kMaximumUncommittedBatches = 4;
constexpr uint64_t kBatchBytes = 2 * kMebibyte;
// After this long, the first write no longer waits for the appliances that are in sync for the parent.
constexpr Duration kRedundancyTimeout = 10s;
constexpr Duration kChildWriterRetryDelay = 20ms;

}  // namespace

// Copies take equal positions for equal batches. The view separates an epoch from those that a replaced disk has lost,
// and the random part from those of the same view before a restore of etcd. It is odd, so it is no generation's base.
uint64_t generate_child_epoch(Runtime& runtime, uint64_t view, uint64_t last_epoch) {
  return std::max(last_epoch + 2,
                  kFirstEpoch + view * kEpochsPerView + (runtime.generate_random() % kEpochsPerView | 1));
}

ChildWriter::ChildWriter(const HostedCopy& copy, CopyStore& store, Replicator& replicator, CommitRecorder& recorder)
    : copy_(copy),
      store_(store),
      replicator_(replicator),
      recorder_(recorder),
      batch_slots_(kMaximumUncommittedBatches) {
  tasks_.spawn(run());
}

Task<Status> ChildWriter::write_all(std::vector<VolumeWrite> writes) {
  if (writes.empty()) co_return Status();
  const Promise<Status> completion;
  queue_.push_back({std::move(writes), completion});
  request_added_.notify_all();
  co_return co_await completion.wait_for_value();
}

Task<> ChildWriter::run() {
  while (true) {
    while (queue_.empty()) co_await request_added_.wait();
    Semaphore::Reservation slot = co_await batch_slots_.acquire();
    Status status = co_await wait_for_room();
    if (status && position_.epoch == 0) status = co_await open_epoch();
    std::vector<WriteRequest> requests;
    for (uint64_t batch_bytes = 0; !queue_.empty() && batch_bytes < kBatchBytes; queue_.pop_front()) {
      for (const VolumeWrite& write : queue_.front().writes) batch_bytes += sizeof(RecordHeader) + write.data.size();
      requests.push_back(std::move(queue_.front()));
    }
    if (status) status = co_await append_requests(requests);
    if (status) {
      tasks_.spawn(acknowledge_requests(replicator_, recorder_, std::move(requests), position_, std::move(slot)));
    } else {
      for (const WriteRequest& request : requests) request.completion.set_value(status);
    }
  }
}

Task<> ChildWriter::wait_for_redundancy() {
  const auto has_members_of_parent = [this] {
    const auto parent_set = get_copy_set(copy_.appliance.mirror, copy_.get_specified_stream_id());
    return std::ranges::all_of(copy_.list_placement(), [&](const std::string& name) {
      return !contains_name(parent_set->in_sync(), name) || contains_name(copy_.get_copy_set()->in_sync(), name);
    });
  };
  co_await wait_until(copy_.runtime, copy_.appliance.mirror.get_change_signal(), kRedundancyTimeout,
                      has_members_of_parent);
  // Without a checkpoint, another appliance may create the stream again. Unless a catalog has it, `site recover` takes
  // a lost copy for one that was never created.
  while (!copy_.get_checkpoint().exists() ||
         !copy_.resources.catalogs.has_saved_checkpoint(copy_.identity.group_id, copy_.identity.stream_id)) {
    recorder_.request_checkpoint();
    co_await sleep_for(copy_.runtime, kChildWriterRetryDelay);
  }
}

Task<Status> ChildWriter::open_epoch() {
  if (store_.is_unwritten_child()) co_await wait_for_redundancy();
  if (copy_.get_copy_set()->view() != replicator_.get_view())
    co_return make_error(ErrorCode::kWrongNode, "view={} has ended", replicator_.get_view());
  const uint64_t epoch = generate_child_epoch(copy_.runtime, replicator_.get_view(), store_.get_tail_position().epoch);
  CO_RETURN_IF_ERROR(replicator_.append(make_epoch_batch(copy_.identity.stream_id, epoch)));
  position_ = {epoch, 0};
  // Another primary may choose the same epoch until this batch is committed.
  while (!co_await replicator_.wait_for_commit(position_)) continue;
  co_return Status();
}

Task<Status> ChildWriter::wait_for_room() {
  while (!copy_.resources.is_disk_full) {
    if (co_await replicator_.wait_for_credit(SpaceClass::kWrites, kBatchBytes)) co_return Status();
  }
  co_return make_error(ErrorCode::kNoSpace, "the disk of appliance={} is full", copy_.get_appliance_name());
}

Task<Status> ChildWriter::append_requests(const std::vector<WriteRequest>& requests) {
  BatchBuilder builder;
  const WallTime time = copy_.runtime.get_wall_time();
  for (const WriteRequest& request : requests) {
    for (const VolumeWrite& write : request.writes)
      write.add_to_batch(builder, {{position_.epoch, ++last_index_}, time});
  }
  const BatchHeader header{.stream_id = copy_.identity.stream_id,
                           .epoch = position_.epoch,
                           .sequence = position_.sequence + 1,
                           .term = position_.epoch};
  CO_RETURN_IF_ERROR(replicator_.append(co_await compress_writes(copy_, std::move(builder), header)));
  position_ = header.get_position();
  co_return Status();
}

}  // namespace tidemark
