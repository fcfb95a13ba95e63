// Remembers, apart from the volume's disk and across reboots, that remote clients may have cached its content.
#pragma once

#include "io/execution/runtime.h"

namespace tidemark::splitter {

// A checksummed file with the identifier of the splitter process that last served such a client, or 0.
class RemoteClientRecord {
 public:
  RemoteClientRecord(Runtime& runtime, std::string path) : runtime_(runtime), path_(std::move(path)) {}

  // Returns 0 if the file is missing or damaged.
  Task<uint64_t> load_run_id();
  // Durable on return. A failure is logged, and the next call repeats the write.
  Task<> store_run_id(uint64_t run_id);

 private:
  Runtime& runtime_;
  const std::string path_;
  std::optional<uint64_t> stored_run_id_;  // Absent while the file's content is unknown.
  Semaphore mutex_;
};

}  // namespace tidemark::splitter
