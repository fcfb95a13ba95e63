// Notices other programs that open a file for writing, which no lock prevents.
#pragma once

#include <mutex>
#include <optional>

#include "io/file_descriptor.h"

namespace tidemark {

// Thread-safe. inotify does not name the process of an event, so this one must close no descriptor of the file.
class WriterDetector {
 public:
  WriterDetector() = default;
  WriterDetector(const WriterDetector&) = delete;
  ~WriterDetector();

  // See File::detect_other_writer. Every call must pass the same file.
  bool detect_writer(const FileDescriptor& descriptor);

 private:
  std::mutex mutex_;
  std::optional<int> watch_;  // Negative if the kernel has refused it.
  int remaining_loop_check_count_ = 0;
};

}  // namespace tidemark
