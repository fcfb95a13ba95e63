#include "journal/volume_releaser.h"

#include "journal/image_reader.h"

namespace tidemark::journal {
namespace {

constexpr int kChunksPerStep = 4;

}  // namespace

void VolumeReleaser::set_retained_volumes(std::set<VolumeId> volume_ids) {
  const std::scoped_lock lock(mutex_);
  retained_volume_ids_ = std::move(volume_ids);
}

Result<std::optional<VolumeId>> VolumeReleaser::find_releasable_volume(const View& view) {
  std::set<VolumeId> volume_ids;
  if (const std::scoped_lock lock(mutex_); retained_volume_ids_) {
    std::ranges::set_difference(view.layout->volume_ids, *retained_volume_ids_,
                                std::inserter(volume_ids, volume_ids.end()));
  }
  for (const VolumeId volume_id : volume_ids) {
    // A record in the log can be a delta that is based on the replica.
    ASSIGN_OR_RETURN(
        const ExtentListing changes,
        ImageReader(view, volume_id).list_changed_extents(view.layout->applied_gsn, kMaximumGsn, kWholeVolume));
    if (changes.extents.empty()) return volume_id;
  }
  return std::nullopt;
}

Result<bool> VolumeReleaser::release_next_chunks() {
  const std::shared_ptr<const View> view = state_.get_view();
  ASSIGN_OR_RETURN(const std::optional<VolumeId> volume_id, find_releasable_volume(*view));
  if (!volume_id) return false;
  if (std::exchange(volume_id_, *volume_id) != *volume_id) offset_ = 0;
  for (int count = 0; count < kChunksPerStep; ++count) {
    const std::optional<ChunkDescriptor> chunk = view->replica->find_next_chunk(volume_id_, offset_);
    if (!chunk || chunk->volume_id != volume_id_) {
      offset_ = 0;
      Layout layout = *view->layout;
      layout.volume_ids.erase(volume_id_);
      RETURN_IF_ERROR(state_.commit_layout(std::move(layout)));
      break;
    }
    RETURN_IF_ERROR(view->replica->release_chunk(*chunk));
    offset_ = chunk->offset + kChunkBytes;
  }
  return true;
}

}  // namespace tidemark::journal
