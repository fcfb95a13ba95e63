#include "splitter/restore/volume_failback.h"

#include "base/checksum.h"
#include "base/log.h"

namespace tidemark::splitter {
namespace {

constexpr uint64_t kRequestBytes = kMebibyte;
// A program that keeps writing would otherwise cause salvage images without end.
constexpr uint32_t kMaximumForeignSaveCount = 2;

// A blank disk has nothing to save, unless it is the one that the clients have used: they have then zeroed it.
Task<Result<bool>> is_blank_replacement(LocalVolume& volume) {
  const TrustState state = volume.get_trust().get_state();
  const bool was_served =
      state == TrustState::kKnown || state == TrustState::kProvisional || state == TrustState::kUnknown;
  if (was_served && !volume.is_refused()) co_return false;
  co_return co_await is_volume_blank(volume);
}

}  // namespace

Task<Status> check_volume_capacity(LocalVolume& volume, uint64_t size_bytes) {
  CO_RETURN_IF_ERROR(co_await volume.check_paths());
  if (volume.get_file().is_open()) CO_RETURN_IF_ERROR(co_await volume.get_file().open(OpenMode::kExisting));
  const FileAttributes& attributes = volume.get_file().get_attributes();
  // The state has the smaller size if the file could not be extended.
  const uint64_t capacity_bytes =
      attributes.is_block_device ? std::min(attributes.size_bytes, volume.get_size()) : volume.get_size();
  if (capacity_bytes >= size_bytes) co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "volume={} has size_bytes={} at the recovery site, but path={} has size_bytes={}; enlarge it",
                       volume.get_name(), size_bytes, volume.get_config().path, capacity_bytes);
}

