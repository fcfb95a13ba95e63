#include "simulation/host_disk_archive.h"

#include "base/log.h"

namespace tidemark::simulation {
namespace {

// Each field is "current", "old", and "empty" for the volume or "missing" for the state files.
struct Replacement {
  std::string_view volume;
  std::string_view state;
};

constexpr auto kReplacements = std::to_array<Replacement>({{"old", "old"},
                                                           {"old", "old"},
                                                           {"old", "current"},
                                                           {"old", "missing"},
                                                           {"empty", "current"},
                                                           {"empty", "missing"},
                                                           {"current", "old"},
                                                           {"current", "missing"}});

std::vector<std::string> list_state_paths(const std::string& volume_path) {
  return {volume_path + ".tidemark", volume_path + ".tidemark.writes"};
}

}  // namespace

void erase_file_content(MemoryFileSystem& disk, const std::string& path) {
  const auto file = disk.open_file(path, OpenMode::kExisting).value();
  const uint64_t size_bytes = disk.get_content(path).get_size();
  file->resize(0).value();
  file->resize(size_bytes).value();
  file->sync().value();
}

void HostDiskArchive::take_snapshots() {
  for (const VolumeLayout& layout : simulation_.settings.volumes) {
    const MemoryFileSystem& disk = simulation_.deployment.get_node(layout.host).get_disk();
    FileSet& files = snapshots_[layout.name].emplace_back();
    for (const std::string& path : disk.list_files(Deployment::kVolumeDirectory)) {
      if (path.starts_with(Deployment::get_volume_path(layout))) files[path] = disk.take_snapshot(path);
    }
  }
}

bool HostDiskArchive::replace_files(const VolumeLayout& layout) {
  MemoryFileSystem& disk = simulation_.deployment.get_node(layout.host).get_disk();
  const Replacement replacement = simulation_.random.draw_element(kReplacements);
  const size_t snapshot_index = simulation_.random.draw_below(snapshots_.at(layout.name).size());
  FileSet& files = snapshots_.at(layout.name)[snapshot_index];
  spdlog::info("simulation_files_replaced volume={} volume_file={} state_files={} snapshot_index={}", layout.name,
               replacement.volume, replacement.state, snapshot_index);
  TIDEMARK_PROBE("simulation_host_files_replaced");
  // Ends a halt that a concurrent crash fault has scheduled.
  disk.restart();
  const std::string volume_path = Deployment::get_volume_path(layout);
  if (replacement.volume == "old") disk.restore_snapshot(volume_path, files.at(volume_path));
  if (replacement.volume == "empty") erase_file_content(disk, volume_path);
  for (const std::string& path : list_state_paths(volume_path)) {
    if (replacement.state == "old" && files[path]) {
      disk.restore_snapshot(path, files[path]);
    } else if (replacement.state != "current") {
      disk.remove_path(path).value();
    }
  }
  disk.sync_directory(Deployment::kVolumeDirectory).value();
  return replacement.volume != "current";
}

}  // namespace tidemark::simulation
