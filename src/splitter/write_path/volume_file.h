// I/O on a production volume's file or block device. Use it on the runtime's thread only.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "base/extent_set.h"
#include "io/files/device_job_queue.h"
#include "splitter/write_log.h"
#include "splitter/write_path/group_commit.h"
#include "splitter/write_path/guarded_file.h"
#include "splitter/write_path/local_write.h"

namespace tidemark::splitter {

using WriteCompletion = std::move_only_function<void(LocalWrite, Status)>;
enum class ReadCaching : uint8_t { kUse, kBypass };

// Blocking helpers for jobs. The first returns the concatenated bytes of `extents`. The second returns the ascending
// parts of `range` that may hold data, at most `maximum_count` of them.
Result<Buffer> read_file_extents(File& file, const std::vector<Extent>& extents,
                                 ReadCaching caching = ReadCaching::kUse);
Result<std::vector<Extent>> list_file_data(File& file, Extent range, size_t maximum_count,
                                           uint64_t maximum_hole_bytes = 0);

// The caller starts a write only while must_delay_write is false. See GuardedFile for storage failures.
class VolumeFile {
 public:
  // Collects the writes to `watched` that are in progress at any time during its life.
  class WriteWatch
      : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    WriteWatch(VolumeFile& file, ExtentSet watched);
    WriteWatch(const WriteWatch&) = delete;

    void note_write(Extent extent);
    const ExtentSet& get_written() const { return written_; }

   private:
    ExtentSet watched_;
    ExtentSet written_;
  };

  VolumeFile(Runtime& runtime, std::string path);

  // Opens and locks the file, if it is not open yet, and reads its attributes again.
  Task<Status> open(OpenMode mode);
  bool is_open() const { return file_ != nullptr; }
  const std::string& get_path() const { return path_; }
  // As of the last `open` or `grow`; zeros while the file is not open.
  const FileAttributes& get_attributes() const { return attributes_; }
  // Also if the file has shrunk or is closed. Every read, write and sync fails then.
  std::optional<Error> get_sync_failure() const { return file_ ? file_->get_failure() : std::nullopt; }
  CacheRecord& get_cache_record() { return *cache_record_; }
  // Returns when no write is in progress. The files in runtime_directory keep their content, as after a crash.
  Task<> close();
  // Every write is appended to it.
  WriteLog& get_write_log() { return write_log_; }

  // The remaining methods require an open file.
  const std::shared_ptr<GuardedFile>& get_handle() const { return file_; }
  // Durably extends a regular file to at least `size_bytes`.
  Task<Status> grow(uint64_t size_bytes);

  // `on_finish` runs in the turn in which the write stops being in progress, which may be this call. Overlapping writes
  // finish in the order of their calls.
  void start_write(LocalWrite write, WriteCompletion on_finish);
  Task<Status> write(LocalWrite write);

  // Whether `write` would overlap a write that it could overtake, or a read that excludes writes.
  bool must_delay_write(const LocalWrite& write) const;
  std::vector<Extent> list_writes_in_progress() const;
  // Notified when must_delay_write may have become false.
  Signal& get_write_finished_signal() { return write_finished_; }
  // The same for a write to `extent`. A job wakes only the writes that it has delayed.
  Signal& get_delay_signal(Extent extent);
  // Waits for the writes that are in progress now.
  Task<> wait_for_current_writes();

  // Makes the finished writes durable. Concurrent requests share one fdatasync.
  Task<Status> sync();
  // Begins the fdatasync that a later `sync` needs.
  void start_sync() { sync_.request_round(); }
  // The same for the finished writes to `extent`. It waits neither for the other dirty pages nor for `sync`.
  // Its round may be delayed until `round_interval` after the start of the previous one.
  uint64_t request_extent_sync(Extent extent, Duration round_interval = 0us);
  Task<Status> wait_for_extent_sync(uint64_t round) { return extent_sync_.wait_for_round(round); }

  // No write overlaps it in time. read_extents lacks that guarantee, so its callers use a WriteWatch.
  Task<Result<Buffer>> read(Extent extent);
  Task<Result<Buffer>> read_extents(std::vector<Extent> extents, ReadCaching caching = ReadCaching::kUse);
  Task<Result<std::vector<Extent>>> list_data(Extent range, size_t maximum_count, uint64_t maximum_hole_bytes = 0);
  Task<Result<bool>> has_data(Extent range);

  // The executor for every job that touches the volume's storage.
  DeviceJobQueue& get_jobs() { return jobs_; }

 private:
  struct ActiveWrite {
    uint64_t serial = 0;
    Extent extent;
  };

  struct WriteRequest {
    LocalWrite write;
    WriteCompletion on_finish;
    Status status;
  };

  // Small writes run in order in inline jobs, unless such jobs have recently blocked.
  bool is_inline_write(const LocalWrite& write) const;
  Task<> run_inline_writes();
  void finish_inline_writes(std::vector<WriteRequest>& requests);
  Task<> run_job_write(ActiveWrite active, WriteRequest request);
  void log_finished_write(const WriteRequest& request);
  void account_blocked_time(Duration blocked_time);
  bool has_exclusive_read(Extent extent) const;
  bool has_write_in_progress(Extent extent) const;
  Task<Result<Buffer>> read_once(Extent extent);
  Task<Status> sync_file();
  Task<> wait_for_extent_sync_deadline();
  Task<Status> sync_requested_extents();

  Runtime& runtime_;
  std::string path_;
  std::shared_ptr<GuardedFile> file_;
  std::shared_ptr<CacheRecord> cache_record_ = std::make_shared<CacheRecord>();
  Semaphore open_mutex_;
  FileAttributes attributes_;
  WriteLog write_log_;
  bool has_unsynced_writes_ = true;  // A previous process may have left some.
  uint64_t last_write_serial_ = 0;
  std::list<ActiveWrite> job_writes_;      // In ascending order of serial.
  ExtentSet job_extents_;                  // The union of job_writes_, which are disjoint.
  std::deque<ActiveWrite> inline_writes_;  // In ascending order of serial. The last ones are in queued_writes_.
  std::vector<WriteRequest> queued_writes_;
  std::list<Extent> exclusive_reads_;
  Signal write_finished_;
  std::map<uint64_t, Signal> job_finished_signals_;  // By the end of the job's extent.
  boost::intrusive::list<WriteWatch, boost::intrusive::constant_time_size<false>> watches_;
  // Shared with the jobs, which outlast a cancelled read.
  std::shared_ptr<size_t> inline_read_count_ = std::make_shared<size_t>();
  Duration blocked_time_{};
  MonotonicTime last_blocking_time_;
  std::unique_ptr<Timer> job_period_timer_;  // While it exists, no write is inline.
  std::vector<Extent> requested_extents_;
  MonotonicTime extent_sync_start_time_;                       // Of the last round.
  MonotonicTime extent_sync_deadline_ = MonotonicTime::max();  // For the start of the next one.
  Signal extent_sync_deadline_lowered_;
  DeviceJobQueue jobs_;
  GroupCommit sync_;
  GroupCommit extent_sync_;
  TaskScope inline_writer_;
  TaskScope job_writers_;
};

}  // namespace tidemark::splitter
