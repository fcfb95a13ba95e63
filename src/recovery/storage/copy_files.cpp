#include "recovery/storage/copy_files.h"

#include "control/image_record.h"

namespace tidemark {
namespace {

constexpr size_t kOverlayExtentsPerPage = 4096;

}  // namespace

std::optional<pb::OverlayId> find_underlying_overlay(pb::OverlayId overlay_id) {
  overlay_id.set_image_id(get_underlying_salvage_id(overlay_id.image_id()));
  return overlay_id.image_id().empty() ? std::nullopt : std::optional(std::move(overlay_id));
}

Result<std::shared_ptr<CopyFiles>> CopyFiles::open(FileSystem& file_system, const std::string& copy_directory,
                                                   std::shared_ptr<JournalCache> cache, uint64_t overlay_version) {
  ASSIGN_OR_RETURN(auto journal, StreamJournal::open(file_system, get_journal_directory(copy_directory), cache));
  auto files = std::make_shared<CopyFiles>(file_system, copy_directory, std::move(cache), std::move(journal));
  RETURN_IF_ERROR(files->overlays_.load(overlay_version));
  return files;
}

CopyFiles::CopyFiles(FileSystem& file_system, std::string copy_directory, std::shared_ptr<JournalCache> cache,
                     std::shared_ptr<StreamJournal> journal)
    : journal_(std::move(journal)),
      overlays_(file_system, std::move(copy_directory), std::move(cache),
                std::bind_front(&CopyFiles::read_under_overlay, this)) {}

Status CopyFiles::read_image(const pb::OverlayId& overlay_id, uint64_t offset, MutableByteSpan destination) {
  ASSIGN_OR_RETURN(const auto overlay, overlays_.find_overlay(overlay_id));
  return overlay ? overlay->read(offset, destination) : read_under_overlay(overlay_id, offset, destination);
}

Status CopyFiles::read_under_overlay(const pb::OverlayId& overlay_id, uint64_t offset, MutableByteSpan destination) {
  if (const auto salvage = find_underlying_overlay(overlay_id)) return read_image(*salvage, offset, destination);
  return journal_->read(overlay_id.volume_id(), from_proto(overlay_id.at()), offset, destination);
}

uint64_t CopyFiles::get_overlay_bytes() {
  uint64_t total_bytes = 0;
  for (const auto& [image_id, bytes] : list_overlay_bytes()) total_bytes += bytes;
  return total_bytes;
}

Result<std::vector<Extent>> CopyFiles::list_overlay_extents(const pb::OverlayId& overlay_id, uint64_t offset) {
  ASSIGN_OR_RETURN(const auto overlay, overlays_.find_overlay(overlay_id));
  if (!overlay) return std::vector<Extent>();
  return overlay->list_written_extents(offset, kOverlayExtentsPerPage);
}

}  // namespace tidemark
