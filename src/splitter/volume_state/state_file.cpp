#include "splitter/volume_state/state_file.h"

#include <cstring>
#include <filesystem>

#include "base/checksum.h"
#include "base/object_bytes.h"

namespace tidemark::splitter {
namespace {

constexpr uint32_t kSlotMagic = 0x53564d54;  // "TMVS"
constexpr size_t kSlotCount = 2;
constexpr uint64_t kExtentLogOffset = kSlotCount * StateFile::kSlotBytes;
// A sync that allocates blocks also waits for the file system's journal, so the file grows in steps.
constexpr uint64_t kGrowthBytes = 65536;

struct SlotHeader {
  uint32_t magic = kSlotMagic;
  uint32_t checksum = 0;  // CRC32C of the rest of the slot.
  uint32_t version = StateFile::kVersion;
  uint32_t payload_bytes = 0;
  uint64_t sequence = 0;
};
static_assert(sizeof(SlotHeader) == 24);

uint32_t compute_slot_checksum(ByteSpan slot) { return compute_crc32c(slot.subspan(offsetof(SlotHeader, version))); }

uint32_t compute_sector_checksum(const ExtentSector& sector) {
  return compute_crc32c(get_object_bytes(sector).subspan(sizeof(sector.checksum)));
}

// It has no entries, but unlike a lost sector it does not read as zeros.
ExtentSector make_empty_sector() {
  ExtentSector sector;
  sector.checksum = compute_sector_checksum(sector);
  return sector;
}

Buffer encode_slot(const pb::VolumeState& state, uint64_t sequence) {
  const Buffer slot = Buffer::allocate_zeros(StateFile::kSlotBytes);
  const SlotHeader header{.payload_bytes = static_cast<uint32_t>(state.ByteSizeLong()), .sequence = sequence};
  TIDEMARK_CHECK(state.SerializeToArray(slot.data() + sizeof(header), StateFile::kSlotBytes - sizeof(header)),
                 "payload_bytes={} exceeds the slot", header.payload_bytes);
  std::memcpy(slot.data(), &header, sizeof(header));
  const uint32_t checksum = compute_slot_checksum(slot.get_span());
  std::memcpy(slot.data() + offsetof(SlotHeader, checksum), &checksum, sizeof(checksum));
  return slot;
}

std::optional<SlotHeader> decode_slot_header(ByteSpan slot) {
  SlotHeader header;
  std::memcpy(&header, slot.data(), sizeof(header));
  if (header.magic != kSlotMagic || header.checksum != compute_slot_checksum(slot)) return std::nullopt;
  if (header.payload_bytes > slot.size() - sizeof(header)) return std::nullopt;
  return header;
}

// Whether the file can be a state file, even a damaged one, or one whose creation a power loss has torn.
Result<bool> resembles_state_file(File& file) {
  ASSIGN_OR_RETURN(const FileAttributes attributes, file.get_attributes());
  if (attributes.is_block_device) return false;
  bool may_be_torn = attributes.size_bytes <= kExtentLogOffset;
  for (size_t slot_index = 0; slot_index < kSlotCount; ++slot_index) {
    SlotHeader header;
    RETURN_IF_ERROR(file.read(slot_index * StateFile::kSlotBytes, get_mutable_object_bytes(header)));
    if (header.magic == kSlotMagic) return true;
    may_be_torn = may_be_torn && is_all_zeros(get_object_bytes(header));
  }
  ExtentSector sector;
  RETURN_IF_ERROR(file.read(kExtentLogOffset, get_mutable_object_bytes(sector)));
  return may_be_torn || sector.checksum == compute_sector_checksum(sector);
}

}  // namespace

Result<LoadedState> StateFile::load() {
  auto file = file_system_.open_file(path_, OpenMode::kExisting);
  if (has_error_code(file, ErrorCode::kNotFound)) return LoadedState();
  ASSIGN_OR_RETURN(file_, std::move(file));
  ASSIGN_OR_RETURN(const bool is_state_file, resembles_state_file(*file_));
  if (!is_state_file) {
    file_.reset();
    return make_error(ErrorCode::kCorruption,
                      "state_path={} is not a state file; correct the configuration, or delete the file if it is a "
                      "destroyed state file",
                      path_);
  }
  if (is_exclusive_) RETURN_IF_ERROR(file_->lock_exclusively());
  // After a process crash, the newest slot and the file's name may be in the page cache only.
  RETURN_IF_ERROR(file_->sync());
  RETURN_IF_ERROR(file_system_.sync_directory(std::filesystem::path(path_).parent_path()));
  LoadedState loaded;
  const Buffer slot = Buffer::allocate(kSlotBytes);
  for (size_t slot_index = 0; slot_index < kSlotCount; ++slot_index) {
    RETURN_IF_ERROR(file_->read(slot_index * kSlotBytes, slot.get_span()));
    const std::optional<SlotHeader> header = decode_slot_header(slot.get_span());
    if (header && header->version > kVersion) {
      return make_error(ErrorCode::kIncompatibleVersion,
                        "state file path={} has version={}, but this build reads up to {}", path_, header->version,
                        kVersion);
    }
    pb::VolumeState state;
    if (!header || !state.ParseFromArray(slot.data() + sizeof(SlotHeader), static_cast<int>(header->payload_bytes))) {
      loaded.has_invalid_slot = true;
    } else if (header->sequence > sequence_) {
      sequence_ = header->sequence;
      next_slot_index_ = (slot_index + 1) % kSlotCount;
      if (header->version == 1) state.clear_write_log_id();  // Its write log has another layout.
      loaded.state = std::move(state);
    }
  }
  RETURN_IF_ERROR(load_sectors(loaded));
  return loaded;
}

Status StateFile::load_sectors(LoadedState& loaded) {
  ASSIGN_OR_RETURN(const FileAttributes attributes, file_->get_attributes());
  formatted_log_bytes_ = loaded.state ? loaded.state->formatted_log_bytes() : 0;
  log_bytes_ = round_up(std::max(attributes.size_bytes, kExtentLogOffset + formatted_log_bytes_) - kExtentLogOffset,
                        sizeof(ExtentSector));
  const Buffer bytes = Buffer::allocate(std::min(log_bytes_, ExtentLog::kMaximumSectorCount * sizeof(ExtentSector)));
  RETURN_IF_ERROR(file_->read(kExtentLogOffset, bytes.get_span()));
  for (uint64_t offset = 0; offset < bytes.size(); offset += sizeof(ExtentSector)) {
    ExtentSector sector;
    std::memcpy(&sector, bytes.data() + offset, sizeof(sector));
    if (sector.checksum == compute_sector_checksum(sector)) {
      if (sector.entry_count != 0) loaded.sectors.push_back({offset / sizeof(sector), sector});
    } else {
      loaded.has_invalid_sector |= offset < formatted_log_bytes_ || !is_all_zeros(get_object_bytes(sector));
      invalid_sector_offsets_.push_back(kExtentLogOffset + offset);
    }
  }
  return {};
}

Status StateFile::write_sectors(const std::vector<IndexedSector>& sectors) {
  const ExtentSector empty_sector = make_empty_sector();
  // A stored state has marked the whole volume because of them, unless they were never used.
  while (!invalid_sector_offsets_.empty() && !stored_payload_.empty()) {
    RETURN_IF_ERROR(file_->write(invalid_sector_offsets_.back(), get_object_bytes(empty_sector)));
    invalid_sector_offsets_.pop_back();
  }
  for (const auto& [index, sector] : sectors) {
    for (; index * sizeof(sector) >= log_bytes_; log_bytes_ += kGrowthBytes) {
      const std::vector<ByteSpan> parts(kGrowthBytes / sizeof(sector), get_object_bytes(empty_sector));
      RETURN_IF_ERROR(file_->write_vector(kExtentLogOffset + log_bytes_, parts));
    }
    std::erase(invalid_sector_offsets_, kExtentLogOffset + index * sizeof(sector));
    RETURN_IF_ERROR(write_sector({index, sector}));
  }
  if (formatted_log_bytes_ == log_bytes_ || !invalid_sector_offsets_.empty()) return {};
  RETURN_IF_ERROR(file_->sync());
  formatted_log_bytes_ = log_bytes_;
  return {};
}

Status StateFile::write_sector(IndexedSector sector) {
  sector.content.checksum = compute_sector_checksum(sector.content);
  return file_->write(kExtentLogOffset + sector.index * sizeof(ExtentSector), get_object_bytes(sector.content));
}

Status StateFile::open_sync_handles() {
  std::vector<std::shared_ptr<File>> handles(kMaximumAppendCount);
  for (std::shared_ptr<File>& handle : handles) {
    ASSIGN_OR_RETURN(handle, file_system_.open_file(path_, OpenMode::kExisting));
  }
  RETURN_IF_ERROR(file_->check_path());
  sync_handles_ = std::move(handles);
  return {};
}

uint64_t StateFile::get_appendable_sector_count() const {
  const bool is_appendable = !sync_handles_.empty() && !stored_payload_.empty() && invalid_sector_offsets_.empty();
  return is_appendable ? formatted_log_bytes_ / sizeof(ExtentSector) : 0;
}

// Requires append_mutex_.
Status StateFile::write_newer_sectors(const std::vector<IndexedSector>& sectors) {
  for (const IndexedSector& sector : sectors) {
    uint32_t& entry_count = appended_entry_counts_[sector.content.sequence];
    if (sector.content.entry_count <= entry_count) continue;
    RETURN_IF_ERROR(write_sector(sector));
    entry_count = sector.content.entry_count;
  }
  return {};
}

Status StateFile::append_sectors(const std::vector<IndexedSector>& sectors) {
  std::unique_lock lock(append_mutex_);
  TIDEMARK_CHECK(!sync_handles_.empty(), "path={} has no handle for a further append", path_);
  // The failed sync may have discarded a version that this call would not write again.
  RETURN_IF_ERROR(append_status_);
  Status status = write_newer_sectors(sectors);
  std::shared_ptr<File> handle = std::move(sync_handles_.back());
  sync_handles_.pop_back();
  lock.unlock();
  if (status) status = handle->sync();
  lock.lock();
  sync_handles_.push_back(std::move(handle));
  if (!status) append_status_ = status;
  return status;
}

Status StateFile::store(pb::VolumeState state, const std::vector<IndexedSector>& sectors) {
  const bool exists = file_ && !is_incomplete_;
  const bool has_sectors = !sectors.empty();
  if (!exists && has_sectors) return make_error(ErrorCode::kNotFound, "path={} does not exist yet", path_);
  appended_entry_counts_.clear();
  if (!std::exchange(append_status_, Status())) {
    // The other handles would report the same failure again.
    sync_handles_.clear();
    std::ignore = file_->check_writeback();
  }
  // Without them, every mark takes this path.
  if (has_sectors && sync_handles_.empty()) std::ignore = open_sync_handles();
  RETURN_IF_ERROR(write_sectors(sectors));
  state.set_formatted_log_bytes(formatted_log_bytes_);
  std::string payload = state.SerializeAsString();
  const bool needs_slot = !has_sectors || payload != stored_payload_;
  if (!needs_slot) return file_->sync();
  stored_payload_.clear();
  const Buffer slot = encode_slot(state, sequence_ + 1);
  if (exists) {
    RETURN_IF_ERROR(file_->write(next_slot_index_ * kSlotBytes, slot.get_span()));
    RETURN_IF_ERROR(file_->sync());
  } else {
    RETURN_IF_ERROR(create_file(slot.get_span()));
  }
  stored_payload_ = std::move(payload);
  ++sequence_;
  next_slot_index_ = (next_slot_index_ + 1) % kSlotCount;
  return {};
}

Status StateFile::create_file(ByteSpan slot) {
  const std::string directory = std::filesystem::path(path_).parent_path();
  RETURN_IF_ERROR(file_system_.create_directories(directory));
  if (!file_) {
    ASSIGN_OR_RETURN(file_, file_system_.open_file(path_, OpenMode::kCreateNew));
  }
  is_incomplete_ = true;
  if (is_exclusive_) RETURN_IF_ERROR(file_->lock_exclusively());
  RETURN_IF_ERROR(file_->write_vector(0, std::array<ByteSpan, kSlotCount>{slot, slot}));
  RETURN_IF_ERROR(file_->sync());
  RETURN_IF_ERROR(file_system_.sync_directory(directory));
  is_incomplete_ = false;
  return {};
}

}  // namespace tidemark::splitter
