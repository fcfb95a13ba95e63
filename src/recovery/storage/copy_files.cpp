#include "recovery/storage/copy_files.h"

#include <charconv>

#include "control/image_record.h"

namespace tidemark {
namespace {

constexpr size_t kOverlayExtentsPerPage = 4096;
// An overlay is renamed to this entry of its directory before its removal, so that a crash leaves no partial overlay.
constexpr const char* kRemovedOverlaySuffix = "/removed";

std::optional<pb::OverlayId> parse_overlay_id(std::string_view name) {
  const size_t first_separator = name.find('+');
  const size_t second_separator = name.find('+', first_separator + 1);
  if (second_separator == std::string_view::npos) return std::nullopt;
  VolumeId volume_id = 0;
  const Result<Gsn> at = parse_gsn(name.substr(first_separator + 1, second_separator - first_separator - 1));
  if (!at || std::from_chars(name.begin(), name.begin() + first_separator, volume_id).ec != std::errc()) {
    return std::nullopt;
  }
  pb::OverlayId overlay_id;
  overlay_id.set_image_id(std::string(name.substr(second_separator + 1)));
  overlay_id.set_volume_id(volume_id);
  *overlay_id.mutable_at() = to_proto(*at);
  return overlay_id;
}

}  // namespace

std::string format_overlay_id(const pb::OverlayId& overlay_id) {
  return fmt::format("{}+{}+{}", overlay_id.volume_id(), from_proto(overlay_id.at()), overlay_id.image_id());
}

std::optional<pb::OverlayId> find_underlying_overlay(pb::OverlayId overlay_id) {
  overlay_id.set_image_id(get_underlying_salvage_id(overlay_id.image_id()));
  return overlay_id.image_id().empty() ? std::nullopt : std::optional(std::move(overlay_id));
}

Result<std::shared_ptr<CopyFiles>> CopyFiles::open(FileSystem& file_system, const std::string& copy_directory,
                                                   std::shared_ptr<JournalCache> cache) {
  ASSIGN_OR_RETURN(auto journal,
                   StreamJournal::open(file_system, get_journal_directory(copy_directory), std::move(cache)));
  auto files = std::make_shared<CopyFiles>(file_system, copy_directory + "/overlays", std::move(journal));
  RETURN_IF_ERROR(files->open_existing_overlays());
  return files;
}

CopyFiles::CopyFiles(FileSystem& file_system, std::string overlay_directory, std::shared_ptr<StreamJournal> journal)
    : file_system_(file_system), overlay_directory_(std::move(overlay_directory)), journal_(std::move(journal)) {}

Status CopyFiles::open_existing_overlays() {
  RETURN_IF_ERROR(file_system_.create_directories(overlay_directory_));
  RETURN_IF_ERROR(delete_removed_overlay());
  ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(overlay_directory_));
  for (const std::string& name : names) {
    if (const auto overlay_id = parse_overlay_id(name)) RETURN_IF_ERROR(open_overlay(*overlay_id));
  }
  return {};
}

Result<std::shared_ptr<ImageOverlay>> CopyFiles::open_overlay(const pb::OverlayId& overlay_id) {
  const std::string name = format_overlay_id(overlay_id);
  // Only this object's methods use the overlay.
  const auto read_base = std::bind_front(&CopyFiles::read_under_overlay, this, overlay_id);
  ASSIGN_OR_RETURN(auto overlay, ImageOverlay::open(file_system_, overlay_directory_ + "/" + name, read_base));
  const std::scoped_lock lock(mutex_);
  overlays_[name] = {overlay_id, overlay, true};
  return overlay;
}

std::shared_ptr<ImageOverlay> CopyFiles::find_overlay(const pb::OverlayId& overlay_id) {
  const std::string name = format_overlay_id(overlay_id);
  const std::scoped_lock lock(mutex_);
  const auto entry = overlays_.find(name);
  return entry == overlays_.end() ? nullptr : entry->second.overlay;
}

Status CopyFiles::read_image(const pb::OverlayId& overlay_id, uint64_t offset, MutableByteSpan destination) {
  if (const auto overlay = find_overlay(overlay_id)) return overlay->read(offset, destination);
  return read_under_overlay(overlay_id, offset, destination);
}

Status CopyFiles::read_under_overlay(const pb::OverlayId& overlay_id, uint64_t offset, MutableByteSpan destination) {
  if (const auto salvage = find_underlying_overlay(overlay_id)) return read_image(*salvage, offset, destination);
  return journal_->read(overlay_id.volume_id(), from_proto(overlay_id.at()), offset, destination);
}

