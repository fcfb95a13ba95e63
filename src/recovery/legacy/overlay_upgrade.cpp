// Applies overlay_conversion.h to the directories and state files of copies.
#include "base/log.h"
#include "control/disk_reserve.h"
#include "recovery/legacy/conversions.h"
#include "recovery/legacy/overlay_conversion.h"
#include "recovery/storage/copy_directory.h"
#include "recovery/storage/copy_files.h"
#include "recovery/storage/copy_state_file.h"
#include "rpc/message.h"

namespace tidemark {
namespace {

bool is_state_absent(const Result<pb::StoredCopyState>& state) {
  return has_error_code(state, ErrorCode::kNotFound) || has_error_code(state, ErrorCode::kCorruption);
}

Result<std::vector<pb::LegacyOverlay>> read_listed_overlays(FileSystem& file_system,
                                                            const std::string& copy_directory) {
  constexpr uint64_t kOverlayListOffset = 8192;
  ASSIGN_OR_RETURN(const std::vector<Buffer> messages,
                   read_state_slots(file_system, copy_directory, kOverlayListOffset));
  std::vector<pb::LegacyOverlay> overlays;
  for (const Buffer& message : messages) {
    ASSIGN_OR_RETURN(overlays.emplace_back(), parse_message<pb::LegacyOverlay>(message.get_span()));
  }
  return overlays;
}

}  // namespace

bool is_child_unconverted(FileSystem& file_system, const std::string& child_directory) {
  return journal::has_overlays(file_system, child_directory);
}

Status detach_overlays(FileSystem& file_system, const std::string& copy_directory) {
  if (journal::has_overlays(file_system, copy_directory + kPreviousCopySuffix))
    RETURN_IF_ERROR(restore_previous_copy(file_system, copy_directory));
  if (!journal::has_overlays(file_system, copy_directory)) return {};
  const Result<pb::StoredCopyState> state = read_copy_state(file_system, copy_directory);
  if (is_state_absent(state)) return {};  // The directory holds no copy.
  RETURN_IF_ERROR(state);
  ASSIGN_OR_RETURN(const auto legacy_state, parse_message<pb::LegacyCopyState>(to_bytes(state->SerializeAsString())));
  ASSIGN_OR_RETURN(const auto listed_overlays, read_listed_overlays(file_system, copy_directory));
  return journal::move_overlays(file_system, copy_directory, get_child_directory(copy_directory, ""), listed_overlays,
                                legacy_state.overlay_version());
}

Status convert_child_copy(const journal::Directory& directory, StreamId stream_id) {
  FileSystem& file_system = directory.file_system;
  if (!journal::has_overlays(file_system, directory.path)) return {};
  Result<pb::StoredCopyState> state = read_copy_state(file_system, directory.path);
  if (is_state_absent(state)) {
    const std::string journal_directory = CopyFiles::get_journal_directory(directory.path);
    RETURN_IF_ERROR(file_system.remove_path(journal_directory));
    ASSIGN_OR_RETURN(const DiskSpace space, file_system.get_disk_space(directory.path));
    // With less, test images are revoked.
    const uint64_t reserve_bytes = std::min(get_pin_reserve_bytes(space.total_bytes) / 2, space.available_bytes);
    RETURN_IF_ERROR(
        journal::convert_overlays(directory, journal_directory, stream_id, space.available_bytes - reserve_bytes));
    state = make_converted_state(stream_id);
    spdlog::info("image_converted directory={}", directory.path);
  }
  RETURN_IF_ERROR(state);
  // After a kill, an existing state may be only in the page cache.
  RETURN_IF_ERROR(write_copy_state(file_system, directory.path, *state));
  RETURN_IF_ERROR(directory.sync());
  return journal::remove_overlays(file_system, directory.path);
}

pb::StoredCopyState make_converted_state(StreamId stream_id) {
  pb::StoredCopyState state;
  state.set_history_id(stream_id | 1);
  state.set_view(1);
  return state;
}

std::optional<StreamPosition> find_converted_checkpoint(const ControlMirror& mirror, const ChildStream& child) {
  const auto checkpoint = mirror.get_value<pb::LegacyCheckpoint>(kCheckpointPrefix + format_id(child.parent_id));
  for (const pb::LegacyCheckpoint::ImageVersion& image : checkpoint->image_versions()) {
    if (image.image_id() == child.image_id) return journal::get_converted_position(image.overlay_version());
  }
  return std::nullopt;
}

}  // namespace tidemark
