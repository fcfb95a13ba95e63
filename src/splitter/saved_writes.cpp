#include "splitter/saved_writes.h"

#include <filesystem>
#include <nlohmann/json.hpp>

namespace tidemark::splitter {
namespace {

constexpr int kFormatVersion = 1;
constexpr uint64_t kCopyBytes = kMebibyte;

struct SavedVolume {
  std::string name;
  uint64_t size_bytes = 0;
  std::shared_ptr<File> file;
  ExtentSet extents;
};

Task<Status> collect_differences(VolumeComparer& comparer, Gsn at, ComparisonSlice slice, ExtentSet& differences) {
  CO_ASSIGN_OR_RETURN(const ExtentSet found, co_await comparer.find_differences(at, slice));
  differences.add(found);
  co_return Status();
}

Status write_data_file(FileSystem& file_system, const std::string& path, const SavedVolume& volume) {
  ASSIGN_OR_RETURN(const auto output, file_system.open_file(path, OpenMode::kTruncate));
  RETURN_IF_ERROR(output->resize(volume.size_bytes));
  for (const Extent extent : volume.extents.list_extents()) {
    for (uint64_t offset = extent.offset; offset < extent.get_end(); offset += kCopyBytes) {
      const Extent piece{offset, std::min(kCopyBytes, extent.get_end() - offset)};
      ASSIGN_OR_RETURN(const Buffer data, read_file_extents(*volume.file, {piece}));
      RETURN_IF_ERROR(output->write(offset, data.get_span()));
    }
  }
  return output->sync();
}

Status write_index_file(FileSystem& file_system, const std::string& path, const SavedVolume& volume) {
  nlohmann::json index{{"version", kFormatVersion}, {"volume", volume.name}, {"size_bytes", volume.size_bytes}};
  for (const Extent extent : volume.extents.list_extents()) {
    index["extents"].push_back({{"offset", extent.offset}, {"length", extent.length}});
  }
  ASSIGN_OR_RETURN(const auto output, file_system.open_file(path, OpenMode::kTruncate));
  RETURN_IF_ERROR(output->write(0, to_bytes(index.dump() + "\n")));
  return output->sync();
}

Result<std::string> write_files(FileSystem& file_system, const std::string& path_prefix, const SavedVolume& volume) {
  std::string data_path = path_prefix + ".raw";
  RETURN_IF_ERROR(write_data_file(file_system, data_path, volume));
  RETURN_IF_ERROR(write_index_file(file_system, path_prefix + ".json", volume));
  RETURN_IF_ERROR(file_system.sync_directory(std::filesystem::path(path_prefix).parent_path()));
  return data_path;
}

}  // namespace

Task<Result<std::string>> save_unreplicated_writes(HostContext& host, VolumeComparer& comparer, Gsn replicated_gsn,
                                                   std::string path_prefix) {
  LocalVolume& volume = comparer.get_member().volume;
  SavedVolume saved{volume.get_name(), volume.get_size(), volume.get_file().get_handle()};
  for (const Extent range : volume.get_store().get_intents().get_marked_extents().list_extents()) {
    CO_RETURN_IF_ERROR(co_await comparer.scan_data(replicated_gsn, range, [&](ComparisonSlice slice) {
      return collect_differences(comparer, replicated_gsn, std::move(slice), saved.extents);
    }));
  }
  if (saved.extents.is_empty()) co_return std::string();
  TIDEMARK_PROBE("splitter_unreplicated_writes_saved");
  co_return co_await run_job(host.runtime,
                             [file_system = &host.runtime.get_file_system(), path_prefix = std::move(path_prefix),
                              saved = std::move(saved)] { return write_files(*file_system, path_prefix, saved); });
}

}  // namespace tidemark::splitter
