// Writes a new file from start to end in large requests.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/files/file_system.h"

namespace tidemark::journal {

// Not thread-safe.
class SequentialWriter {
 public:
  static Result<SequentialWriter> create(FileSystem& file_system, const std::string& path);

  Status append(ByteSpan bytes);
  uint64_t get_size() const { return written_bytes_ + buffer_.size(); }
  // The content is durable on return; the directory entry is not.
  Status finish();

 private:
  explicit SequentialWriter(std::shared_ptr<File> file) : file_(std::move(file)) {}

  Status write_buffer();

  std::shared_ptr<File> file_;
  uint64_t written_bytes_ = 0;
  std::vector<uint8_t> buffer_;
};

}  // namespace tidemark::journal
