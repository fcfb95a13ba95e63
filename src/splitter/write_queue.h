// Takes a busy volume's writes off the runtime's thread; journal/write-path.md has the measurements.
#pragma once

#include <deque>

#include "io/runtime.h"
#include "splitter/local_write.h"

namespace tidemark::splitter {

// One job at a time applies all waiting writes in their order, so they may overlap each other. The callers bound its
// length. Use it on the runtime's thread only. Destruction drops the callbacks.
class WriteQueue {
 public:
  // Called in the order of the writes, in the turn in which the write leaves the queue.
  using FinishCallback = std::move_only_function<void(LocalWrite, Status)>;

  // `on_job_finished` precedes the callbacks of each job's writes.
  WriteQueue(Runtime& runtime, std::shared_ptr<File> file, std::shared_ptr<WriteLog> log, Callback on_job_finished)
      : runtime_(runtime), file_(std::move(file)), log_(std::move(log)), on_job_finished_(std::move(on_job_finished)) {}

  void push_write(LocalWrite write, FinishCallback on_finish);

  // These two take time linear in the queue's length.
  bool overlaps(Extent extent) const;
  std::vector<Extent> list_extents() const;
  uint64_t get_pushed_count() const { return finished_count_ + entries_.size(); }
  uint64_t get_finished_count() const { return finished_count_; }

 private:
  struct Entry {
    Extent extent;
    FinishCallback on_finish;
  };
  struct JobItem {
    LocalWrite write;
    Status status;
  };

  Task<> run_jobs();

  Runtime& runtime_;
  std::shared_ptr<File> file_;
  std::shared_ptr<WriteLog> log_;
  Callback on_job_finished_;
  std::deque<Entry> entries_;           // The running job's writes, then the waiting ones.
  std::vector<JobItem> waiting_items_;  // For the next job.
  uint64_t finished_count_ = 0;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