Task<Result<bool>> is_volume_blank(LocalVolume& volume) {
  VolumeFile& file = volume.get_file();
  // Creating a missing file now ensures that the file which was checked is the one that is overwritten.
  if (!file.is_open()) {
    const Status opened = co_await file.open(OpenMode::kExisting);
    if (!has_error_code(opened, ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(opened);
    if (!opened) CO_RETURN_IF_ERROR(co_await volume.prepare_replacement());
  }
  for (uint64_t offset = 0; offset < volume.get_size();) {
    CO_ASSIGN_OR_RETURN(std::vector<Extent> extents, co_await file.list_data({offset, volume.get_size() - offset}, 1));
    if (extents.empty()) break;
    extents.front().length = std::min(extents.front().length, kRequestBytes);
    offset = extents.front().get_end();
    CO_ASSIGN_OR_RETURN(const Buffer data, co_await file.read_extents(std::move(extents), ReadCaching::kBypass));
    if (!is_all_zeros(data.get_span())) co_return false;
  }
  co_return true;
}

VolumeFailback::VolumeFailback(HostContext& host, const pb::Restore& restore, StreamVolume& member, ScanSlots& slots,
                               FailbackVolumeState& state, CopyProgress& progress)
    : restore_(restore),
      member_(member),
      volume_(member.volume),
      state_(state),
      progress_(progress),
      comparer_(host, member, slots),
      salvage_comparer_(host, member, slots, restore.salvage_id()) {}

Task<Status> VolumeFailback::run_round(uint32_t generation) {
  if (restore_.phase() == pb::Restore::PHASE_SAVE) co_return co_await save_volume();

  const bool is_last_round = restore_.phase() == pb::Restore::PHASE_OVERWRITE;
  // After a failed store in finish_replacement, the state can have the new generation and still be kOverwriting.
  // A file that has disappeared since then is checked when it returns.
  const bool is_replaced = volume_.get_state().generation() == generation &&
                           !volume_.get_state().trust().is_partly_overwritten() &&
                           (!volume_.is_refused() || !volume_.get_file().is_open());
  // An earlier process has finished, and the coordinator may already rely on its report.
  if (is_last_round && is_replaced) co_return Status();
  const bool is_saved = state_.stage == Stage::kSaved && state_.salvage_id == restore_.salvage_id();
  if (state_.stage != Stage::kOverwritable && !is_saved) {
    CO_RETURN_IF_ERROR(co_await check_volume_is_saved());
  } else if (!is_saved && !is_last_round && !restore_.discards_unsaved_content()) {
    CO_RETURN_IF_ERROR(co_await check_foreign_writes_are_saved());
  }
  state_.stage = Stage::kOverwritable;
  member_.forget_salvage();
  CO_RETURN_IF_ERROR(co_await volume_.prepare_replacement());
  CO_RETURN_IF_ERROR(co_await copy_cut());
  if (!is_last_round) co_return Status();
  // The copy is repeated only once, because an attached loop device counts as a write in every inspection.
  co_await volume_.inspect_storage();
  if (has_foreign_write()) CO_RETURN_IF_ERROR(co_await copy_cut());
  if (!member_.is_member()) co_return Status();
  volume_.get_store().get_intents().unmark_all();
  CO_RETURN_IF_ERROR(co_await volume_.finish_replacement(get_gsn(restore_.cut()), generation));
  // A refused volume has not set has_foreign_writer, which starts a verification.
  if (has_foreign_write()) volume_.note_foreign_writer();
  co_return Status();
}

Task<Status> VolumeFailback::save_volume() {
  const bool is_saved = state_.stage == Stage::kSaved && state_.salvage_id == restore_.salvage_id();
  if (is_saved || state_.stage == Stage::kOverwritable) co_return Status();
  // The next round finds it unsaved, and asks for a salvage image.
  if (restore_.discards_unsaved_content() && !state_.is_discardable) co_return Status();
  state_ = {.salvage_id = restore_.salvage_id(),
            .foreign_write_count = volume_.get_foreign_write_count(),
            .foreign_save_count = state_.foreign_save_count};
  if (!restore_.discards_unsaved_content()) {
    CO_ASSIGN_OR_RETURN(const bool is_blank, co_await is_blank_replacement(volume_));
    if (!is_blank) CO_RETURN_IF_ERROR(co_await save_content());
  }
  state_.stage = Stage::kSaved;
  spdlog::info("volume_saved volume={} salvage={} saved_bytes={}", volume_.get_name(), state_.salvage_id,
               state_.saved_bytes);
  co_return Status();
}

// It reads the whole volume, because a state file and its marks can be as old as the disk.
Task<Status> VolumeFailback::save_content() {
  // A power loss must not change blocks that have been compared.
  CO_RETURN_IF_ERROR(co_await volume_.get_file().sync());
  const Gsn base_gsn = get_gsn(restore_.salvage_base());
  // What an earlier attempt has sent may be from another disk, or not on every copy.
  CO_ASSIGN_OR_RETURN(ExtentSet sent_extents,
                      co_await salvage_comparer_.get_remote().list_salvaged_extents(base_gsn, volume_.get_size()));
  CO_RETURN_IF_ERROR(co_await comparer_.scan_extents(
      std::move(sent_extents), [this](ComparisonSlice slice) { return save_extents(std::move(slice.candidates)); }));
  RemainingBytes remaining(progress_, volume_.get_size());
  const auto save_slice = [&](ComparisonSlice slice) { return save_differences(std::move(slice), remaining); };
  CO_RETURN_IF_ERROR(co_await comparer_.scan_data(base_gsn, {0, volume_.get_size()}, save_slice));
  state_.base_gsn = state_.target_gsn = base_gsn;
  co_return Status();
}

Task<Status> VolumeFailback::save_differences(ComparisonSlice slice, RemainingBytes& remaining) {
  Result<ExtentSet> differences = co_await comparer_.find_differences(get_gsn(restore_.salvage_base()), slice);
  if (!differences) co_return add_error_location(differences.error(), volume_, slice.candidates.get_first().offset);
  CO_RETURN_IF_ERROR(co_await save_extents(std::move(*differences)));
  remaining.subtract_bytes(slice.span.length);
  co_return Status();
}

Task<Status> VolumeFailback::save_extents(ExtentSet extents) {
  while (!extents.is_empty()) {
    TIDEMARK_PROBE("splitter_unreplicated_writes_saved");
    const ExtentSet part = extents.take_prefix(kRequestBytes);
    CO_ASSIGN_OR_RETURN(Buffer data,
                        co_await volume_.get_file().read_extents(part.list_extents(), ReadCaching::kBypass));
    CO_RETURN_IF_ERROR(co_await salvage_comparer_.get_remote().write_salvage(part.list_extents(), std::move(data)));
    state_.differences.add(part);
    state_.saved_bytes = state_.differences.get_total_bytes();
  }
  co_return Status();
}

// This process has not saved the volume. Another disk can have the same blocks as one that an earlier process has
// partly overwritten, so only a volume that equals one whole image needs no new salvage image.
Task<Status> VolumeFailback::check_volume_is_saved() {
  TIDEMARK_PROBE("splitter_failback_volume_rechecked");
  state_ = {.foreign_write_count = volume_.get_foreign_write_count(), .foreign_save_count = state_.foreign_save_count};
  CO_ASSIGN_OR_RETURN(const bool is_blank, co_await is_blank_replacement(volume_));
  if (is_blank) co_return Status();
  Status status = co_await check_equality(comparer_, get_gsn(restore_.cut()));
  // A failback that version 0.3.0 has begun has neither of these.
  if (has_error_code(status, ErrorCode::kUnsavedContent) && restore_.has_previous_cut())
    status = co_await check_equality(comparer_, get_gsn(restore_.previous_cut()));
  if (has_error_code(status, ErrorCode::kUnsavedContent) && restore_.has_salvage_base())
    status = co_await check_equality(salvage_comparer_, get_gsn(restore_.salvage_base()));
  co_return status;
}

// A prepared failback can wait for days between two rounds.
Task<Status> VolumeFailback::check_foreign_writes_are_saved() {
  co_await volume_.inspect_storage();
  if (!has_foreign_write()) co_return Status();
  const Status status = co_await check_volume_is_saved();
  if (!has_error_code(status, ErrorCode::kUnsavedContent) || ++state_.foreign_save_count <= kMaximumForeignSaveCount)
    co_return status;
  co_return make_error(ErrorCode::kLostData, "another program keeps writing to path={} of volume={}; stop it",
                       volume_.get_config().path, volume_.get_name());
}

Task<Status> VolumeFailback::check_equality(VolumeComparer& comparer, Gsn gsn) {
  RemainingBytes remaining(progress_, volume_.get_size());
  const auto check_slice = [&](ComparisonSlice slice) {
    return check_slice_equality(comparer, gsn, std::move(slice), remaining);
  };
  ExtentSet salvaged_extents;
  if (&comparer == &salvage_comparer_) {
    CO_ASSIGN_OR_RETURN(salvaged_extents,
                        co_await comparer.get_remote().list_salvaged_extents(gsn, volume_.get_size()));
    CO_RETURN_IF_ERROR(co_await comparer_.scan_extents(salvaged_extents, check_slice));
  }
  CO_RETURN_IF_ERROR(co_await comparer_.scan_data(gsn, {0, volume_.get_size()}, check_slice));
  state_.base_gsn = state_.target_gsn = gsn;
  state_.differences = std::move(salvaged_extents);
  co_return Status();
}

Task<Status> VolumeFailback::check_slice_equality(VolumeComparer& comparer, Gsn gsn, ComparisonSlice slice,
                                                  RemainingBytes& remaining) {
  slice.has_remote_data = true;  // The listing lacks the blocks of a salvage image.
  CO_ASSIGN_OR_RETURN(const ExtentSet differences, co_await comparer.find_differences(gsn, slice));
  remaining.subtract_bytes(slice.span.length);
  if (differences.is_empty()) co_return Status();
  co_return make_error(ErrorCode::kUnsavedContent, "volume={} differs from its saved content at offset={}",
                       volume_.get_name(), differences.get_first().offset);
}

Task<Status> VolumeFailback::copy_cut() {
  TIDEMARK_CHECK(state_.stage == Stage::kOverwritable, "volume={} is not saved", volume_.get_name());
  // The periodic inspection may have preceded another program's last write.
  co_await volume_.inspect_storage();
  if (has_foreign_write()) {
    spdlog::warn("failback_foreign_write_detected volume={} path={}", volume_.get_name(), volume_.get_config().path);
    state_.foreign_write_count = volume_.get_foreign_write_count();
    state_.base_gsn = {};
  }
  const Gsn target_gsn = get_gsn(restore_.cut());
  // An unfinished copy of another cut has left blocks of a third image.
  if (state_.target_gsn != state_.base_gsn && state_.target_gsn != target_gsn) state_.base_gsn = {};
  state_.target_gsn = target_gsn;
  ImageCopier copier(comparer_, target_gsn, progress_);
  if (state_.base_gsn.is_zero()) {
    CO_RETURN_IF_ERROR(co_await copier.copy_volume());
  } else {
    CO_RETURN_IF_ERROR(co_await copier.copy_changes(state_.differences, state_.base_gsn, target_gsn));
  }
  CO_RETURN_IF_ERROR(co_await volume_.get_file().sync());
  state_.base_gsn = target_gsn;
  state_.differences = {};
  co_return Status();
}

}  // namespace tidemark::splitter
