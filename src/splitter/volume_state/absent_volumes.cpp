#include "splitter/volume_state/absent_volumes.h"

#include <filesystem>

#include "io/execution/worker_pool.h"
#include "protocol/stream_summary.h"

namespace tidemark::splitter {
namespace {

std::string get_record_path(const HostContext& host, StreamId stream_id) {
  return fmt::format("{}/absences/{:016x}", host.config.data_directory, stream_id);
}

}  // namespace

Task<Result<AbsentVolumes>> AbsentVolumes::load(HostContext& host, StreamId stream_id, pb::StreamSummary summary) {
  AbsentVolumes volumes(std::move(summary));
  if (volumes.summary_.sync_sessions().empty()) co_return volumes;
  const Result<Buffer> bytes = co_await run_job(
      host.runtime, [file_system = &host.runtime.get_file_system(), path = get_record_path(host, stream_id)] {
        const WorkerPool::BlockingRegion region;
        return read_checksummed_file(*file_system, path);
      });
  if (has_error_code(bytes, ErrorCode::kIoError)) co_return std::unexpected(bytes.error());
  pb::AbsenceRecord record;
  if (bytes && record.ParseFromArray(bytes->data(), static_cast<int>(bytes->size())) &&
      record.epoch() >= volumes.summary_.state_epoch()) {
    volumes.record_ = std::move(record);
  }
  co_return volumes;
}

pb::StreamSummary AbsentVolumes::get_expected_summary(VolumeId volume_id) const {
  pb::StreamSummary summary = summary_;
  if (const auto entry = record_.volumes().find(volume_id); entry != record_.volumes().end()) {
    const pb::AbsenceRecord::Volume& volume = entry->second;
    summary.set_state_epoch(volume.state_epoch());
    summary.set_state_counter(volume.state_counter());
    *summary.mutable_last_write()->mutable_gsn() = volume.last_write_gsn();
    *summary.mutable_state_write_gsn() = volume.state_write_gsn();
  }
  return summary;
}

bool AbsentVolumes::has_acknowledged_writes(const std::vector<VolumeId>& volume_ids, uint32_t session_revision) const {
  // A session begins with every earlier write, and its revision acknowledges no later one that the stream lacks.
  const auto& sessions = summary_.sync_sessions();
  if (sessions.empty() || sessions.rbegin()->revision() != session_revision) return false;
  // An unfinished resync or a withdrawn interval can include a volume that was recorded until now.
  return get_read_gsn(summary_, get_consistent_gsn(summary_)) == kMaximumGsn ||
         std::ranges::all_of(volume_ids, [this](VolumeId id) { return record_.volumes().contains(id); });
}

pb::AbsenceRecord AbsentVolumes::build_record(const std::vector<VolumeId>& volume_ids) const {
  pb::AbsenceRecord record;
  record.set_epoch(summary_.position().epoch());
  for (const VolumeId volume_id : volume_ids) {
    const pb::StreamSummary summary = get_expected_summary(volume_id);
    pb::AbsenceRecord::Volume& volume = (*record.mutable_volumes())[volume_id];
    volume.set_state_epoch(summary.state_epoch());
    volume.set_state_counter(summary.state_counter());
    *volume.mutable_last_write_gsn() = summary.last_write().gsn();
    *volume.mutable_state_write_gsn() = summary.state_write_gsn();
  }
  return record;
}

Task<Status> store_absence_record(HostContext& host, StreamId stream_id, const pb::AbsenceRecord& record) {
  return run_job(host.runtime,
                 [file_system = &host.runtime.get_file_system(), path = get_record_path(host, stream_id),
                  bytes = record.SerializeAsString()]() -> Status {
                   const WorkerPool::BlockingRegion region;
                   RETURN_IF_ERROR(file_system->create_directories(std::filesystem::path(path).parent_path()));
                   return write_checksummed_file(*file_system, path, to_bytes(bytes));
                 });
}

}  // namespace tidemark::splitter
