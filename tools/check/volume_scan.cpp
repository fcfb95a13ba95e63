#include "check/volume_scan.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace tools {
namespace {

constexpr size_t kChunkBytes = WorkingSet::kExtentBytes;
constexpr std::array<std::byte, kSectorBytes> kZeroSector{};

// Reads through NBD if the volume has a URI, and otherwise from its file.
class VolumeReader {
 public:
  explicit VolumeReader(const VolumeDescription& volume) : volume_(volume) {
    if (volume.nbd_uri.empty()) {
      file_.emplace(check_system_call(open(volume.path.c_str(), O_RDONLY), "cannot open " + volume.path));
      size_bytes_ = check_system_call(lseek(file_->get(), 0, SEEK_END), "cannot seek in " + volume.path);
    } else {
      handle_ = create_nbd_handle();
      check_nbd_call(nbd_connect_uri(handle_.get(), volume.nbd_uri.c_str()));
      size_bytes_ = nbd_get_size(handle_.get());
    }
  }
  VolumeReader(const VolumeReader&) = delete;
  VolumeReader& operator=(const VolumeReader&) = delete;
  ~VolumeReader() {
    if (handle_) nbd_shutdown(handle_.get(), 0);
  }

  uint64_t get_size() const { return size_bytes_; }

  // Bytes past the end read as zeros.
  void read_range(uint64_t offset, std::span<std::byte> buffer) {
    const size_t length = offset < size_bytes_ ? std::min<uint64_t>(buffer.size(), size_bytes_ - offset) : 0;
    std::ranges::fill(buffer.subspan(length), std::byte{0});
    if (length == 0) return;
    if (handle_) {
      check_nbd_call(nbd_pread(handle_.get(), buffer.data(), length, offset, 0));
    } else if (pread(file_->get(), buffer.data(), length, offset) != static_cast<ssize_t>(length)) {
      throw_error("cannot read length={} at offset={} of path={}", length, offset, volume_.path);
    }
  }

 private:
  void check_nbd_call(int result) const {
    if (result < 0)
      throw_error("cannot read volume={} at nbd_uri={}: {}", volume_.name, volume_.nbd_uri, nbd_get_error());
  }

  const VolumeDescription& volume_;
  NbdHandle handle_;
  std::optional<FileDescriptor> file_;
  uint64_t size_bytes_ = 0;
};

// Per sector: its first trim or write-zeroes request, or kNoWrite.
std::vector<WriteNumber> find_first_zero_writes(const std::string& name, size_t sector_count, const WriteIndex& index) {
  std::vector<WriteNumber> first_writes(sector_count, kNoWrite);
  for (const WriteNumber number : index.get_zero_writes(name)) {
    const Write write = index.get_write(number);
    for (uint64_t sector = write.first_sector; sector < std::min(write.end_sector, sector_count); ++sector) {
      WriteNumber& first = first_writes[sector];
      if (first == kNoWrite || write.issue_ns < index.get_write(first).issue_ns) first = number;
    }
  }
  return first_writes;
}

}  // namespace

SectorMap scan_volume(const VolumeDescription& volume, const VolumeDescription* initial, const WriteIndex& index,
                      ViolationLog& violations) {
  VolumeReader reader(volume);
  std::optional<VolumeReader> initial_reader;
  if (initial != nullptr) initial_reader.emplace(*initial);
  const uint64_t volume_hash = hash_volume_name(volume.name);
  const WorkingSet& working_set = index.get_working_set();
  const size_t sector_count = (working_set.get_packed_size(reader.get_size()) + kSectorBytes - 1) / kSectorBytes;
  SectorMap sectors{find_first_zero_writes(volume.name, sector_count, index), std::vector<bool>(sector_count)};
  std::vector<std::byte> content(kChunkBytes);
  std::vector<std::byte> initial_content(kChunkBytes);
  for (uint64_t sector = 0; sector < sector_count; ++sector) {
    const uint64_t offset = working_set.unpack_offset(sector * kSectorBytes);
    const size_t position = sector * kSectorBytes % kChunkBytes;
    if (position == 0) {
      reader.read_range(offset, content);
      if (initial_reader) initial_reader->read_range(offset, initial_content);
    }
    sectors.is_zero[sector] = std::memcmp(&content[position], kZeroSector.data(), kSectorBytes) == 0;
    if (const auto number = index.identify_sector({volume_hash, offset / kSectorBytes}, &content[position])) {
      sectors.holders[sector] = *number;
    } else if (std::memcmp(&content[position], &initial_content[position], kSectorBytes) == 0) {
      sectors.holders[sector] = kNoWrite;
    } else if (!sectors.is_zero[sector] || sectors.holders[sector] == kNoWrite) {
      sectors.holders[sector] = kNoWrite;
      violations.add_violation("content", [&] {
        return fmt::format("the sector at offset={} of volume={} is neither a recorded write nor the initial content",
                           offset, volume.name);
      });
    }
  }
  return sectors;
}

}  // namespace tools
