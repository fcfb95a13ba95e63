#include "journal/layers/volume_releaser.h"

#include "journal/image_reader.h"

namespace tidemark::journal {

void VolumeReleaser::set_retained_volumes(std::set<VolumeId> volume_ids) {
  const std::scoped_lock lock(mutex_);
  retained_volume_ids_ = std::move(volume_ids);
}

Status VolumeReleaser::release_volumes() {
  const std::shared_ptr<const View> view = state_.get_view();
  std::vector<VolumeId> volume_ids;
  if (const std::scoped_lock lock(mutex_); retained_volume_ids_) {
    std::ranges::set_difference(view->layout->volume_ids, *retained_volume_ids_, std::back_inserter(volume_ids));
  }
  for (const VolumeId volume_id : volume_ids) {
    // A record in the log can be a delta that is based on a layer.
    ASSIGN_OR_RETURN(
        const ExtentListing written,
        ImageReader(*view, volume_id).list_written_extents(view->layout->applied_gsn, kMaximumGsn, kWholeVolume));
    if (!written.extents.empty() || written.next_offset != kWholeVolume.get_end()) continue;
    RETURN_IF_ERROR(compactor_.cancel_merges());
    Layout layout = *state_.get_view()->layout;
    layout.volume_ids.erase(volume_id);
    layout.needs_full_merge = true;
    RETURN_IF_ERROR(state_.commit_layout(std::move(layout)));
  }
  return {};
}

}  // namespace tidemark::journal
