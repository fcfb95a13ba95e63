#include "simulation/host_files.h"

#include "base/checksum.h"
#include "base/object_bytes.h"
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

// Follows docs/internals/splitter.md, and shares no code with the splitter's parser.
std::vector<DeferredWrite> list_deferred_writes(MemoryFileSystem& disk, const VolumeLayout& layout) {
  constexpr uint64_t kFileBytes = 8 * kMebibyte;
  using Fields = std::array<uint64_t, 3>;
  const std::unique_ptr<VolatileFile> file = disk.inspect_volatile_file(
      fmt::format("{}/{}/{}.deferred", SplitterConfig().runtime_directory, layout.host, layout.name));
  if (!file) return {};
  Fields header{};
  file->read(0, get_mutable_object_bytes(header));
  const auto [log_id, begin_position, end_position] = header;
  if (log_id != read_volume_state(disk, layout).deferred_log_id()) return {};
  uint64_t position = begin_position;
  const auto consume_bytes = [&](MutableByteSpan destination) {
    while (!destination.empty()) {
      const uint64_t offset = sizeof(Fields) + (position % (kFileBytes - sizeof(Fields)));
      const uint64_t length = std::min(destination.size(), kFileBytes - offset);
      file->read(offset, destination.first(length));
      destination = destination.subspan(length);
      position += length;
    }
  };
  std::vector<DeferredWrite> writes;
  while (position != end_position) {
    const uint64_t entry_position = position;
    Fields entry{};
    consume_bytes(get_mutable_object_bytes(entry));
    const auto [offset, length, checksum] = entry;
    TIDEMARK_CHECK(length > 0 && length < kFileBytes && position + length <= end_position,
                   "the deferred write of volume={} at position={} has length={}", layout.name, entry_position, length);
    DeferredWrite& write = writes.emplace_back(offset, Buffer::allocate(length));
    consume_bytes(write.data.get_span());
    const std::array covered_fields{log_id, entry_position, offset, length};
    TIDEMARK_CHECK(checksum == compute_crc32c(get_object_bytes(covered_fields), compute_crc32c(write.data.get_span())),
                   "the deferred write of volume={} at position={} has a wrong checksum", layout.name, entry_position);
  }
  return writes;
}

FileContent read_volume_content(MemoryFileSystem& disk, const VolumeLayout& layout) {
  FileContent content = disk.get_content(Deployment::get_volume_path(layout));
  for (const DeferredWrite& write : list_deferred_writes(disk, layout)) {
    content.write(write.offset, write.data.get_span());
  }
  return content;
}

}  // namespace tidemark::simulation
