#include "recovery/write_deduplicator.h"

namespace tidemark {

Task<Status> WriteDeduplicator::execute_once(const pb::AccessVolume& request, Task<Status> write, Duration timeout) {
  Client& client = clients_[request.client_id()];
  client.lowest_pending_request_id = std::max(client.lowest_pending_request_id, request.lowest_pending_request_id());
  client.executions.erase(client.executions.begin(), client.executions.lower_bound(client.lowest_pending_request_id));
  if (request.request_id() < client.lowest_pending_request_id) {
    co_return make_error(ErrorCode::kFailedPrecondition, "request_id={} has already finished", request.request_id());
  }
  std::shared_ptr<Execution> execution = client.executions[request.request_id()];
  if (execution) {
    TIDEMARK_PROBE("copy_volume_write_deduplicated");
  }
  if (!execution || (execution->result && !*execution->result)) {
    execution = client.executions[request.request_id()] = std::make_shared<Execution>();
    tasks_.spawn(run_write(execution, std::move(write)));
  }
  if (!co_await wait_until(runtime_, execution->finished, timeout, [&] { return execution->result.has_value(); })) {
    co_return make_error(ErrorCode::kUnavailable, "request_id={} is still in progress", request.request_id());
  }
  co_return *execution->result;
}

Task<> WriteDeduplicator::run_write(std::shared_ptr<Execution> execution, Task<Status> write) {
  execution->result = co_await std::move(write);
  execution->finished.notify_all();
}

}  // namespace tidemark
