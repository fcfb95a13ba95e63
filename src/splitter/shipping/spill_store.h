// The disk space for the batches that wait behind a slow or cut link, so that a full buffer need not cause a gap.
#pragma once

#include "io/files/device_job_queue.h"

namespace tidemark::splitter {

// The free space that the spill leaves on a file system.
uint64_t get_spill_reserve_bytes(const DiskSpace& space);

// Owns the spill directory and limits the total size of its files. Use it on the runtime's thread only.
class SpillStore {
 public:
  // A file of the directory, which is deleted on destruction. The store must outlive it.
  class Segment {
   public:
    Segment(SpillStore& store, std::string name) : store_(store), name_(std::move(name)) {}
    Segment(const Segment&) = delete;
    ~Segment();

    const std::string& get_name() const { return name_; }
    std::string get_path() const { return store_.directory_ + "/" + name_; }
    uint64_t get_size() const { return size_bytes_; }
    Extent allocate_extent(uint64_t length);

    bool is_persistent = false;  // The file then stays for the next process.

   private:
    SpillStore& store_;
    std::string name_;
    uint64_t size_bytes_ = 0;
  };

  // Without `configured_bytes`, the capacity is half of the space that is free without the spill.
  SpillStore(Runtime& runtime, const std::string& data_directory, std::optional<uint64_t> configured_bytes);

  bool is_enabled() const { return configured_bytes_ != 0; }
  uint64_t get_capacity_bytes() const;
  // 0 for a while after an I/O error.
  uint64_t get_free_bytes() const;
  // Other files have taken half of the reserve, so the spill must release its space.
  bool is_disk_low() const { return space_.available_bytes < get_spill_reserve_bytes(space_) / 2; }
  // Notified after each measurement of the free space.
  Signal& get_space_signal() { return space_measured_; }
  // Why an enabled spill takes no batch although it is not full, or an empty string.
  std::string describe_problem() const;
  void note_failure(const Error& error);

  // These maintain moving averages of the host's client writes: their encoded bytes, and their charge in the buffer.
  void note_written_bytes(uint64_t encoded_bytes, uint64_t charged_bytes) {
    period_bytes_ += encoded_bytes;
    period_charged_bytes_ += charged_bytes;
  }
  // The encoded size of the writes that take `charged_bytes` of the buffer.
  uint64_t estimate_encoded_bytes(uint64_t charged_bytes) const;
  uint64_t get_written_bytes_per_second() const { return static_cast<uint64_t>(bytes_per_second_); }

  Runtime& get_runtime() const { return runtime_; }
  const std::string& get_directory() const { return directory_; }
  // The end of the name of each segment that this process creates.
  const std::string& get_segment_suffix() const { return segment_suffix_; }
  std::shared_ptr<Segment> create_segment(uint64_t stream_id);

  // Runs `function(FileSystem&)`, which returns a Result, in a job. `segment` may be null. It is not deleted before the
  // job has ended, even if the caller is cancelled. Await the result at once.
  template <typename Function, typename T = std::invoke_result_t<Function&, FileSystem&>>
  Task<T> run_file_job(std::shared_ptr<Segment> segment, Function function) {
    auto job = [file_system = &runtime_.get_file_system(), function = std::move(function)] {
      return function(*file_system);
    };
    return run_in_scope(tasks_, retain_segment(std::move(segment), run_job(jobs_, std::move(job))));
  }

  size_t queue_count = 0;  // Of the host's BatchQueue objects, which share its memory for read-ahead.

 private:
  template <typename T>
  static Task<T> retain_segment(std::shared_ptr<Segment> segment, Task<T> task) {
    const std::shared_ptr<Segment> retained = std::move(segment);
    co_return co_await std::move(task);
  }
  Task<> measure_space();
  Task<> measure_write_rate();

  Runtime& runtime_;
  DeviceJobQueue jobs_{runtime_};
  std::string directory_;
  std::string segment_suffix_;
  std::optional<uint64_t> configured_bytes_;
  uint64_t segment_count_ = 0;
  // The size of all segments, until their deletion has ended, which can be after the store's destruction.
  std::shared_ptr<uint64_t> used_bytes_ = std::make_shared<uint64_t>();
  DiskSpace space_;
  uint64_t measured_used_bytes_ = 0;  // At the measurement of `space_`.
  MonotonicTime next_attempt_time_ = MonotonicTime::min();
  std::string last_error_;
  uint64_t period_bytes_ = 0;
  uint64_t period_charged_bytes_ = 0;
  double bytes_per_second_ = 0;
  double charged_bytes_per_second_ = 0;
  Signal space_measured_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