Result<std::vector<Extent>> CopyFiles::list_overlay_extents(const pb::OverlayId& overlay_id, uint64_t offset) {
  const auto overlay = find_overlay(overlay_id);
  if (!overlay) return std::vector<Extent>();
  return overlay->list_written_extents(offset, kOverlayExtentsPerPage);
}

Status CopyFiles::write_overlay(const OverlayWrite& write) {
  const std::scoped_lock directory_lock(directory_mutex_);
  std::shared_ptr<ImageOverlay> overlay = find_overlay(write.overlay_id);
  if (!overlay) {
    ASSIGN_OR_RETURN(overlay, open_overlay(write.overlay_id));
  }
  {
    const std::scoped_lock lock(mutex_);
    overlays_.at(format_overlay_id(write.overlay_id)).has_unflushed_writes = true;
  }
  if (write.data.empty()) return overlay->write_zeros(write.extent);
  return overlay->write(write.extent.offset, write.data.get_span());
}

Status CopyFiles::flush_overlays() {
  const std::scoped_lock directory_lock(directory_mutex_);
  std::vector<std::shared_ptr<ImageOverlay>> written_overlays;
  {
    const std::scoped_lock lock(mutex_);
    for (auto& [name, entry] : overlays_) {
      if (std::exchange(entry.has_unflushed_writes, false)) written_overlays.push_back(entry.overlay);
    }
  }
  for (const auto& overlay : written_overlays) RETURN_IF_ERROR(overlay->flush());
  return {};
}

Status CopyFiles::remove_overlay(const pb::OverlayId& overlay_id) {
  const std::string name = format_overlay_id(overlay_id);
  const std::scoped_lock directory_lock(directory_mutex_);
  RETURN_IF_ERROR(delete_removed_overlay());
  RETURN_IF_ERROR(
      file_system_.rename_path(overlay_directory_ + "/" + name, overlay_directory_ + kRemovedOverlaySuffix));
  decltype(overlays_)::node_type removed_entry;
  {
    const std::scoped_lock lock(mutex_);
    removed_entry = overlays_.extract(name);
  }
  return delete_removed_overlay();
}

// The sync comes first, because a power loss could otherwise undo the rename and leave a partial overlay.
Status CopyFiles::delete_removed_overlay() {
  RETURN_IF_ERROR(file_system_.sync_directory(overlay_directory_));
  return file_system_.remove_path(overlay_directory_ + kRemovedOverlaySuffix);
}

Status CopyFiles::check_overlay_files() {
  for (const pb::OverlayId& overlay_id : list_overlays()) {
    const std::scoped_lock directory_lock(directory_mutex_);
    if (const auto overlay = find_overlay(overlay_id)) RETURN_IF_ERROR(overlay->check_files());
  }
  return {};
}

Result<bool> CopyFiles::scrub_overlays(uint64_t maximum_bytes) {
  for (const pb::OverlayId& overlay_id : list_overlays()) {
    const std::string name = format_overlay_id(overlay_id);
    const auto overlay = find_overlay(overlay_id);
    if (!overlay || name < scrubbed_overlay_name_) continue;
    if (std::exchange(scrubbed_overlay_name_, name) != name) scrub_offset_ = 0;
    while (true) {
      ASSIGN_OR_RETURN(const auto extents, overlay->list_written_extents(scrub_offset_, 1));
      if (extents.empty()) break;
      if (maximum_bytes < kOverlayBlockBytes) return false;
      const uint64_t offset = std::max(scrub_offset_, extents.front().offset);
      const Buffer buffer = Buffer::allocate(std::min(maximum_bytes, extents.front().get_end() - offset));
      scrub_offset_ = offset + buffer.size();
      maximum_bytes -= buffer.size();
      RETURN_IF_ERROR(overlay->read(offset, buffer.get_span()));
    }
  }
  scrubbed_overlay_name_.clear();
  return true;
}

std::vector<pb::OverlayId> CopyFiles::list_overlays() {
  const std::scoped_lock lock(mutex_);
  std::vector<pb::OverlayId> overlay_ids;
  overlay_ids.reserve(overlays_.size());
  for (const auto& [name, entry] : overlays_) overlay_ids.push_back(entry.id);
  return overlay_ids;
}

uint64_t CopyFiles::get_overlay_bytes() {
  const std::scoped_lock lock(mutex_);
  uint64_t total_bytes = 0;
  for (const auto& [name, entry] : overlays_) total_bytes += entry.overlay->get_allocated_bytes();
  return total_bytes;
}

}  // namespace tidemark
