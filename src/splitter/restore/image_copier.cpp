#include "splitter/restore/image_copier.h"

#include "base/run_all.h"
#include "splitter/resync/dirty_blocks.h"

namespace tidemark::splitter {
namespace {

constexpr uint64_t kImageCopierReadBytes = 512 * kKibibyte;
// Of one slice. The blocks after them count as holes.
constexpr size_t kMaximumDataExtentCount = 4096;

}  // namespace

std::unexpected<Error> add_error_location(Error error, const LocalVolume& volume, uint64_t offset) {
  if (is_retryable(error)) return std::unexpected(std::move(error));
  return make_error(error.code, "volume={} from offset={}: {}", volume.get_name(), offset, error.message);
}

VolumeComparer::SliceVisitor ImageCopier::make_visitor(RemainingBytes& remaining) {
  return [this, &remaining](ComparisonSlice slice) { return copy_slice(std::move(slice), remaining); };
}

Task<Status> ImageCopier::copy_ranges(ExtentSet ranges) {
  CO_RETURN_IF_ERROR(co_await copy_allocated_ranges(std::move(ranges)));
  co_return co_await copy_unallocated_blocks();
}

Task<Status> ImageCopier::copy_changes(ExtentSet ranges, Gsn since, Gsn until) {
  CO_RETURN_IF_ERROR(co_await copy_allocated_ranges(std::move(ranges)));
  Status status;
  if (since != until) {
    RemainingBytes remaining(progress_, member_.volume.get_size());
    status = co_await comparer_.scan_changes(since, until, make_visitor(remaining));
  }
  if (status) co_return co_await copy_unallocated_blocks();
  if (status.error().code != ErrorCode::kTrimmed) co_return status;
  TIDEMARK_PROBE("splitter_restore_history_trimmed");
  co_return co_await copy_volume();
}

Task<Status> ImageCopier::copy_changes_without_comparison(Gsn since) {
  Status status;
  if (since != at_) {
    status = co_await comparer_.scan_changes(
        since, at_, [this](ComparisonSlice slice) { return copy_blocks(std::move(slice.candidates)); });
  }
  if (!has_error_code(status, ErrorCode::kTrimmed)) co_return status;
  co_return co_await copy_volume();
}

Task<Status> ImageCopier::copy_allocated_ranges(ExtentSet ranges) {
  if (ranges.is_empty()) co_return Status();
  RemainingBytes remaining(progress_, ranges.get_bounds().length);
  co_return co_await comparer_.scan_ranges(at_, std::move(ranges), make_visitor(remaining));
}

Task<Status> ImageCopier::copy_slice(ComparisonSlice slice, RemainingBytes& remaining) {
  // Holes are written last, so their hashes would fetch the archive's frames a second time.
  if (comparer_.get_remote().reads_archive()) CO_RETURN_IF_ERROR(co_await defer_holes(slice.candidates));
  Result<ExtentSet> differences = co_await comparer_.find_differences(at_, slice);
  if (has_error_code(differences, ErrorCode::kIoError)) differences = slice.candidates;
  if (!differences)
    co_return add_error_location(differences.error(), member_.volume, slice.candidates.get_first().offset);
  if (!differences->is_empty()) {
    CO_ASSIGN_OR_RETURN(
        const std::vector<Extent> data_extents,
        co_await member_.volume.get_file().list_data(differences->get_bounds(), kMaximumDataExtentCount));
    ExtentSet holes = *differences;
    for (const Extent extent : data_extents) holes.remove(expand_to_blocks(extent));
    differences->remove(holes);
    unallocated_blocks_.add(holes);
    unallocated_bytes_.add_bytes(holes.get_total_bytes());
    CO_RETURN_IF_ERROR(co_await copy_blocks(std::move(*differences)));
  }
  remaining.subtract_bytes(slice.span.length);
  co_return Status();
}

Task<Status> ImageCopier::defer_holes(ExtentSet& candidates) {
  if (candidates.is_empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(const std::vector<Extent> data_extents,
                      co_await member_.volume.get_file().list_data(candidates.get_bounds(), kMaximumDataExtentCount));
  ExtentSet holes = candidates;
  if (data_extents.size() >= kMaximumDataExtentCount) holes.clip({0, data_extents.back().get_end()});
  for (const Extent extent : data_extents) holes.remove(expand_to_blocks(extent));
  candidates.remove(holes);
  uncompared_holes_.add(holes);
  unallocated_bytes_.add_bytes(holes.get_total_bytes());
  co_return Status();
}

Task<Status> ImageCopier::copy_unallocated_blocks() {
  const auto copy_candidates = [this](ComparisonSlice slice) {
    unallocated_blocks_.remove(slice.candidates);
    unallocated_bytes_.subtract_bytes(slice.candidates.get_total_bytes());
    return copy_blocks(std::move(slice.candidates));
  };
  // Only a listing gives the order of the archive.
  if (comparer_.get_remote().reads_archive()) {
    ExtentSet ranges = std::exchange(uncompared_holes_, {});
    ranges.add(unallocated_blocks_);
    CO_RETURN_IF_ERROR(co_await comparer_.scan_ranges(at_, std::move(ranges), copy_candidates));
  }
  co_return co_await comparer_.scan_extents(std::exchange(unallocated_blocks_, {}), copy_candidates);
}

Task<Status> ImageCopier::copy_blocks(ExtentSet blocks) {
  // The first read caches the frames that the others would each fetch too.
  if (comparer_.get_remote().reads_archive() && !blocks.is_empty()) {
    CO_RETURN_IF_ERROR(co_await copy_extents(blocks.take_prefix(kImageCopierReadBytes)));
  }
  std::vector<Task<Status>> copies;
  while (!blocks.is_empty()) copies.push_back(copy_extents(blocks.take_prefix(kImageCopierReadBytes)));
  co_return co_await run_all(std::move(copies));
}

Task<Status> ImageCopier::copy_extents(ExtentSet extents) {
  const uint64_t first_offset = extents.get_first().offset;
  Result<std::vector<LocalWrite>> writes = co_await comparer_.get_remote().read(at_, std::move(extents));
  if (!writes) co_return add_error_location(writes.error(), member_.volume, first_offset);
  if (required_position_) CO_RETURN_IF_ERROR(co_await comparer_.get_remote().require_position(*required_position_));
  for (const LocalWrite& write : *writes) progress_.transferred_bytes += write.data.size();
  co_return co_await (write_blocks_ ? write_blocks_(std::move(*writes)) : overwrite_blocks(std::move(*writes)));
}

Task<Status> ImageCopier::overwrite_blocks(std::vector<LocalWrite> writes) {
  // One sync of the state file then stores all of their marks.
  for (const LocalWrite& write : writes) member_.writer.mark_overwritten(member_, write.extent);
  for (LocalWrite& write : writes) {
    if (!member_.is_member()) {
      co_return make_error(ErrorCode::kFailedPrecondition, "volume={} has left its group", member_.volume.get_name());
    }
    const uint64_t offset = write.extent.offset;
    if (const Status written = co_await member_.volume.overwrite(std::move(write)); !written)
      co_return add_error_location(written.error(), member_.volume, offset);
  }
  co_return Status();
}

}  // namespace tidemark::splitter
