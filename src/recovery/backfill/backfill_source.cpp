#include "recovery/backfill/backfill_source.h"

#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

// Until then, compaction keeps the zeros records that a resumed snapshot needs.
constexpr Duration kIdleTransferLifetime = 5min;
constexpr Duration kIdleTransferPollInterval = 1s;

}  // namespace

// The blocking part of a transfer. One job uses it at a time.
class BackfillSource::Cursor {
 public:
  explicit Cursor(pb::OpenBackfill request)
      : request_(std::move(request)), position_(from_proto(request_.log_after())) {}

  StreamPosition get_position() const { return position_; }

  Status open(StreamJournal& journal) {
    if (!contains_log(journal.get_summary(), request_.suffix_start()))
      return make_error(ErrorCode::kNotFound, "its log does not reach position={}", get_end_position());
    if (request_.has_log_after()) return {};
    ASSIGN_OR_RETURN(snapshot_, journal.open_snapshot(request_.snapshot_resume_token(), request_.suffix_start()));
    return {};
  }

  Result<BackfillMessage> read_message(StreamJournal& journal, uint64_t maximum_bytes) {
    return snapshot_ ? read_chunk(journal, maximum_bytes) : read_batches(journal, maximum_bytes);
  }

 private:
  using Reply = pb::ReadBackfill::Reply;

  StreamPosition get_end_position() const { return from_proto(request_.suffix_start().position()); }

  Result<BackfillMessage> read_batches(StreamJournal& journal, uint64_t maximum_bytes) {
    ASSIGN_OR_RETURN(const std::vector<Batch> batches, journal.read_batches(position_, maximum_bytes));
    BackfillMessage message;
    BufferChain payload;
    for (const Batch& batch : batches) {
      if (batch.get_header().get_position() > get_end_position()) break;
      position_ = batch.get_header().get_position();
      message.reply.add_batch_bytes(batch.get_header().total_bytes);
      payload.push_back(batch.get_bytes());
    }
    if (payload.empty()) return make_error(ErrorCode::kInternal, "the log ends at position={}", position_);
    if (position_ == get_end_position()) message.reply.set_end(Reply::END_SUFFIX_START);
    message.payload = concatenate_buffers(payload);
    return message;
  }

  Result<BackfillMessage> read_chunk(StreamJournal& journal, uint64_t maximum_bytes) {
    ASSIGN_OR_RETURN(SnapshotReader::Chunk chunk, snapshot_->read_chunk(maximum_bytes));
    BackfillMessage message{.payload = std::move(chunk.bytes)};
    if (chunk.progress == SnapshotReader::Progress::kReachedLog) message.reply.set_end(Reply::END_LOG_START);
    if (chunk.progress == SnapshotReader::Progress::kReachedLimit) message.reply.set_end(Reply::END_SUFFIX_START);
    if (const Gsn floor_gsn = journal.get_usage().floor_gsn;
        std::exchange(described_floor_gsn_, floor_gsn) != floor_gsn) {
      pb::SnapshotSource& source = *message.reply.mutable_source();
      source.set_history_id(request_.history_id());
      ASSIGN_OR_RETURN(*source.mutable_summary(), journal.read_start_summary());
      source.mutable_summary()->clear_ranges();
    }
    return message;
  }

  const pb::OpenBackfill request_;
  StreamPosition position_;
  std::unique_ptr<SnapshotReader> snapshot_;
  std::optional<Gsn> described_floor_gsn_;
};

struct BackfillSource::Transfer {
  uint64_t id = 0;
  IoClass io_class = IoClass::kRebuild;
  uint64_t log_version = 0;
  MonotonicTime request_time;
  std::shared_ptr<Cursor> cursor;
  Status status = make_error(ErrorCode::kUnavailable, "the transfer is being opened");
  uint64_t started_count = 0;  // Of messages.
  uint64_t served_count = 0;
  Signal served;
  std::optional<IoScheduler::Flow> disk_flow;  // These two exist while it is being read.
  std::optional<BackfillScheduler::Share> share;
};

template <typename Function, typename T>
Task<T> BackfillSource::run_with_journal(const Transfer& transfer, Function function) {
  const auto access = co_await store_.acquire_shared_access();
  if (store_.get_log_version() != transfer.log_version)
    co_return make_error(ErrorCode::kUnavailable, "its copy was reopened or truncated");
  co_return co_await store_.run_with_access([function](CopyFiles& files) { return function(files.get_journal()); });
}

Task<ReplyResult<pb::OpenBackfill>> BackfillSource::open_transfer(pb::OpenBackfill request) {
  co_return co_await run_in_scope(tasks_, run_opening(std::move(request)));
}

