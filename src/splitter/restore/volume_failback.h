// One volume's part of one round of a failback.
#pragma once

#include <map>

#include "splitter/restore/image_copier.h"

namespace tidemark::splitter {

// What this process has learned about a fenced volume in one failback. It is not stored: the disk may be replaced while
// the splitter is stopped, so a new process reads the volume again.
struct FailbackVolumeState {
  enum class Stage : uint8_t {
    kUnsaved,
    kSaved,        // The image `salvage_id` has the volume's content, but may yet be deleted as incomplete.
                   // Without an id, the operator has discarded the content, and may yet withdraw that.
    kOverwritable  // That image is complete, or the operator has discarded the content.
  };

  Stage stage = Stage::kUnsaved;
  bool is_discardable = false;  // The disk was open before the operator's command to discard.
  std::string salvage_id;
  uint64_t saved_bytes = 0;
  // Unless `base_gsn` is zero, each block outside `differences` equals the image at `base_gsn` or at `target_gsn`.
  Gsn base_gsn;
  Gsn target_gsn;
  ExtentSet differences;
  // LocalVolume::get_foreign_write_count before the last scan of the whole volume. A change invalidates `base_gsn`.
  uint64_t foreign_write_count = 0;
  uint32_t foreign_save_count = 0;  // The salvage images that foreign writes have required.
};

// It must be cleared when the failback ends.
using FailbackStates = std::map<VolumeId, FailbackVolumeState>;

// Returns kFailedPrecondition if the volume cannot hold `size_bytes`.
Task<Status> check_volume_capacity(LocalVolume& volume, uint64_t size_bytes);

// Whether the file reads as zeros, or was missing and has been created.
Task<Result<bool>> is_volume_blank(LocalVolume& volume);

// It overwrites the volume only if all of it equals a complete salvage image or a cut of the failback, or the operator
// has discarded it. The arguments must outlive it.
class VolumeFailback {
 public:
  VolumeFailback(HostContext& host, const pb::Restore& restore, StreamVolume& member, ScanSlots& slots,
                 FailbackVolumeState& state, CopyProgress& progress);

  // `generation` is the one that the source site serves after the last round. It may be repeated after an error.
  Task<Status> run_round(uint32_t generation);
  // The work of PHASE_SAVE, which `volume accept` also uses.
  Task<Status> save_volume();

 private:
  using Stage = FailbackVolumeState::Stage;

  Gsn get_gsn(const pb::Cut& cut) const { return get_stream_gsn(cut, member_.writer.get_stream_id()); }

  Task<Status> save_content();
  Task<Status> save_differences(ComparisonSlice slice, RemainingBytes& remaining);
  Task<Status> save_extents(ExtentSet extents);

  Task<Status> check_volume_is_saved();
  Task<Status> check_foreign_writes_are_saved();
  // These return kUnsavedContent if the volume differs from the image of `comparer` at `gsn`.
  Task<Status> check_equality(VolumeComparer& comparer, Gsn gsn);
  Task<Status> check_slice_equality(VolumeComparer& comparer, Gsn gsn, ComparisonSlice slice,
                                    RemainingBytes& remaining);

  bool has_foreign_write() const { return volume_.get_foreign_write_count() != state_.foreign_write_count; }
  Task<Status> copy_cut();

  const pb::Restore& restore_;
  StreamVolume& member_;
  LocalVolume& volume_;
  FailbackVolumeState& state_;
  CopyProgress& progress_;
  VolumeComparer comparer_;
  VolumeComparer salvage_comparer_;
};

}  // namespace tidemark::splitter
