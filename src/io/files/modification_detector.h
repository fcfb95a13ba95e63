// Notices the write calls of other processes, also while they keep the file open.
#pragma once

#include "io/files/file_descriptor.h"

namespace tidemark {

// fanotify tells this process's events from those of others without any privilege. It reports neither stores to a
// mapping nor io_submit. Calls must not run concurrently.
class ModificationDetector {
 public:
  ModificationDetector() = default;
  ModificationDetector(const ModificationDetector&) = delete;
  ~ModificationDetector();

  // Whether another process has modified the file since the previous call. Every call must pass the same descriptor,
  // which must outlive this object.
  bool detect_modification(const FileDescriptor& descriptor);

 private:
  int descriptor_ = -1;
  bool is_marked_ = false;
};

}  // namespace tidemark
