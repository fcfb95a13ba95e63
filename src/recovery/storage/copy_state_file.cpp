#include "recovery/storage/copy_state_file.h"

#include <array>
#include <optional>

#include "base/checksum.h"
#include "rpc/message.h"

namespace tidemark {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr std::array<uint64_t, 2> kSlotOffsets = {0, 4096};

struct Slot {
  MutableByteSpan get_bytes() { return {reinterpret_cast<uint8_t*>(this), sizeof(Slot)}; }
  uint32_t compute_checksum() { return compute_crc32c(get_bytes().subspan(sizeof checksum)); }

  bool is_intact() { return checksum == compute_checksum() && length <= message.size(); }
  ByteSpan get_message_bytes() const { return ByteSpan(message).first(length); }

  uint32_t checksum = 0;
  uint32_t length = 0;
  std::array<uint8_t, 504> message{};
};
static_assert(sizeof(Slot) == kStateSlotBytes);

Slot encode_slot(const google::protobuf::MessageLite& message) {
  Slot slot{.length = static_cast<uint32_t>(message.ByteSizeLong())};
  TIDEMARK_CHECK(message.SerializeToArray(slot.message.data(), slot.message.size()), "length={}", slot.length);
  slot.checksum = slot.compute_checksum();
  return slot;
}

}  // namespace

Result<std::vector<Buffer>> read_state_slots(FileSystem& file_system, const std::string& copy_directory,
                                             uint64_t first_offset) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(get_state_path(copy_directory), OpenMode::kExisting));
  ASSIGN_OR_RETURN(const FileAttributes attributes, file->get_attributes());
  std::vector<Buffer> messages;
  for (uint64_t offset = first_offset; offset < attributes.size_bytes; offset += sizeof(Slot)) {
    Slot slot;
    RETURN_IF_ERROR(file->read(offset, slot.get_bytes()));
    if (slot.is_intact() && slot.length != 0) messages.push_back(Buffer::copy_from(slot.get_message_bytes()));
  }
  return messages;
}

Status write_copy_state(FileSystem& file_system, const std::string& copy_directory, pb::StoredCopyState state) {
  state.set_format_version(kFormatVersion);
  Slot slot = encode_slot(state);
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(get_state_path(copy_directory), OpenMode::kCreateIfMissing));
  for (const uint64_t offset : kSlotOffsets) RETURN_IF_ERROR(file->write(offset, slot.get_bytes()));
  return file->sync();
}

Result<pb::StoredCopyState> read_copy_state(FileSystem& file_system, const std::string& copy_directory) {
  const std::string path = get_state_path(copy_directory);
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::kExisting));
  std::optional<pb::StoredCopyState> newest;
  for (const uint64_t offset : kSlotOffsets) {
    Slot slot;
    RETURN_IF_ERROR(file->read(offset, slot.get_bytes()));
    if (!slot.is_intact()) continue;
    ASSIGN_OR_RETURN(auto state, parse_message<pb::StoredCopyState>(slot.get_message_bytes()));
    if (state.format_version() != kFormatVersion) {
      return make_error(ErrorCode::kIncompatibleVersion, "path={} has format_version={}, expected {}", path,
                        state.format_version(), kFormatVersion);
    }
    if (!newest || state.view() > newest->view()) newest = std::move(state);
  }
  if (!newest) return make_error(ErrorCode::kCorruption, "path={} has no slot with a valid checksum", path);
  return *newest;
}

}  // namespace tidemark
