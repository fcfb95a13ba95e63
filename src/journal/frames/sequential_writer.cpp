#include "journal/frames/sequential_writer.h"

#include "base/units.h"

namespace tidemark::journal {
namespace {

constexpr size_t kBufferBytes = kMebibyte;

}  // namespace

Result<SequentialWriter> SequentialWriter::create(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(auto file, file_system.open_file(path, OpenMode::kTruncate));
  return SequentialWriter(std::move(file));
}

Status SequentialWriter::append(ByteSpan bytes) {
  buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
  return buffer_.size() < kBufferBytes ? Status() : write_buffer();
}

Status SequentialWriter::finish() {
  if (!buffer_.empty()) RETURN_IF_ERROR(write_buffer());
  return file_->sync();
}

Status SequentialWriter::write_buffer() {
  RETURN_IF_ERROR(file_->write(written_bytes_, buffer_));
  written_bytes_ += buffer_.size();
  buffer_.clear();
  return {};
}

}  // namespace tidemark::journal
