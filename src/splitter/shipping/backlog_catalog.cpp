#include "splitter/shipping/backlog_catalog.h"

#include <ranges>

#include "base/log.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kVolumeTimeout = 30s;
constexpr Duration kScanTimeout = 10s;

std::string get_manifest_name(uint64_t manifest_id) { return fmt::format("{:016x}.backlog", manifest_id); }

// Blocks. Also checks that no segment is missing or truncated.
Result<pb::BacklogManifest> read_manifest(FileSystem& file_system, const std::string& directory,
                                          const std::string& name) {
  ASSIGN_OR_RETURN(const Buffer content, read_checksummed_file(file_system, fmt::format("{}/{}", directory, name)));
  pb::BacklogManifest manifest;
  if (!manifest.ParseFromArray(content.data(), static_cast<int>(content.size())) || manifest.epochs().empty() ||
      name != get_manifest_name(manifest.id())) {
    return make_error(ErrorCode::kCorruption, "file={} is no valid manifest", name);
  }
  for (const auto& epoch : manifest.epochs()) {
    for (const auto& segment : epoch.segments()) {
      const std::string path = fmt::format("{}/{}", directory, segment.name());
      ASSIGN_OR_RETURN(const std::shared_ptr<File> file, file_system.open_file(path, OpenMode::kReadOnly));
      ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size());
      if (size_bytes >= segment.end_offset()) continue;
      return make_error(ErrorCode::kCorruption, "path={} has size_bytes={} instead of {}", path, size_bytes,
                        segment.end_offset());
    }
  }
  return manifest;
}

// Blocks.
Result<std::vector<pb::BacklogManifest>> collect_manifests(FileSystem& file_system, const std::string& directory,
                                                           const std::string& own_suffix) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(directory));
  std::vector<pb::BacklogManifest> manifests;
  std::set<std::string> live_names;
  for (const std::string& name : names) {
    if (!name.ends_with(".backlog")) continue;
    Result<pb::BacklogManifest> manifest = read_manifest(file_system, directory, name);
    if (!manifest) {
      spdlog::warn("backlog_unreadable error={}", manifest.error().message);
      continue;
    }
    live_names.insert(name);
    for (const auto& epoch : manifest->epochs()) {
      for (const auto& segment : epoch.segments()) live_names.insert(segment.name());
    }
    manifests.push_back(std::move(*manifest));
  }
  for (const std::string& name : names) {
    const bool is_spill_file = name.ends_with(".batches") || name.contains(".backlog");
    if (!is_spill_file || live_names.contains(name) || name.ends_with(own_suffix)) continue;
    if (const Status status = file_system.remove_path(fmt::format("{}/{}", directory, name)); !status)
      spdlog::warn("spill_removal_failed error={}", status.error().message);
  }
  return manifests;
}

void set_persistence(const BacklogCatalog::Backlog& backlog, bool is_persistent) {
  for (const SpillLog::Part& part : std::views::join(backlog.parts)) part.segment->is_persistent = is_persistent;
}

Task<Status> wait_for_tasks(TaskScope& scope) {
  co_await scope.wait_until_empty();
  co_return Status();
}

}  // namespace

bool BacklogCatalog::is_awaiting_volumes() const {
  return runtime_.get_monotonic_time() < start_time_ + kVolumeTimeout;
}

void BacklogCatalog::start_scan() {
  if (!std::exchange(has_started_scan_, true)) scan_.spawn(scan_directory());
}

Task<> BacklogCatalog::scan_directory() {
  auto job = [directory = store_.get_directory(), suffix = store_.get_segment_suffix()](FileSystem& file_system) {
    return collect_manifests(file_system, directory, suffix);
  };
  auto manifests = co_await store_.run_file_job(nullptr, std::move(job));
  if (!manifests) {
    if (manifests.error().code != ErrorCode::kNotFound) store_.note_failure(manifests.error());
    co_return;
  }
  for (pb::BacklogManifest& manifest : *manifests) {
    Backlog& backlog = backlogs_[manifest.id()];
    for (const auto& epoch : manifest.epochs()) {
      std::vector<SpillLog::Part>& parts = backlog.parts.emplace_back();
      for (const auto& stored : epoch.segments()) {
        auto segment = std::make_shared<SpillStore::Segment>(store_, stored.name());
        segment->allocate_extent(stored.end_offset());
        parts.push_back({std::move(segment), {stored.begin_offset(), stored.end_offset() - stored.begin_offset()}});
      }
    }
    backlog.manifest = std::move(manifest);
    set_persistence(backlog, true);
  }
}

Task<bool> BacklogCatalog::has_backlog(StreamId stream_id) {
  start_scan();
  std::ignore = co_await run_with_timeout(runtime_, kScanTimeout, wait_for_tasks(scan_));
  co_return std::ranges::any_of(
      backlogs_, [stream_id](const auto& entry) { return entry.second.manifest.stream_id() == stream_id; });
}

std::optional<BacklogCatalog::Backlog> BacklogCatalog::take_backlog(uint64_t manifest_id) {
  auto entry = backlogs_.extract(manifest_id);
  if (!entry) return std::nullopt;
  const SpillStore::Segment deleted_manifest(store_, get_manifest_name(manifest_id));
  set_persistence(entry.mapped(), false);
  return std::move(entry.mapped());
}

void BacklogCatalog::retain_backlogs(const std::set<uint64_t>& manifest_ids) {
  start_scan();
  if (is_awaiting_volumes()) return;
  for (auto entry = backlogs_.begin(); entry != backlogs_.end();) {
    const uint64_t manifest_id = (entry++)->first;
    if (!manifest_ids.contains(manifest_id)) take_backlog(manifest_id);
  }
}

Task<Status> BacklogCatalog::store_backlog(Backlog backlog) {
  co_await scan_.wait_until_empty();
  for (int index = 0; index < backlog.manifest.epochs_size(); ++index) {
    for (const SpillLog::Part& part : backlog.parts[index]) {
      pb::BacklogManifest::Segment& segment = *backlog.manifest.mutable_epochs(index)->add_segments();
      segment.set_name(part.segment->get_name());
      segment.set_begin_offset(part.extent.offset);
      segment.set_end_offset(part.extent.get_end());
    }
  }
  auto job = [directory = store_.get_directory(), name = get_manifest_name(backlog.manifest.id()),
              content = backlog.manifest.SerializeAsString()](FileSystem& file_system) {
    return write_checksummed_file(file_system, fmt::format("{}/{}", directory, name), to_bytes(content));
  };
  CO_RETURN_IF_ERROR(co_await store_.run_file_job(nullptr, std::move(job)));
  set_persistence(backlog, true);
  co_return Status();
}

}  // namespace tidemark::splitter
