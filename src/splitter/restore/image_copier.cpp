#include "splitter/restore/image_copier.h"

#include "base/run_all.h"

namespace tidemark::splitter {
namespace {

constexpr uint64_t kReadBytes = 512 * kKibibyte;

}  // namespace

VolumeComparer::SliceVisitor ImageCopier::make_visitor(RemainingBytes& remaining) {
  return [this, &remaining](ComparisonSlice slice) { return copy_slice(std::move(slice), remaining); };
}

Task<Status> ImageCopier::copy_ranges(ExtentSet ranges) {
  if (ranges.is_empty()) co_return Status();
  RemainingBytes remaining(progress_, ranges.get_bounds().length);
  co_return co_await comparer_.scan_ranges(at_, std::move(ranges), make_visitor(remaining));
}

Task<Status> ImageCopier::copy_blocks(ExtentSet blocks) {
  if (blocks.is_empty()) co_return Status();
  RemainingBytes remaining(progress_, blocks.get_bounds().length);
  co_return co_await comparer_.scan_extents(std::move(blocks), make_visitor(remaining));
}

Task<Status> ImageCopier::copy_changes(Gsn since, Gsn until) {
  {
    RemainingBytes remaining(progress_, member_.volume.get_size());
    const Status status = co_await comparer_.scan_changes(since, until, make_visitor(remaining));
    if (!has_error_code(status, ErrorCode::kTrimmed)) co_return status;
  }
  TIDEMARK_PROBE("splitter_restore_history_trimmed");
  co_return co_await copy_volume();
}

Task<Status> ImageCopier::copy_slice(ComparisonSlice slice, RemainingBytes& remaining) {
  CO_ASSIGN_OR_RETURN(ExtentSet differences, co_await comparer_.find_differences(at_, slice));
  std::vector<Task<Status>> copies;
  while (!differences.is_empty()) copies.push_back(copy_extents(differences.take_prefix(kReadBytes)));
  CO_RETURN_IF_ERROR(co_await run_all(std::move(copies)));
  remaining.subtract_bytes(slice.span.length);
  co_return Status();
}

Task<Status> ImageCopier::copy_extents(ExtentSet extents) {
  CO_ASSIGN_OR_RETURN(std::vector<LocalWrite> writes, co_await comparer_.get_remote().read(at_, std::move(extents)));
  for (LocalWrite& write : writes) {
    if (!member_.is_member()) {
      co_return make_error(ErrorCode::kFailedPrecondition, "volume={} has left its group", member_.volume.get_name());
    }
    progress_.transferred_bytes += write.data.size();
    member_.writer.mark_dirty(member_, write.extent, pb::GAP_REASON_ROLLBACK);
    CO_RETURN_IF_ERROR(co_await member_.volume.overwrite(std::move(write)));
  }
  co_return Status();
}

}  // namespace tidemark::splitter
