#include "recovery/witness/commit_marker.h"

#include "base/checksum.h"
#include "base/log.h"
#include "base/object_bytes.h"
#include "control/store/keys.h"

namespace tidemark {
namespace {

struct CommitMarkerRecord {
  uint64_t compute_checksum() const { return compute_crc32c(get_object_bytes(*this).subspan(sizeof(checksum))); }

  uint64_t checksum = 0;  // A crash can tear the record.
  uint64_t history_id = 0;
  uint64_t view = 0;
  StreamPosition position;
};

Result<std::unique_ptr<VolatileFile>> open_commit_marker_file(FileSystem& file_system, const std::string& path) {
  RETURN_IF_ERROR(file_system.create_directories(path.substr(0, path.rfind('/'))));
  return file_system.open_volatile_file(path, VolatileFile::kSizeBytes);
}

}  // namespace

Task<> CommitMarker::open(Runtime& runtime, std::string path) {
  auto file = co_await run_job(
      runtime, [&file_system = runtime.get_file_system(), path] { return open_commit_marker_file(file_system, path); });
  if (file) {
    file_ = std::move(*file);
  } else {
    spdlog::warn("runtime_directory_unusable path={} error={}", path, file.error().message);
  }
}

void CommitMarker::record_commit(uint64_t history_id, uint64_t view, StreamPosition position) {
  if (!file_) return;
  CommitMarkerRecord record{.history_id = history_id, .view = view, .position = position};
  record.checksum = record.compute_checksum();
  file_->write(0, get_object_bytes(record));
}

pb::CopyProgress CommitMarker::read_progress() const {
  CommitMarkerRecord record;
  if (file_) file_->read(0, get_mutable_object_bytes(record));
  pb::CopyProgress progress;
  if (record.checksum != record.compute_checksum()) return progress;
  progress.set_history_id(record.history_id);
  progress.set_view(record.view);
  *progress.mutable_position() = to_proto(record.position);
  return progress;
}

void CommitMarker::clear() {
  const std::array<uint8_t, sizeof(CommitMarkerRecord)> zeros{};
  if (file_) file_->write(0, get_object_bytes(zeros));
}

std::string get_commit_marker_path(const ApplianceConfig& config, StreamId stream_id) {
  return fmt::format("{}/witnesses/{}-{}", config.runtime_directory, config.name, format_id(stream_id));
}

}  // namespace tidemark
