#include "io/files/device_job_queue.h"

#include <deque>

#include "io/execution/worker_pool.h"

namespace tidemark {

class DeviceJobQueue::State : public std::enable_shared_from_this<State> {
 public:
  explicit State(Runtime& runtime) : runtime_(runtime) {}

  void add_job(Callback job, Callback on_complete) {
    waiting_jobs_.emplace_back(std::move(job), std::move(on_complete));
    start_next_job();
  }

 private:
  void start_next_job() {
    if (waiting_jobs_.empty() || running_count_ == kMaximumRunningCount) return;
    auto [job, on_complete] = std::move(waiting_jobs_.front());
    waiting_jobs_.pop_front();
    ++running_count_;
    runtime_.submit_job(
        [job = std::move(job)]() mutable {
          const WorkerPool::BlockingRegion region;
          job();
        },
        [self = shared_from_this(), on_complete = std::move(on_complete)]() mutable {
          --self->running_count_;
          self->start_next_job();
          on_complete();
        });
  }

  Runtime& runtime_;
  std::deque<std::pair<Callback, Callback>> waiting_jobs_;
  size_t running_count_ = 0;
};

DeviceJobQueue::DeviceJobQueue(Runtime& runtime) : state_(std::make_shared<State>(runtime)) {}

void DeviceJobQueue::submit_job(Callback job, Callback on_complete) {
  state_->add_job(std::move(job), std::move(on_complete));
}

}  // namespace tidemark
