#include "simulation/host_files.h"

#include "simulation/deployment.h"
#include "splitter/volume_state/state_file.h"
#include "splitter/volume_state/write_intents.h"

namespace tidemark::simulation {
namespace {

splitter::LoadedState load_state_file(const MemoryFileSystem& disk, const VolumeLayout& layout) {
  const std::string path = Deployment::get_volume_path(layout) + ".tidemark";
  if (std::ranges::count(disk.list_files(Deployment::kVolumeDirectory), path) == 0) return {};
  // Loading syncs the file, so it must not run on the host's disk.
  MemoryFileSystem copy;
  copy.restore_snapshot("/state", disk.take_snapshot(path));
  return splitter::StateFile(copy, "/state").load().value();
}

}  // namespace

pb::VolumeState read_volume_state(const MemoryFileSystem& disk, const VolumeLayout& layout) {
  return load_state_file(disk, layout).state.value_or(pb::VolumeState());
}

ExtentSet read_marked_extents(const MemoryFileSystem& disk, const VolumeLayout& layout) {
  splitter::LoadedState loaded = load_state_file(disk, layout);
  splitter::WriteIntents intents(std::make_shared<splitter::IntentPolicy>());
  intents.load(loaded.state.value_or(pb::VolumeState()), std::move(loaded.sectors));
  return intents.get_marked_extents();
}

}  // namespace tidemark::simulation
