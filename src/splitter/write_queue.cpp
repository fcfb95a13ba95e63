#include "splitter/write_queue.h"

namespace tidemark::splitter {

void WriteQueue::push_write(LocalWrite write, FinishCallback on_finish) {
  entries_.push_back({write.extent, std::move(on_finish)});
  waiting_items_.push_back({std::move(write)});
  if (tasks_.is_empty()) tasks_.spawn(run_jobs());
}

bool WriteQueue::overlaps(Extent extent) const {
  return std::ranges::any_of(entries_, [extent](const Entry& entry) { return entry.extent.overlaps(extent); });
}

std::vector<Extent> WriteQueue::list_extents() const {
  std::vector<Extent> extents;
  extents.reserve(entries_.size());
  for (const Entry& entry : entries_) extents.push_back(entry.extent);
  return extents;
}

Task<> WriteQueue::run_jobs() {
  // The other requests that have been received join the first job.
  co_await sleep_for(runtime_, 0us);
  while (!waiting_items_.empty()) {
    std::vector<JobItem> finished_items =
        co_await run_job(runtime_, [file = file_, log = log_, items = std::exchange(waiting_items_, {})]() mutable {
          for (JobItem& item : items) item.status = apply_local_write(*file, *log, item.write);
          return std::move(items);
        });
    on_job_finished_();
    for (JobItem& item : finished_items) {
      FinishCallback on_finish = std::move(entries_.front().on_finish);
      entries_.pop_front();
      ++finished_count_;
      on_finish(std::move(item.write), std::move(item.status));
    }
  }
}

}  // namespace tidemark::splitter
