// Notices other programs that write a file or open it for writing, which no lock prevents.
#pragma once

#include <mutex>
#include <optional>

#include "io/files/modification_detector.h"

namespace tidemark {

// Thread-safe. inotify does not name the process of an event, so this one must neither open nor close the file
// after the first call.
class WriterDetector {
 public:
  WriterDetector() = default;
  WriterDetector(const WriterDetector&) = delete;
  ~WriterDetector();

  // See File::detect_other_writer. Every call must pass the same file.
  bool detect_writer(const FileDescriptor& descriptor);
  bool is_open_elsewhere();

 private:
  std::mutex mutex_;
  std::optional<int> watch_;  // Negative if the kernel has refused it.
  int remaining_loop_check_count_ = 0;
  uint64_t open_check_count_ = 0;  // Of the last calls that have all found another descriptor.
  ModificationDetector modifications_;
};

}  // namespace tidemark
