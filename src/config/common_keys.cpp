#include "config/common_keys.h"

#include "config/backing_device.h"

namespace tidemark {
namespace {

constexpr size_t kMaximumVolumeCount = 4096;

// Reports `path` if an earlier volume or state file is the same file, also through a symbolic link.
void check_unique_path(TableReader& reader, std::string_view key, const std::string& path,
                       std::set<std::filesystem::path>& used_paths, bool follows_links) {
  if (path.empty()) return;
  std::error_code error;
  const std::filesystem::path canonical_path =
      follows_links ? std::filesystem::weakly_canonical(path, error) : std::filesystem::path(path);
  if (!used_paths.insert(error ? std::filesystem::path(path) : canonical_path).second) {
    reader.add_error(key, fmt::format("{} is already a volume or a state file", path));
  }
}

void read_sector_size(TableReader& table, VolumeConfig& volume) {
  constexpr ValueRange<uint64_t> kSectorRange{512, 4096};
  uint64_t sector_bytes = 0;
  table.read_size("sector_size", sector_bytes, kSectorRange);
  if (sector_bytes > kSectorRange.minimum && sector_bytes < kSectorRange.maximum)
    table.add_error("sector_size", "expected 512 or 4096");
  volume.sector_bytes = static_cast<uint32_t>(sector_bytes);
}

}  // namespace

TextConverter make_name_converter(std::string_view kind) {
  return [kind](const std::string& name) -> Result<std::string> {
    RETURN_IF_ERROR(validate_name(kind, name));
    return name;
  };
}

void read_site(TableReader& reader, Site& site, KeyPresence presence) {
  read_choice(reader, "site", site, presence, {{"source", Site::kSource}, {"recovery", Site::kRecovery}});
}

void read_volumes(TableReader& reader, std::vector<VolumeConfig>& volumes, bool examines_files) {
  std::set<std::string> used_names;
  std::set<std::filesystem::path> used_paths;
  reader.read_table_array("volume", [&](TableReader& table) {
    VolumeConfig& volume = volumes.emplace_back();
    table.read_text("name", volume.name, kRequired, make_name_converter("volume"));
    table.read_path("path", volume.path, kRequired);
    if (is_file_system_link(volume.path)) {
      table.add_error("path",
                      "this link also matches the attached device; use a link in /dev/disk/by-id, "
                      "/dev/disk/by-partuuid or /dev/mapper");
    }
    std::error_code error;
    const bool is_block_device = examines_files && std::filesystem::is_block_file(volume.path, error);
    table.read_path("state_path", volume.state_path, is_block_device ? kRequired : kOptional);
    table.read_flag("write_through", volume.is_write_through);
    read_sector_size(table, volume);
    if (!volume.name.empty() && !used_names.insert(volume.name).second) {
      table.add_error("name", fmt::format("another volume is named \"{}\"", volume.name));
    }
    if (volume.state_path.empty() && !volume.path.empty()) volume.state_path = volume.path + ".tidemark";
    check_unique_path(table, "path", volume.path, used_paths, examines_files);
    check_unique_path(table, "state_path", volume.state_path, used_paths, examines_files);
  });
  if (volumes.size() > kMaximumVolumeCount) {
    reader.add_error("volume", fmt::format("a host has at most {} volumes", kMaximumVolumeCount));
  }
}

}  // namespace tidemark
