// Snapshots of the production files, which an operator may later put back.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

class HostDiskArchive {
 public:
  // `simulation` must outlive the archive.
  explicit HostDiskArchive(Simulation& simulation) : simulation_(simulation) {}

  // Copies each volume with its state files. No write or restore may be in progress.
  void take_snapshots();
  // Puts back an old volume, old state files or both, or installs an empty volume, or deletes the state files. The
  // host must be down. Returns whether the volume's own file was replaced.
  bool replace_files(const VolumeLayout& layout);

 private:
  // By path. A null snapshot stands for a missing file.
  using FileSet = std::map<std::string, MemoryFileSystem::Snapshot>;

  Simulation& simulation_;
  std::map<std::string, std::vector<FileSet>> snapshots_;  // By volume.
};

// Durably replaces the content of the file at `path` by a hole of the same size.
void erase_file_content(MemoryFileSystem& disk, const std::string& path);

}  // namespace tidemark::simulation
