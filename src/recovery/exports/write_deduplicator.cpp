#include "recovery/exports/write_deduplicator.h"

#include "recovery/exports/connection_fencer.h"

namespace tidemark {

Task<Status> WriteDeduplicator::execute_once(const pb::AccessVolume& request, Task<Status> write) {
  CO_ASSIGN_OR_RETURN(const ConnectionTable::Entry* const entry, find_connection(table_, request.connection_id()));
  if (request.request_id() < entry->lowest_pending_request_id) {
    co_return make_error(ErrorCode::kFailedPrecondition, "request_id={} has already finished", request.request_id());
  }
  const WriteId write_id{request.connection_id(), request.request_id()};
  std::shared_ptr<Execution> execution;
  if (const auto running = running_writes_.find(write_id); running != running_writes_.end()) {
    execution = running->second;
  } else if (entry->applied_writes.contains(request.request_id())) {
    TIDEMARK_PROBE("copy_volume_write_deduplicated");
    // A confirmed view has committed everything that it inherited.
    CO_RETURN_IF_ERROR(co_await replicator_.confirm_view());
    co_await recorder_.wait_for_record(replicator_.get_committed_position());
    co_return Status();
  } else {
    execution = running_writes_[write_id] = std::make_shared<Execution>();
    tasks_.spawn(run_write(write_id, std::move(write)));
  }
  if (!co_await wait_until(runtime_, execution->finished, kHandlerTimeout,
                           [&] { return execution->result.has_value(); })) {
    co_return make_error(ErrorCode::kUnavailable, "request_id={} is still in progress", request.request_id());
  }
  co_return *execution->result;
}

Task<> WriteDeduplicator::run_write(WriteId write_id, Task<Status> write) {
  Status result = co_await std::move(write);
  const std::shared_ptr<Execution> execution = running_writes_.extract(write_id).mapped();
  execution->result = std::move(result);
  execution->finished.notify_all();
}

pb::ConnectionChange make_write_record(const pb::AccessVolume& request) {
  pb::ConnectionChange change;
  change.set_connection_id(request.connection_id());
  change.set_lowest_pending_request_id(request.lowest_pending_request_id());
  change.mutable_applied_write()->set_request_id(request.request_id());
  return change;
}

}  // namespace tidemark