Task<ReplyResult<pb::OpenBackfill>> BackfillSource::run_opening(pb::OpenBackfill request) {
  CO_RETURN_IF_ERROR(store_.check_ready());
  if (store_.get_progress().history_id() != request.history_id() || store_.is_superseded())
    co_return make_error(ErrorCode::kNotFound, "its copy has another history");
  std::shared_ptr<Transfer> transfer = transfers_[request.sender()];
  if (!transfer || transfer->id != request.transfer_id()) {
    const std::shared_ptr<Transfer> previous_transfer = transfer;  // Its snapshot keeps the zeros records meanwhile.
    transfer = transfers_[request.sender()] =
        std::make_shared<Transfer>(request.transfer_id(), get_io_class(request), store_.get_log_version(),
                                   copy_.get_time(), std::make_shared<Cursor>(request));
    tasks_.spawn(expire_transfer(request.sender(), request.transfer_id()));
    const auto open = [cursor = transfer->cursor](StreamJournal& journal) { return cursor->open(journal); };
    transfer->status = co_await run_with_journal(*transfer, open);
  }
  CO_RETURN_IF_ERROR(transfer->status);
  co_return pb::OpenBackfill::Reply();
}

Task<Result<BackfillMessage>> BackfillSource::read_message(pb::ReadBackfill request) {
  co_return co_await run_in_scope(tasks_, read_in_order(std::move(request)));
}

Task<Result<BackfillMessage>> BackfillSource::read_in_order(pb::ReadBackfill request) {
  const auto entry = transfers_.find(request.sender());
  if (entry == transfers_.end() || entry->second->id != request.transfer_id())
    co_return make_error(ErrorCode::kUnavailable, "transfer_id={} is not open", request.transfer_id());
  const std::shared_ptr<Transfer> transfer = entry->second;
  const MonotonicTime arrival_time = transfer->request_time = copy_.get_time();
  if (!transfer->disk_flow) {
    transfer->disk_flow.emplace(copy_.resources.disk_scheduler, transfer->io_class);
    transfer->share.emplace(copy_.resources.backfill_scheduler);
  }
  const bool is_next = co_await wait_until(copy_.runtime, transfer->served, kCopyCallTimeout, [&] {
    return !transfer->status || transfer->served_count >= request.index();
  });
  CO_RETURN_IF_ERROR(transfer->status);
  if (!is_next || transfer->started_count != request.index()) {
    co_return make_error(ErrorCode::kUnavailable, "message index={} differs from the expected index={}",
                         request.index(), transfer->started_count);
  }
  ++transfer->started_count;
  const auto read = [cursor = transfer->cursor, maximum_bytes = request.maximum_bytes()](StreamJournal& journal) {
    return cursor->read_message(journal, maximum_bytes);
  };
  Result<BackfillMessage> message = co_await run_with_journal(*transfer, read);
  ++transfer->served_count;
  transfer->served.notify_all();
  if (!message || message->reply.end() != pb::ReadBackfill::Reply::END_NONE)
    transfer->status = make_error(ErrorCode::kUnavailable, "the transfer has ended");
  corrupt_positions_.erase(request.sender());
  if (transfer->io_class == IoClass::kCatchUp && has_error_code(message, ErrorCode::kCorruption))
    corrupt_positions_[request.sender()] = transfer->cursor->get_position();
  if (has_error_code(message, ErrorCode::kIoError)) store_.handle_read_error(message.error());
  CO_RETURN_IF_ERROR(message);
  if (transfer->disk_flow) {
    if (!copy_.resources.must_backfills_yield())
      message->reply.set_window_bytes(transfer->disk_flow->get_window_bytes());
    message->reply.set_guaranteed_bytes_per_second(copy_.resources.get_guaranteed_rate(*transfer->share));
  }
  message->reply.set_duration_us((copy_.get_time() - arrival_time) / 1us);
  co_return message;
}

Task<> BackfillSource::expire_transfer(std::string receiver, uint64_t transfer_id) {
  while (true) {
    co_await sleep_for(copy_.runtime, kIdleTransferPollInterval);
    const auto entry = transfers_.find(receiver);
    if (entry == transfers_.end() || entry->second->id != transfer_id) co_return;
    const Duration idle_duration = copy_.get_time() - entry->second->request_time;
    if (idle_duration > kIdleTransferPollInterval) {
      entry->second->disk_flow.reset();
      entry->second->share.reset();
    }
    const bool is_complete = !entry->second->disk_flow && contains_name(copy_.get_copy_set()->in_sync(), receiver);
    if (idle_duration > kIdleTransferLifetime || is_complete) transfers_.erase(entry);
  }
}

Gsn BackfillSource::get_unreadable_log_gsn(const std::string& receiver) const {
  const auto position = corrupt_positions_.find(receiver);
  if (position == corrupt_positions_.end() || !copy_.appliance.membership.is_alive(receiver)) return {};
  return store_.find_unreadable_log_gsn(position->second);
}

}  // namespace tidemark
